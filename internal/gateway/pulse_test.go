package gateway

import (
	"testing"
	"time"
)

func TestAGatewayBeatsEachSecondOnlyWhileItsAgentHasAJob(t *testing.T) {
	for busy, want := range map[bool]int{false: 2, true: 20} {
		p, beats := pulse{interval: 10 * time.Second, busy: busy}, 0
		for p.due <= 20*time.Second {
			beat, silent := p.advance(p.due)
			if beat {
				beats++
			}
			if silent {
				t.Fatal("the agent was held to the gateway's pace")
			}
		}
		if beats != want {
			t.Errorf("busy %v: %d heartbeats in 20 s, want %d", busy, beats, want)
		}
	}
}

func TestAHugeFleetsLeaderSlowsThoseBeats(t *testing.T) {
	p, beats := pulse{interval: 10 * time.Second, busyGap: 4 * time.Second, busy: true}, 0
	for p.due <= 20*time.Second {
		if beat, _ := p.advance(p.due); beat {
			beats++
		}
	}
	if beats != 5 {
		t.Errorf("%d heartbeats in 20 s", beats)
	}
}
