package pool

import (
	"math"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

func TestALongShardIsShownAsItsMachineComesAndGoes(t *testing.T) {
	r := newRig(t, ledger.DefaultRules())
	ann := r.enrol("ann", "", false).ID()
	if err := r.submit(1); err != nil {
		t.Fatal(err)
	}
	wantAfter := func(wait time.Duration, want dispatch.Underway) {
		t.Helper()
		r.wait(wait)
		got := r.dispatcher.Underway(r.job)
		if math.Abs(got.LongestSeconds-want.LongestSeconds) < 1 {
			got.LongestSeconds = want.LongestSeconds
		}
		if got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	r.leadWithAll()
	wantAfter(20*time.Second, dispatch.Underway{Running: 1, LongestSeconds: 20})
	r.connection("detach", ann)
	wantAfter(time.Minute, dispatch.Underway{Halted: 1, LongestSeconds: 20})

	r.connection("attach", ann)
	r.dispatcher.Progress(r.now, ann, r.job, r.holds[ann][0].Span, 15, false) // from its checkpoint
	wantAfter(10*time.Second, dispatch.Underway{Running: 1, LongestSeconds: 25})

	r.leadWithAll()
	r.dispatcher.Progress(r.now, ann, r.job, r.holds[ann][0].Span, 25, false)
	wantAfter(10*time.Second, dispatch.Underway{Running: 1, LongestSeconds: 35})
}
