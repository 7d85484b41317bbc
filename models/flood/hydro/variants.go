package hydro

import (
	"math"
	"slices"
)

const (
	// A flood stops so many times to see whether a variant could part from it.
	forksPerFlood = 32
	// The snapshots get room for so many floods that wet the whole grid, but for no more than mostSnapshotBytes.
	// A volunteer's memory decides which shards it may run, so a large terrain makes do with fewer.
	wholeSnapshots, mostSnapshotBytes = 16, 64 << 20
)

// SnapshotBytes returns the most memory that [Variants] take beside FloodBytes.
func (t *Terrain) SnapshotBytes() uint64 {
	const planes = 8
	return min(wholeSnapshots*4*planes*uint64(t.places()), mostSnapshotBytes)
}

// Variants solves floods of one size that differ only in how strong their levees are, and in whether their rain falls.
//
// Two of those take the very same steps until a breach opens or the rain starts. So a flood leaves snapshots while its
// levees hold, and a later one goes on from the last that it would have passed through. It has the bits of [River.Flood].
type Variants struct {
	river   *River
	size    float64
	weakest []float64

	snapshots []*snapshot // in the order in which they lie in the room
	room      *Room
	// The floods without rain and with it have left their snapshots up to these times.
	recorded map[bool]float64
}

// Room is memory for snapshots, which serves one Variants after another. Its zero value is ready.
type Room struct{ values []float32 }

// Variants takes, for each breach, the least strength that any of them will give it.
func (r *River) Variants(size float64, weakest []float64, room *Room) *Variants {
	return &Variants{river: r.withSeaAt(size), size: size, weakest: weakest, room: room, recorded: map[bool]float64{}}
}

// Flood solves one, and spoils the one before. A breach without a strength keeps the river's.
func (v *Variants) Flood(strengths []float64, withRain bool) *Flood {
	river := *v.river
	river.Breaches = slices.Clone(river.Breaches)
	for i, strength := range strengths {
		river.Breaches[i].Strength = strength
	}
	if !withRain {
		river.Rain = nil
	}
	var latest *snapshot
	for _, shot := range v.snapshots {
		if v.leadsTo(&shot.flood, &river) && (latest == nil || shot.flood.Seconds > latest.flood.Seconds) {
			latest = shot
		}
	}
	var f *Flood
	if latest != nil {
		f = latest.resume(&river)
	} else {
		v.snapshots, v.recorded = nil, map[bool]float64{} // they hold the last flood's planes
		f = river.start(v.size)
	}
	v.leaveSnapshots(f, withRain)
	f.finish()
	return f
}

// leadsTo reports whether a river's flood would have come to where one is whose levees have held.
func (v *Variants) leadsTo(f *Flood, river *River) bool {
	for i, breach := range f.Breaches {
		if breach.Load > river.Breaches[i].Strength {
			return false
		}
	}
	hasRained, wouldHaveRained := f.land > 0, f.planned > river.dryUntil(v.size)
	return hasRained == wouldHaveRained
}

// leaveSnapshots runs a flood while its levees hold, and keeps the start of each part in which a variant could have left it.
func (v *Variants) leaveSnapshots(f *Flood, withRain bool) {
	dryUntil := v.river.dryUntil(v.size)
	rainToCome := func() bool { return !withRain && f.planned <= dryUntil && !math.IsInf(dryUntil, 1) }
	mayFork := func() bool {
		return f.Seconds < f.river.lastStretch() && (len(v.weakest) > 0 || rainToCome()) && !slices.ContainsFunc(f.Breaches, func(b Failure) bool { return b.Failed })
	}
	for f.runPast(v.recorded[withRain]); mayFork(); v.recorded[withRain] = f.Seconds {
		before, rainWasToCome, kept := slices.Clone(f.Breaches), rainToCome(), v.keep(f)
		f.runPast(f.Seconds + float64(f.river.Seconds/forksPerFlood))
		forked := rainWasToCome && !rainToCome()
		for i, weakest := range v.weakest {
			forked = forked || f.Breaches[i].Load > max(before[i].Load, weakest)
		}
		if kept && !forked {
			v.drop(len(v.snapshots) - 1)
		}
	}
}

// keep adds a snapshot, unless it is too large. To make room, it drops those that save the least time.
func (v *Variants) keep(f *Flood) bool {
	length, most := f.snapshotLength(), int(v.river.Terrain.SnapshotBytes()/4)
	for len(v.room.values)+length > most && len(v.snapshots) > 1 {
		saved := func(i int) float64 { return math.Abs(v.snapshots[i].flood.Seconds - v.snapshots[i-1].flood.Seconds) }
		least := 1 // the first serves every variant
		for i := 2; i < len(v.snapshots); i++ {
			if saved(i) < saved(least) {
				least = i
			}
		}
		v.drop(least)
	}
	if len(v.snapshots) == 0 {
		v.room.values = slices.Grow(v.room.values[:0], most)
	}
	if len(v.room.values)+length > most {
		return false
	}
	v.room.values = v.room.values[:len(v.room.values)+length]
	v.snapshots = append(v.snapshots, f.snapshot(v.room.values[len(v.room.values)-length:]))
	return true
}

// drop removes a snapshot, and moves the later ones up.
func (v *Variants) drop(index int) {
	v.snapshots = slices.Delete(v.snapshots, index, index+1)
	used := 0
	for i, shot := range v.snapshots {
		if place := v.room.values[used:][:len(shot.values)]; i >= index {
			copy(place, shot.values)
			shot.values = place
		}
		used += len(shot.values)
	}
	v.room.values = v.room.values[:used]
}
