package draw

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

const (
	// FewOwners is the most owners that a pool can have and still need to withstand only one who is
	// wrong. Any two of them then make a safe quorum, so its draws need not be fair between them.
	FewOwners = 4

	// Large owners lose weight in a draw until it keeps ownersKeep of what it had, or none has
	// more than largeOwner of that. An office and one accomplice win whenever the accomplice lies
	// and the office is drawn to confirm. With 20% of the fleet it is now drawn one time in 15.
	// Less would leave the others more confirming than they can do.
	ownersKeep, largeOwner = 0.8, 0.04

	// A class counts as dominant only if a sample shows it to have this much more than half.
	samplingMargin = 0.04
	// Slots are only claimed, so for the shares of classes nobody counts as more than claimLimit times the median.
	claimLimit = 4
)

// A Member is an agent that may run a job.
type Member struct {
	// Capacity is its speed times its slots.
	Capacity     float64
	Owner, Class uint32
	// Paused members count for their class, but cannot be drawn.
	Paused bool
}

// Odds are what a survey of a job's agents says of its draws: each one's weight,
// what a look costs, and which class may confirm itself.
type Odds struct {
	// Owners is how many the survey met.
	Owners int

	// The capacity from which an agent has its full chance, at a quorum of two and at a full one.
	pairCap, fullCap float64
	ownerWeights     map[uint32]float64 // of the large ones
	// The mean weight of a member at a quorum of two, and each class's part in that.
	meanWeight   float64
	classWeights map[uint32]float64
	dominant     uint32
	hasDominant  bool
}

// Survey works out the odds from all of a job's agents, or from a sample of them. Confirming
// will take at most about load of an agent's time: small agents get less than a full chance.
func Survey(members []Member, sampled bool, load float64) *Odds {
	var capacities []float64
	for _, m := range members {
		capacities = append(capacities, m.Capacity)
	}
	slices.Sort(capacities)
	// Half the runs are confirmations at a quorum of two, and two thirds at a full one.
	o := &Odds{pairCap: Cap(capacities, 1.0/2/load), fullCap: Cap(capacities, 2.0/3/load), classWeights: map[uint32]float64{}}
	o.limitOwners(members)
	for _, m := range members {
		if !m.Paused {
			weight := o.Weight(m, true) / float64(len(members))
			o.meanWeight += weight
			o.classWeights[m.Class] += weight
		}
	}
	if len(members) > 0 {
		o.findDominant(members, claimLimit*capacities[(len(capacities)-1)/2], sampled)
	}
	return o
}

func (o *Odds) limitOwners(members []Member) {
	weights, total := map[uint32]float64{}, 0.0
	for _, m := range members {
		weight := o.Weight(m, true)
		weights[m.Owner] += weight
		total += weight
	}
	if o.Owners = len(weights); o.Owners <= FewOwners {
		return
	}
	// No owner may be held under an even share, nor one whose machines are all that it has.
	limit := max(waterLevel(slices.Sorted(maps.Values(weights)), ownersKeep*total), largeOwner*total, total/float64(o.Owners), 1)
	o.ownerWeights = map[uint32]float64{}
	for owner, weight := range weights {
		if weight > limit {
			o.ownerWeights[owner] = limit / weight
		}
	}
}

func (o *Odds) findDominant(members []Member, limit float64, sampled bool) {
	capacities, total := map[uint32]float64{}, 0.0
	for _, m := range members {
		capacities[m.Class] += min(m.Capacity, limit)
		total += min(m.Capacity, limit)
	}
	needed := 0.5
	if sampled {
		needed += samplingMargin
	}
	for class, capacity := range capacities {
		if capacity > needed*total {
			o.dominant, o.hasDominant = class, true
		}
	}
}

// Dominant reports whether a class has most of the capacity, and so may confirm itself.
//
// Such a class gets no less than its share of a draw. To prefer the rare classes would hand the draw
// to plotters, who can claim any class: 80 among 40,000 would be 4% of a class that has a twentieth.
// Nor would it gain anything. The rare classes never confirm themselves, so each of their
// runs is on a block with the dominant one already.
func (o *Odds) Dominant(class uint32) bool { return o.hasDominant && class == o.dominant }

// TakeDominant is for draws from a part of a fleet. It has the whole fleet's odds say which class is dominant.
func (o *Odds) TakeDominant(whole *Odds) {
	o.dominant, o.hasDominant = whole.dominant, whole.hasDominant
}

// Weight returns a member's chance in a draw, from 0 to 1. A pair is a quorum of two.
func (o *Odds) Weight(m Member, pair bool) float64 {
	if !pair {
		return min(m.Capacity/o.fullCap, 1)
	}
	return min(m.Capacity/o.pairCap, 1) * cmp.Or(o.ownerWeights[m.Owner], 1)
}

// Price returns what one look costs, to confirm a first vote from a class.
//
// A plotter can have a full chance, never pause, and claim a class that is not the first voter's.
// Whatever takes weight from honest agents therefore raises its odds. If the draw keeps half of
// the weight that so many full chances would have, a look is worth two fair ones, and costs as much.
func (o *Odds) Price(firstClass uint32) int {
	const dearest = 100
	if o.Owners <= FewOwners {
		return FairLook
	}
	weight := o.meanWeight
	if !o.Dominant(firstClass) {
		weight -= o.classWeights[firstClass]
	}
	return int(math.Round(FairLook / max(weight, 1.0/dearest)))
}
