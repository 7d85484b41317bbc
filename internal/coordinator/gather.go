package coordinator

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A value that is stored by itself is sent to the coordinators, read back, merged and sent again.
// It also takes room until its neighbours are done, and among thousands of volunteers some neighbour
// is always slow. So when values come fast, or room is short, each stays parked with its holder until
// its whole group is decided. Neighbours are then fetched as one gathering: they are added up in the
// keepers' memory, and only their subtree is stored. No run is lost, and no agent idles.
//
// Nothing looks for groups that are ready. A parked value waits at the first block of its group that is
// not decided, and a vote on that block moves it on to the next such block, or makes it due.

const (
	// From fastInflow shards a second, a group is a subtree of a level between these two.
	fastInflow                      = 32
	leastGroupLevel, mostGroupLevel = 3, 5
	// heldBytes is as much as one agent is asked to keep, unless there is no room at all.
	heldBytes = 512 << 20
	// gatherBytes bounds the values of one gathering, which is one goroutine's work.
	gatherBytes = 64 << 20
	// fetchedBytes for each gateway bounds the packed values that are asked for and not yet stored. More would only make holders seem slow.
	fetchedBytes = 256 << 20
)

// fetching has the held values that are on their way to the disks. Its lists may also have some that have since moved on.
type fetching struct {
	waiting map[place][]*heldValue
	due     []*heldValue
	// arrived are the gatherings whose values have all come.
	arrived []*gathering
	crating crating

	inflow                     inflow
	claimedBytes, storingBytes uint64
}

// inflow counts the shards whose values are decided and held, for all jobs together.
type inflow struct {
	shards uint64
	since  time.Duration
	// groupLevel doubles the groups with the rate. Large ones cost the servers less, but come later.
	groupLevel uint8
}

func (f *inflow) review(now time.Duration) {
	if passed := now - f.since; passed >= time.Second {
		level := uint8(bits.Len(uint(float64(f.shards) / passed.Seconds() / fastInflow)))
		*f = inflow{since: now}
		if level > 0 {
			f.groupLevel = min(max(level, leastGroupLevel), mostGroupLevel)
		}
	}
}

// patientLevel returns that of the largest groups which a job can afford. The wait for a group's slowest block grows with its size. Keepers idle
// meanwhile, and must then catch up before the job ends. So a group has no more shards than each slot has yet to run.
func patientLevel(unsettled uint64, slots int) uint8 {
	return uint8(min(max(bits.Len64(unsettled/uint64(max(slots, 1)))-1, leastGroupLevel), mostGroupLevel))
}

// A gathering is values that make up a subtree, in order.
type gathering struct {
	span    reduce.Block
	values  []*heldValue
	storing bool
	retryAt time.Duration
}

// reviewFetching comes before each held value is reviewed. It reports whether all must be scheduled afresh.
func (r *valueFetcher) reviewFetching(now time.Duration) (regroup bool) {
	f, level := &r.fetching, r.fetching.inflow.groupLevel
	f.inflow.review(now)
	if r.regrouped || f.inflow.groupLevel != level {
		regroup, f.waiting, f.due = true, map[place][]*heldValue{}, nil
	}
	f.claimedBytes, r.regrouped = 0, false
	return regroup
}

// claimOf returns the room that a fetched value takes. One that is slow has only what it has filled, so it cannot stop the rest.
func (r *valueFetcher) claimOf(v *heldValue) uint64 {
	if s := r.sealerOf[v.vote.Job]; !v.promised {
		return v.have
	} else if v.size == 0 && s != nil && s.packedBytes > 0 {
		return min(s.packedBytes, v.mostPackedBytes())
	} else if v.size == 0 {
		return v.mostPackedBytes()
	}
	return v.size
}

// groupOf returns the subtree that must be decided before a value is fetched.
func (r *valueFetcher) groupOf(v *heldValue) reduce.Block {
	s, span := r.sealerOf[v.vote.Job], v.span()
	if s == nil || span.End() <= s.decidedTo || v.job.KeepsFiles() {
		return span
	}
	level := min(span.Level+s.groupLevels, s.job.PageOf(span.Start).Span().Level)
	level = max(level, min(r.fetching.inflow.groupLevel, s.patientLevel, s.job.MergeLevel(span)))
	return reduce.Block{Start: span.Start >> level << level, Level: level}
}

// schedule has a parked value wait for its group, or makes it due.
func (r *valueFetcher) schedule(v *heldValue) {
	if r.isDue(v) {
		r.fetching.due = append(r.fetching.due, v)
	}
}

// isDue has the value wait if it is not. Where no block is worth waiting at, the next review tries again.
func (r *valueFetcher) isDue(v *heldValue) bool {
	s := r.sealerOf[v.vote.Job]
	v.scheduled = v == r.bestCopy(v.place()) && v.job.Open() && (s == nil || s.Pressure < room.Used || v.span().End() <= s.decidedTo)
	if !v.scheduled {
		return false
	}
	group := r.groupOf(v)
	at := place{v.vote.Job, v.job.DecidedTo(group)}
	if at.start == group.End() || v.holder.bytes > heldBytes {
		return true
	}
	r.fetching.waiting[at] = append(r.fetching.waiting[at], v)
	return false
}

// wake is for a block that may have been decided.
func (r *valueFetcher) wake(at place) {
	waiting := r.fetching.waiting[at]
	delete(r.fetching.waiting, at)
	for _, v := range waiting {
		if v.gathering == nil {
			r.schedule(v)
		}
	}
}

// fetchDue goes on while there is room.
func (r *valueFetcher) fetchDue(now time.Duration) {
	f, most := &r.fetching, fetchedBytes*uint64(len(r.links))
	if !r.rooms.InBucket {
		share := r.rooms.RoomBytes / spendShare
		most = min(most, share-min(share, r.rooms.spentBytes))
	}
	for ; len(f.due) > 0 && f.claimedBytes < most; f.due = f.due[1:] {
		first := f.due[0]
		if first.gathering == nil && !r.isDue(first) { // room has become short meanwhile
			continue
		} else if !r.mayFetch(now, first) {
			first.scheduled = false
			continue
		}
		g := r.gatherAround(now, first)
		for _, v := range g.values {
			v.gathering, v.standbyEnd, f.claimedBytes = g, 0, f.claimedBytes+r.claimOf(v)
			r.askFor(now, v)
		}
	}
}

// mayFetch leaves a holder that is stalled to catch up first, so that it fills no room and keeps no neighbour waiting.
func (r *valueFetcher) mayFetch(now time.Duration, v *heldValue) bool {
	return v.gathering == nil && r.sessionOf(v.holder.worker) != nil && !v.holder.stalled(now) && !r.standsBy(now, v) && r.findRoomFor(v)
}

// gatherAround returns the largest subtree around a value that can be fetched whole.
func (r *valueFetcher) gatherAround(now time.Duration, v *heldValue) *gathering {
	g, bytes := &gathering{span: v.span(), values: []*heldValue{v}}, v.vote.ValueBytes
	for v.job.Running() && !v.job.KeepsFiles() {
		parent := reduce.Block{Start: g.span.Start &^ g.span.Size(), Level: g.span.Level + 1}
		if parent.Level > v.job.MergeLevel(parent) {
			break
		}
		var others []*heldValue
		sibling := reduce.Block{Start: g.span.Start ^ g.span.Size(), Level: g.span.Level}
		for next := sibling.Start; next < sibling.End(); next = others[len(others)-1].span().End() {
			other := r.bestCopy(place{v.vote.Job, next})
			if other == nil || !r.mayFetch(now, other) || bytes+other.vote.ValueBytes > gatherBytes {
				return g
			}
			others, bytes = append(others, other), bytes+other.vote.ValueBytes
		}
		g.span = parent
		if sibling.Start == parent.Start {
			g.values, others = others, g.values
		}
		g.values = append(g.values, others...)
	}
	return g
}

// offer notes a gathering if all its values have come.
func (r *valueFetcher) offer(g *gathering) {
	if !slices.ContainsFunc(g.values, func(v *heldValue) bool { return !v.whole() }) {
		r.fetching.arrived = append(r.fetching.arrived, g)
	}
}

// separate gives a fetched value a gathering of its own. Its neighbours stay together in the largest subtrees that they still fill.
func (r *valueFetcher) separate(v *heldValue) {
	for g := v.gathering; len(g.values) > 1; g = v.gathering {
		left := reduce.Block{Start: g.span.Start, Level: g.span.Level - 1}
		middle := slices.IndexFunc(g.values, func(other *heldValue) bool { return other.vote.Start == left.End() })
		r.regather(left, g.values[:middle], 0)
		r.regather(reduce.Block{Start: left.End(), Level: left.Level}, g.values[middle:], 0)
	}
}

func (r *valueFetcher) regather(span reduce.Block, values []*heldValue, retryAt time.Duration) {
	g := &gathering{span: span, values: values, retryAt: retryAt}
	for _, v := range values {
		v.gathering = g
	}
	r.offer(g)
}

// park drops what has come of a value.
func (r *valueFetcher) park(v *heldValue) {
	if v.gathering == nil {
		return
	}
	if !v.gathering.storing {
		r.separate(v)
	}
	r.stopAsking(v)
	r.fetching.claimedBytes -= min(r.fetching.claimedBytes, r.claimOf(v))
	r.dropParcels(v.parcels...)
	v.scheduled, v.gathering, v.upload = false, nil, upload{}
}
