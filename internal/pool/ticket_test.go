package pool

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestAnsweringALeaseWithAnOldProbesTicketLosesNoBlock(t *testing.T) {
	r := newRig(t, ledger.DefaultRules())
	ann := r.enrol("ann", "", true).ID()
	if err := r.submit(1); err != nil {
		t.Fatal(err)
	}
	r.lead()
	r.connection("attach", ann)
	r.dispatcher.Start(r.now)

	r.issued[ann][0].Ticket = draw.NewTickets(r.ledger.Pool().Secret).Issue(rand.New(rand.NewPCG(1, 1)), uint32(ann), r.job, reduce.Block{}, draw.Probe)
	r.answer(ann, reduce.Block{}, "right", 1)
	r.wait(time.Minute)
	if len(r.holds[ann]) == 0 {
		t.Fatal("the shard has no vote, and nobody runs it")
	}
}
