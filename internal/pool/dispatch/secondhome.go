package dispatch

import (
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A block's third voter comes from its second home, to which it moves once the first home's confirmer has voted.
// So that the two run at once, the first home calls the second as soon as it knows that one will not be enough.
// A call only saves time, and may be lost. See journal/bugs/colluders-gain-from-cells.md.

// callInterval is the least seconds between two of a cell's log entries of calls.
const callInterval = 0.01

type thirdVoteCalls struct {
	unsent []*schema.ThirdVoteCall
	sendAt float64
}

func (d *Dispatcher) callSecondHome(t *task) {
	if t.hasCalled || t.place < 0 || !t.MayCall() {
		return
	}
	if missing, leased := t.votesToCome(); missing > 1 && leased > 0 {
		t.hasCalled = true
		d.thirdVoteCalls.unsent = append(d.thirdVoteCalls.unsent, &schema.ThirdVoteCall{
			Job: t.work.id, Start: t.span.Start, Level: uint32(t.span.Level), Home: uint32(d.ledger.SecondHome(t.work.job, t.span)),
			Owner: t.leases[len(t.leases)-1].agent.Owner(), Work: float32(t.measured), LongestShare: float32(t.longestShare),
		})
	}
}

func (d *Dispatcher) sendCalls() {
	if c := &d.thirdVoteCalls; len(c.unsent) > 0 && d.now >= c.sendAt {
		d.out.Propose(&schema.Command{Op: &schema.Command_Votes{Votes: &schema.Votes{Calls: c.unsent}}})
		c.unsent, c.sendAt = nil, d.now+callInterval
	}
}

func (d *Dispatcher) takeCalls(calls []*schema.ThirdVoteCall) {
	for _, call := range calls {
		if int(call.Home) != d.cell {
			continue
		}
		w, span := d.wake(call.Job), reduce.Block{Start: call.Start, Level: uint8(call.Level)}
		if w == nil || w.job.VotesDropped() || w.taskAt(span) != nil {
			continue
		}
		if b := w.job.Block(span); b.Exists() && !b.Settled() && d.ledger.HasTwoHomes(b) {
			t := d.addTask(w, span)
			t.measured, t.longestShare = float64(call.Work), float64(call.LongestShare)
			t.TakeCall(call.Owner)
			d.dropUnlessCalled(t, b)
		}
	}
}

// dropUnlessCalled is for the task of an unsettled block whose home is another cell.
func (d *Dispatcher) dropUnlessCalled(t *task, b ledger.Block) {
	if t.IsCalled() {
		d.recount(t, b) // a dissent, a catch or a referral ends the call
	}
	if !t.IsCalled() {
		d.dropTask(t)
		return
	}
	d.supply(t)
}
