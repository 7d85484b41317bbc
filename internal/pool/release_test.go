package pool

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Machines give back what they cannot load, such as a kernel that needs a newer agent.
func TestAJobThatNoMachineCanRunHoldsUpNoOther(t *testing.T) {
	const unrunnable, sound, shards = 1, 2, 200
	finishes := func(besideUnrunnable bool) time.Duration {
		r := newRig(t, ledger.DefaultRules())
		r.onApply = func(command *schema.Command) {
			if order := command.GetSubmit().GetOrder(); order != nil {
				order.Analyst = fmt.Sprint("analyst", order.Id)
			}
		}
		for range 2 {
			if err := r.submit(shards); err != nil {
				t.Fatal(err)
			}
		}
		if !besideUnrunnable {
			r.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: unrunnable}})
		}
		r.lead()
		for i := range 10 {
			r.connection("attach", r.enrol(fmt.Sprint("worker", i), "", true).ID())
		}
		r.dispatcher.Start(r.now)
		for r.ledger.Job(sound).Accepted() < shards && r.now < time.Hour {
			r.wait(time.Second)
			for _, w := range r.ledger.Workers() {
				r.runAllBut(w.ID(), unrunnable)
			}
		}
		if why := r.dispatcher.Waiting(unrunnable); besideUnrunnable && !strings.Contains(why, "10 more agents keep giving its work back") {
			t.Errorf("the job that nobody can run waits because %q", why)
		}
		return r.now
	}
	if alone, beside := finishes(false), finishes(true); beside > 2*alone {
		t.Errorf("a job takes %v alone, and %v beside one that nobody can run", alone, beside)
	}
}

// runAllBut gives back a worker's leases of one job, and answers its next of any other.
func (r *rig) runAllBut(id ledger.WorkerID, job uint64) {
	r.job = job
	for _, lease := range slices.Clone(r.holds[id]) {
		if lease.Job == job {
			r.release(id, lease.Span)
		}
	}
	r.issued[id] = slices.DeleteFunc(r.issued[id], func(l dispatch.Lease) bool { return l.Job == job })
	if leases := r.holds[id]; len(leases) > 0 && leases[0].Job != job {
		r.answer(id, leases[0].Span, "right", 1)
	}
}
