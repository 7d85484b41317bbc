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
