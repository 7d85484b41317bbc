package wire

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPacerHoldsBackOnlyABusySender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer Pacer
		for i, step := range []struct{ pause, want time.Duration }{
			{0, 0}, {0, FrameGap}, {FrameGap / 4, FrameGap * 3 / 4}, {FrameGap, 0}, {time.Hour, 0},
		} {
			time.Sleep(step.pause)
			began := time.Now()
			if pacer.Wait(t.Context()); time.Since(began) != step.want {
				t.Errorf("frame %d, after a pause of %v, waited %v, not %v", i, step.pause, time.Since(began), step.want)
			}
		}
	})
}
