package study

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestNoTableOfBuildingsIsFullyInsuredByAccident(t *testing.T) {
	limited := func(limit string) brook.Site {
		site := brook.New().Append("study.toml", "[tables]\n")
		header, rows, _ := strings.Cut(site["buildings.csv"], "\n")
		site["plain.csv"], site["buildings.csv"] = site["buildings.csv"], header+",limit\n"+strings.ReplaceAll(rows, "\n", ","+limit+"\n")
		return site
	}
	checkRefusals(t, map[string]brook.Site{
		"plain.csv has no column limit": withScenario(limited("5000"), "buildings = 'plain.csv'"),
		"limit 1 looks like a share":    limited("1"),
	})
	site := limited("5000")
	site["other.toml"] = strings.Replace(site["study.toml"], "buildings.csv", "plain.csv", 1)
	_, err := checkRegion(site.WriteRegion(t, regionKeys+"correlation = 0.5\n[[town]]\nname = 'other'\nstudy = 'other.toml'\n", "a"))
	if err == nil || !strings.Contains(err.Error(), "fully insured") {
		t.Errorf("a region with such a town gives %v", err)
	}
}
