// Package panel settles a small job's blocks in one round, on a fleet that would otherwise idle.
//
// An ordinary block is run twice in a row, since a liar must commit itself before it knows who will check it.
// A panel runs it on many machines at once. Its members know of each other, so colluders can lie only when they
// would win, and lose nothing otherwise. It is safe because so many must agree. Under a [Rule]:
//
//  1. Its Candidates are drawn, with equal chances for all machines that are connected. A sample that meets
//     a paused or a busy machine counts too, so nothing that colluders claim raises their chance.
//  2. Some of those get seats, one for each party. Any preference among them is free of risk.
//  3. Once its Quorum of them agree, that counts as a full quorum.
//
// So colluders who are a share f of the fleet win a panel with a chance of at most P(Binomial(Candidates, f) ≥ Quorum),
// provided that a block has only one. A [Docket] sees to that. journal/panels.md has the odds, and the designs that lost.
package panel

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// A Rule is the size of a panel.
type Rule struct {
	Quorum, Candidates int
	// Spare Seats stand in for machines that pause, and for those whose speed is not what it was.
	Seats int
}

// Each has as many candidates as leaves it safer than three votes against one colluder in 50 machines.
// The wide one has faster machines to choose from, and takes more of them.
var narrow, wide = Rule{Quorum: 7, Candidates: 48, Seats: 16}, Rule{Quorum: 12, Candidates: 140, Seats: 28}

// A panel with fewer than leastSpare seats beyond its quorum would too often fail.
const leastSpare = 3

// For returns the quickest rule for blocks that may each take so many slots, among so many owners. It reports false if there is too little room.
func For(slots, owners int) (_ Rule, fits bool) {
	// With less room than this, the fast machines fill up, and the seats of a wide panel go to slow ones.
	const roomy = 3
	if slots >= roomy*wide.Seats && owners >= roomy*wide.Seats {
		return wide, true
	}
	r := narrow
	r.Seats = min(r.Seats, slots, owners)
	return r, r.Seats >= r.Quorum+leastSpare
}

// A Bid is what one candidate offers.
type Bid struct {
	// Party is the same for machines that may be under one control.
	Party uint64
	// Speed is zero if it cannot start at once.
	Speed float64
}

// Draw returns the machines of a fleet that get seats, or none if too few can be filled.
func Draw[Machine any](r Rule, random *rand.Rand, fleet []Machine, bidOf func(Machine) Bid) (seated []Machine) {
	type candidate struct {
		machine Machine
		Bid
	}
	candidates := make([]candidate, 0, r.Candidates)
	for range r.Candidates {
		m := fleet[random.IntN(len(fleet))]
		if bid := bidOf(m); bid.Speed > 0 {
			candidates = append(candidates, candidate{m, bid})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.Speed, a.Speed) })
	parties := make([]uint64, 0, r.Seats)
	for _, c := range candidates {
		if len(seated) < r.Seats && !slices.Contains(parties, c.Party) {
			seated, parties = append(seated, c.machine), append(parties, c.Party)
		}
	}
	if len(seated) < r.Quorum+leastSpare {
		return nil
	}
	return seated
}
