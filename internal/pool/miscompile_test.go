package pool

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestAJobThatIsDisputedForAFaultClearsThoseWhomItOutvoted(t *testing.T) {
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
	} else if j.Unsettled() < shards*9/10 {
		t.Errorf("it has run %d blocks again for the sake of two", shards-j.Unsettled())
	}
}

func TestAMiscompileThatBeginsBeforeTheSealIsTried(t *testing.T) {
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
	} else if j := s.ledger.Job(1); !j.DistrustsAnEngine() || len(s.ledger.CatchesIn(j)) > 0 {
		t.Errorf("it is %s, and %d machines are caught", describeJob(j), len(s.ledger.CatchesIn(j)))
	}
}
