package dispatch

import (
	"fmt"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
)

// A shard is given up on once giveUpOwners have run out of time on it or died
// of it, a fast machine among them. A smaller pool needs all its owners, and at
// least a full quorum: neither a liar nor a slow laptop may end a job.
const giveUpOwners = 5

// When nobody else can take a block, those who abstained try it again: at once, and then after pauses that grow
// from firstPause to longestPause seconds. After retriesToClose in vain the others' votes may close it without
// them. If those are too few, it is given up on after retriesToFail.
const (
	firstPause, longestPause      = 2, 600
	retriesToClose, retriesToFail = 2, 4
)

// An agent counts as unable once it has given back one block, or a job's blocks in a row, unableAfter times.
const unableAfter = 3

// trouble is what has gone wrong with a task, other than votes. A nil one is empty.
type trouble struct {
	// released have given it back since it last found nobody. releases counts all the times that each has.
	released []ledger.WorkerID
	releases map[ledger.WorkerID]int
	// The owners who abstained, and the last one's reason.
	abstained []uint32
	failure   *schema.Failure
	fastOne   bool
	// excused are those of them who may try once more. That has been offered so many times, and is not before retryAt.
	excused []uint32
	retries int
	retryAt float64
}

func (t *task) troubled() *trouble {
	if t.trouble == nil {
		t.trouble = &trouble{}
	}
	return t.trouble
}

func (t *trouble) abstainers() int {
	if t == nil {
		return 0
	}
	return len(t.abstained)
}

// String says why its owners abstained. There must be some.
func (t *trouble) String() string {
	return fmt.Sprintf("%s, on the machines of %d owners", t.failure.Text, len(t.abstained))
}

func (t *trouble) bars(a *trust.Machine) bool {
	return t != nil && (slices.Contains(t.released, a.ID()) || slices.Contains(t.abstained, a.Owner()) && !slices.Contains(t.excused, a.Owner()))
}

// isUnable reports whether the machine or its owner has tried the task so often that nobody need wait for its vote.
func (t *task) isUnable(a *trust.Machine) bool {
	if t.work.rests[a.ID()].releases >= unableAfter || t.SeeksRepeats() && t.trouble.abstainers() >= giveUpOwners {
		return true
	}
	trouble := t.trouble
	return trouble != nil && (trouble.releases[a.ID()] >= unableAfter ||
		trouble.retries >= retriesToClose && slices.Contains(trouble.abstained, a.Owner()) && !slices.Contains(trouble.excused, a.Owner()))
}

func (t *trouble) noteRelease(id ledger.WorkerID) {
	if t.releases == nil {
		t.releases = map[ledger.WorkerID]int{}
	}
	t.released = append(t.released, id)
	t.releases[id]++
}

// readmit is for when nobody else can take the task. Those who gave it back may have it again.
// So may those who abstained, once no run is left to wait for: crashes must not stop a small pool.
func (t *task) readmit(now float64) {
	trouble := t.trouble
	if trouble == nil {
		return
	}
	trouble.released = nil
	if len(trouble.abstained) > len(trouble.excused) && len(t.leases) == 0 && now >= trouble.retryAt && t != t.work.hopeless {
		trouble.excused = slices.Clone(trouble.abstained)
		trouble.retries++
	}
}

// wantedAtOnce returns how many should try the task together, so that five time-outs do not come one after another.
func (t *trouble) wantedAtOnce() int {
	if t.abstainers() == 0 {
		return 0
	}
	return max(1, min(len(t.abstained)+1, giveUpOwners-len(t.abstained)))
}

func (d *Dispatcher) abstain(l *lease, failure *schema.Failure) {
	t, a := l.task, l.agent
	trouble := t.troubled()
	trouble.excused = slices.DeleteFunc(trouble.excused, func(owner uint32) bool { return owner == a.Owner() })
	if l.grant.IsSeat() { // colluders hold giveUpOwners seats far more often than a panel's quorum
		trouble.noteRelease(a.ID())
	} else if !t.side && !slices.Contains(trouble.abstained, a.Owner()) {
		trouble.abstained, trouble.failure = append(trouble.abstained, a.Owner()), failure
		trouble.fastOne = trouble.fastOne || a.SpeedNow() >= t.work.roster.census.medianSpeed
	}
	if trouble.retries > 0 {
		trouble.retryAt = d.now + min(d.tuning.spedUp(firstPause)*math.Pow(4, float64(trouble.retries-1)), d.tuning.spedUp(longestPause))
	}
	d.noteIfHopeless(t)
	if t.SeeksRepeats() && !t.side {
		d.closeIfAllHeard(t)
	}
	d.drop(l)
}

// noteIfHopeless follows each try at a task, since the last may be a vote that nobody is left to confirm.
func (d *Dispatcher) noteIfHopeless(t *task) {
	w := t.work
	switch {
	case t.trouble.abstainers() == 0, t.SeeksRepeats():
	case w.job.Running() && (w.hopeless == nil || t.span.Start < w.hopeless.span.Start) && d.isHopeless(t):
		w.hopeless = t
	case w.job.Sealed() && !w.isStuck() && d.isHopeless(t):
		w.stuck = t
	}
}

func (d *Dispatcher) isHopeless(t *task) bool {
	trouble := t.trouble
	if len(trouble.abstained) >= giveUpOwners && trouble.fastOne {
		return true
	}
	if helps := t.OnlyHelpers(); helps != nil && trouble.retries >= retriesToFail && d.haveAllFailed(t, helps) {
		return true
	}
	untried := func(a *agent) bool {
		return a != nil && a.MayVote() && !slices.Contains(trouble.abstained, a.Owner()) && !t.HasHeard(a.Owner())
	}
	if len(trouble.abstained) >= quorum.Full {
		return !slices.ContainsFunc(d.agents, func(a *agent) bool {
			return untried(a) && (a.Connected() || d.now-a.stoppedAt < ReconnectSeconds) && t.work.trust.Suits(&a.Machine)
		})
	}
	// So few must not end a job while another owner, who is paused or away, may yet come.
	return trouble.retries >= retriesToFail && len(trouble.excused) == 0 && t.Heard()+len(trouble.abstained) >= quorum.Full &&
		!slices.ContainsFunc(d.agents, func(a *agent) bool {
			return untried(a) && !d.referee.HasLeft(&a.Machine) && t.work.trust.CouldRun(&a.Machine)
		})
}

// haveAllFailed reports whether the only machines that could help a task have abstained, and have no try left.
func (d *Dispatcher) haveAllFailed(t *task, helps func(*trust.Machine) bool) (all bool) {
	for _, a := range d.agents {
		if a == nil || !a.MayVote() || !helps(&a.Machine) || d.referee.HasLeft(&a.Machine) || !t.work.trust.CouldRun(&a.Machine) {
			continue
		}
		if all = slices.Contains(t.trouble.abstained, a.Owner()) && !slices.Contains(t.trouble.excused, a.Owner()); !all {
			return false
		}
	}
	return all
}

// giveUpIfHopeless fails a job once every shard before a hopeless one is settled.
func (d *Dispatcher) giveUpIfHopeless(w *work) {
	t := w.hopeless
	if t == nil || w.uncut.shards > 0 && w.hasFreshWork() || w.backlog.startsBefore(t.span.Start) ||
		slices.ContainsFunc(w.tasks, func(other *task) bool { return !other.side && other.span.Start < t.span.Start }) {
		return
	}
	d.fail(w, t.trouble.failure.Shard, t.trouble.String())
}

// fail ends a job, which keeps its work and can be resumed.
func (d *Dispatcher) fail(w *work, shard *uint64, why string) {
	if !w.givenUp {
		w.givenUp = true
		failure := &schema.Failure{Shard: shard, Text: []byte(why + "\n")}
		d.out.Propose(&schema.Command{Op: &schema.Command_Fail{Fail: &schema.Fail{Job: w.id, Failure: failure}}})
	}
}
