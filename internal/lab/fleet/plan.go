package fleet

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Everything in this file is a function of the profile alone. So the processes
// of one fleet agree on it without talking, and a benchmark can compute it too.

// A purpose keeps one use of the seed independent of the others.
type purpose uint64

const (
	forSpeed purpose = iota + 1
	forCost
	forLiars
	forExodus
	forBug
	forFate
	forFlakes
)

func (p Profile) random(use purpose, number uint64) *rand.Rand {
	return rand.New(rand.NewPCG(scramble(scramble(uint64(p.Seed))+uint64(use)), scramble(number)))
}

// scramble is SplitMix64's step, without which neighbouring seeds start alike.
func scramble(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// speed belongs to the seat, so that churn leaves the fleet's total as it was.
func (p Profile) speed(seat int) float64 {
	return math.Exp(p.SpeedSigma * p.random(forSpeed, uint64(seat)).NormFloat64())
}

func (p Profile) cost(shard uint64) float64 {
	return math.Exp(p.CostSigma*p.random(forCost, shard).NormFloat64() - p.CostSigma*p.CostSigma/2)
}

// IdealTime returns how long the whole fleet would take to run each shard once, perfectly balanced.
func (p Profile) IdealTime(shards uint64) time.Duration {
	cost := 0.0
	for shard := range shards {
		cost += p.cost(shard)
	}
	return time.Duration(float64(p.ShardTime.Duration) * cost / p.SpeedAfter(-1))
}

// SpeedAfter returns the fleet's total speed once it has been ready for a time.
func (p Profile) SpeedAfter(ready time.Duration) (total float64) {
	for _, s := range p.seats() {
		if s.exodus == nil || s.exodus.After.Duration > ready {
			total += s.speed
		}
	}
	return total
}

// A seat is a place in the fleet, which one agent after another may fill.
type seat struct {
	number int
	speed  float64
	liars  *Liars  // nil for an honest seat
	exodus *Exodus // nil if it stays
}

func (s seat) kind() Kind {
	if s.liars == nil {
		return ""
	}
	return s.liars.Kind
}

func (p Profile) seats() []seat {
	seats := make([]seat, p.Agents)
	for i := range seats {
		seats[i] = seat{number: i, speed: p.speed(i)}
	}
	deal := func(undealt *[]int, share float64) (dealt []int) {
		count := min(p.headCount(share), len(*undealt))
		dealt, *undealt = (*undealt)[:count], (*undealt)[count:]
		return dealt
	}
	honest, staying := p.random(forLiars, 0).Perm(p.Agents), p.random(forExodus, 0).Perm(p.Agents)
	for i := range p.Liars {
		for _, number := range deal(&honest, p.Liars[i].Share) {
			seats[number].liars = &p.Liars[i]
		}
	}
	inOrder := slices.SortedStableFunc(slices.Values(p.Exodus), func(a, b Exodus) int { return cmp.Compare(a.After.Duration, b.After.Duration) })
	for i := range inOrder {
		for _, number := range deal(&staying, inOrder[i].Share) {
			seats[number].exodus = &inOrder[i]
		}
	}
	return seats
}

// Part is one of the processes that share a fleet. The zero Part is the whole fleet.
type Part struct{ Number, Count int }

// MarshalText implements [encoding.TextMarshaler].
func (p Part) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d/%d", max(p.Number, 1), max(p.Count, 1)), nil
}

// UnmarshalText reads "K/N".
func (p *Part) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &p.Number, &p.Count); err != nil || p.Number < 1 || p.Number > p.Count {
		return fmt.Errorf("%.40q is not a part such as 2/4", text)
	}
	return nil
}

// has puts all plotters in the first part, where they can share what they see.
func (p Part) has(s seat) bool {
	if s.kind() == Plotter {
		return p.Number <= 1
	}
	return p.Count == 0 || s.number%p.Count == p.Number-1
}
