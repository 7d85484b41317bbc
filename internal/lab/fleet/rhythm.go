package fleet

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// A Rhythm is how the speed of a seat drifts, and when its volunteer pauses it.
// It is fixed by the profile, so a benchmark knows what the fleet offered without
// asking it. Times count from when the fleet was ready.
//
// It keeps no history: the first argument of its methods should never go back.
type Rhythm struct {
	mu     sync.Mutex
	spells []spell // the one that is current, and those that have been looked ahead to

	random              *rand.Rand
	profile             *Profile
	base, speed         float64
	paused              bool
	nextDrift, nextTurn time.Duration
}

// A spell is a time at one speed, which is zero in a pause.
type spell struct {
	until time.Duration
	speed float64
}

// Rhythm returns a seat's rhythm, from its start.
func (p Profile) Rhythm(s Seat) *Rhythm {
	r := &Rhythm{profile: &p, random: p.random(forRhythm, uint64(s.Number)), base: s.Speed}
	r.drift()
	// The fleet starts as it goes on, with some of its machines in mid-pause.
	if r.paused = r.random.Float64() < p.pausedShare(); r.paused {
		r.nextTurn = time.Duration(r.random.Int64N(int64(p.PauseFor.Duration)))
	} else {
		r.nextTurn = r.workingTime()
	}
	return r
}

func (p Profile) pausedShare() float64 {
	ratio := p.PausePerHour * p.PauseFor.Hours()
	return ratio / (1 + ratio)
}

func (r *Rhythm) workingTime() time.Duration {
	if r.profile.PauseFor.Duration == 0 {
		return never
	}
	return gap(r.random, r.profile.PausePerHour)
}

func (r *Rhythm) drift() {
	p := r.profile
	r.speed = r.base * math.Exp(p.DriftSigma*r.random.NormFloat64())
	if p.DriftSigma == 0 {
		r.nextDrift = math.MaxInt64
	} else {
		r.nextDrift += gap(r.random, 1/p.DriftEvery.Hours())
	}
}

// spell returns the spell that is some places ahead of the current one.
func (r *Rhythm) spell(ahead int) spell {
	for len(r.spells) <= ahead {
		next := spell{until: min(r.nextDrift, r.nextTurn)}
		if !r.paused {
			next.speed = r.speed
		}
		r.spells = append(r.spells, next)
		switch {
		case r.nextDrift < r.nextTurn:
			r.drift()
		case r.paused:
			r.paused, r.nextTurn = false, r.nextTurn+r.workingTime()
		default:
			r.paused, r.nextTurn = true, r.nextTurn+r.profile.PauseFor.Duration
		}
	}
	return r.spells[ahead]
}

func (r *Rhythm) advance(now time.Duration) {
	for r.spell(0).until <= now {
		r.spells = append(r.spells[:0], r.spells[1:]...)
	}
}

// Finish returns when some seconds of work would end, if they start now.
func (r *Rhythm) Finish(now time.Duration, work float64) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(now)
	for ahead := 0; ; ahead++ {
		s := r.spell(ahead)
		done := s.speed * (s.until - now).Seconds()
		if done > work {
			return now + time.Duration(work/s.speed*float64(time.Second))
		}
		now, work = s.until, work-done
	}
}

// Work returns the seconds of work that one slot can do between two times.
func (r *Rhythm) Work(from, to time.Duration) (seconds float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; from < to; from = r.spell(0).until {
		r.advance(from)
		seconds += r.spell(0).speed * (min(to, r.spell(0).until) - from).Seconds()
	}
	return seconds
}

// Paused reports whether the seat is paused now, and when that next changes.
func (r *Rhythm) Paused(now time.Duration) (paused bool, until time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.profile.pausedShare() == 0 {
		return false, never
	}
	r.advance(now)
	paused = r.spell(0).speed == 0
	for ahead := 0; (r.spell(ahead).speed == 0) == paused; ahead++ {
		until = r.spell(ahead).until
	}
	return paused, until
}
