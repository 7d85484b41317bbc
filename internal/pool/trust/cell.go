package trust

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A referee meets only its own cell's machines. They are a fair sample of the pool's, so its surveys
// hold for all. This file has what it must not conclude from them alone.

// lapsToClose is how often a block goes round all cells in vain before nobody is taken to be left for it.
const lapsToClose = 3

// inPool returns about how many the whole pool has for a job, of something that this cell has so many of.
func (r *Referee) inPool(job *ledger.Job, count int) int {
	if !r.ledger.Spreads(job) {
		return count
	}
	return int(float64(count) / r.ledger.ShareOfCell(r.cell))
}

// memberOf draws a small group's machines less for the jobs of all. They are all in the first cell, so colluders who joined one
// would fill far more full quorums there. This leaves them the share of that cell's draws that they have of the pool.
func (j *Job) memberOf(m *Machine) draw.Member {
	member, l := m.asMember(), j.referee.ledger
	if l.Cells() > 1 && j.group == "" && !m.isArbiter && l.KeepsGroupTogether(m.Group()) {
		member.Discount = 1 - l.ShareOfCell(ledger.FirstCell)
	}
	return member
}

// countWholeOwner takes an owner to have had all its machines connected, since most are in other cells.
func (r *Referee) countWholeOwner(w *ledger.Worker) {
	if r.ledger.Cells() > 1 {
		r.owned = grown(r.owned, int(w.Owner()))
		r.owned[w.Owner()] = int32(w.OwnersWorkers())
	}
}

// expectsArbiterElsewhere reports whether the first cell may have a vouched machine for a block that has not been there. b may be nil.
func (r *Referee) expectsArbiterElsewhere(b *Block) bool {
	return r.cell != ledger.FirstCell && (b == nil || !b.referred) &&
		slices.ContainsFunc(r.ledger.VouchedWorkers(), func(w *ledger.Worker) bool { return w.MayVote() && !w.Left() })
}

// NeedsFirstCell reports whether the block should go there at once, for a vouched machine's vote.
func (b *Block) NeedsFirstCell() bool {
	return (b.contested || b.missingVouched > 0) && b.job.referee.expectsArbiterElsewhere(b)
}

// mayBeHeardElsewhere reports whether another cell may have a machine that could add to the block.
func (b *Block) mayBeHeardElsewhere(unable func(*Machine) bool) bool {
	l := b.job.referee.ledger
	return l.Spreads(b.job.job) && b.counted().Referrals() < lapsToClose*l.Cells() && !unable(&Machine{owner: math.MaxUint32})
}

// dissentsAwayFromHome reports whether a vote contradicts a block whose candidates only another cell has counted.
func (r *Referee) dissentsAwayFromHome(job *ledger.Job, v *schema.Vote) bool {
	if !r.ledger.Spreads(job) {
		return false
	}
	b := job.Block(ledger.SpanOf(v))
	return b.Exists() && r.ledger.Home(b) != r.cell && !r.ledger.Leads(b, v)
}
