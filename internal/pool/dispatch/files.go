package dispatch

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// blockDiskShare is the part of an agent's disk that a block's files are sure of. All files
// may take half of it, and the agent starts a block while they take up to a quarter.
const blockDiskShare = 4

// shardsThatFit returns how many of a job's shards an agent can keep the files of, however large they come out.
func (a *agent) shardsThatFit(w *work) uint64 {
	return max(a.Offer().DiskBytes/blockDiskShare/w.contract.FileBytes(), 1)
}

// mostShardsForFiles suits those who must confirm the block too, since its first vote fixes its size. So it fits most agents, and
// a quorum of owners. In a vouched job any one machine may be needed. While too few are here, nothing is known of their disks.
func (w *work) mostShardsForFiles(first *agent) uint64 {
	suitable := slices.DeleteFunc(slices.Clone(w.roster.census.panel), func(a *agent) bool { return !w.trust.Suits(&a.Machine) })
	if len(suitable) < quorum.Full {
		return 1
	}
	slices.SortFunc(suitable, func(a, b *agent) int { return cmp.Compare(b.Offer().DiskBytes, a.Offer().DiskBytes) })
	smallest, owners := first, map[uint32]bool{}
	for i, a := range suitable {
		smallest, owners[a.Owner()] = a, true
		if len(owners) >= quorum.Full && 2*i >= len(suitable) && !w.job.Order().Vouched {
			break
		}
	}
	return min(smallest.shardsThatFit(w), first.shardsThatFit(w), w.job.MostShardsForFiles())
}

// isTooLargeFor reports whether a task that an agent has given back should be cut again, as it can be until it has a vote.
func (t *task) isTooLargeFor(a *agent) bool {
	w := t.work
	return w.contract.KeepsFiles() && t.span.Size() > a.shardsThatFit(w) &&
		!w.retired && !t.side && len(t.leases) == 1 && t.leases[0].state != uncounted && !w.job.Block(t.span).Exists()
}

func (d *Dispatcher) cutAgain(t *task) {
	if t.scout {
		t.region.scouts--
		t.work.costs.scoutsOut--
	}
	d.droppedBy = append(d.droppedBy, uint32(t.leases[0].agent.ID()))
	d.dropTask(t)
	t.work.uncut.add(wholeGap(t.span))
	d.advanceTurn(t.work)
	d.feedAllSoon()
}

// Offer returns what a worker can take, if it is attached.
func (d *Dispatcher) Offer(id ledger.WorkerID) (offer Capacity, attached bool) {
	if a := d.agent(id); a != nil && a.Connected() {
		return a.Offer(), true
	}
	return offer, false
}

// MayRun reports whether a worker could be given some of a job now.
func (d *Dispatcher) MayRun(id ledger.WorkerID, job uint64) bool {
	a, w := d.agent(id), d.workByID[job]
	return a != nil && w != nil && a.MayVote() && w.trust.Admits(&a.Machine)
}

// JobsLackingFiles returns those that wait for a mender.
func (d *Dispatcher) JobsLackingFiles() []uint64 { return slices.Sorted(maps.Keys(d.lackFiles)) }

// followReaders is for a job that has changed, and may be a mender. One that is deleted no longer says that it was.
func (d *Dispatcher) followReaders(j *ledger.Job) {
	readers := d.ledger.JobsAwaiting(j)
	if j.Deleted() {
		for _, id := range d.JobsLackingFiles() {
			readers = append(readers, d.ledger.Job(id))
		}
		clear(d.lackFiles)
	}
	for _, reader := range readers {
		if reader != nil {
			d.follow(reader)
			d.followChecks(reader)
		}
	}
}
