package room

import (
	"math"
	"slices"
)

// A Pressure says how hard a running job must try to store less.
//
// What it stores is its settled blocks that wait for a neighbour. So the cures are to merge sooner, to
// store only whole groups of neighbours, and at last to finish the lowest blocks before any others.
// That goes by what is free, and not by a fixed share. So one job may use most of a disk that nobody else wants, and several shrink to fit together.
type Pressure int

const (
	// Ample holds the job to nothing.
	Ample Pressure = iota
	// Scarce has it merge as soon as it can.
	Scarce
	// Used has it run only its lowest unsettled shards, and store no values but theirs. It then needs no more than its working room.
	Used
)

// A Lack is why a job waits or is slowed.
type Lack int

// A job lacks nothing, or one of these.
const (
	Nothing Lack = iota
	// WorkingRoom comes back when other jobs end.
	WorkingRoom
	// Disk and Quota are for a job that has passed what it booked.
	Disk
	Quota
)

const (
	// The job's stored bytes for each free byte, from which its room is scarce, and used.
	scarceRatio, usedRatio = 0.5, 16
	// From groupRatio on it stores a block only together with its sibling. Its groups double twice each time that the ratio does.
	groupRatio = 2
	// A job whose result and working room are within littleBytes never waits to start. The disks' reserve has the room for its copies.
	littleBytes = 4 << 20
)

// A Report is how a started job stands in the ledger.
type Report struct {
	// Stored is the size of its values, and OnDisks that of those which are in no bucket.
	Stored, OnDisks uint64
	// It has written at least LeastRows bytes of rows, in Settled shards. That includes what an earlier leader has taken.
	LeastRows, Settled uint64
	// Rest is what a job of small values will yet store if it merges none. It is infinite for any other.
	Rest   float64
	Paused bool
	// Stuck says that it waits for something other than room. That matters only if it is [Tenants.InTheWay].
	Stuck bool
}

// A Sweep names jobs that run abreast. They share one working room, so that they can all start.
type Sweep struct {
	Analyst string
	Set     uint64
}

// A Tenant is a job that has started, or waits to.
type Tenant struct {
	Analyst string
	Sweep   Sweep // zero if it is in none
	Need    Need
	Shards  uint64
	Report

	// The rest is what [Tenants] has decided. A job that Waits gets no leases.
	Waits     Lack
	Pressure  Pressure
	OverQuota bool
	// It stores a block only if all is decided in the subtree GroupLevels above it, or all before it.
	GroupLevels uint8

	// holds says that it has its working room, and started that it has that or its sweep's.
	holds, started bool
	growth
}

func (t *Tenant) booked() uint64 { return less(t.result(), t.Stored) }
func (t *Tenant) little() bool   { return t.Need.with(t.excess()).Little() }

// Little reports whether a job with this need never waits for working room.
func (n Need) Little() bool { return n.Result+n.Working <= littleBytes }

// Tenants hands out working room. Only the leader has one, and a new leader starts afresh.
//
// Those that hold their working room never wait for more, so they can always end. They hold it
// only while they can run, and when nobody does, the first that waits gets it. So nothing waits in a circle.
type Tenants struct {
	all    []*Tenant // in the order in which they came
	sweeps map[Sweep]bool
	// loose is the room that no started job counts on, and large how many hold some that are not little.
	loose uint64
	large int
	// unsettled says that the next review may change something, even if the disks have not changed, and crowded that a job waits to start.
	unsettled, crowded bool
	// standing is as of the last review.
	standing *Standing
}

// Enter takes in a job, and starts it if it can.
func (ts *Tenants) Enter(t *Tenant) {
	ts.all = append(ts.all, t)
	t.catchUp()
	t.mayWrite = max(t.declared(), t.written.bytes) + ts.headStart(t.Analyst)
	ts.start(t)
}

// Leave is for a job that has ended, or gone back to the queue with nothing done.
func (ts *Tenants) Leave(t *Tenant) {
	at := slices.Index(ts.all, t)
	ts.all = slices.Delete(ts.all, at, at+1)
}

// Settled reports whether every job has all the room that it wants, as far as is known.
func (ts *Tenants) Settled() bool { return !ts.unsettled }

// InTheWay reports whether a job holds working room that another waits for.
func (ts *Tenants) InTheWay(t *Tenant) bool { return ts.crowded && t.holds && !t.little() }

// start leaves a second working room loose, so that a long queue does not squeeze all who run down to a crawl.
func (ts *Tenants) start(t *Tenant) {
	switch {
	case t.Paused || t.Waits != Nothing:
	case ts.sweeps[t.Sweep] && ts.loose > 0:
		t.started, ts.loose = true, less(ts.loose, t.booked())
	case t.little() || ts.large == 0 || t.booked()+2*t.working() <= ts.loose:
		ts.grant(t)
	default:
		t.Waits, ts.crowded, ts.unsettled = WorkingRoom, true, true
	}
}

func (ts *Tenants) grant(t *Tenant) {
	t.holds, t.started, ts.loose = true, true, less(ts.loose, t.booked()+t.working())
	if !t.little() {
		ts.large++
	}
	if t.Sweep != (Sweep{}) {
		ts.sweeps[t.Sweep] = true
	}
}

// Review decides everything afresh, from each tenant's [Report]. It must come before the first [Tenants.Enter], and it changes the standing.
func (ts *Tenants) Review(s *Standing) {
	wasBlind := ts.standing == nil || ts.standing.RoomBytes == Unknown
	*ts = Tenants{all: stuckLast(ts.all), sweeps: map[Sweep]bool{}, loose: s.forResults(), standing: s}
	for _, t := range ts.all {
		t.holds = t.holds && !t.Paused && !t.Stuck && !wasBlind
		account := s.Accounts[t.Analyst]
		t.Waits, t.started, t.OverQuota = Nothing, false, account.Stored > account.Quota && t.Stored > 0
	}
	ts.shareGrowth(s)
	for _, t := range ts.all {
		if t.holds = t.holds && t.Waits == Nothing; t.holds {
			ts.grant(t)
		}
	}
	for _, t := range ts.all {
		if !t.holds {
			ts.start(t)
		}
	}
	queued, allQueued := ts.bookedByQueues(s)
	var allInterim uint64
	for _, t := range ts.all {
		allInterim += t.interim()
	}
	for _, t := range ts.all {
		free := less(ts.loose, allQueued-queued[t.Analyst]) // once it was paused, it would not give that back
		if t.started {
			free += t.booked()
		}
		t.press(min(free, s.RoomBytes), allInterim)
		ts.unsettled = ts.unsettled || t.Waits != Nothing || t.Pressure != Ample
	}
}

// bookedByQueues returns what the jobs that have not started have booked, by analyst and in all.
func (ts *Tenants) bookedByQueues(s *Standing) (byAnalyst map[string]uint64, all uint64) {
	byAnalyst = map[string]uint64{}
	for name, account := range s.Accounts {
		byAnalyst[name] = account.Booked
	}
	for _, t := range ts.all {
		if t.started {
			byAnalyst[t.Analyst] = less(byAnalyst[t.Analyst], t.booked())
		}
	}
	for _, booked := range byAnalyst {
		all += booked
	}
	return byAnalyst, all
}

func stuckLast(all []*Tenant) []*Tenant {
	var stuck []*Tenant
	all = slices.DeleteFunc(all, func(t *Tenant) bool {
		if t.Stuck {
			stuck = append(stuck, t)
		}
		return t.Stuck
	})
	return append(all, stuck...)
}

// interim returns what the job has on the disks beyond its booking.
func (t *Tenant) interim() uint64 { return less(t.OnDisks, t.result()) }

func (t *Tenant) press(free, allInterim uint64) {
	ratio := float64(t.OnDisks) / float64(max(free, 1))
	// Merging small values takes a file for a few kilobytes, and frees a batch only once all of its values are merged.
	if t.Rest < 0.8*float64(free) {
		ratio = 0
	}
	// Many jobs can fill the disks between them, while each has little beside what is free.
	if t.interim() > 0 {
		ratio = max(ratio, min(float64(allInterim-t.interim())/float64(max(free, 1)), groupRatio))
	}
	if t.OverQuota {
		ratio = usedRatio
	}
	t.Pressure, t.GroupLevels = Ample, 0
	if ratio >= scarceRatio {
		t.Pressure = Scarce
	}
	if ratio >= groupRatio {
		t.GroupLevels = 1 + uint8(2*math.Log2(min(ratio, usedRatio)/groupRatio))
	}
	if ratio >= usedRatio {
		t.Pressure = Used
	}
}
