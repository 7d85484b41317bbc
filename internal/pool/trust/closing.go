package trust

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

const (
	// A machine is present for presentFor seconds after it last offered a slot, and keeps its leases for rememberedFor.
	presentFor, rememberedFor = 10, 600
	// Its owner counts as one of the pool's for forgottenAfter days, which outlasts a weekend.
	forgottenAfter, day = 3, 24 * 3600
	// closeRetry is how many seconds a proposed closing may take to be applied.
	closeRetry = 1
	// A quarrel that outlasts mostReruns is no passing fault.
	mostReruns = 3
)

// IsAbsent reports whether a block may be closed without the machine's vote.
func (r *Referee) IsAbsent(m *Machine) bool { return m.Left() || !r.offeredWithin(m, presentFor) }

// HasLeft reports whether the machine has been gone for so long that nobody waits for it.
func (r *Referee) HasLeft(m *Machine) bool {
	return m.Left() || !m.connected && !r.offeredWithin(m, rememberedFor/r.speedUp)
}

// isPresent reports whether the machine could be asked to vote on the job, now or in a moment.
func (j *Job) isPresent(m *Machine) bool {
	return m.MayVote() && !j.referee.IsAbsent(m) && j.CouldRun(m)
}

// CouldRun reports whether the machine suits the job, or may do so once it offers anything.
func (j *Job) CouldRun(m *Machine) bool { return j.Suits(m) || !m.open && j.shows(m.Worker) }

// Closing returns the command that closes the block's vote or has it rerun, if nobody is left who could add to it, and otherwise nil.
// See [quorum.Closing]. gaveUp is as in [Circumstances]. A machine that is unable to finish the block counts as absent.
func (b *Block) Closing(gaveUp, unable func(*Machine) bool) *schema.Close {
	if b.engine != quorum.NoEngine {
		return b.closingOfTrial(unable)
	}
	j, r := b.job, b.job.referee
	unheard := func(m *Machine) bool { return m != nil && j.isPresent(m) && !b.hasHeardWorker(m.Worker) && !unable(m) }
	couldArbitrate := func(m *Machine) bool { return j.isPresent(m) && b.awaitsVoteOf(m.id) && !gaveUp(m) }
	rerun := b.needsRerun()
	switch {
	case (b.closable == 0 || b.waived) && !rerun || r.clock() < b.closeAgainAt:
	case slices.ContainsFunc(j.fleet.machines, unheard) || slices.ContainsFunc(r.machines, unheard): // the first list is the quicker
	case !rerun && b.needsClass && !j.odds().Dominant(b.firstModel.Class) && !b.otherClassesAreOutvoted():
	case b.missingVouched > 0 && slices.ContainsFunc(r.arbiters, couldArbitrate):
	case r.clock() < r.startedAt+presentFor && !b.heardEveryWorker(): // a new leader waits for machines to return
	case rerun && j.job.Sealed() && b.awaitsAnAbsentee():
	case rerun || b.closable >= quorum.Full || b.vouched || b.twoWillDo():
		b.closeAgainAt = r.clock() + closeRetry
		return &schema.Close{Job: j.job.ID(), Start: b.span.Start, Level: uint32(b.span.Level), Seen: r.ledger.Pool().Applied, Rerun: rerun}
	}
	return nil
}

// needsRerun reports whether no answer can win among the block's voters, but might if they ran it again.
// In a larger pool that would give colluders another try.
func (b *Block) needsRerun() bool {
	l := b.job.referee.ledger
	hasServed := func(v voter) bool { return v.role == quorum.Voided && l.Worker(v.id).MayVote() }
	return b.closable == 0 && len(b.voters) >= quorum.Full && b.reruns < mostReruns &&
		(b.contested || slices.ContainsFunc(b.voters, hasServed)) && b.job.isSmall(func(*ledger.Worker) bool { return false }, b.voters)
}

// expectsArbiter reports whether a vouched machine may yet vote on the block, which may be nil. One that is paused or away may.
func (j *Job) expectsArbiter(b *Block) bool {
	return slices.ContainsFunc(j.referee.ledger.VouchedWorkers(), func(w *ledger.Worker) bool {
		return w.MayVote() && j.mayReturn(w) && (b == nil || b.awaitsVoteOf(w.ID()))
	})
}

// mayReturn reports whether the worker is one of the job's pool, has been seen lately, and is not known to be too small for it.
func (j *Job) mayReturn(w *ledger.Worker) bool {
	m := j.referee.machine(w.ID())
	return j.counts(w) && j.referee.remembers(w) && (m == nil || j.CouldRun(m))
}

// awaitsAnAbsentee reports whether a worker who is away or on probation may yet vote on the block. A recheck has time for that.
func (b *Block) awaitsAnAbsentee() bool {
	return b.job.remembersSome(b.lacksOwner, func(w *ledger.Worker) bool { return !b.hasVoided(w.ID()) && b.job.mayReturn(w) })
}

func (b *Block) lacksOwner(owner uint32) bool { return !b.HasHeard(owner) }

// hasUnheard reports whether a worker of the job's pool passes a test, and has yet to have its say on the block.
func (b *Block) hasUnheard(test func(*ledger.Worker) bool) bool {
	j := b.job
	anyID := func(ledger.WorkerID) bool { return true }
	return j.referee.ledger.HasWorker(j.group, b.lacksOwner, anyID, func(w *ledger.Worker) bool { return j.counts(w) && !b.hasVoided(w.ID()) && test(w) })
}

// remembersSome is [ledger.Ledger.HasWorker] for the workers of the job's pool that this leader has not forgotten.
func (j *Job) remembersSome(wanted func(owner uint32) bool, test func(*ledger.Worker) bool) bool {
	r := j.referee
	passes := func(w *ledger.Worker) bool { return j.counts(w) && r.remembers(w) && test(w) }
	if r.remembersAll() || r.isRecent(r.lastForgotten) {
		mayRemember := func(id ledger.WorkerID) bool {
			return r.remembersAll() || r.machine(id) != nil || r.isRecent(r.forgotten[id])
		}
		return r.ledger.HasWorker(j.group, wanted, mayRemember, passes)
	}
	return slices.ContainsFunc(r.machines, func(m *Machine) bool { return m != nil && wanted(m.Owner()) && passes(m.Worker) })
}

// otherClassesAreOutvoted reports whether every machine of another class has voted on the block, and they
// have too few owners to be told from liars. One large machine that lies could otherwise stop a small pool.
func (b *Block) otherClassesAreOutvoted() bool {
	counted, owners := b.counted(), map[uint32]bool{}
	for _, m := range b.job.fleet.machines {
		if m.model.Class == b.firstModel.Class || !b.job.countsForClass(m) {
			continue
		}
		owners[m.owner] = true
		if counted.AnswerOf(m.Worker) == nil || len(owners) >= quorum.Full {
			return false
		}
	}
	return true
}

func (b *Block) hasHeardWorker(w *ledger.Worker) bool {
	return b.HasHeard(w.Owner()) || b.hasVoided(w.ID())
}

func (b *Block) heardEveryWorker() bool { return !b.hasUnheard((*ledger.Worker).MayVote) }

// IsDeadlocked reports whether every worker has had its say on the block, and no answer can win without a new owner.
func (b *Block) IsDeadlocked() bool {
	anybody := func(*ledger.Worker) bool { return true }
	return b.engine == quorum.NoEngine && b.closable == 0 && len(b.voters) >= quorum.Full && !b.needsRerun() && !b.hasUnheard(anybody)
}

// twoWillDo reports whether two backers may close the block.
//
// A small pool withstands one who is wrong, so two who agree are right. But two strangers alone are no
// pool: either a third owner has been found wrong, or the two have earned trust beside one.
// It is the owners who have, so they may add and retire machines.
func (b *Block) twoWillDo() bool {
	r := b.job.referee
	wasOutvoted := func(w *ledger.Worker) bool { return len(w.Verdicts()) > 0 && !w.MayVote() || b.hasVoided(w.ID()) }
	isThird := func(w *ledger.Worker) bool {
		return b.job.shows(w) && wasOutvoted(w) && !b.has(w.Owner(), quorum.Counted)
	}
	isStranger := func(v voter) bool { return v.hasSpoken() && !r.ledger.OwnerIsTrusted(r.ledger.Worker(v.id)) }
	hasThird := func() bool {
		return slices.ContainsFunc(r.ledger.NotableWorkers(), isThird) || slices.ContainsFunc(b.voters, func(v voter) bool { return isThird(r.ledger.Worker(v.id)) })
	}
	return b.job.isSmall(wasOutvoted, b.voters) && (b.contested || hasThird() || !slices.ContainsFunc(b.voters, isStranger))
}

// isSmall reports whether the job's pool has at most [draw.FewOwners], but for the workers that are left out.
//
// A larger pool withstands two who are wrong alike, and those must not win just because the others
// are away. So owners count until they leave, or this leader has seen nothing of them for days.
// A block's voters count even then, or a liar would vote and leave.
func (j *Job) isSmall(leftOut func(*ledger.Worker) bool, voters []voter) bool {
	owners := map[uint32]bool{}
	for _, v := range voters {
		if v.role != quorum.Voided && !leftOut(j.referee.ledger.Worker(v.id)) {
			owners[v.owner] = true
		}
	}
	isOneTooMany := func(w *ledger.Worker) bool {
		if !leftOut(w) {
			owners[w.Owner()] = true
		}
		return len(owners) > draw.FewOwners
	}
	return len(owners) <= draw.FewOwners && !j.remembersSome(func(owner uint32) bool { return !owners[owner] }, isOneTooMany)
}

// counts reports whether the worker is one of the job's pool.
func (j *Job) counts(w *ledger.Worker) bool { return j.shows(w) && !w.Banned() && !w.Left() }

// remembersAll is true of a leader that is too new to have seen by itself who is away for days.
func (r *Referee) remembersAll() bool { return r.isRecent(r.startedAt) }

func (r *Referee) isRecent(time float64) bool { return r.clock() < time+forgottenAfter*day }

func (r *Referee) remembers(w *ledger.Worker) bool { return r.awayFor(w) < forgottenAfter*day }

// Absentees ends the reason why a job lacks owners, if a small pool's rules would apply but for those who are away.
func (j *Job) Absentees() string {
	if j.odds(); !j.survey.shrunk || j.job.Strict() {
		return ""
	}
	return fmt.Sprintf("; two can decide only once the pool's other owners have left, are banned or have been away for %d days, or if one is vouched for", forgottenAfter)
}

// Lacks says in words what the whole job waits for, if that is a vouched machine.
func (j *Job) Lacks() string {
	if j.job.Order().Vouched && !slices.ContainsFunc(j.referee.arbiters, j.isPresent) {
		return "it asks for vouched votes, and no vouched machine that can run it is at work: see `tidepool worker vouch`"
	}
	return ""
}

// Lacks says in words what kind of vote a block without leases waits for, if more owners alone would not be the answer.
func (b *Block) Lacks() string {
	atWork := func(m *Machine) bool { return m.open && m.model.Class != b.firstModel.Class && b.job.isPresent(m) }
	switch {
	case b.engine != quorum.NoEngine && b.missingVouched > 0:
		return fmt.Sprintf("two engines disagree on %v, and it needs a vouched machine that can run it on %v", b.span, b.engine)
	case b.engine != quorum.NoEngine:
		return fmt.Sprintf("two engines disagree on %v, and it needs agents of more owners that can run it on %v", b.span, b.engine)
	case b.contested && b.arbitrations() > 0:
		return fmt.Sprintf("nobody agrees with a vouched machine on %v: it needs another owner or another vouched machine, or a ban of the faulty one", b.span)
	case b.avoidsClass(nil) && !slices.ContainsFunc(b.job.fleet.machines, atWork):
		return fmt.Sprintf("%v needs a vote from another class of machine, and none is at work", b.span)
	case b.contested:
		return fmt.Sprintf("its voters disagree on %v, and it needs agents of more owners to decide%s", b.span, b.job.Absentees())
	}
	return ""
}
