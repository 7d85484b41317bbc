package quorum

import (
	"math/rand/v2"
	"strings"
	"testing"
)

// parse reads votes such as "ax bx:early". The first letter is the owner and the second the answer. A vote is
// drawn after all before it, from a trusted worker of the dominant class, with a budget of two and one spent, unless it says otherwise.
func parse(text string) (votes []Vote) {
	for word := range strings.FieldsSeq(text) {
		index := uint64(len(votes) + 1)
		v := Vote{
			Owner: uint32(word[0]), Answer: uint32(word[1]), Index: index, Drawn: index - 1,
			Trusted: true, Budget: 2, Spent: 1, Dominant: true,
		}
		for _, option := range strings.Split(word, ":")[1:] {
			switch option {
			case "novice":
				v.Trusted, v.Budget = false, 0
			case "early":
				v.Drawn = 0
			case "seat":
				v.Drawn, v.Budget, v.Panel = 0, 0, 4
			case "after-first":
				v.Drawn = 1
			case "void":
				v.Void = true
			case "2", "3":
				v.Spent = int(option[0] - '0')
			case "arm", "mac":
				v.Class, v.Dominant = uint32(option[0]), false
			case "dominant":
				v.Dominant = true
			case "mixed":
				v.MixedPairs = true
			case "vouched":
				v.Vouched = true
			case "at-hand":
				v.ArbiterAtHand = true
			default:
				panic(option)
			}
		}
		votes = append(votes, v)
	}
	return votes
}

func TestWhatTheLeadingAnswerLacks(t *testing.T) {
	strict, vouched := Terms{Strict: true}, Terms{Vouched: true}
	closed := func(backers int, index uint64) Terms { return Terms{Closing: Closing{'x', backers, index}} }
	for _, c := range []struct {
		name, votes string
		terms       Terms
		missing     int // for the answer x
	}{
		{"two trusted", "ax bx", Terms{}, 0},
		{"a novice first", "ax:novice bx", Terms{}, 1},
		{"a novice second", "ax bx:novice", Terms{}, 1},
		{"any three", "ax:novice bx:novice cx:novice", Terms{}, 0},
		{"strict", "ax bx", strict, 1},
		{"one owner twice", "ax ax", Terms{}, 1},
		{"drawn before the first vote", "ax bx:early", Terms{}, 1},
		{"a void first vote", "ax:void bx", Terms{}, 1},
		{"found at the last chance", "ax bx:2", Terms{}, 0},
		{"found too late", "ax bx:3", Terms{}, 1},
		{"a dissent", "ax by cx", Terms{}, 1},
		{"a dissent outvoted", "ax by cx dx", Terms{}, 0},
		{"a dissent that came last", "ax bx cx dy", Terms{}, 1},
		{"nobody drawn since the dissent", "ax bx dy cx:after-first", Terms{}, 1},

		{"one small class", "ax:arm bx:arm cx:arm dx:arm", Terms{}, 1},
		{"two classes", "ax:arm bx:mac", Terms{}, 0},
		{"a class that has become dominant", "ax:arm bx:arm:dominant", Terms{}, 0},
		{"another class that came too early", "ax:arm cx:mac:early bx:arm", Terms{}, 1},
		{"another class from a backer", "ax:arm bx:arm ax:mac", Terms{}, 0},

		{"a pair of one class", "ax:mixed bx", Terms{}, 1},
		{"a pair of two classes", "ax:mixed bx:arm", Terms{}, 0},
		{"a pair of one class, and a novice of another", "ax:mixed bx ax:arm:novice", Terms{}, 1},
		{"three of one class", "ax:mixed bx cx", Terms{}, 0},
		{"three of one class against one", "ax:mixed by cx dx", Terms{}, 1},
		{"two of one class against one, closed", "ax:mixed by cx", closed(2, 4), 0},
		{"a vouched pair of one class", "ax:mixed vx:vouched", Terms{}, 1},
		{"a vouched pair of two classes", "ax:mixed:novice vx:vouched:arm", Terms{}, 0},
		{"a vouched pair of one class against a crowd, closed", "ay by cy vx:mixed:vouched ex", closed(2, 6), 0},

		{"vouched alone", "vx:vouched", Terms{}, 1},
		{"one vouched owner twice", "vx:vouched vx:vouched", Terms{}, 1},
		{"vouched and a novice", "ax:novice vx:vouched", Terms{}, 0},
		{"vouched at strict", "ax vx:vouched", strict, 1},
		{"vouched in one small class", "ax:arm vx:vouched:arm", Terms{}, 1},
		{"vouched against a crowd", "ay by cy dy vx:vouched", Terms{}, 1},
		{"vouched and seconded against a crowd", "ay by cy dy vx:vouched ex", Terms{}, 0},
		{"vouched outvoted by vouched", "vy:vouched ax vx:vouched vx:vouched", Terms{}, 0},
		{"a dispute with an arbiter at hand", "ax by cx dx:at-hand", Terms{}, 1},
		{"a dispute whose arbiter has gone", "ax by:at-hand cx:at-hand dx", Terms{}, 0},
		{"no dispute with an arbiter at hand", "ax bx:at-hand", Terms{}, 0},
		{"a job that asks for a vouched vote", "ax bx cx dx", vouched, 1},
		{"a job that has its vouched vote", "ax vx:vouched", vouched, 0},

		{"two against one", "ax by cx", closed(2, 4), 0},
		{"two against two others", "ax by cz dx", closed(2, 5), 0},
		{"a closed tie", "ax by cx dy", closed(2, 5), 2},
		{"closed on one vote", "ax", closed(1, 2), 1},
		{"a dissent after the closing", "ax:novice bx cy", closed(2, 2), 2},
		{"a backer caught after the closing", "ax:novice bx cx:void dy", closed(3, 5), 2},
		{"two against one at strict", "ax by cx", Terms{Strict: true, Closing: Closing{'x', 2, 4}}, 2},
		{"closed without its vouched vote", "ax bx cx", Terms{Vouched: true, Closing: Closing{'x', 3, 4}}, 1},
	} {
		votes := parse(c.votes)
		if got := Count(votes, c.terms); votes[got.First].Answer != 'x' || got.Missing != c.missing {
			t.Errorf("%s (%s): %+v, want x to lack %d", c.name, c.votes, got, c.missing)
		}
	}
}

func TestOnlyACrowdOverrulesAVouchedMachine(t *testing.T) {
	votes := parse("vy:vouched")
	for backers := 1; backers <= 2*Overrule; backers++ {
		index := uint64(len(votes) + 1)
		votes = append(votes, Vote{Owner: uint32(1000 + backers), Answer: 'x', Index: index, Drawn: index - 1, Spent: 1, Dominant: true})
		if won := Count(votes, Terms{}).Reached(); won != (backers >= Overrule) {
			t.Errorf("with %d backers, won is %v", backers, won)
		}
		// Where the job asked for vouched votes nobody does, and only vouched machines are asked in the end.
		if got := Count(votes, Terms{Vouched: true}); got.Reached() || backers >= Overrule && got.MissingOwners > 0 {
			t.Errorf("with %d backers: %+v", backers, got)
		}
	}
}

func TestRoles(t *testing.T) {
	votes := parse("ax:void bx cx:early dy ey:early fx:after-first gx hx")
	votes[5].Drawn, votes[6].Drawn, votes[7].Drawn = 2, 2, 2
	tally := Count(votes, Terms{})
	for place, want := range []Role{Voided, Counted, Uncounted, Counted, Uncounted, Reserve, Reserve, Reserve} {
		if got := tally.RoleOf(votes, place); got != want {
			t.Errorf("vote %d has role %d, want %d", place, got, want)
		}
	}
}

// Whatever the votes and terms, no answer wins without what the package promises.
func FuzzWinners(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		rarely := func() bool { return random.IntN(5) == 0 }
		for range 100 {
			terms, votes := Terms{Strict: rarely(), Vouched: rarely()}, make([]Vote, 1+random.IntN(7))
			if rarely() {
				terms.Closing = Closing{Backers: random.IntN(4), Index: random.Uint64N(9)}
			}
			for i := range votes {
				votes[i] = Vote{
					Answer: uint32(oneIf(rarely())), Owner: random.Uint32N(6), Index: uint64(i + 1), Drawn: uint64(i * oneIf(!rarely())),
					Void: rarely(), Trusted: !rarely(), Spent: 1 + random.IntN(3), Budget: random.IntN(3),
					Class: random.Uint32N(2), Dominant: rarely(), MixedPairs: rarely(), Vouched: rarely(), ArbiterAtHand: rarely(),
				}
			}
			if tally := Count(votes, terms); tally.Reached() {
				if why := unsound(votes, tally.First, terms); why != "" {
					t.Fatalf("%s: %+v wins with %+v under %+v", why, tally, votes, terms)
				}
			}
		}
	})
}

func unsound(votes []Vote, place int, terms Terms) string {
	first := votes[place]
	owners, classes, dominant, vouchedLead := map[uint32]bool{}, map[uint32]bool{}, false, 0
	for at, v := range votes {
		switch {
		case v.Void:
		case v.Answer != first.Answer:
			vouchedLead -= oneIf(v.Vouched)
		case at == place || v.Drawn >= first.Index:
			owners[v.Owner], classes[v.Class], dominant = true, true, dominant || v.Dominant
			vouchedLead += oneIf(v.Vouched)
		}
	}
	switch {
	case len(owners) < Trusted || terms.Strict && len(owners) < Full:
		return "too few owners"
	case len(classes) == 1 && !dominant && terms.Closing.Index == 0:
		return "one small class"
	case len(classes) == 1 && len(owners) < Full && first.MixedPairs && terms.Closing.Index == 0:
		return "a pair of one class"
	case vouchedLead < 0 || terms.Vouched && vouchedLead == 0:
		return "without the vouched machines"
	}
	return ""
}
