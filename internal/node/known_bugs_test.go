//go:build knownbugs

package node_test

import (
	"testing"
	"time"
)

func TestKnownBug_given_up_restore_is_never_halted(t *testing.T) {
	p := replaceAndHalt(t)
	p.eventually("the old pool may be chosen", func() bool {
		_, err := p.operator(0).NewEpoch(t.Context())
		return err == nil
	})
	p.start("c4")
	p.awaitReadyOrHalted("c4")
	if time.Sleep(5 * time.Second); p.isReady("c4") {
		t.Error("both pools are at work")
	}
}
