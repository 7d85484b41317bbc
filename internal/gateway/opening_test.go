package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOneMachinesFloodIsToldToComeBackOnlyWhileTheLeaderTakesConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o opening
		var ends []func()
		letIn := func(caller string) bool {
			end := o.begin(caller)
			if end != nil {
				ends = append(ends, end)
			}
			return end != nil
		}
		o.noteOpened()
		for range 2 * mostOpening {
			letIn("192.0.2.1:1")
		}
		if flood := len(ends); flood != crowdedOpening || !letIn("192.0.2.2:1") {
			t.Errorf("%d of the flood were let in, and %d in all", flood, len(ends))
		}
		if time.Sleep(time.Second); !letIn("192.0.2.1:1") {
			t.Error("a pool that is out of reach passes for a busy one")
		}
		for _, end := range ends {
			end()
			end()
		}
		if o.requests != 0 || len(o.byAddress) > 0 {
			t.Errorf("%d are left, of %v", o.requests, o.byAddress)
		}
	})
}
