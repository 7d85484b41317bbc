package pool

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// What a machine may do with a lease, besides answering it.
const keepsSilent, givesItBack = "keeps-silent", "gives-it-back"

// serveUntil has every lease treated as reply says, and reports whether something came true in time.
func (r *rig) serveUntil(done func() bool, limit time.Duration, reply func(*ledger.Worker, dispatch.Lease) string) bool {
	for end := r.now + limit; !done() && r.now < end; r.wait(200 * time.Millisecond) {
		for _, w := range r.ledger.Workers() {
			for _, lease := range slices.Clone(r.holds[w.ID()]) {
				switch value := reply(w, lease); value {
				case keepsSilent:
				case givesItBack:
					r.release(w.ID(), lease.Span)
				default:
					r.answerLease(w.ID(), lease, value, 1)
				}
			}
		}
	}
	r.checkBooks()
	return done()
}

func (r *rig) isSettled() bool { return r.ledger.Job(r.job).Unsettled() == 0 && !r.ledger.Recounting() }

// An engine is blamed on a lead of 12 owners, so a smaller pool waits for all of them.
func TestAMiscompileIsFoundAmongFewOwnersThoughOneWillNotHelp(t *testing.T) {
	tier.Long(t)
	for _, faulty := range []quorum.Engine{quorum.Wasmtime, quorum.Wazero} {
		for _, conduct := range []string{keepsSilent, givesItBack, "times-out", "a lie of its own"} {
			for _, owners := range []int{4, 5, 13, 14} {
				findMiscompile(t, faulty, owners, conduct)
			}
		}
	}
}

func findMiscompile(t *testing.T, faulty quorum.Engine, owners int, conduct string) {
	r := newRig(t, ledger.DefaultRules())
	r.engines = true
	for i := range owners {
		r.enrol(fmt.Sprint("owner", i), "", true)
	}
	if err := r.submit(1); err != nil {
		t.Fatal(err)
	}
	r.leadWithAll()
	j, unhelpful := r.ledger.Job(r.job), r.ids["owner1"]
	reply := func(w *ledger.Worker, lease dispatch.Lease) string {
		switch {
		case w.ID() == unhelpful && j.Sealed():
			return conduct
		case r.engineOf(w.ID(), lease) == faulty:
			return "wrong"
		}
		return "right"
	}
	if r.serveUntil(r.isSettled, time.Minute, reply); r.finish() != nil {
		t.Fatal("the job was not sealed")
	}
	isFound := func() bool {
		return j.FaultyEngines().Has(faulty) && (j.Dispute() != nil) == (faulty == quorum.Wasmtime)
	}
	isFramed := func(w *ledger.Worker) bool { return w.ID() != unhelpful && len(w.Verdicts()) > 0 }
	if !r.serveUntil(isFound, 30*time.Minute, reply) || slices.ContainsFunc(r.ledger.Workers(), isFramed) {
		t.Errorf("%v, %d owners, %s: the engine is distrusted: %v, and the dispute is %v", faulty, owners, conduct, j.FaultyEngines().Has(faulty), j.Dispute())
	}
}

func TestASilentOwnerHoldsUpASmallPoolsQuarrelsOnlyOnce(t *testing.T) {
	r := newRig(t, ledger.DefaultRules())
	for _, name := range []string{"ann", "bob", "cy", "eve", "mal"} {
		r.enrol(name, "", true)
	}
	if err := r.submit(20); err != nil {
		t.Fatal(err)
	}
	r.leadWithAll()
	reply := func(w *ledger.Worker, _ dispatch.Lease) string {
		return cmp.Or(map[string]string{"eve": "wrong", "mal": keepsSilent}[w.Name()], "right")
	}
	if r.serveUntil(r.isSettled, 9*time.Minute, reply) {
		t.Fatal("a machine that may be slow was not waited for")
	}
	r.serveUntil(r.isSettled, 5*time.Minute, reply)
	r.wantSettled()
}
