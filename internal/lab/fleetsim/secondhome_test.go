package fleetsim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// Each of 80 colluders gambles once, and is caught unless two who have yet to gamble confirm it. An honest job's draws give the odds of that.
func TestColludersGainNothingFromKnowingTheirCells(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const agents, colluders, conspiracies = 600, 80, 50
	s := inCells(t, agents, Layout{Cells: 12}, asItIs)
	j := finish(t, s, s.Submit(Order{Shards: 5000, MaxBlock: 1, Assurance: assurances[Strict]}))
	wins := func(gamblers []ledger.WorkerID) (sum float64) {
		for _, b := range s.leader.oversight.jobs[j.ID] {
			sum += float64(max(min(slices.Index(gamblers, b.votes[1].worker), slices.Index(gamblers, b.votes[2].worker)), 0))
		}
		return sum
	}
	cellOf := func(id ledger.WorkerID) int { return s.Ledger().CellOf(s.Ledger().Worker(id)) }
	random, inAnyOrder, loneliestFirst := rand.New(rand.NewPCG(1, 1)), 0.0, 0.0
	for range conspiracies {
		gamblers, friends := []ledger.WorkerID{}, map[int]int{}
		for _, i := range random.Perm(agents)[:colluders] {
			gamblers = append(gamblers, s.machines[i].id)
			friends[cellOf(s.machines[i].id)]++
		}
		inAnyOrder += wins(gamblers)
		slices.SortFunc(gamblers, func(a, b ledger.WorkerID) int {
			return cmp.Or(friends[cellOf(a)]-friends[cellOf(b)], cellOf(a)-cellOf(b))
		})
		loneliestFirst += wins(gamblers)
	}
	gain := loneliestFirst / inAnyOrder
	if t.Logf("their gain is %.2f", gain); gain > 1.1 {
		t.Errorf("to know their cells makes them %.2f times as likely to win", gain)
	}
}

func TestTwoHomesLetNoTwoInvitationsFillAQuorum(t *testing.T) {
	t.Parallel()
	const labs = 10
	s := inCells(t, 400, Layout{Cells: 2}, func(c *Config) {
		c.Lab = func(seat fleet.Seat) string { return fmt.Sprint("lab-", seat.Number%labs) }
	})
	j := finish(t, s, s.Submit(Order{Shards: 400, MaxBlock: 1, Assurance: assurances[Strict]}))
	for span, b := range s.leader.oversight.jobs[j.ID] {
		batches := map[string]bool{}
		for _, v := range b.votes {
			batches[s.Ledger().Batch(s.Ledger().Worker(v.worker))] = true
		}
		if len(batches) < 3 {
			t.Fatalf("%v was settled by %v", span, batches)
		}
	}
}
