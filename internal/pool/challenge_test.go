package pool

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// Two of those who sealed a lie are left, and are asked on the other compiler too. They must not win by answering first.
func TestLiarsCannotDefendTheirSealOnTheOtherCompiler(t *testing.T) {
	for seed := range uint64(60) {
		sound := strings.Fields("ann bob cy dee fay")[:3+seed%3]
		s := scriptOf(t, "novice eve mal moe\nengines\nlead\nattach eve mal moe\nstart\nwait 10\nsubmit 1\nwork wasmtime=wrong\nfinish\nwork wazero=wrong\nban eve")
		s.steps("novice " + strings.Join(sound, " ") + "\nattach " + strings.Join(sound, " "))
		random, workers := rand.New(rand.NewPCG(seed, 0)), s.ledger.Workers()
		for range 600 {
			s.wait(100 * time.Millisecond)
			w, value := workers[random.IntN(len(workers))], "wrong"
			if slices.Contains(sound, w.Name()) {
				value = "right"
			}
			if leases := s.holds[w.ID()]; len(leases) > 0 {
				s.answerLease(w.ID(), leases[0], value, 1)
			}
		}
		isCaught := func(name string) bool { return !s.ledger.Worker(s.ids[name]).MayVote() }
		if j := s.ledger.Job(1); j.Dispute() == nil || j.DistrustsAnEngine() || slices.ContainsFunc(sound, isCaught) {
			t.Errorf("seed %d: the job is %q, and a sound machine is caught: %v", seed, describeJob(j), slices.ContainsFunc(sound, isCaught))
		}
	}
}
