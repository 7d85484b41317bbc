package quorum

import (
	"math/rand/v2"
	"testing"
)

func TestWhatAPanelLacks(t *testing.T) {
	const three = "ax:seat bx:seat cx:seat "
	for _, c := range []struct {
		name, votes string
		terms       Terms
		missing     int
	}{
		{"enough agree", three + "dx:seat", Terms{}, 0},
		{"that is enough for a strict job", three + "dx:seat", Terms{Strict: true}, 0},
		{"seats confirm nothing", three, Terms{}, 4},
		{"an owner counts once", three + "ax:seat", Terms{}, 4},
		{"a void seat does not count", three + "dx:seat:void", Terms{}, 4},
		{"nor does a vote without a seat", three + "dx:early", Terms{}, 4},
		{"a seat makes no pair or three", "ax:seat bx cx dx", Terms{}, 1},
		{"four confirmers do", "ax:seat bx cx dx ex", Terms{}, 0},
		{"a recheck is an ordinary one", three, Terms{Sealed: 'x' + 1}, 2},
		{"spare seats outvote nobody", three + "ey:seat dx:seat fx:seat", Terms{}, 1},
		{"a fresh draw does", three + "ey:seat dx:seat gx", Terms{}, 0},
		{"one small class is too few", "ax:seat:arm bx:seat:arm cx:seat:arm dx:seat:arm", Terms{}, 1},
		{"two classes do", "ax:seat:arm bx:seat:arm cx:seat:arm dx:seat:mac", Terms{}, 0},
		{"it is no vouched vote", three + "dx:seat", Terms{Vouched: true}, 1},
	} {
		if got := Count(parse(c.votes), c.terms); got.Missing != c.missing {
			t.Errorf("%s: %q lacks %d, not %d", c.name, c.votes, got.Missing, c.missing)
		}
	}
	votes := parse(three + "dx:seat")
	if votes[0].Doubted = true; Count(votes, Terms{}).Missing != 1 {
		t.Error("a doubted panel should need one more")
	}
}

func TestAVoteThatAgreesNeverUndoesAQuorum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		text, lacked := "", 0
		for place := range 12 {
			answer := "xxxxxy"[random.IntN(6)]
			text += string([]byte{'a' + byte(random.IntN(9)), answer}) + []string{" ", ":seat ", ":seat ", ":early "}[random.IntN(4)]
			votes := parse(text)
			got := countAnswer(votes, 0, Terms{})
			if place > 0 && uint32(answer) == votes[0].Answer && lacked == 0 && got.Missing > 0 || got.Backers > place+1 {
				t.Fatalf("%q has %+v", text, got)
			}
			lacked = got.Missing
		}
	}
}
