package pool

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// evict takes the two checkpoints after which a loaded ledger has evicted all that it can.
func (r *rig) evict() {
	r.ledger.Checkpoint(r.store)
	r.ledger.Checkpoint(r.store)
}

// sealedRig returns a loaded ledger with jobs that the workers 1 and 2 have sealed, shard by shard.
func sealedRig(t *testing.T, jobs int, shards uint64) *rig {
	rules := ledger.DefaultRules()
	rules.GambleLimit = 9 // or jobs this small would need three votes
	r := newRig(t, rules)
	r.enrol("ann", "", true)
	r.enrol("bob", "", true)
	r.reload()
	for range jobs {
		r.job = r.order("ana", shards, contract.PageBytes, 0)
		for worker := range uint32(2) {
			var votes []*schema.Vote
			for shard := range shards {
				vote := &schema.Vote{Job: r.job, Worker: worker + 1, Start: shard, Hash: testKernel[:], Value: &schema.Tail{}}
				if worker > 0 {
					vote.Drawn = r.ledger.Pool().Applied
				}
				votes = append(votes, vote)
			}
			r.count(votes...)
		}
		if err := r.finish(); err != nil {
			t.Fatal(err)
		}
	}
	r.evict()
	return r
}

func TestASealedJobCostsAFewKiBAndIsStillRechecked(t *testing.T) {
	tier.Long(t)
	const jobs, shards, mostBytes = 100, 200, 4 << 10
	r := sealedRig(t, jobs, shards)
	held, store := heapBytes(), r.store
	runtime.KeepAlive(r)
	if each := (held - heapBytes()) / jobs; each > mostBytes {
		t.Errorf("each job takes %d bytes", each)
	}
	runtime.KeepAlive(store)

	r = sealedRig(t, jobs, shards)
	r.must(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: 1, Banned: true}}})
	for r.ledger.Recounting() {
		r.evict()
		r.must(&schema.Command{Op: &schema.Command_Recount{Recount: true}})
	}
	r.checkBooks()
	for _, j := range r.ledger.Jobs() {
		if j.Unsettled() != shards {
			t.Fatalf("job %d has %d shards to recheck", j.ID(), j.Unsettled())
		}
	}
}

func TestALedgerThatCannotReadItsVotesBackSaysSo(t *testing.T) {
	r := sealedRig(t, 1, 3)
	for key := range r.store {
		if key[0] == pageKind {
			r.store[key] = []byte("damaged")
		}
	}
	r.must(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: 1, Banned: true}}})
	if r.ledger.Err() == nil {
		t.Error("the ban has passed over the job")
	}
}

func TestRechecksOfManyJobsTakeTurnsAndAllEnd(t *testing.T) {
	const jobs, mostAtOnce = 100, 16
	r := sealedRig(t, jobs, 1)
	r.lead()
	r.dispatcher.Start(r.now)
	r.must(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: 1, Banned: true}}})
	if works := r.dispatcher.Effort().Jobs; works > mostAtOnce {
		t.Errorf("the dispatcher looks at %d jobs", works)
	}
	// Nobody can run them, and that must keep none from its turn.
	for range jobs {
		r.wait(time.Second)
	}
	if works := r.dispatcher.Effort().Jobs; works != jobs {
		t.Errorf("only %d jobs have had their turns", works)
	}

	r.lead()
	for _, name := range []string{"cy", "di"} {
		r.connection("attach", r.enrol(name, "", true).ID())
	}
	r.dispatcher.Start(r.now)
	for range 10 * jobs {
		for id, leases := range r.holds {
			for _, lease := range slices.Clone(leases) {
				r.letGo(id, lease.Job, lease.Span)
				if vote := r.dispatcher.Answer(r.now, id, dispatch.Answer{Lease: lease, Hash: testKernel, Seconds: 0.01}); vote != nil {
					r.count(vote)
				}
			}
		}
		r.wait(100 * time.Millisecond)
	}
	for _, j := range r.ledger.Jobs() {
		if j.Unsettled() > 0 {
			t.Fatalf("job %d was not rechecked", j.ID())
		}
	}
}
