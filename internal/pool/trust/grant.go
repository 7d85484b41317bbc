package trust

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Grant lets one machine run one block. The zero value is none.
type Grant struct {
	machine *Machine
	block   *Block
	purpose draw.Purpose
}

// Machine returns whom it is for, or nil.
func (g Grant) Machine() *Machine { return g.machine }

// Counts reports whether the machine's vote would bring the block nearer to its quorum.
func (g Grant) Counts() bool {
	return (g.purpose.Drawn >= g.block.firstIndex || g.IsSeat()) && g.triedOn() == g.block.engine
}

// MakesPair reports whether that vote and the first would be enough.
func (g Grant) MakesPair() bool {
	b := g.block
	return b.SeeksPair() && int(g.purpose.Spent) <= b.budget && (g.machine.model.Class != b.firstModel.Class || !b.mixedPairs)
}

func (b *Block) grantDrawn(m *Machine, spent int) Grant {
	if b.firstIndex == 0 {
		return b.grant(m, draw.Purpose{})
	}
	return b.grant(m, draw.ToConfirm(b.job.referee.ledger.Pool().Applied, spent))
}

// Assign grants the block to a machine of the caller's choice. Its vote may be the first, but confirms none.
// The job must admit the machine.
func (b *Block) Assign(m *Machine) Grant {
	if !b.job.Admits(m) {
		panic(fmt.Sprintf("worker %d may not be given job %s", m.id, ledger.JobName(b.job.job.ID())))
	}
	return b.grant(m, draw.Purpose{})
}

// Probe is like [Block.Assign], but the answer is no vote.
func (b *Block) Probe(m *Machine) Grant {
	g := b.Assign(m)
	g.purpose.Drawn = draw.Probe.Drawn
	return g
}

// Ticket returns a new ticket for the grant's machine to answer with.
func (g Grant) Ticket() []byte {
	r := g.block.job.referee
	g.block.NoteAsked(g.machine)
	return r.currentTickets().Issue(r.random, uint32(g.machine.id), g.block.job.job.ID(), g.block.span, g.purpose)
}

// currentTickets follows the pool's secret, which changes with its epoch.
func (r *Referee) currentTickets() *draw.Tickets {
	if pool := r.ledger.Pool(); r.tickets == nil || r.epoch != pool.Epoch {
		r.tickets, r.epoch = draw.NewTickets(pool.Secret), pool.Epoch
	}
	return r.tickets
}

// A Proof is a ticket that has been checked. It shows that some leader granted a block to a machine.
type Proof struct {
	machine *Machine
	job     uint64
	span    reduce.Block
	purpose draw.Purpose
}

// Check reports whether a ticket was issued to the machine for a block of a job, and for the engine that its lease names.
func (r *Referee) Check(m *Machine, job uint64, span reduce.Block, engine quorum.Engine, ticket []byte) (_ Proof, valid bool) {
	purpose, valid := r.currentTickets().Open(ticket, uint32(m.id), job, span)
	return Proof{m, job, span, purpose}, valid && quorum.Engine(purpose.Engine) == engine
}

// IsProbe reports whether the answer is no vote.
func (p Proof) IsProbe() bool { return p.purpose.IsProbe() }

// Adopt takes over a grant of the block that an earlier leader gave, or that had expired, if its vote would count.
func (b *Block) Adopt(p Proof) (_ Grant, counts bool) {
	g := Grant{p.machine, b, p.purpose}
	if p.job != b.job.job.ID() || p.span != b.span || p.IsProbe() || !g.Counts() {
		return Grant{}, false
	}
	b.job.crew.join(p.machine) // an earlier leader let it in
	return g, true
}

// Circumstances are what the scheduler knows as a vote comes in.
type Circumstances struct {
	// Job and Block are nil if they need no more runs.
	Job   *Job
	Block *Block
	// Slots is how many the job can count on. With more than it can use, third votes cost nothing.
	Slots int
	// GaveUp reports whether a machine has given the block back, or could not finish it.
	GaveUp func(*Machine) bool
}

// Stamp adds to a vote whose it is and what it is on, how its machine was drawn, and what the ledger cannot know of the fleet.
func (r *Referee) Stamp(v *schema.Vote, p Proof, c Circumstances) {
	m, job := p.machine, r.ledger.Job(p.job)
	v.Worker, v.Job, v.Start, v.Level = uint32(m.id), p.job, p.span.Start, uint32(p.span.Level)
	v.Probe, v.Panel = p.IsProbe(), uint32(p.purpose.Panel())
	if !v.Probe && v.Panel == 0 {
		v.Drawn, v.Spent = p.purpose.Drawn, uint32(p.purpose.Spent)
	}
	v.Engine, v.Trial = uint32(cmp.Or(quorum.Engine(p.purpose.Engine), m.engine)), p.purpose.Trial
	if job == nil || job.Contract() == nil {
		return
	}
	// A dissent may show the first vote to have been a gamble. That costs the job every candidate that the block has had.
	if b := c.Block; b != nil && b.spent.Total() > int(v.Spent) && !r.ledger.Leads(b.counted(), v) {
		v.Spent = uint32(b.spent.Total())
	}

	v.Class, v.Maker = m.model.Class, m.model.Maker
	if job.Runs() == 0 {
		roster := r.Roster(r.ledger.GroupOf(job))
		if c.Job == nil { // it is paused, and may count on all
			for _, m := range roster.machines {
				c.Slots += m.slots
			}
		}
		v.Budget = new(uint32(draw.Budget(job.Unsettled(), roster.Size(), c.Slots)))
	}
	if job.Sealed() {
		v.Owners = uint32(min(r.ownersFor(job, c.Job), math.MaxUint8))
	}
	guardsSeal := job.Sealed() && job.Order().Vouched
	if c.Job == nil {
		v.ArbiterAtHand = len(r.arbiters) > 0 || guardsSeal && len(r.ledger.VouchedWorkers()) > 0
		return
	}
	v.Dominant, v.Stake = c.Job.odds().Dominant(v.Class), uint32(c.Job.stake(v, m))
	v.SmallPool = c.Job.survey.small
	v.ArbiterAtHand = guardsSeal && c.Job.expectsArbiter(c.Block) || slices.ContainsFunc(r.arbiters, func(other *Machine) bool {
		return other != m && c.Job.isPresent(other) && (c.Block == nil || c.Block.awaitsVoteOf(other.id) && !c.GaveUp(other))
	})
}

// ownersFor takes each machine for an owner, if the job needs no runs and so has no survey.
func (r *Referee) ownersFor(job *ledger.Job, surveyed *Job) int {
	if surveyed == nil {
		return len(r.Connected(r.ledger.GroupOf(job)))
	}
	return surveyed.odds().Owners
}

// LeastPairShare of the blocks must be able to have a pair, or none does. Fewer would save under a sixth
// of the runs, and would still multiply the wins of colluders, who can claim a rare class. See journal/pairs-only-where-they-pay.md.
const LeastPairShare = 0.5

// stake returns how much of the job's risk budget may be spent to confirm a vote at a quorum of two. See [draw.Faults].
func (j *Job) stake(v *schema.Vote, m *Machine) int {
	r := j.referee
	if v.Awaited {
		r.faults.Ran(ledger.SpanOf(v).Size(), m.ConfirmedShards())
	}
	budget, priced := j.job.Budget()
	left := r.ledger.BudgetLeft(j.job)
	if !priced {
		budget, left = int(v.GetBudget()), int(v.GetBudget())
	}
	if left == 0 || v.Panel > 0 || j.PairShare() < LeastPairShare {
		return 0
	}
	expected := r.faults.Expected(m.ConfirmedShards(), j.job.Contract().Shards-j.job.Screened(), j.roster.Size())
	return draw.Stake(left, min(j.pairingOf(m.owner, m.batch, m.model).price, budget), expected)
}
