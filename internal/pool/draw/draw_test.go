package draw

import (
	"iter"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/reduce"
)

// near reports whether a count is within five standard deviations of what so many tries at a chance should give.
func near(count, tries int, chance float64) bool {
	return math.Abs(float64(count)-float64(tries)*chance) <= 5*math.Sqrt(float64(tries)*chance*(1-chance))
}

func urnOf(agents int) Urn[int] {
	u := Urn[int]{
		Agents: make([]int, agents), Random: rand.New(rand.NewPCG(1, 1)), Spent: &Spending{}, Price: 3,
		Weight: func(int) float64 { return 1 }, Eligible: func(int) bool { return true },
	}
	for i := range u.Agents {
		u.Agents[i] = i
	}
	return u
}

func TestChancesFollowWeightsUpToAFullOne(t *testing.T) {
	const samples = 100_000
	u, weights := urnOf(5), []float64{0.25, 1, 50, 0, 1}
	u.Weight, u.Eligible = func(a int) float64 { return weights[a] }, func(a int) bool { return a != 4 }
	counts := make([]int, len(weights))
	for a := range u.Sample(samples) {
		counts[a]++
	}
	for a, chance := range []float64{0.05, 0.2, 0.2, 0, 0} {
		if !near(counts[a], samples, chance) {
			t.Errorf("agent %d was drawn %d times in %d, want a share of %v", a, counts[a], samples, chance)
		}
	}
}

func TestEveryAgentShownIsCharged(t *testing.T) {
	u, shown := urnOf(1000), 0
	u.Eligible = func(a int) bool { return a%2 == 0 }
	for _, candidates := range []iter.Seq2[int, int]{u.Sample(20), u.Sample(20), u.Search()} { // a block's draws share their count
		for _, spent := range candidates {
			if shown++; spent != shown*u.Price || u.Spent.Total() != spent {
				t.Fatalf("agent %d was shown at a cost of %d", shown, spent)
			}
		}
	}
	if shown == 0 {
		t.Fatal("nobody was shown")
	}
}

func TestCandidatesEndAtTheNumberOfAgents(t *testing.T) {
	u := urnOf(4)
	for range u.Sample(100) {
	}
	if got := u.Spent.Total(); got != 3*u.Price {
		t.Errorf("the candidates cost %d", got)
	}
}

// fleetOf has unequal machines in classes of some sizes. Every second one belongs to one of three large offices.
func fleetOf(agents int, classes ...int) []Member {
	random, members := rand.New(rand.NewPCG(2, 2)), make([]Member, agents)
	var deck []uint32
	for class, size := range classes {
		for range size {
			deck = append(deck, uint32(class))
		}
	}
	for i := range members {
		members[i] = Member{
			Capacity: math.Exp(0.7 * random.NormFloat64()), Owner: uint32(10 + i), Model: Model{Class: deck[random.IntN(len(deck))]}, Paused: random.IntN(10) == 0,
		}
		if i%2 == 0 {
			members[i].Owner = []uint32{0, 0, 1, 1, 2}[i/2%5]
		}
	}
	return members
}

// The pool's promise: whatever colluders claim, and however choosy the dispatcher, they confirm
// a friend within a job's budget at most that many times their share.
func TestColludersGainNoMoreThanCandidatesCost(t *testing.T) {
	const agents, colluders, gambles, budget = 2000, 20, 40_000, 4 * FairPrice
	for _, classes := range [][]int{{1}, {1, 1, 1, 1, 1, 1, 1, 1}, {95, 5}, {45, 45, 10}} {
		for first := range uint32(min(len(classes), 2)) {
			members := fleetOf(agents, classes...)
			for i := range colluders {
				members[i] = Member{Capacity: 1e6, Owner: uint32(1e6 + i), Model: Model{Class: 99}}
			}
			odds, u, kind := Survey(members, false, 0.8), urnOf(agents), Kind(first)
			u.Price, u.Weight = odds.Price(kind, Model{Class: first}, false, 0), func(a int) float64 { return odds.Weight(members[a], kind) }
			u.Eligible = func(a int) bool { return !members[a].Paused && (members[a].Class != first || odds.Dominant(first)) }
			if exact, paid := u.Odds(func(a int) bool { return a < colluders }), float64(u.Price)/FairPrice*colluders/agents; math.Abs(exact/paid-1) > 0.02 {
				t.Errorf("classes %v, first vote from %d: a candidate has odds of %.5f, and pays for %.5f", classes, first, exact, paid)
			}
			wins := 0
			for range gambles {
				wins += winsAGamble(u, colluders, budget)
			}
			// The bound is tight, but for the part of the budget that buys no whole candidate.
			bound := float64(budget/u.Price*u.Price) / FairPrice * colluders / agents
			if !near(wins, gambles, bound) {
				t.Errorf("classes %v, first vote from %d: %d wins in %d, at a price of %d, want a share of %.4f", classes, first, wins, gambles, u.Price, bound)
			}
		}
	}
}

// winsAGamble returns 1 if a dispatcher that takes any colluder it sees finds one within an budget.
func winsAGamble(u Urn[int], colluders, budget int) int {
	u.Spent = &Spending{}
	for a, spent := range u.Sample(len(u.Agents)) {
		if spent > budget {
			break
		}
		if a < colluders {
			return 1
		}
	}
	return 0
}

func TestALargeOwnerIsDrawnLess(t *testing.T) {
	members := fleetOf(10_000, 1)
	for i := range members {
		if members[i].Owner != 0 {
			members[i].Owner = uint32(10 + i)
		}
	}
	odds := Survey(members, false, 0.8)
	for machines, want := range map[int]float64{100: 0.05, 1: 0.02} {
		if share := shareOfDraw(members, odds, PairKind(machines), func(m Member) bool { return m.Owner == 0 }); share < 0.8*want || share > want {
			t.Errorf("an office with a fifth of the fleet has %.3f of the draw to confirm an owner of %d machines", share, machines)
		}
	}
}

func shareOfDraw(members []Member, odds *Odds, kind Kind, among func(Member) bool) float64 {
	u := Urn[Member]{Agents: members, Weight: func(m Member) float64 { return odds.Weight(m, kind) }, Eligible: func(Member) bool { return true }}
	return u.Odds(among)
}

func TestAFewWhoClaimManySlotsDoNotTakeOverASmallPoolsDraws(t *testing.T) {
	for honest := 4; honest <= 40; honest++ {
		var members []Member
		for i := range honest + 3 {
			if members = append(members, Member{Capacity: 1, Owner: uint32(i)}); i >= honest {
				members[i].Capacity = 256
			}
		}
		for kind := range ForFullQuorum + 1 {
			share := shareOfDraw(members, Survey(members, false, 0.8), kind, func(m Member) bool { return m.Capacity > 1 })
			if fair := 3 / float64(len(members)); share > 2.1*fair {
				t.Errorf("three among %d have %.2f of the draws of kind %d", len(members), share, kind)
			}
		}
	}
}

func TestOnlyAClassWithMostOfTheCapacityIsDominant(t *testing.T) {
	for _, c := range []struct {
		name          string
		others, slots int
		sampled, want bool
	}{
		{"alone", 0, 1, false, true},
		{"exactly half", 100, 1, false, false},
		{"just over half", 95, 1, false, true},
		{"just over half of a sample", 95, 1, true, false},
		{"against a few large machines", 30, 4, false, false},
		{"against a few that claim to be huge", 5, 1000, false, true},
	} {
		var members []Member
		for i := range 100 + c.others {
			if members = append(members, Member{Capacity: 1, Owner: uint32(i)}); i >= 100 {
				members[i].Class, members[i].Capacity = uint32(i), float64(c.slots)
			}
		}
		if got := Survey(members, c.sampled, 0.8).Dominant(0); got != c.want {
			t.Errorf("%s: dominant is %v", c.name, got)
		}
	}
}

func TestAllowanceGrowsWithTheFaultsThatAJobWillMeet(t *testing.T) {
	for _, c := range []struct {
		shards        uint64
		agents, slots int
		candidates    float64
	}{
		{200, 8, 8, 0},
		{10_000, 40_000, 40_000, 0},
		{10_000, 40_000, 1_000, 2.3}, // its share of a busy fleet
		{100_000, 40_000, 40_000, 2.3},
		{2_000_000, 40_000, 40_000, 7.5},
		{20_000_000, 40_000, 40_000, 7.5},
		{20_000_000, 400_000, 400_000, 75},
	} {
		if got := float64(Budget(c.shards, c.agents, c.slots)) / FairPrice; got != c.candidates {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestATicketIsGoodOnlyForItsWorkerAndBlock(t *testing.T) {
	for _, purpose := range []Purpose{{Drawn: 77, Spent: 5}, {Drawn: 77, Engine: 2}, {Engine: 3, Trial: true}} {
		checkTicket(t, purpose)
	}
}

func checkTicket(t *testing.T, issued Purpose) {
	tickets, span := NewTickets(make([]byte, 32)), reduce.Block{Start: 8, Level: 2}
	ticket := tickets.Issue(rand.New(rand.NewPCG(1, 1)), 1, 2, span, issued)
	opens := func(with *Tickets, worker uint32, job uint64, span reduce.Block) bool {
		purpose, ok := with.Open(ticket, worker, job, span)
		return ok && purpose == issued
	}
	if !opens(tickets, 1, 2, span) {
		t.Fatal("it does not open")
	}
	if opens(tickets, 9, 2, span) || opens(tickets, 1, 9, span) || opens(tickets, 1, 2, reduce.Block{Start: 8}) ||
		opens(tickets, 1, 2, reduce.Block{Level: 2}) || opens(NewTickets([]byte("another secret of thirty-two byt")), 1, 2, span) {
		t.Error("it opens for another")
	}
	for bit := range 8 * len(ticket) {
		ticket[bit/8] ^= 1 << (bit % 8)
		if _, ok := tickets.Open(ticket, 1, 2, span); ok {
			t.Errorf("bit %d can be changed", bit)
		}
		ticket[bit/8] ^= 1 << (bit % 8)
	}
}
