package coordinator

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestCongestionLastsUntilProposalsEndEitherWay(t *testing.T) {
	r := newRig(t, 1, 1)
	lose := func() {
		r.depose()
		r.core.Lead()
	}
	for _, end := range []func(){r.commit, lose} {
		for range maxUncommittedBytes / ledger.PartBytes {
			if r.core.Congested() {
				t.Fatalf("congested by %d proposals", len(r.proposals))
			}
			r.core.Propose(&schema.Command{Op: &schema.Command_Part{Part: &schema.Part{Job: testJob, Data: make([]byte, ledger.PartBytes)}}}, nil)
		}
		if !r.core.Congested() {
			t.Fatal("not congested past the limit")
		}
		if end(); r.core.Congested() {
			t.Fatal("still congested with nothing under way")
		}
	}
}
