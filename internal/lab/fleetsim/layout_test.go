package fleetsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestANewLayoutWaitsForLongRunsToEnd(t *testing.T) {
	t.Parallel()
	s := inCells(t, 60, Layout{Cells: 3}, asItIs)
	s.Do(&schema.Command{Op: &schema.Command_SetCells{SetCells: s.Ledger().PlanCells(1, 1)}})
	j := s.Submit(Order{Shards: 300, Cost: 30})
	if s.Run(j.Ideal); s.Ledger().Cells() != 1 {
		t.Error("the fleet lost its runs for a new layout")
	}
	finish(t, s, j)
	if s.AwaitCells(); s.Ledger().Cells() != 3 {
		t.Errorf("the idle pool has %d cells", s.Ledger().Cells())
	}
}

func TestAGroupThatGrowsLargeIsSpreadOverTheCells(t *testing.T) {
	t.Parallel()
	s := inCells(t, 60, Layout{Cells: 3}, asItIs)
	s.formGroup("lab", s.machines[:20])
	if !s.RunUntil(2*time.Minute, func() bool { return !s.Ledger().KeepsGroupTogether("lab") }) {
		t.Error("a third of the fleet stayed in the first cell")
	}
}

func TestAFollowerThatKeepsFailingGetsCellsEverMoreSeldom(t *testing.T) {
	t.Parallel()
	s, grants := inCells(t, 30, threeCoordinators, asItIs), map[uint64]bool{}
	for range 12 {
		s.Strike(0, Hang, 3*time.Second)
		s.Run(8 * time.Second)
		cells := s.Ledger().Pool().Cells.Cells
		if at := slices.IndexFunc(cells, func(cell *schema.Cell) bool { return cell.Holder == "c2" }); at >= 0 {
			grants[cells[at].Since] = true
		}
	}
	if len(grants) != 1 {
		t.Errorf("it got a cell back %d times", len(grants))
	}
}

// It falls behind while it has three cells, and catches up with fewer.
func TestAFollowerThatLagsUnderLoadKeepsTheCellsThatItCanRun(t *testing.T) {
	t.Parallel()
	const step = 100 * time.Millisecond
	s, grants := inCells(t, 45, Layout{Cells: 6, Followers: 1}, asItIs), map[[2]uint64]bool{}
	f, held := s.leader.followers[0], 0
	s.every(step, func() {
		held = 0
		for number, cell := range s.Ledger().Pool().Cells.Cells {
			if grants[[2]uint64{uint64(number), cell.Since}] = true; cell.Holder == f.name {
				held++
			}
		}
		if f.behind += step / 2; held < 3 {
			f.behind = max(f.behind-step, 0)
		}
	})
	s.Submit(Order{Shards: 1000, Cost: 10})
	if s.Run(time.Minute); len(grants) != 6+1 || held != 2 {
		t.Errorf("cells moved %d times, and it has %d", len(grants)-6, held)
	}
}

func TestMapsAreGatheredAcrossCells(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	objects := func(layout Layout) int {
		s := inCells(t, 120, layout, func(c *Config) { c.MapDiskBytes, c.Delays.Tick = 1<<40, mapTick })
		finish(t, s, s.Submit(Order{Shards: 1500, MaxBlock: 1}))
		return s.leader.backend.puts
	}
	if one, three := objects(Layout{}), objects(threeCoordinators); three > one+one/5 {
		t.Errorf("three cells wrote %d objects, and one wrote %d", three, one)
	}
}
