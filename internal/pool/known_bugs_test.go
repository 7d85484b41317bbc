//go:build knownbugs

package pool

import (
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// The pool cannot tell one person's machines from strangers', once its operator has said that each is an owner.
func TestKnownBug_few_owners_make_a_quorum(t *testing.T) {
	const oneInvitation = `rule GambleLimit 0
trusted eve@lab#1 mal@lab#2 moe@lab#3 max@lab#4 ann bob cy
lead
attach eve mal moe max ann bob cy
start
submit 1
work eve=wrong mal=wrong moe=wrong max=wrong
`
	if got := play(t, oneInvitation, false); strings.Contains(got, "settled on wrong") {
		t.Errorf("the holder of one invitation has settled a block:\n%s", got)
	}
}

// Package keeper has a test of the same name, for two keepers that are wrong alike.
func TestKnownBug_some_seals_are_not_checked(t *testing.T) {
	seal := func(value, first, second, third string) string {
		return "submit 1\nvote " + first + " 0 " + value + "\nvote " + second + " 0 " + value + " drawn\nvote " + third + " 0 " + value + " drawn\nfinish\n"
	}
	wrongThenRight := "novice eve mal moe ann bob cy\n" + seal("wrong", "eve", "mal", "moe") + seal("right", "ann", "bob", "cy")
	const found = "ban eve\nban mal\nban moe\njob 1\nvote ann 0 right\nvote bob 0 right drawn\nvote cy 0 right drawn\n"
	got := play(t, wrongThenRight+found, false)
	if !strings.Contains(got, "job 1: sealed, 1 accepted, disputed") {
		t.Fatalf("the control has failed:\n%s", got)
	}
	if !strings.Contains(got, "job 2: sealed, 1 accepted, disputed") {
		t.Error("a job whose seed a script took from the disputed result, without saying so, still stands")
	}
}

// A third vote would show it, as it does once the seal is checked.
func TestKnownBug_pair_seals_a_bug_of_two_classes(t *testing.T) {
	const onePair = `rule GambleLimit 4
trusted bug.arm twin.x86 ann.arm bob.x86 cy.x86
submit 1
vote bug.arm 0 wrong
vote twin.x86 0 wrong drawn spent=1
`
	if got := play(t, onePair, false); strings.Contains(got, "settled on wrong") {
		t.Errorf("two machines that share a bug have settled a block:\n%s", got)
	}
}

func TestKnownBug_panels_keep_their_slots(t *testing.T) {
	r := panelRig(t, 1)
	small := r.job
	if err := r.submit(100_000, "takes-a-minute"); err != nil {
		t.Fatal(err)
	}
	r.wait(20 * time.Second)
	r.job = small
	if seats := len(r.seats()); seats > quorum.Full {
		t.Errorf("one shard has %d slots, while a later job waits for them", seats)
	}
}
