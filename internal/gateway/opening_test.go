package gateway

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneMachinesFloodIsToldToComeBackOnlyWhileTheLeaderTakesConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o opening
		var ends []func()
		letIn := func(caller, tag string) bool {
			end := o.begin(caller, tag)
			if end != nil {
				ends = append(ends, end)
			}
			return end != nil
		}
		o.noteOpened()
		for range 2 * mostOpening {
			letIn("192.0.2.1:1", "a")
		}
		if flood := len(ends); flood != crowdedOpening || !letIn("192.0.2.2:1", "a") {
			t.Errorf("%d of the flood were let in, and %d in all", flood, len(ends))
		}
		if !letIn("192.0.2.1:2", "b") {
			t.Error("another analyst at the flood's address is refused")
		}
		for tag := range 2 * mostOpening {
			letIn("192.0.2.1:1", strconv.Itoa(tag))
		}
		if !letIn("192.0.2.3:1", "a") {
			t.Error("a flood of many tags shuts another machine out")
		}
		if time.Sleep(time.Second); !letIn("192.0.2.1:1", "a") {
			t.Error("a pool that is out of reach passes for a busy one")
		}
		for _, end := range ends {
			end()
			end()
		}
		if o.requests != 0 || len(o.byCaller) > 0 {
			t.Errorf("%d are left, of %v", o.requests, o.byCaller)
		}
	})
}
