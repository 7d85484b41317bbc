package dispatch

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// Fleet sums up the agents that are attached to the leader.
type Fleet struct {
	Agents, Owners   int
	Slots, BusySlots int
	// Capacity is how many slots of speed 1 would do as much.
	Capacity  float64
	Standings map[ledger.Standing]int
	Versions  map[string]int
	Platforms map[string]int

	counted []bool // by owner
}

// NewFleet returns the figures for no agents.
func NewFleet() Fleet {
	return Fleet{Standings: map[ledger.Standing]int{}, Versions: map[string]int{}, Platforms: map[string]int{}}
}

// Busy reports whether any agent that is at work holds a lease.
func (d *Dispatcher) Busy() bool {
	for a := range d.agentsOf(d.everyone) {
		if a.stoppedAt == never && len(a.held) > 0 {
			return true
		}
	}
	return false
}

// AddToFleet counts a worker, if it is attached. So a caller can count a large fleet in steps.
func (d *Dispatcher) AddToFleet(fleet *Fleet, id ledger.WorkerID) {
	a := d.agent(id)
	if a == nil || !a.Connected() {
		return
	}
	fleet.Agents++
	fleet.Slots += a.Offer().Slots
	fleet.BusySlots += min(max(len(a.held), a.busySlots), a.Offer().Slots) // a large block fills many
	fleet.Standings[d.ledger.Standing(a.Worker)]++
	fleet.Versions[a.Claims().Version]++
	fleet.Platforms[a.Claims().Platform]++
	if a.MayVote() && a.Offer().Slots > 0 {
		fleet.Capacity += a.capacity()
		fleet.counted = append(fleet.counted, make([]bool, max(d.ledger.Owners()-len(fleet.counted), 0))...)
		if !fleet.counted[a.Owner()] {
			fleet.counted[a.Owner()] = true
			fleet.Owners++
		}
	}
}

// Presence returns what a worker said of itself and how many leases it holds, if it is attached.
func (d *Dispatcher) Presence(id ledger.WorkerID) (presence Presence, leases int, attached bool) {
	if a := d.agent(id); a != nil && a.Connected() {
		return a.Claims(), len(a.held), true
	}
	return Presence{}, 0, false
}

// OwnersAtWork returns how many could run a job's blocks now, but counts no further than most.
func (d *Dispatcher) OwnersAtWork(job uint64, most int) int {
	w, owners := d.workByID[job], map[uint32]bool{}
	if w == nil {
		return most
	}
	for a := range d.agentsOf(w.roster) {
		if d.available(a) && a.MayVote() && d.mayTake(a, w) {
			owners[a.Owner()] = true
		}
		if len(owners) == most {
			break
		}
	}
	return len(owners)
}

// Losses returns how many shards' leases have expired, and how many answers
// came after their lease had ended, since this leader began.
func (d *Dispatcher) Losses() (expiredShards, lateAnswers uint64) {
	return d.expiredShards, d.lateAnswers
}

// compileBytes is what a compiler may take. An agent that offers less gives back a kernel that needs more, and so cannot fail its job.
const compileBytes = 1 << 30

// Waiting says in words what a running job waits for, or nothing if it is getting on.
func (d *Dispatcher) Waiting(job uint64) string {
	j, w, line := d.ledger.Job(job), d.workByID[job], d.queue.lineOf(job)
	switch {
	case j == nil || !j.Running():
		return ""
	case j.Settings().Paused:
		return "it is paused"
	case j.Unsettled() == 0 && j.SourceInDoubt() != nil:
		return d.waitsForRecheck(j, j.SourceInDoubt())
	case line != nil && line.first != nil && line.first.hasTurn && (w == nil || w.hasNothingOut()):
		return d.Waiting(line.first.id)
	case w == nil || !d.started:
		return ""
	}

	// The search takes a millisecond on a large fleet, and every open web page asks.
	if d.now >= w.waitsUntil || w.roster.Size() < censusSample {
		w.waitsFor, w.waitsUntil = d.findWhyWaiting(w), d.now+1
	}
	return w.waitsFor
}

// Finishing says in words why a job has had no result for some seconds, though every shard has been accepted. It is getting on all the same.
func (d *Dispatcher) Finishing(job uint64) string {
	const usualSeconds = 3
	switch w := d.workByID[job]; {
	case w == nil || d.now < w.votedAt+usualSeconds:
		return ""
	case w.job.Unsettled() > 0:
		return fmt.Sprintf("%d of its shards need more votes, since some that they had no longer suffice", w.job.Unsettled())
	case d.Searching(job):
		return "a machine gave a wrong answer, and the pool is searching for others with the same fault"
	}
	return "its values are being added up"
}

// AsksForRoom returns the job that must get its room before one can go on. That is the job itself, unless it waits in line behind one that has none.
func (d *Dispatcher) AsksForRoom(job uint64) uint64 {
	if line := d.queue.lineOf(job); line != nil && line.first != nil && line.first.confinedTo == 0 && d.workByID[job] == nil {
		return line.first.id
	}
	return job
}

func (d *Dispatcher) waitsForRecheck(j, source *ledger.Job) string {
	why := fmt.Sprintf("it rests on job %s, and waits for %d shards of that to be checked again", d.ledger.SourceName(j.Order().Analyst, source.ID()), source.Unsettled())
	w := d.workByID[source.ID()]
	if w == nil || len(w.waiting) == 0 {
		return why
	}
	for _, t := range w.firstWaiting() {
		if t.place >= 0 && t.trouble.abstainers() > 0 {
			return fmt.Sprintf("%s; so far %s", why, t.trouble)
		}
	}
	return why + " by agents of other owners"
}

const mustTryAgain = "a shard crashed or ran out of time on a machine whose owner's vote it needs, so that owner must try it again"

func (d *Dispatcher) findWhyWaiting(w *work) string {
	j := w.job
	if w.trust.Group() == ledger.Nobody {
		return "it and the jobs that it rests on are kept to different groups, so no machine may run it: cancel it"
	}
	if why := w.waitsForVoters(); why != "" {
		return why
	}
	if w.lostRun > 0 && j.Runs() == 0 {
		return fmt.Sprintf("none of its shards has ended, and some were stopped after %v to give other analysts their share: cancel it if they cannot end",
			time.Duration(w.lostRun)*time.Second)
	}
	// With so many owners as are wanted, no block need wait for one who could not finish it.
	needed, wanted := int(d.runsPerShard(w)), int(d.runsPerShard(w))
	for _, t := range w.firstWaiting() {
		if t.place >= 0 && t.trouble.abstainers() > 0 && t.trouble.retries > 1 && t.OnlyHelpers() != nil {
			return mustTryAgain
		} else if t.place >= 0 {
			needed, wanted = max(needed, t.Heard()+t.missing), max(wanted, t.Heard()+t.missing+t.trouble.abstainers())
		}
	}
	owners, unfit := map[uint32]bool{}, map[string]int{}
	for _, m := range d.referee.Connected(w.trust.Group()) {
		switch a := d.agentOf(m); {
		case len(owners) >= wanted:
			return ""
		case a.Banned() || a.Offer().Slots == 0:
		case !a.MayVote():
			unfit["agents gave wrong answers, and are on probation"]++
		case w.rests[a.ID()].releases >= unableAfter && a.Offer().MemoryBytes < compileBytes:
			unfit["agents keep giving its work back, and offer under 1 GiB of memory, which may be too little to compile its kernel or to hold its files"]++
		case w.rests[a.ID()].releases >= unableAfter:
			unfit["agents keep giving its work back, and their logs say why"]++
		case w.trust.Suits(m):
			owners[a.Owner()] = true
		case a.Offer().ContractVersion < j.VersionNeeded():
			unfit["agents, or their gateways, are too old for it and must be upgraded"]++
		case !w.trust.HasEngine(m):
			unfit["agents have only an engine that gets its kernel wrong, and must be upgraded"]++
		default:
			unfit["agents lack the memory or disk for it"]++
		}
	}
	if len(owners) >= wanted {
		return ""
	} else if len(owners) >= needed {
		return mustTryAgain
	}
	why := fmt.Sprintf("it needs agents of %d different owners, and has %d", needed, len(owners))
	if w.trust.Group() != "" {
		why += fmt.Sprintf(" in group %q", w.trust.Group())
	}
	if len(owners) >= quorum.Trusted {
		why += w.trust.Absentees()
	}
	parts := []string{why}
	for _, reason := range slices.Sorted(maps.Keys(unfit)) {
		parts = append(parts, fmt.Sprintf("%d more %s", unfit[reason], reason))
	}
	return strings.Join(parts, "; ")
}

// Effort is how much a dispatcher has in hand.
type Effort struct {
	// Jobs have their turn or have blocks out, and Tasks are their blocks that need runs.
	Jobs, Tasks int
	// Offered are the jobs that an offer of work may look at.
	Offered int
	// Samples is how many agents its draws have sampled since it began.
	Samples uint64
}

// Effort returns how much the dispatcher has in hand.
func (d *Dispatcher) Effort() Effort {
	effort := Effort{Jobs: len(d.work), Samples: d.referee.Samples()}
	for _, w := range d.work {
		if effort.Tasks += len(w.tasks); w.isOffered {
			effort.Offered++
		}
	}
	return effort
}
