//go:build knownbugs

package pool

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestKnownBug_stop_reruns_below_a_strict_set(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Assurance: strict}, r.mustComplete(r.add("", "a", 4), ""))
	r.does(r.stopAll(2))
	if shorter := r.ledger.Set(r.set).Current()[0]; !shorter.Strict() {
		t.Errorf("the new job of %d shards runs at %v", shorter.Contract().Shards, shorter.Order().Assurance)
	}
}

func TestKnownBug_stop_leaves_a_job_running(t *testing.T) {
	live(t, 4104, 120, func(l *life) { l.stepInSet(sweep) })
}
