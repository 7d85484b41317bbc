package coordinator

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestALeaderThatCannotReadAWorkerStopsAndRefusesNobody(t *testing.T) {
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
	r.core.guard(func() { r.send(&wire.Event{Session: 2, Attach: hello(1, 1)}) })
	if _, _, err := r.core.Leader(); err == nil || r.inbox(2).SizeVT() > 0 || len(r.proposals) == 0 {
		t.Fatalf("leading gives %v, and it has proposed %d entries", err, len(r.proposals))
	}
	if _, stops := r.core.Apply(r.index+1, r.proposals[0].entry, r.store).(replica.NotUnderstood); !stops {
		t.Error("it goes on applying the log")
	}
}
