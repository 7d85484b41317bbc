package pool

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestAStoredLedgerWithRuinedSpeedsIsRepaired(t *testing.T) {
	for _, ruined := range []float64{math.Inf(1), math.SmallestNonzeroFloat64, 1 << 40} {
		s := &script{rig: newRig(t, ledger.DefaultRules()), said: map[string]string{}}
		s.step("trusted", []string{"ann", "bob", "cy"})
		s.step("submit", []string{"20"})
		for _, w := range s.ledger.Workers() {
			s.ledger.Prime(w, 10, ruined)
		}
		s.rewriteJobs(func(j *schema.Job) { j.ShardSeconds, j.TimedShards = ruined, 1000 })
		for _, step := range [][]string{{"lead"}, {"attach", "ann", "bob", "cy"}, {"start"}, {"work"}} {
			s.step(step[0], step[1:])
			s.checkBooks()
		}
		if err := s.finish(); err != nil || s.ledger.Job(s.job).ShardSeconds() < 0.1 || s.ledger.Job(s.job).ShardSeconds() > 10 {
			t.Errorf("from %g: a shard costs %g seconds, and sealing gives %v", ruined, s.ledger.Job(s.job).ShardSeconds(), err)
		}
	}
}
