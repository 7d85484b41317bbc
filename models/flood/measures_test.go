package flood

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// checkFigures takes pairs of what a study gave, and what it should.
func checkFigures(t *testing.T, slack float64, figures map[string][2]float64) {
	t.Helper()
	for name, pair := range figures {
		if !(math.Abs(pair[0]-pair[1]) <= slack*math.Abs(pair[1])) {
			t.Errorf("%s is %v, and by hand %v", name, pair[0], pair[1])
		}
	}
}

const buyOutAndGrowth = `
[[scenario]]
name = "bought"
remove_where = { listed_in = "chosen.txt" }
[[scenario]]
name = "dearer"
value_factor = 1.5
value_where = { listed_in = "chosen.txt" }
`

func TestABuyOutAndNewValuesOnlyPriceTheFloodsAgain(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, site := range []brook.Site{brook.New().Replace("study.toml", "[flows]", "[flows]\nsizes = 4"), brook.Leveed()} {
		dir, short := t.TempDir(), func(f *study.File) { f.Years = 32 }
		first, _ := solvedBy(t, load(t, site, short), dir)
		chosen := 0.0
		for row := 0; row < len(first.Study.Buildings); row += 2 {
			site.Append("chosen.txt", first.Study.Buildings[row].ID+"\n")
			chosen += first.Scenarios[0].BuildingLoss[row]
		}
		results, solved := solvedBy(t, load(t, site.Append("study.toml", buyOutAndGrowth), short), dir)
		if len(solved) > 0 || chosen == 0 {
			t.Errorf("%s mode solved %v, and the chosen buildings lose %v", first.Mode, solved, chosen)
		}
		last := len(results.Scenarios) - 1
		checkFigures(t, 1e-4, map[string][2]float64{
			"the buy-out's change": {results.Scenarios[last-1].Difference.Mean, -chosen}, "that of the values": {results.Scenarios[last].Difference.Mean, chosen / 2},
		})
	}
}

func TestALeveesRivalSharesItsCheck(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := brook.New().Replace("study.toml", "[flows]", "[flows]\nsizes = 4").Append("study.toml", `
[economics]
discount_rate = 0.03
period = 50
[[scenario]]
name = "wall"
levee = [{ line = [[0, 510], [1600, 510]], raise = 9 }]
cost = 9e9
`)
	dir := t.TempDir()
	solvedBy(t, load(t, site, nil), dir)
	site.Append("study.toml", "[[scenario]]\nname = 'raised'\nagainst = 'wall'\nraise_floors = 9\ncost = 1e6\n")
	results, solved := solvedBy(t, load(t, site, nil), dir)
	wall, rival := results.Scenarios[1], results.Scenarios[2]
	if len(solved) > 0 || rival.Walls != wall.Walls || rival.Appraisal.Verdict != Better || rival.Difference.Errors.Walls != wall.Difference.Errors.Walls {
		t.Errorf("it solved %v, for the check %+v and the appraisal %+v", solved, rival.Walls, rival.Appraisal)
	}
}
