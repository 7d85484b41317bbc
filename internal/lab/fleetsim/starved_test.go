package fleetsim

import (
	"testing"
	"time"
)

func TestSmallJobsLeaveACellThatHasTimeOnlyForConfirmations(t *testing.T) {
	t.Parallel()
	s := inCells(t, 150, Layout{Cells: 3}, asItIs)
	shardTime := s.config.Fleet.ShardTime.Duration
	for seat, m := range s.machines {
		if seat%3 != 0 && s.Ledger().CellOf(s.Ledger().Worker(m.id)) == 1 {
			s.Suffer(seat, Pause, 1000*time.Hour)
		}
	}
	s.Submit(Order{Analyst: "a", Shards: 20_000})
	s.Run(10 * shardTime)
	var small []*Job
	for range 12 {
		small = append(small, s.Submit(Order{Analyst: "a", Shards: 1}))
		s.Run(shardTime)
	}
	small = append(small, s.Submit(Order{Analyst: "a", Shards: 200})) // which has pages in every cell
	s.Run(40 * shardTime)
	for i, j := range small {
		if !j.Done() {
			t.Errorf("job %d is still open", i)
		}
	}
}
