package coordinator

import (
	"testing"
	"time"
)

func TestUptimeLeavesOutLeaps(t *testing.T) {
	var clock time.Duration
	uptime := withoutLeaps(func() time.Duration { return clock })
	for _, step := range []struct{ clock, want time.Duration }{
		{time.Second, time.Second},
		{time.Hour, 3 * time.Second},
		{time.Hour + time.Second, 4 * time.Second},
	} {
		if clock = step.clock; uptime() != step.want {
			t.Errorf("at %v it says %v, not %v", clock, uptime(), step.want)
		}
	}
}
