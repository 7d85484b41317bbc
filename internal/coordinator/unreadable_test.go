package coordinator

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func rigWithADamagedWorker(t *testing.T) *rig {
	r := newRig(t, 1, 1)
	r.join(1)
	r.core.Checkpoint(r.store)
	if err := r.core.Load(r.store); err != nil {
		t.Fatal(err)
	}
	for key := range r.store {
		if key[0] == 'w' {
			r.store[key] = []byte("damaged")
		}
	}
	r.term++
	r.core.Lead()
	return r
}

func TestDamageThatOnlyADigestMeetsStopsNothing(t *testing.T) {
	r := rigWithADamagedWorker(t)
	entry := encodeCommand(&schema.Command{Op: &schema.Command_Compare{}}, r.core.config.Date())
	if result, goesOn := r.core.Apply(r.index+1, entry, r.store).(ledger.Outcome); !goesOn || r.core.Ledger().Err() != nil {
		t.Errorf("it gives %v, and the ledger says %v", result, r.core.Ledger().Err())
	}
}

func TestALeaderThatCannotReadAWorkerStopsAndRefusesNobody(t *testing.T) {
	r := rigWithADamagedWorker(t)
	r.core.guard(func() { r.send(&wire.Event{Session: 2, Attach: hello(1, 1)}) })
	if _, _, err := r.core.Leader(); err == nil || r.inbox(2).SizeVT() > 0 || len(r.proposals) == 0 {
		t.Fatalf("leading gives %v, and it has proposed %d entries", err, len(r.proposals))
	}
	if _, stops := r.core.Apply(r.index+1, r.proposals[0].entry, r.store).(replica.NotUnderstood); !stops {
		t.Error("it goes on applying the log")
	}
}
