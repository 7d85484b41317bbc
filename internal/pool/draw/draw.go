// Package draw picks at random who will check a vote. It is part of the pool's
// safety: a lie is accepted only if a friend of the liar is drawn to confirm it.
//
// A fair draw is slow, since it gives work to the slow and the busy. But whatever
// a scheduler prefers (speed, idleness, data at hand), colluders can be. So the draw
// lets its caller be as choosy as it likes, and charges for every candidate that it shows
// it. Each could have been a colluder, and the ledger takes a quorum of two only
// from a candidate that was found within the job's [Budget]. The risk is then at most
// that budget times the colluders' share of the agents, however the scheduler is
// tuned. [Odds] has the weights, and the price of a candidate.
//
// The caller, which is package trust, must:
//
//  1. Draw confirmers only once the vote that they check is committed.
//  2. Keep one [Spending] for each block, and take its confirmers only from an [Urn].
//  3. Put what was spent to find an agent, and the log index of the draw, in its ticket.
//  4. Keep the source of randomness secret.
package draw

import (
	"iter"
	"math"
	"math/rand/v2"
)

// Spending adds up the prices of the candidates that a block has had since its first vote.
type Spending struct{ candidates, total int }

// Total returns what they have cost.
func (s *Spending) Total() int { return s.total }

// Candidates returns how many they were.
func (s *Spending) Candidates() int { return s.candidates }

// LoseCount is for a block that has had some candidates, but nobody knows how many. It counts as past every budget.
func (s *Spending) LoseCount() { s.total = beyondBudgets }

// An Urn holds the agents that one draw is from.
type Urn[Agent any] struct {
	Agents []Agent
	Random *rand.Rand
	// Weight returns an agent's chance, from 0 up to a full chance at 1 or more. Since
	// nobody has more than a full chance, a colluder gains little by being large.
	Weight func(Agent) float64
	// Eligible reports whether an agent's vote would count. Those that it rejects are
	// no candidates, so it must hold no preference: that belongs in the loop over the draw.
	Eligible func(Agent) bool
	// Spent is nil if the draw confirms no vote. Each candidate adds Price to it.
	Spent *Spending
	Price int
	// OnCandidate, if set, hears the total after each.
	OnCandidate func(total int)
}

// charge counts one candidate, and returns the total. No block can have more candidates than there are agents, less its first voter.
func (u Urn[Agent]) charge() int {
	s := u.Spent
	if s == nil {
		return 0
	}
	if s.candidates < max(len(u.Agents)-1, 1) {
		s.candidates, s.total = s.candidates+1, s.total+u.Price
	}
	if u.OnCandidate != nil {
		u.OnCandidate(s.total)
	}
	return s.total
}

// Sample takes so many samples, with replacement, and yields each eligible agent that
// they find with the total that is spent up to it. The caller stops when it has one that it likes.
func (u Urn[Agent]) Sample(samples int) iter.Seq2[Agent, int] {
	return func(yield func(Agent, int) bool) {
		for i := 0; i < samples && len(u.Agents) > 0; i++ {
			a := u.Agents[u.Random.IntN(len(u.Agents))]
			if u.Random.Float64() <= u.Weight(a) && u.Eligible(a) && !yield(a, u.charge()) {
				return
			}
		}
	}
}

// Search is like [Urn.Sample], for when few agents are eligible. It meets them all in turn, from a random one.
func (u Urn[Agent]) Search() iter.Seq2[Agent, int] {
	return func(yield func(Agent, int) bool) {
		first := u.Random.IntN(max(len(u.Agents), 1))
		for i := range u.Agents {
			a := u.Agents[(first+i)%len(u.Agents)]
			if u.Eligible(a) && !yield(a, u.charge()) {
				return
			}
		}
	}
}

// Odds returns the exact chance that a sample's candidate is one of some agents.
func (u Urn[Agent]) Odds(among func(Agent) bool) float64 {
	theirs, all := 0.0, math.SmallestNonzeroFloat64
	for _, a := range u.Agents {
		if !u.Eligible(a) {
			continue
		}
		weight := min(u.Weight(a), 1)
		all += weight
		if among(a) {
			theirs += weight
		}
	}
	return theirs / all
}
