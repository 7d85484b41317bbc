package trust

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// CanRun reports whether the machine says that it can be assigned an engine.
func (m *Machine) CanRun(e quorum.Engine) bool { return m.engines.Has(e) }

// EngineFor returns the engine that the machine must be assigned for its vote to count in the job. That is
// none unless the job avoids the machine's own. It is the fastest other then, and has is false if there is no other.
func (j *Job) EngineFor(m *Machine) (_ quorum.Engine, has bool) {
	if !j.job.Avoids(m.engine) {
		return quorum.NoEngine, true
	}
	for _, e := range quorum.Engines() {
		if m.CanRun(e) && !j.job.Avoids(e) {
			return e, true
		}
	}
	return quorum.NoEngine, false
}

// HasEngine reports whether the machine has one that the job trusts.
func (j *Job) HasEngine(m *Machine) bool {
	_, has := j.EngineFor(m)
	return has
}

// grant adds to a purpose the engine that the machine must run the block on.
func (b *Block) grant(m *Machine, p draw.Purpose) Grant {
	engine, _ := b.job.EngineFor(m)
	p.Engine, p.Trial = uint8(cmp.Or(b.engine, engine)), b.engine != quorum.NoEngine
	return Grant{m, b, p}
}

// Engine returns the one that the grant assigns, if any.
func (g Grant) Engine() quorum.Engine { return quorum.Engine(g.purpose.Engine) }

// IsForTrial reports whether the answer will be a run of a [quorum.Trial], and no vote.
func (g Grant) IsForTrial() bool { return g.purpose.Trial }

func (g Grant) triedOn() quorum.Engine {
	if !g.purpose.Trial {
		return quorum.NoEngine
	}
	return g.Engine()
}

// TryOn makes b a run on an assigned engine, of shards that need no more votes.
func (b *Block) TryOn(e quorum.Engine) { b.engine = e }

// Engine returns the engine that the block is being tried on, if any.
func (b *Block) Engine() quorum.Engine { return b.engine }

// SeeksRepeats reports whether its trial asks if a compiler repeats an answer. A liar alone can start that, so no job may fail for it.
func (b *Block) SeeksRepeats() bool {
	return b.engine != quorum.NoEngine && b.engine != quorum.Interpreter
}

// hasEngineOf reports whether the machine has the engine that the block is being tried on, if any.
func (b *Block) hasEngineOf(m *Machine) bool {
	return b.engine == quorum.NoEngine || m.CanRun(b.engine)
}

// An engineSurvey says which engines the machines of a job's survey can be assigned.
type engineSurvey struct {
	machines, interpreters int
	// interpreting has the first few owners of those.
	interpreting []uint32
	any          quorum.EngineSet
}

func (s *engineSurvey) meet(m *Machine) {
	s.machines, s.any = s.machines+1, s.any|m.engines
	if !m.CanRun(quorum.Interpreter) {
		return
	}
	if s.interpreters++; len(s.interpreting) < quorum.Full && !slices.Contains(s.interpreting, m.owner) {
		s.interpreting = append(s.interpreting, m.owner)
	}
}

// canInterpret reports whether a draw for the interpreter would be from most of the fleet, and could fill a quorum.
// While few agents are new enough, colluders could be all of them.
func (j *Job) canInterpret() bool {
	owners, s := j.odds().Owners, &j.survey.engines
	return 2*s.interpreters >= s.machines && len(s.interpreting) >= min(owners, quorum.Full)
}

// CanTry reports whether some machine could check the job on an engine, and a trial could follow.
func (j *Job) CanTry(e quorum.Engine) bool { return j.canInterpret() && j.survey.engines.any.Has(e) }

// closingOfTrial is [Block.Closing] for a block on trial. A machine counts for minutes after it has paused,
// and nothing ends while the pool sleeps: to end a step too soon could have the one machine caught that is right.
func (b *Block) closingOfTrial(unable func(*Machine) bool) *schema.Close {
	j, r := b.job, b.job.referee
	request := &schema.Close{Job: j.job.ID(), Start: b.span.Start, Level: uint32(b.span.Level), Seen: r.ledger.Pool().Applied, Engine: uint32(b.engine)}
	unheard := func(m *Machine) bool {
		return m != nil && j.shows(m.Worker) && j.countsForClass(m) && b.hasEngineOf(m) && !b.hasHeardWorker(m.Worker) && !unable(m)
	}
	couldArbitrate := func(w *ledger.Worker) bool {
		m := r.machine(w.ID())
		return w.MayVote() && j.mayReturn(w) && b.awaitsVoteOf(w.ID()) && (m == nil || b.hasEngineOf(m))
	}
	lacksArbiter := b.missingVouched > 0 && !slices.ContainsFunc(r.ledger.VouchedWorkers(), couldArbitrate)
	switch {
	case r.clock() < max(b.closeAgainAt, r.startedAt+presentFor):
		return nil
	case !j.canInterpret() || lacksArbiter && !j.job.Sealed():
		request.Dismiss = true
	case lacksArbiter: // the seal stays in doubt, until the operator vouches for a machine
		return nil
	case slices.ContainsFunc(j.fleet.machines, unheard) || slices.ContainsFunc(r.machines, unheard): // the first list is the quicker
		return nil
	case b.SeeksRepeats() && j.odds().Owners < quorum.Full && !b.heardEveryWorker():
		return nil
	case b.SeeksRepeats() && j.survey.shrunk && j.job.Sealed(): // it has time to wait for the owners who are away
		return nil
	case !b.SeeksRepeats() && (b.closable == 0 || b.closable < quorum.Full && !b.vouched && !b.twoWillDo()):
		return nil
	}
	b.closeAgainAt = r.clock() + closeRetry
	return request
}
