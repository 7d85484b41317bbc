package fleetsim

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Its machines stay connected and take leases. In some cells, nobody else is left to vote on a block.
func TestAnOfficeThatNeverAnswersStopsNoJobInCells(t *testing.T) {
	t.Parallel()
	for _, agents := range []int{24, 33} {
		s := inCells(t, agents, Layout{Cells: 6}, func(c *Config) {
			c.Fleet.Offices, c.Fleet.SpeedSigma, c.Fleet.CostSigma = fleet.Offices{Count: 4, Share: 1, Largest: 0.3}, 0, 0
		})
		s.Run(10 * time.Second)
		sealsBesideHung(t, s, 200, func(m *machine) bool { return m.Office == s.machines[0].Office })
	}
}

func TestACellWhoseMachinesNeverAnswerStopsNoJob(t *testing.T) {
	t.Parallel()
	for _, shards := range []uint64{9, 40} {
		sealsBesideHung(t, withFewLeft(t, [4]int{2, 2, 2, 2}), shards, func(m *machine) bool { return m.cell == 1 })
	}
}

// All of the job's pages are in one stripe, so no other cell can say how long a shard takes.
func TestACellWhoseMachinesNeverAnswerStopsNoJobThatHasYetToBeTimed(t *testing.T) {
	t.Parallel()
	for _, shards := range []uint64{1, 2, 3, 5, 30} {
		endsThoughItsFirstCellHangs(t, 3, shards, 10*time.Minute)
	}
}

func endsThoughItsFirstCellHangs(t *testing.T, owners int, shards uint64, within time.Duration) {
	t.Helper()
	s := withFewLeft(t, [4]int{owners, owners, owners, owners})
	table := s.Ledger().Pool().Cells.CloneVT()
	table.StripeLevel = 7
	s.Do(&schema.Command{Op: &schema.Command_SetCells{SetCells: table}})
	s.Run(10 * time.Second)
	j := s.Submit(Order{Shards: shards, MaxBlock: 1, Cost: 10})
	s.Run(100 * time.Millisecond)
	for _, m := range s.machines {
		if m.cell == s.Ledger().CellOfPage(s.Ledger().Job(j.ID), 0) {
			m.hang()
		}
	}
	if !s.RunUntil(within, j.Done) {
		t.Errorf("with %d owners in each cell, %d of %d shards are unsettled", owners, s.Ledger().Job(j.ID).Unsettled(), shards)
	}
}

func sealsBesideHung(t *testing.T, s *Sim, shards uint64, hangs func(*machine) bool) {
	t.Helper()
	for _, m := range s.machines {
		if hangs(m) {
			m.hang()
		}
	}
	j := s.Submit(Order{Shards: shards, MaxBlock: 1})
	if s.Run(time.Second); !s.RunUntil(5*time.Minute, func() bool { return s.Ledger().Job(j.ID).Sealed() }) {
		t.Errorf("%d machines leave %d of %d shards unsettled", len(s.machines), s.Ledger().Job(j.ID).Unsettled(), shards)
	}
}
