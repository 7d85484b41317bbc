//go:build knownbugs

package pool

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/reduce"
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

func TestKnownBug_ban_hides_a_failed_jobs_outputs(t *testing.T) {
	r := newSetRig(t)
	j := r.ledger.Job(r.add("", "a", 40, assured(screening)))
	r.compute(j.ID(), 30, "right")
	r.failAt(j.ID(), 30)
	if shown := len(r.ledger.FirstPieces(j)); shown != 30 || !j.FirstShardsKept() {
		t.Fatalf("the control has failed: before the ban it shows %d shards", shown)
	}
	r.setBanned("ann", true)
	if shown, kept := uint64(len(r.ledger.FirstPieces(j))), r.ledger.KeptShards(j); shown < kept {
		t.Errorf("it keeps %d shards, and shows %d", kept, shown)
	}
}

func TestKnownBug_right_voters_stay_caught_after_a_fault(t *testing.T) {
	const shards, fleet = 200, "ann bob cy dee eve fay gus hal ida jo"
	s := scriptOf(t, fmt.Sprint("trusted "+fleet+" kim lee\nengines\nsubmit ", shards))
	onWasmtime := []string{"drawn", fmt.Sprint("on=", uint32(quorum.Wasmtime))}
	for shard := range uint64(shards) {
		span := reduce.Block{Start: shard}
		if sound, found := map[uint64]string{100: "kim", 199: "lee"}[shard]; found {
			s.vote(sound, span, "right", onWasmtime)
		}
		for name := range strings.FieldsSeq(fleet) {
			if !s.ledger.Job(1).Block(span).Settled() {
				s.vote(name, span, "wrong", onWasmtime)
			}
		}
	}
	if s.steps("finish"); len(s.ledger.CatchesIn(s.ledger.Job(1))) != 2 {
		t.Fatal("the control has failed: the two were not outvoted")
	}
	s.steps("lead\nattach " + fleet + "\nstart\nwait 10\nwork wasmtime=wrong")
	if j := s.ledger.Job(1); j.Dispute() == nil || !j.DistrustsAnEngine() {
		t.Fatalf("the control has failed: the job is %s", describeJob(j))
	} else if catches := s.ledger.CatchesIn(j); len(catches) > 0 {
		t.Errorf("%d machines stay caught on the word of an engine that is known to be faulty, after %d runs", len(catches), j.Runs())
	}
}

func TestKnownBug_late_miscompile_stalls_a_seal(t *testing.T) {
	const fleet = "ann bob cy dee eve"
	endsAfter := func(pairedWork string) (*script, bool) {
		s := scriptOf(t, "trusted "+fleet+"\nengines\nlead\nattach "+fleet+"\nstart\nwait 10\nsubmit 3 paired\n"+pairedWork+"\nfinish\nseal")
		for range 10 {
			s.steps("work wasmtime=wrong\nwait 600")
		}
		j := s.ledger.Job(1)
		return s, !j.Running() || j.Unsettled() == 0
	}
	if _, ends := endsAfter("work wasmtime=wrong"); !ends {
		t.Fatal("the control has failed: a job that was miscompiled from its start does not end")
	}
	if s, ends := endsAfter("work"); !ends {
		t.Errorf("after 100 minutes it is %s, and waits for %q", describeJob(s.ledger.Job(1)), s.dispatcher.Waiting(1))
	}
}
