//go:build knownbugs

package pool

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestKnownBug_readers_progress_still_falls(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: sweep, Places: 2})
	r.compute(r.add("1", "a", 8, func(s *schema.Submit) { s.Settings = &schema.Settings{SharedWith: []string{"reader"}} }), 7, "right")
	r.add("2", "b", 8)
	before := r.ledger.Progress(r.ledger.Set(r.set), "reader")
	r.shareSet("reader")
	if after := r.ledger.Progress(r.ledger.Set(r.set), "reader"); after < before {
		t.Errorf("the reader saw %v, and then %v", before, after)
	}
}
