package pool

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/reduce"
)

func TestAnsweringALeaseWithAnOldProbesTicketLosesNoBlock(t *testing.T) {
	r := newRig(t, DefaultRules())
	ann := r.enrol("ann", "", true).ID
	if err := r.submit(1); err != nil {
		t.Fatal(err)
	}
	r.lead()
	r.connection("attach", ann)
	r.dispatcher.Start(r.now)

	r.issued[ann][0].Ticket = r.ledger.issueTicket(r.dispatcher.random, ann, r.job, reduce.Block{}, probeDraw)
	r.answer(ann, reduce.Block{}, "right", 1)
	r.wait(time.Minute)
	if len(r.holds[ann]) == 0 {
		t.Fatal("the shard has no vote, and nobody runs it")
	}
}
