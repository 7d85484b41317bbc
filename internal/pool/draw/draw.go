// Package draw picks at random who will check a vote. It is part of the pool's
// safety: a lie is accepted only if a friend of the liar is drawn to confirm it.
//
// A fair draw is slow, since it gives work to the slow and the busy. But whatever
// a dispatcher prefers (speed, idleness, data at hand), plotters can be. So the draw
// lets its caller be as choosy as it likes, and counts every agent that it shows
// it. Each such look could have been a plotter, and the ledger takes a quorum of
// two only from an agent that was found within the looks that the job can afford.
// The risk is then at most the job's [Allowance] times the plotters' share of the
// agents, however the dispatcher is tuned. [Odds] has the weights, and what a look costs.
//
// The caller must:
//
//  1. Draw confirmers only once the vote that they check is committed.
//  2. Keep one [Looks] for each block, and take its confirmers only from an [Urn].
//  3. Put the agent's look in its vote, and the log index of the draw in its ticket.
//  4. Keep the source of randomness secret.
package draw

import (
	"iter"
	"math"
	"math/rand/v2"
)

// Looks adds up the prices of the agents that a block's draws have looked at since its first vote.
type Looks struct{ agents, total int }

// Total returns what they have cost.
func (l *Looks) Total() int { return l.total }

// An Urn holds the agents that one draw is from.
type Urn[Agent any] struct {
	Agents []Agent
	Random *rand.Rand
	// Weight returns an agent's chance, from 0 up to a full chance at 1 or more. Since
	// nobody has more than a full chance, a plotter gains little by being large.
	Weight func(Agent) float64
	// Eligible reports whether an agent's vote would count. Those that it rejects are
	// not looks, so it must hold no preference: that belongs in the loop over the draw.
	Eligible func(Agent) bool
	// Looks is nil if the draw confirms no vote. Each look adds Price to it.
	Looks *Looks
	Price int
	// OnLook, if set, hears the total after each look of a sample.
	OnLook func(total int)
}

// Look counts one look, and returns the total. It is for an agent that came to the block other
// than by a sample. No draw can look at more agents than there are, less the first voter.
func (u Urn[Agent]) Look() int {
	l := u.Looks
	if l == nil {
		return 0
	}
	if l.agents < max(len(u.Agents)-1, 1) {
		l.agents, l.total = l.agents+1, l.total+u.Price
	}
	return l.total
}

// Sample takes so many samples, with replacement, and yields each eligible agent that
// they find with the total of the looks up to it. The caller stops when it has one that it likes.
func (u Urn[Agent]) Sample(samples int) iter.Seq2[Agent, int] {
	return func(yield func(Agent, int) bool) {
		for i := 0; i < samples && len(u.Agents) > 0; i++ {
			a := u.Agents[u.Random.IntN(len(u.Agents))]
			if u.Random.Float64() > u.Weight(a) || !u.Eligible(a) {
				continue
			}
			total := u.Look()
			if u.OnLook != nil {
				u.OnLook(total)
			}
			if !yield(a, total) {
				return
			}
		}
	}
}

// Odds returns the exact chance that a look finds one of some agents.
func (u Urn[Agent]) Odds(among func(Agent) bool) float64 {
	theirs, all := 0.0, math.SmallestNonzeroFloat64
	for _, a := range u.Agents {
		if !u.Eligible(a) {
			continue
		}
		weight := min(u.Weight(a), 1)
		if all += weight; among(a) {
			theirs += weight
		}
	}
	return theirs / all
}
