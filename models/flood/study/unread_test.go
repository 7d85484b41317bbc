package study

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestColumnsThatLookAsIfTheyChangeLossesAreNamed(t *testing.T) {
	unread := func(column, value, key string) []Unread {
		site := brook.New().Replace("buildings.csv", "val_cont", "val_cont,"+column).Replace("study.toml", "[buildings]", "[buildings]\n"+key)
		site["buildings.csv"] = strings.ReplaceAll(site["buildings.csv"], ",50000\n", ",50000,"+value+"\n")
		return load(t, site).Unread
	}
	for column := range strings.SplitSeq("deductible,LocDed1Building,Policy Limit,val_vehic,BITIV,NumberOfBuildings,num_struct,count,FFE_ft,first_floor_elev,ground_elv,CSVR", ",") {
		if got := unread(column, "2", ""); len(got) != 1 || got[0].Column != column || got[0].File != "buildings.csv" {
			t.Errorf("%s: %v", column, got)
		}
	}
	for _, quiet := range [][3]string{
		{"num_story", "2"}, {"county", "2"}, {"dedicated", "2"}, {"deductible", "0.0"}, {"limit", ""}, {"num_structures", "1"},
		{"first_floor_ht", "2", "columns = { found_ht = 'First Floor Ht' }"},
	} {
		if got := unread(quiet[0], quiet[1], quiet[2]); got != nil {
			t.Errorf("%v: %v", quiet, got)
		}
	}
}

func TestAScenarioIsAgainstAnEarlierOne(t *testing.T) {
	for _, against := range []string{"stilts", "later", "none"} {
		site := brook.New().Append("study.toml", "[[scenario]]\nname = 'stilts'\nraise_floors = 1\nagainst = '"+against+"'\n[[scenario]]\nname = 'later'\nraise_floors = 2\n")
		if _, err := Load(site.Write(t), nil); err == nil || !strings.Contains(err.Error(), "a scenario that comes before it") {
			t.Errorf("%s: %v", against, err)
		}
	}
}
