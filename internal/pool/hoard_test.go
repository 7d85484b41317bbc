package pool

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// hoard has "hog" take both shards of a job, and then do its trick every
// second, while three others answer all that they get.
func hoard(t *testing.T, trick func(r *rig, hog ledger.WorkerID)) {
	r := newRig(t, ledger.DefaultRules())
	hog := r.enrol("hog", "", true).ID()
	others := []ledger.WorkerID{r.enrol("ann", "", true).ID(), r.enrol("bob", "", true).ID(), r.enrol("cy", "", true).ID()}
	if err := r.submit(2); err != nil {
		t.Fatal(err)
	}
	r.rewriteJobs(func(j *schema.Job) { j.TimedShards, j.ShardSeconds = 8, 1 })
	j := r.ledger.Job(r.job)
	r.lead()
	r.connection("attach", hog)
	r.dispatcher.Start(r.now)
	if len(r.holds[hog]) != 2 {
		t.Fatalf("hog holds %v", r.holds[hog])
	}
	for _, id := range others {
		r.connection("attach", id)
	}
	for range 3600 {
		trick(r, hog)
		if r.workASecond(others) {
			return
		}
	}
	t.Fatalf("after an hour, %d shards of a second each are unsettled, and status says %q", j.Unsettled(), r.dispatcher.Waiting(r.job))
}

func TestAnAgentThatKeepsForgettingItsLeasesHoldsUpNoJob(t *testing.T) {
	hoard(t, func(r *rig, hog ledger.WorkerID) {
		r.connection("forget", hog)
		r.connection("attach", hog)
	})
}

func TestAnAgentThatReturnsWithNoSlotsHoldsUpNoJob(t *testing.T) {
	hoard(t, func(r *rig, hog ledger.WorkerID) {
		if r.now == 0 {
			r.dispatcher.Attach(r.now, r.ledger.Worker(hog), dispatch.Presence{}, slices.Clone(r.holds[hog]))
			r.answer(hog, r.issued[hog][0].Span, "right", 1)
		}
	})
}

func TestAnAgentThatKeepsPausingHoldsUpNoJob(t *testing.T) {
	hoard(t, func(r *rig, hog ledger.WorkerID) {
		r.connection("attach", hog)
		r.connection("pause", hog)
	})
}

func TestAnAgentThatKeepsReportingNoProgressHoldsUpNoJob(t *testing.T) {
	hoard(t, func(r *rig, hog ledger.WorkerID) {
		for _, lease := range r.holds[hog] {
			r.dispatcher.Progress(r.now, hog, lease.Job, lease.Span, 0, false)
		}
	})
}

func TestAnAgentThatIsForEverLoadingHoldsUpNoJob(t *testing.T) {
	for _, every := range []time.Duration{time.Second, time.Hour} {
		hoard(t, func(r *rig, hog ledger.WorkerID) {
			for _, lease := range r.holds[hog] {
				r.dispatcher.Progress(r.now, hog, lease.Job, lease.Span, 0, r.now%every != 0)
				r.dispatcher.Progress(r.now, hog, lease.Job, lease.Span, 0, true)
			}
		})
	}
}

// Each of two friends lets go of a lease and claims it back, while the other's lease makes a draw seem needless.
func TestAgentsThatKeepClaimingALeaseBackHoldUpNoJob(t *testing.T) {
	r := newRig(t, ledger.DefaultRules())
	friends := []*ledger.Worker{r.enrol("eve", "", true), r.enrol("mal", "", true)}
	others := []ledger.WorkerID{r.enrol("ann", "", true).ID(), r.enrol("bob", "", true).ID(), r.enrol("cy", "", true).ID()}
	if err := r.submit(1); err != nil {
		t.Fatal(err)
	}
	r.lead()
	r.connection("attach", friends[0].ID())
	r.dispatcher.Start(r.now)
	r.connection("attach", friends[1].ID())
	r.release(friends[0].ID(), reduce.Block{})
	r.holds[friends[0].ID()] = slices.Clone(r.issued[friends[0].ID()])
	r.connection("attach", friends[0].ID())
	for _, id := range others {
		r.connection("attach", id)
	}
	for range 3600 {
		for _, friend := range friends {
			r.release(friend.ID(), reduce.Block{})
			r.holds[friend.ID()] = slices.Clone(r.issued[friend.ID()][:1])
			r.connection("attach", friend.ID())
		}
		if r.workASecond(others) {
			return
		}
	}
	t.Fatalf("after an hour the shard is unsettled, and status says %q", r.dispatcher.Waiting(r.job))
}

// workASecond has each of some workers answer a lease, and reports whether the job is settled.
func (r *rig) workASecond(workers []ledger.WorkerID) bool {
	r.wait(time.Second)
	for _, id := range workers {
		if leases := r.holds[id]; len(leases) > 0 {
			r.answer(id, leases[0].Span, "right", 1)
		}
	}
	return r.ledger.Job(r.job).Unsettled() == 0
}
