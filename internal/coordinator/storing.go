package coordinator

import (
	"errors"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// The keepers store a gathering as a merge, or a lone value as it came, and its vote is then cast again with it.
// Either way the ledger then wants those values no more, which lets their holders go.
// If that fails twice, each value is tried alone, which finds the culprit.

const (
	// The keepers get a full gathering for each of their cores at once, and at least leastAtOnce.
	leastAtOnce = 6
	// storeRetry is the wait after too few disks have taken a value.
	storeRetry = time.Second
)

func (r *valueFetcher) storingChores() (chores []*Chore) {
	f, now := &r.fetching, r.config.Uptime()
	f.arrived = slices.DeleteFunc(f.arrived, func(g *gathering) bool {
		switch first := g.values[0]; {
		case first.gathering != g || !first.job.Open(): // it has been split, or the next review ends it
		case r.keepersAreFull() || now < g.retryAt || !r.mayShip(g) || slices.ContainsFunc(g.values, r.lostParcels):
			return false
		case first.job.KeepsFiles():
			full, taken := r.addToLoad(now, g)
			chores = append(chores, full...)
			return taken
		default:
			chores = append(chores, r.storingChore(g))
		}
		return true
	})
	return append(chores, r.cratingChores()...)
}

func (r *valueFetcher) keepersAreFull() bool {
	return r.keepers.chores >= mostChores || r.fetching.storingBytes >= gatherBytes*uint64(max(r.keepers.cores, leastAtOnce))
}

func (r *valueFetcher) storingChore(g *gathering) *Chore {
	j, plan, rawBytes := g.values[0].job, keeper.Plan{Plan: ledger.Plan{Span: g.span}}, uint64(0)
	for _, v := range g.values {
		plan.Pieces = append(plan.Pieces, ledger.Piece{Span: v.span(), Hash: contract.Hash(v.vote.Hash)})
		plan.Sent = append(plan.Sent, keeper.Sent{Parcels: v.parcels, PackedBytes: int(v.size), RawBytes: int(v.vote.ValueBytes)})
		rawBytes += v.vote.ValueBytes
	}
	product, overturns := keeper.Subtree, j.Overturns()
	if len(g.values) == 1 {
		product = keeper.Intake
	}
	g.storing, r.fetching.storingBytes = true, r.fetching.storingBytes+rawBytes
	return r.newChore(j, product, []keeper.Plan{plan}, func(agreed []keeper.Agreed) {
		r.fetching.storingBytes -= rawBytes
		r.rooms.spentBytes += agreed[0].Object.GetSize()
		if err := agreed[0].Err(); err != nil {
			r.finishStoring(g, err)
			return
		}
		command := r.mergesOf(j, overturns, []ledger.Plan{plan.Plan}, agreed)
		if product == keeper.Intake {
			vote := g.values[0].vote.CloneVT()
			vote.Object, command.Op = agreed[0].Object, &schema.Command_Votes{Votes: &schema.Votes{Votes: []*schema.Vote{vote}}}
		}
		r.noteStoring(j.ID(), nil)
		r.proposeAgreed(j, command, func() { r.finishStoring(g, nil) })
	})
}

// finishStoring deals with the values that are still held.
func (r *valueFetcher) finishStoring(g *gathering, err error) {
	// A busy pool's mishaps would make it busier still, if each broke a gathering up.
	if !r.over() && g.retryAt == 0 && len(g.values) > 1 && !slices.ContainsFunc(g.values, func(v *heldValue) bool { return v.gathering != g }) {
		r.regather(g.span, g.values, r.config.Uptime())
		return
	}
	for i, v := range g.values {
		switch {
		case r.over() || v.gathering != g:
		case !r.ledger.AwaitsValue(v.vote):
			r.letGo(v, wire.Ack_OUTCOME_DONE)
		case len(g.values) > 1:
			r.regather(v.span(), g.values[i:i+1], 0)
		default:
			r.judgeUnstored(v, err)
		}
	}
}

// judgeUnstored is for a lone value. The error is nil if it was the ledger that did not take it.
func (r *valueFetcher) judgeUnstored(v *heldValue, err error) {
	switch {
	case errors.Is(err, keeper.ErrNotTheValue):
		if s := r.sessionOf(v.holder.worker); s != nil {
			r.refuse(s, wire.Refusal_REASON_UNPROVEN, unprovenMessage)
		}
		r.letGo(v, wire.Ack_OUTCOME_DONE)
	case errors.Is(err, keeper.ErrNotShipped) && !r.lostParcels(v):
		r.noteStoring(v.vote.Job, err)
		r.letGo(v, wire.Ack_OUTCOME_RETRY) // so that a gateway which keeps values back cannot hold their blocks up
	case errors.Is(err, keeper.ErrMalformed):
		r.letGo(v, wire.Ack_OUTCOME_DONE)
	case errors.Is(err, objects.ErrTooLarge):
		r.judgeTooLarge(v)
		r.letGo(v, wire.Ack_OUTCOME_DONE)
	default:
		r.noteStoring(v.vote.Job, err)
		r.regather(v.span(), v.gathering.values, r.config.Uptime()+storeRetry)
	}
}

// judgeTooLarge fails a job only for a value that has its quorum, since a liar can send one of any size.
func (r *valueFetcher) judgeTooLarge(v *heldValue) {
	switch j := v.job; {
	case !j.Running():
	case j.Screening():
		r.Propose(&schema.Command{Op: &schema.Command_Seal{Seal: j.ID()}}, nil)
	case r.ledger.HasQuorum(j, v.vote):
		failure := &schema.Failure{Text: []byte(keeper.TooLarge(v.span()).Error() + "\n")}
		r.Propose(&schema.Command{Op: &schema.Command_Fail{Fail: &schema.Fail{Job: j.ID(), Failure: failure}}}, nil)
	}
}
