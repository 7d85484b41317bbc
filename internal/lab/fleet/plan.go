package fleet

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// Everything in this file is a function of the profile alone. So the processes
// of one fleet agree on it without talking, and a benchmark can compute it too.

// A purpose keeps one use of the seed independent of the others.
type purpose uint64

const (
	forMachine purpose = iota + 1
	forCost
	forLiars
	forExodus
	forBug
	forFate
	forFlakes
	forOffices
	forRhythm
	forBuilds
	forRush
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

// ForJob returns the fleet with costs of a job's own, which its seed decides.
// Otherwise every job of a benchmark would end on the same long shards.
func (p Profile) ForJob(seed string) Profile {
	p.jobSalt = uint64(crc32.ChecksumIEEE([]byte(seed))) << 32
	return p
}

// Cost returns the work in one of a job's shards, in shard times.
func (p Profile) Cost(shard, shards uint64) float64 {
	random := p.random(forCost, p.jobSalt^shard)
	cost := math.Exp(p.CostSigma*random.NormFloat64() - p.CostSigma*p.CostSigma/2)
	if index := p.CostPareto; index != 0 {
		cost *= math.Exp(random.ExpFloat64()/index) * (index - 1) / index
	}
	if rise := p.CostRise; rise != 0 && rise != 1 {
		cost *= math.Pow(rise, (float64(shard)+0.5)/float64(shards)) * math.Log(rise) / (rise - 1)
	}
	return cost
}

// Work returns the seconds that one slot of speed 1 would take to run each of a job's shards once.
func (p Profile) Work(shards uint64) (seconds float64) {
	for shard := range shards {
		seconds += p.Cost(shard, shards)
	}
	return seconds * p.ShardTime.Seconds()
}

// Offered returns the work, in those seconds, that the volunteers offer between two times since
// the fleet was ready. Their pauses and an exodus lower it. Stalls and churn do not.
func (p Profile) Offered(from, to time.Duration) (seconds float64) {
	for _, s := range p.Seats() {
		gone, back := s.Exodus.absence()
		rhythm := p.Rhythm(s)
		seconds += float64(s.Slots) * (rhythm.Work(max(from, s.JoinsAt), min(to, gone)) + rhythm.Work(max(from, s.JoinsAt, back), to))
	}
	return seconds
}

// IdealTime returns about how long the whole fleet would take to run each shard once, perfectly balanced.
func (p Profile) IdealTime(shards uint64) time.Duration {
	return time.Duration(p.Work(shards) / p.SpeedAfter(-1) * float64(time.Second))
}

// SpeedAfter returns how many slots of speed 1 would do as much, on average, as the seats that are left after a time.
func (p Profile) SpeedAfter(ready time.Duration) (total float64) {
	for _, s := range p.Seats() {
		if gone, back := s.Exodus.absence(); ready < gone || ready >= back {
			total += s.Speed * float64(s.Slots)
		}
	}
	return total * math.Exp(p.DriftSigma*p.DriftSigma/2) * (1 - p.pausedShare())
}

// A Seat is a place in the fleet, which one agent after another may fill. All
// that describes a machine belongs to its seat, so churn leaves the fleet as it was.
type Seat struct {
	Number int
	Speed  float64
	Slots  int
	// Office counts from 1, for the largest. It is zero for a machine with its own owner.
	Office int
	// Platform is the class of platform, from 0.
	Platform int
	// Maker is that of its processor, from 1, if a simulator has given it one.
	Maker  int
	Build  Build
	Liars  *Liars  // nil for an honest seat
	Exodus *Exodus // nil if it stays; its After is this seat's own
	// JoinsAt is zero unless the seat is part of the rush.
	JoinsAt time.Duration
}

// Kind is empty for an honest seat.
func (s Seat) Kind() Kind {
	if s.Liars == nil {
		return ""
	}
	return s.Liars.Kind
}

// PlatformName returns the platform that the seat's agent reports.
func (s Seat) PlatformName() string {
	return fmt.Sprint("stand-in/", s.Platform, "/", s.Build.Engine().Version())
}

// Seats returns all of the fleet's seats.
func (p Profile) Seats() []Seat {
	seats, platforms := make([]Seat, p.Agents), max(p.Classes(), 1)
	for i := range seats {
		random := p.random(forMachine, uint64(i))
		seats[i] = Seat{Number: i, Speed: math.Exp(p.SpeedSigma * random.NormFloat64()), Slots: 1, Platform: random.IntN(platforms)}
		if len(p.Slots) > 0 {
			seats[i].Slots = p.Slots[random.IntN(len(p.Slots))]
		}
		if len(p.PlatformShares) > 0 {
			seats[i].Platform = DrawShare(random, p.PlatformShares)
		}
	}
	dealer := func(use purpose) func(count int) []int {
		undealt := p.random(use, 0).Perm(p.Agents)
		return func(count int) (dealt []int) {
			count = min(count, len(undealt))
			dealt, undealt = undealt[:count], undealt[count:]
			return dealt
		}
	}

	deal := dealer(forLiars)
	for i, group := range p.Liars {
		for _, number := range deal(p.headCount(group.Share)) {
			if seats[number].Liars = &p.Liars[i]; group.OnePlatform {
				seats[number].Platform = platforms + i
			}
		}
	}
	deal = dealer(forExodus)
	inOrder := slices.SortedStableFunc(slices.Values(p.Exodus), func(a, b Exodus) int { return cmp.Compare(a.After.Duration, b.After.Duration) })
	for _, exodus := range inOrder {
		going := deal(p.headCount(exodus.Share))
		for turn, number := range going {
			own := exodus
			own.After.Duration += exodus.Over.Duration / time.Duration(len(going)) * time.Duration(turn)
			seats[number].Exodus = &own
		}
	}
	rushing := dealer(forRush)(p.headCount(p.Rush.Share))
	for turn, number := range rushing {
		seats[number].JoinsAt = max(p.Rush.After.Duration+p.Rush.Over.Duration/time.Duration(len(rushing))*time.Duration(turn), 1)
	}
	deal = dealer(forBuilds)
	for _, number := range deal(p.headCount(p.WithoutCgo)) {
		seats[number].Build = WithoutCgo
	}
	for _, number := range deal(p.headCount(p.Older)) {
		seats[number].Build = Older
	}
	deal = dealer(forOffices)
	for i, size := range p.Offices.sizes(p.Agents) {
		for _, number := range deal(size) {
			seats[number].Office = i + 1
		}
	}
	return seats
}

// DrawShare returns a place in a list of sizes, each with a chance in proportion to its size.
func DrawShare(random *rand.Rand, sizes []float64) (drawn int) {
	total := 0.0
	for place, size := range sizes {
		if total += size; random.Float64()*total < size {
			drawn = place
		}
	}
	return drawn
}

// sizes returns each office's machines. The office of rank k has the largest one's ÷ k^exponent.
func (o Offices) sizes(agents int) []int {
	total := func(exponent float64) (sum float64) {
		for rank := range o.Count {
			sum += math.Pow(float64(rank+1), -exponent)
		}
		return sum
	}
	exponent := 1.0
	if o.Largest > 0 {
		const steps, steepest = 1 << 30, 64.0
		step := sort.Search(steps, func(step int) bool { return o.Largest*total(steepest*float64(step)/steps) <= o.Share })
		exponent = steepest * float64(step) / steps
	}
	// Rounding the running total keeps the sum right.
	sizes, largest, exact, dealt := make([]int, o.Count), o.Share*float64(agents)/total(exponent), 0.0, 0
	for rank := range sizes {
		exact += largest * math.Pow(float64(rank+1), -exponent)
		sizes[rank] = int(math.Round(exact)) - dealt
		dealt += sizes[rank]
	}
	return sizes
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
func (p Part) has(s Seat) bool {
	if s.Kind() == Plotter {
		return p.Number <= 1
	}
	return p.Count == 0 || s.Number%p.Count == p.Number-1
}
