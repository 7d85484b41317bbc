package pool

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestOneVoteThatIsCountedDifferentlyShowsInEveryLaterDigest(t *testing.T) {
	const jobs = 100
	play := func(streak int64) *ledger.Ledger {
		r := newRig(t, ledger.DefaultRules())
		w := r.enrol("ann", "", true)
		r.rules.TrustStreak = streak
		r.reload()
		for job := range jobs {
			if err := r.submit(1); err != nil {
				t.Fatal(err)
			}
			if job == 0 {
				r.count(&schema.Vote{Worker: uint32(w.ID()), Job: r.job, Hash: make([]byte, 32), Value: &schema.Tail{}})
			}
		}
		r.reload()
		return r.ledger
	}
	streak := ledger.DefaultRules().TrustStreak
	sound, planted := play(streak), play(streak+1)
	for round := range uint64(jobs) {
		if sound.Digest(round) == planted.Digest(round) {
			t.Fatalf("round %d misses it", round)
		}
	}
}

func TestAVoteThatOnlyMakesAJobBulkyIsInTheCheckpoint(t *testing.T) {
	r := newRig(t, ledger.DefaultRules())
	w := r.enrol("ann", "", true)
	if err := r.submit(1); err != nil {
		t.Fatal(err)
	}
	r.count(&schema.Vote{Worker: uint32(w.ID()), Job: r.job, Hash: testKernel[:], Value: &schema.Tail{}})
	r.must(&schema.Command{Op: &schema.Command_Lose{Lose: &schema.Lose{Job: r.job, Pieces: []*schema.Subtree{{Hash: testKernel[:]}}}}})
	r.reload()
	r.count(&schema.Vote{Worker: uint32(w.ID()), Job: r.job, Hash: testKernel[:], ValueLater: true})
	before := r.ledger.Digest(0)
	r.reload()
	if r.ledger.Digest(0) != before {
		t.Error("a coordinator that has restarted differs from the others")
	}
}
