package flood

import (
	"flag"
	"fmt"
	"math"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

var towns = flag.Int("towns", 10, "how many made-up towns get a wall")

// benefits returns what a study's first scenario saves, and the loss that it saves that from.
func benefits(r *Results) (saved, loss float64) {
	return r.Scenarios[0].AverageAnnualLoss - r.Scenarios[1].AverageAnnualLoss, r.Scenarios[0].AverageAnnualLoss
}

// onBothCells runs a town's study, and runs it on cells a fifth of the size without its floods on yet smaller ones.
func onBothCells(t *testing.T, town town) (coarse, fine *Results, err error) {
	if coarse, err = Run(t.Context(), load(t, town.site(1), nil), t.TempDir(), Local{}); err != nil {
		return nil, nil, err
	}
	plan, err := Prepare(t.Context(), load(t, town.site(5), nil), t.TempDir(), Local{})
	for i := 0; err == nil && i < len(plan.Scenarios); i++ {
		err = Local{}.Run(t.Context(), plan.Scenarios[i].Years)
	}
	if err != nil {
		return nil, nil, err
	}
	return coarse, summarise(plan.Study, plan), nil
}

// A benefit agrees if it is within a quarter of the other, and a twentieth of the town's loss.
func TestAWallsBenefitHoldsOnCellsAFifthOfTheSizeOrIsNotStated(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	var unsure atomic.Int64
	try := func(seed uint64) {
		town := randomTown(seed)
		results, fine, err := onBothCells(t, town)
		if err != nil && strings.Contains(err.Error(), "settled") {
			// Its floods are few and short, for speed. A polder that fills slowly needs the usual length, and the usual ladder for the jump in its loss.
			town.water = strings.NewReplacer("duration_hours = 1.5, ", "", ", sizes = 12, extra_sizes = 6", "").Replace(town.water)
			results, fine, err = onBothCells(t, town)
		}
		if err != nil {
			t.Errorf("town %d: %v", seed, err)
			return
		}
		saved, loss := benefits(results)
		want, fineLoss := benefits(fine)
		got, want, stated := saved/loss, want/fineLoss, results.Scenarios[1].Difference
		t.Logf("town %d: the wall saves %.3f of the loss, and %.3f on small cells; %+v", seed, got, want, results.Scenarios[1].Walls)
		if stated == nil {
			unsure.Add(1)
		} else if math.Abs(got-want) > 0.25*max(math.Abs(got), math.Abs(want))+0.05 {
			t.Errorf("town %d: %s is said to save %.3f of the loss, and saves %.3f on small cells", seed, town.levee, got, want)
		}
	}
	var group errgroup.Group
	group.SetLimit(4)
	for seed := range uint64(*towns) {
		group.Go(func() error { try(seed); return nil })
	}
	_ = group.Wait() // none fails
	if unsure := int(unsure.Load()); 10*unsure > *towns && !*wallsAnywhere {
		t.Errorf("the study cannot tell for %d walls of %d", unsure, *towns)
	}
}

// hamlet is one house behind a wall with a gap, across the river from a city with a hundred times its loss.
func hamlet(gap float64, keys string) brook.Site {
	return madeUp(20, 8, 30, narrowRiver, "hamlet,315,195,RES,0,100000,0\ncity,15,45,RES,0,10000000,0\n", `years = 1000
uncertainty = false
hydraulics = { duration_hours = 3, ramp_hours = 0.1 }
flows = { unit = "m3/s", log_mean = 2.1, log_sd = 0.15, log_skew = 0, sizes = 6, extra_sizes = 0 }
inflow = { edge = "west", from = 90, to = 120 }
outflow = [{ edge = "east", slope = 0.001 }]
`+fmt.Sprintf(`[[scenario]]
name = "wall"
levee = [{ line = [[290, 239], [290, 170], [300, 170]], crest = 15 }, { line = [[%v, 170], [340, 170], [340, 239]], crest = 15 }]
`, 300+gap)+keys)
}

func TestNoBenefitIsStatedForAWallWhoseGapTheCellsClose(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	for gap, holds := range map[float64]bool{0: true, 3: false} {
		results := run(t, load(t, hamlet(gap, "[[scenario]]\nname = 'stilts'\nraise_floors = 1").Replace("study.toml", "years = 1000", "precision = 0.2"), nil), t.TempDir(), nil)
		wall, stilts := results.Scenarios[1], results.Scenarios[2]
		if wall.BuildingLoss[0] > 0 || results.Scenarios[0].BuildingLoss[0] == 0 {
			t.Fatalf("with a gap of %v m, the cells do not keep the hamlet dry", gap)
		}
		if wall.Walls.Holds != holds || (wall.Difference != nil) != holds {
			t.Errorf("with a gap of %v m, the check is %+v, and the difference %+v", gap, wall.Walls, wall.Difference)
		}
		if strings.Contains(fmt.Sprint(results.Precision.Figures), "that wall makes") != holds {
			t.Errorf("with a gap of %v m, the precision gives %v", gap, results.Precision.Figures)
		}
		if stilts.Walls != nil || stilts.Difference == nil || strings.Contains(fmt.Sprint(stilts.Jobs), "halved") {
			t.Errorf("a scenario without a wall has the check %+v", stilts.Walls)
		}
	}
}

// The dike is too high for any flood, so the wall matters only once that has failed.
func TestAWallBehindADikeIsCheckedWithThatBreached(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	polder := func(x, y float64) float64 {
		if y > 120 && y < 150 {
			return 14
		}
		return narrowRiver(x, y)
	}
	for gap, holds := range map[float64]bool{0: true, 3: false} {
		site := hamlet(gap, "[[reach]]\nname = 'dike'\nends = [[195, 105], [195, 165]]\nfragility = [[10, 0], [10.5, 1]]\nbreach_width = 30\nbreach_hours = 0.1")
		site["terrain.asc"] = madeUp(20, 8, 30, polder, "", "")["terrain.asc"]
		site.Replace("study.toml", "years = 1000", "years = 20").Replace("study.toml", ", sizes = 6, extra_sizes = 0", "").Replace("study.toml", "duration_hours = 3, ", "")
		check := run(t, load(t, site, nil), t.TempDir(), nil).Scenarios[1].Walls
		if check.Holds != holds || len(check.Floods) != 2 || !check.Floods[0].holds() {
			t.Errorf("with a gap of %v m, the check is %+v", gap, check)
		}
	}
}

func TestABuildingThatIsLeftOutHasNoSayInAWallsCheck(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	with := func(building string) *Results {
		site := brook.New().Replace("study.toml", "[flows]", "[flows]\nsizes = 4").Append("study.toml", scenarios).Append("buildings.csv", building)
		return run(t, load(t, site, nil), t.TempDir(), nil)
	}
	barge, none := with("barge,850,450,,HOME,0.3,900000000,1000\n"), with("")
	if got, want := barge.Scenarios[1].Walls, none.Scenarios[1].Walls; barge.LeftOut == nil || !reflect.DeepEqual(got, want) || len(want.Floods) == 0 {
		t.Errorf("the check is %+v, and %+v without that building", got, want)
	}
}
