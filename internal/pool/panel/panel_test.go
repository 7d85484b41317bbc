package panel

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// atLeast returns the chance of k or more successes in n tries.
func atLeast(k, n int, p float64) (chance float64) {
	term := math.Pow(1-p, float64(n))
	for i := range n + 1 {
		if i >= k {
			chance += term
		}
		term *= float64(n-i) / float64(i+1) * p / (1 - p)
	}
	return chance
}

// Three votes are lost if the first voter colludes, and two of six candidates do. That takes no account of
// the first votes that fast colluders get beyond their share. A panel is lost if they hold its quorum, or if they
// hold a seat, make it fail, and are all the confirmers that it then needs. Each of those adds one candidate.
func TestPanelsAreSaferThanThreeVotes(t *testing.T) {
	const choice, office = 6, 0.2
	confirmers := quorum.Count([]quorum.Vote{{Index: 1, Panel: narrow.Quorum}}, quorum.Terms{}).Missing
	for _, r := range []Rule{narrow, wide} {
		for _, colluders := range []float64{8, 80, 400, 800} {
			f := colluders / 40_000
			// An office is taken to get every seat and every draw that it could.
			risk := func(offices int) float64 {
				return atLeast(r.Quorum-offices, r.Candidates, f) + atLeast(1, r.Candidates, f)*atLeast(confirmers-offices, choice+confirmers-1, f)
			}
			officeAndFriend := 1 - math.Pow(1-office, choice) - math.Pow(1-f, choice) + math.Pow(1-office-f, choice)
			three := []float64{f * atLeast(2, choice, f), f * officeAndFriend}
			for offices, bound := range three {
				if risk(offices) > bound {
					t.Errorf("%+v: %g colluders and %d offices have odds of %.1e, and with three votes of %.1e", r, colluders, offices, risk(offices), bound)
				}
			}
			t.Logf("%+v, %g colluders: %.1e against %.1e; with an office %.1e against %.1e", r, colluders, risk(0), three[0], risk(1), three[1])
		}
	}
}

// They are so many here that their wins can be counted.
func TestNothingThatColludersClaimRaisesTheirOdds(t *testing.T) {
	const machines, colluders, draws = 4000, 360, 4000
	fleet := make([]int, machines)
	for id := range fleet {
		fleet[id] = id
	}
	for name, honest := range map[string]func(id int) Bid{
		"strangers":   func(id int) Bid { return Bid{uint64(id), 1} },
		"few offices": func(id int) Bid { return Bid{uint64(machines + id%5), 1} },
		"most busy":   func(id int) Bid { return Bid{uint64(id), float64(id % 4 / 3)} },
	} {
		for _, r := range []Rule{narrow, wide} {
			random, wins := rand.New(rand.NewPCG(1, 1)), 0.0
			for range draws {
				seated := Draw(r, random, fleet, func(id int) Bid {
					if id < colluders {
						return Bid{uint64(id), 100}
					}
					return honest(id)
				})
				if len(slices.DeleteFunc(seated, func(id int) bool { return id >= colluders })) >= r.Quorum {
					wins++
				}
			}
			if bound := draws * atLeast(r.Quorum, r.Candidates, float64(colluders)/machines); wins > bound+4*math.Sqrt(bound) || wins < 0.8*bound {
				t.Errorf("%s, %+v: they won %g panels, and should win about %.0f", name, r, wins, bound)
			}
		}
	}
}

func TestEachPartyHasOneSeatAndTheFastestGetThem(t *testing.T) {
	fleet := make([]Bid, 1000)
	for id := range fleet {
		fleet[id] = Bid{Party: uint64(id % 40), Speed: float64(id % 100)}
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		var offered []Bid
		seated := Draw(narrow, random, fleet, func(b Bid) Bid {
			offered = append(offered, b)
			return b
		})
		if len(seated) != narrow.Seats || len(offered) != narrow.Candidates {
			t.Fatalf("%d candidates got %d seats", len(offered), len(seated))
		}
		slowest := seated[len(seated)-1]
		for _, b := range offered {
			ofParty := slices.DeleteFunc(slices.Clone(seated), func(seat Bid) bool { return seat.Party != b.Party })
			if len(ofParty) > 1 || len(ofParty) == 0 && b.Speed > slowest.Speed || slowest.Speed == 0 {
				t.Fatalf("%v is a candidate, and the seats are %v", b, seated)
			}
		}
	}
	if seated := Draw(narrow, random, fleet, func(b Bid) Bid { return Bid{b.Party % 9, 1} }); seated != nil {
		t.Errorf("nine parties made a panel of %d", len(seated))
	}
}

func TestARuleFitsItsRoom(t *testing.T) {
	for slots := range 200 {
		for _, owners := range []int{3, 9, 10, 50, 500} {
			if r, fits := For(slots, owners); fits != (min(slots, owners) >= 10) || fits && r.Seats > min(slots, owners) {
				t.Errorf("%d slots and %d owners get %+v, %v", slots, owners, r, fits)
			}
		}
	}
}

func TestAShardHasOneTry(t *testing.T) {
	var d Docket
	if l := d.Take(1); l.Use(0) {
		t.Error("a job from before this leader has a panel")
	}
	d.Enter(2)
	l := d.Take(2)
	if !l.Use(0) || l.Use(0) || !l.Use(5) || l.Use(3) {
		t.Error("shards must have one panel each, in order")
	}
	if l.End(); l.Use(6) {
		t.Error("it has a panel after the end")
	}
	if again := d.Take(2); again.Use(7) {
		t.Error("a job that begins again has a panel")
	}
}
