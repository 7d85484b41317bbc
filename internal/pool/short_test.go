package pool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// newShortShardsRig has eight agents, and job 1 with a million shards.
func newShortShardsRig(t *testing.T, trusted bool) *rig {
	r := newRig(t, ledger.DefaultRules())
	r.lead()
	for i := range 8 {
		r.connection("attach", r.enrol(fmt.Sprint("agent", i), "", trusted).ID())
	}
	r.dispatcher.Start(r.now)
	c := contract.Contract{Kernel: testKernel, Shards: 1 << 20, MemoryBytes: contract.PageBytes, Outputs: []contract.Output{{Name: "x", Type: contract.I64, Length: 1, Reduce: contract.Sum}}}
	order := &schema.Order{Id: 1, Analyst: "analyst", Contract: c.Encode(), SubmittedKernel: testKernel[:]}
	r.must(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	return r
}

// votesForShortShards runs a job of a million shards of 10 µs, and returns how many votes it took.
// Eight agents answer every 10 ms, and the first run of each takes firstRun.
func votesForShortShards(t *testing.T, trusted bool, firstRun time.Duration) (votes int) {
	const shardSeconds, roundTrip = 10e-6, 10 * time.Millisecond
	r := newShortShardsRig(t, trusted)
	for r.now += firstRun; r.ledger.Job(1).Unsettled() > 0; firstRun = 0 {
		r.now += roundTrip
		var ballot []*schema.Vote
		for _, w := range r.ledger.Workers() {
			id := w.ID()
			for i, lease := range slices.Clone(r.holds[id]) {
				answer := answerOf("right")
				if answer.Lease, answer.Seconds = lease, float64(lease.Span.Size())*shardSeconds; i == 0 {
					answer.Seconds += firstRun.Seconds()
				}
				r.letGo(id, lease.Job, lease.Span)
				ballot = append(ballot, r.dispatcher.Answer(r.now, id, answer))
				ballot[len(ballot)-1].Value = &schema.Tail{}
			}
		}
		r.count(ballot...)
		r.dispatcher.Tick(r.now)
		votes += len(ballot)
	}
	return votes
}

func TestShortShardsSoonGoInLargeBlocks(t *testing.T) {
	t.Parallel()
	usual := votesForShortShards(t, true, 0)
	if votes := votesForShortShards(t, false, 20*time.Millisecond); votes > usual*5/4 {
		t.Errorf("a new pool took %d votes, and a trusted one %d", votes, usual)
	}
	if votes := votesForShortShards(t, true, 200*time.Millisecond); votes > usual*5/4 {
		t.Errorf("after slow first runs the job took %d votes, and otherwise %d", votes, usual)
	}
}

// runFor has each agent run its leases one after another, and take the same time over every shard.
func (r *rig) runFor(while, shardTime time.Duration) {
	spent := map[ledger.WorkerID]time.Duration{} // on its first lease
	for end := r.now + while; r.now < end; {
		r.now += shardTime
		r.dispatcher.Tick(r.now)
		for _, w := range r.ledger.Workers() {
			id := w.ID()
			if len(r.holds[id]) == 0 {
				continue
			}
			lease, answer := r.holds[id][0], answerOf("right")
			if spent[id] += shardTime; spent[id] < time.Duration(lease.Span.Size())*shardTime {
				continue
			}
			answer.Lease, answer.Seconds, spent[id] = lease, spent[id].Seconds(), 0
			r.letGo(id, lease.Job, lease.Span)
			vote := r.dispatcher.Answer(r.now, id, answer)
			vote.Value = &schema.Tail{}
			r.count(vote)
		}
	}
}

func TestAStopKeepsTheWorkOfALongJobOfShortShards(t *testing.T) {
	t.Parallel()
	for _, shardTime := range []time.Duration{5 * time.Millisecond, 15 * time.Millisecond, 35 * time.Millisecond} {
		r := newShortShardsRig(t, true)
		r.runFor(30*time.Second, shardTime)
		done := r.ledger.KeptShards(r.ledger.Job(1))
		if err := r.stop(1, 0); err != nil {
			t.Fatal(err)
		}
		if kept := r.ledger.Job(r.job).Accepted(); kept < done*4/5 {
			t.Errorf("of %d first shards of %v, a stop kept %d", done, shardTime, kept)
		}
	}
}

func TestAStopKeepsTheWorkOfShortShardsThatRunAbreast(t *testing.T) {
	t.Parallel()
	const variants = 10
	r := newShortShardsRig(t, true)
	first := r.ledger.Job(1).Order()
	r.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: 1}})
	for i := range uint64(variants) {
		order := first.CloneVT()
		order.Id, order.Abreast = 2+i, true
		r.must(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	}
	r.runFor(30*time.Second, 15*time.Millisecond)
	for i := range uint64(variants) {
		done := r.ledger.KeptShards(r.ledger.Job(2 + i))
		if err := r.stop(2+i, 0); err != nil {
			t.Fatal(err)
		}
		if kept := r.ledger.Job(r.job).Accepted(); kept < done*4/5 {
			t.Errorf("of %d first shards, a stop kept %d", done, kept)
		}
	}
}
