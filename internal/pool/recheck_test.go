package pool

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// slowRecheck returns a rig whose first job is sealed and has lost a voter. Its second rests on that. Both have a timeout of a second.
func slowRecheck(t *testing.T, newOwners int, options ...string) (r *rig, source *ledger.Job) {
	r = newRig(t, ledger.DefaultRules())
	r.onApply = func(command *schema.Command) {
		if submit := command.GetSubmit(); submit != nil {
			submit.Order.TimeoutMs = 1000
		}
	}
	for _, name := range []string{"ann", "bob", "cy"} {
		r.enrol(name, "", false)
	}
	if err := r.submit(1, options...); err != nil {
		t.Fatal(err)
	}
	r.leadWithAll()
	r.answerFor(time.Minute, rightly)
	if err := r.finish(); err != nil {
		t.Fatal(err)
	}
	source = r.ledger.Job(r.job)
	for i := range newOwners {
		r.connection("attach", r.enrol(fmt.Sprint("new", i), "", false).ID())
	}
	r.setBanned("ann", true)
	if err := r.submit(1, "rests-on"); err != nil {
		t.Fatal(err)
	}
	return r, source
}

// recheckFor answers all leases for a while, on machines that take so long over a shard of the source.
func (r *rig) recheckFor(while time.Duration, source *ledger.Job, shardTime time.Duration) {
	for end := r.now + while; r.now < end; r.wait(100 * time.Millisecond) {
		for _, w := range r.ledger.Workers() {
			for _, lease := range slices.Clone(r.holds[w.ID()]) {
				value := "right"
				if lease.Job == source.ID() && r.dispatcher.TimeoutMs(source) < uint64(shardTime.Milliseconds()) {
					value = "times-out"
				}
				r.answerLease(w.ID(), lease, value, 1)
			}
		}
		r.checkBooks()
	}
}

func TestARecheckEndsOnSlowerMachinesThanSealedTheJob(t *testing.T) {
	r, source := slowRecheck(t, 8)
	r.recheckFor(time.Minute, source, time.Minute)
	if err := r.finish(); err != nil || source.Unsettled() > 0 {
		t.Errorf("%d shards are in doubt, and the reader: %v", source.Unsettled(), err)
	}
}

func TestAJobWhoseSourceNobodyCanRecheckFailsAndCanLendItTime(t *testing.T) {
	const shardTime = 3 * time.Hour
	for _, newOwners := range []int{1, 2, 3, 8} {
		t.Run(fmt.Sprint(newOwners), func(t *testing.T) {
			r, source := slowRecheck(t, newOwners, "strict")
			reader := r.ledger.Job(r.job)
			resume := func(timeout time.Duration) {
				r.must(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: r.job, Fields: []string{"paused"}, TimeoutMs: uint64(timeout.Milliseconds())}}})
			}
			for _, limit := range []string{"1h0m0s", "2h0m0s"} {
				r.recheckFor(3*time.Minute, source, shardTime)
				if text := string(reader.Failure().GetText()); !reader.WorkKept() || !strings.Contains(text, limit+": the shard ran out of time") {
					t.Fatalf("the reader is %v with %q, and waits: %s", reader.State(), text, r.dispatcher.Waiting(r.job))
				}
				if source.Unsettled() == 0 {
					t.Fatal("time-outs have ended the doubt")
				}
				resume(2 * time.Hour)
			}
			r.recheckFor(3*time.Minute, source, shardTime)
			resume(4 * time.Hour)
			r.leadWithAll() // the loan is not in the log
			r.wait(time.Second)
			r.recheckFor(time.Minute, source, shardTime)
			if err := r.finish(); err != nil || source.Unsettled() > 0 {
				t.Errorf("%d shards are in doubt, and the reader: %v", source.Unsettled(), err)
			}
		})
	}
}

func TestAJobSaysThatItsSourcesRecheckRanOutOfTime(t *testing.T) {
	r, source := slowRecheck(t, 1, "strict")
	r.recheckFor(20*time.Second, source, 3*time.Hour)
	if why := r.dispatcher.Waiting(r.job); !strings.Contains(why, "ran out of time") {
		t.Errorf("it says %q", why)
	}
}

func TestARecheckThatNobodyWaitsForGetsMoreTime(t *testing.T) {
	r, source := slowRecheck(t, 8)
	r.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: r.job}})
	for _, limit := range []time.Duration{time.Hour, 2 * time.Hour} {
		if r.recheckFor(time.Minute, source, 3*time.Hour); r.dispatcher.TimeoutMs(source) != uint64(limit.Milliseconds()) || source.Unsettled() == 0 {
			t.Fatalf("the limit is %d ms, and %d shards are in doubt", r.dispatcher.TimeoutMs(source), source.Unsettled())
		}
		r.now += limit
	}
	if r.recheckFor(time.Minute, source, 3*time.Hour); r.rechecking(source.ID()) > 0 {
		t.Error("the recheck is still open")
	}
}

// Two owners cannot settle a sealed answer, since they could be the banned one's friends.
func TestARecheckAmongTwoOwnersEndsInADoubtThatAThirdLifts(t *testing.T) {
	for _, assurance := range []string{"standard", "strict"} {
		r := smallPool(t, true, 8, assurance)
		r.answerFor(time.Minute, rightly)
		if err := r.finish(); err != nil {
			t.Fatal(err)
		}
		r.setBanned("ann", true)
		work := func() {
			for range 700 {
				r.answerAll("")
			}
		}
		work()
		if left, doubted := r.rechecking(r.job), r.ledger.Doubted(r.ledger.Job(r.job)); left != 0 || doubted != 8 {
			t.Errorf("%s: %d shards wait to be checked again, and %d are in doubt", assurance, left, doubted)
		}
		r.connection("attach", r.enrol("newcomer", "", false).ID())
		if work(); r.ledger.Job(r.job).Unsettled() > 0 {
			t.Errorf("%s: a third owner has not lifted the doubt", assurance)
		}
	}
}

func TestAJobThatIsSealedOnASourceInDoubtShowsThatDoubt(t *testing.T) {
	r := smallPool(t, true, 8)
	workAndSeal := func() {
		for range 700 {
			r.answerAll("")
		}
		if err := r.finish(); err != nil {
			t.Fatal(err)
		}
	}
	workAndSeal()
	r.setBanned("ann", true)
	if err := r.submit(2, "rests-on"); err != nil {
		t.Fatal(err)
	}
	workAndSeal()
	r.reload()
	if reader := r.ledger.Job(r.job); !reader.Sealed() || r.ledger.Doubted(reader) != 8 {
		t.Errorf("the reader is %v, with %d shards in doubt", reader.State(), r.ledger.Doubted(reader))
	}
}

func TestTheRecheckOfAFailedJobLeavesMostOfABusyPoolToOtherJobs(t *testing.T) {
	const kept, rounds = 300, 60
	r := newSetRig(t)
	failed := r.add("", "a", kept+1, assured(screening))
	r.compute(failed, kept, "right")
	r.failAt(failed, kept)
	r.lead()
	for _, name := range []string{"di", "eve", "fay"} {
		r.connection("attach", r.enrol(name, "", true).ID())
	}
	r.dispatcher.Start(r.now)
	running := r.add("", "b", 100*rounds)
	r.setBanned("ann", true)
	shards := map[uint64]uint64{}
	for range rounds {
		r.wait(time.Second)
		for id := r.ids["di"]; id <= r.ids["fay"]; id++ {
			if leases := r.holds[id]; len(leases) > 0 {
				shards[leases[0].Job] += leases[0].Span.Size()
				r.answerLease(id, leases[0], "right", 1)
			}
		}
	}
	if shards[failed] == 0 || 4*shards[failed] > shards[running] {
		t.Errorf("it had %d runs, and the running job %d", shards[failed], shards[running])
	}
}
