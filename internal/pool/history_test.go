package pool

import (
	"runtime"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func TestEndingAJobDoesNotCopyTheListOfSealedOnes(t *testing.T) {
	const sealed, ended = 5000, 100
	r := newRig(t, ledger.DefaultRules())
	for range sealed + ended {
		if err := r.submit(1); err != nil {
			t.Fatal(err)
		}
	}
	r.rewriteJobs(func(j *schema.Job) {
		if j.Order.Id <= sealed {
			j.State = schema.State_STATE_SEALED
		}
	})
	running := r.ledger.Jobs()[sealed:]
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, j := range running {
		r.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: j.ID()}})
	}
	runtime.ReadMemStats(&after)
	if bytes := (after.TotalAlloc - before.TotalAlloc) / ended; bytes > sealed {
		t.Errorf("ending one job allocated %d bytes", bytes)
	}
}
