package trust

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A Checker is a machine that has been drawn to run a sealed block once more. The zero value is none.
type Checker struct {
	Machine *Machine
	// Ticket is a probe's, so nobody can keep it for a later quarrel. An answer to it counts only by [Job.StampDissent].
	Ticket []byte
	// Engine is the one that it is assigned, if any.
	Engine  quorum.Engine
	drawn   uint64
	onTrial bool
}

// DrawChecker draws one machine for a sealed block, from busy and idle ones alike, and leaves the caller no choice. A draw among the
// idle would favour colluders, who can always seem so. It leaves out the owners of the block's backers, and of those who have dissented.
// able says whose engine or state allows the check, and must hold no preference.
//
// If the check is to try an engine, it is no owner's word that is wanted, so a backer will do.
func (j *Job) DrawChecker(b *ledger.OwedBlock, tried quorum.Engine, dissenters []uint32, able func(*Machine) bool) Checker {
	const samples = 64
	r, odds, backers, onTrial := j.referee, j.odds(), b.Backers, tried != quorum.NoEngine
	if onTrial {
		backers = nil
	}
	if onTrial && !j.CanTry(tried) {
		return Checker{}
	}
	sharesOwner := func(m *Machine, id uint32) bool { return r.ledger.Worker(ledger.WorkerID(id)).Owner() == m.owner }
	isOutsider := func(m *Machine) bool {
		return !slices.ContainsFunc(backers, func(id uint32) bool {
			return sharesOwner(m, id) || odds.NeedsOutsider(m.batch) && r.batchOf(r.ledger.Worker(ledger.WorkerID(id))) == m.batch
		}) && !slices.ContainsFunc(dissenters, func(id uint32) bool { return sharesOwner(m, id) })
	}
	urn := draw.Urn[*Machine]{
		Agents: j.roster.machines, Random: r.random,
		Weight: func(m *Machine) float64 { return odds.Weight(m.asMember(), draw.ForFullQuorum) },
		Eligible: func(m *Machine) bool {
			return j.Admits(m) && m.MayVote() && !m.Left() && (!onTrial || m.CanRun(tried)) && isOutsider(m) && able(m)
		},
	}
	grant := func(m *Machine) Checker {
		sound, _ := j.EngineFor(m)
		c, purpose := Checker{Machine: m, Engine: cmp.Or(tried, sound), drawn: r.ledger.Pool().Applied, onTrial: onTrial}, draw.Probe
		purpose.Engine = uint8(c.Engine)
		c.Ticket = r.currentTickets().Issue(r.random, uint32(m.id), j.job.ID(), b.Span, purpose)
		return c
	}
	for m := range urn.Sample(samples) {
		return grant(m)
	}
	for m := range urn.Search() {
		return grant(m)
	}
	return Checker{}
}

// StampDissent makes a vote of a checker's answer. It can make no pair, since its draw was charged to no budget.
func (j *Job) StampDissent(v *schema.Vote, p Proof, c Checker) {
	v.Awaited, p.purpose = true, draw.ToConfirm(c.drawn, math.MaxInt)
	if c.onTrial { // it opens the trial, and is none of those who must repeat it
		p.purpose = draw.Purpose{Trial: true}
	}
	p.purpose.Engine = uint8(c.Engine)
	j.referee.Stamp(v, p, Circumstances{Job: j})
}
