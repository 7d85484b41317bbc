package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestALeaderFailsOnlyIfMostAgentsAreBehindLinksThatAreThin(t *testing.T) {
	type gateway struct {
		agents int
		lag    time.Duration
		// handling is the share of its time that the leader's reader spends on frames.
		handling    float64
		behind, old bool
	}
	const late = 2 * linkLag
	for name, c := range map[string]struct {
		gateways []gateway
		fails    bool
	}{
		"far":                {gateways: []gateway{{agents: 9, lag: time.Second}}},
		"thin":               {gateways: []gateway{{agents: 9, lag: late, handling: 0.2}, {agents: 8}}, fails: true},
		"thin for a few":     {gateways: []gateway{{agents: 8, lag: late}, {agents: 9}}},
		"a follower's thin":  {gateways: []gateway{{lag: late}}, fails: true},
		"a busy leader":      {gateways: []gateway{{agents: 9, lag: late, handling: 0.8}}},
		"a busy gateway":     {gateways: []gateway{{agents: 9, lag: late, behind: true}}},
		"a gateway of 0.7.0": {gateways: []gateway{{agents: 9, old: true}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			const beat = wire.LinkHeartbeat / 2
			h := newLinkHealth()
			for _, g := range c.gateways {
				l := new(Link)
				h.add(l, "g")
				go func() {
					var diligence wire.Diligence
					var sent []uint64
					for range 4 * thinAfter / beat {
						sent = append(sent, h.stamp(l, g.agents))
						pulse := &wire.Pulse{EchoMs: sent[max(len(sent)-1-int(g.lag/beat), 0)]}
						if g.behind {
							pulse.EchoMs = 0
						} else if g.old {
							pulse = nil
						}
						came, handling := time.Now(), time.Duration(g.handling*float64(beat))
						time.Sleep(handling)
						h.hear(l, pulse, diligence.KeepsUp(came))
						time.Sleep(beat - handling)
					}
				}()
			}
			if time.Sleep(wire.LinkSilence); h.failing() != nil {
				t.Errorf("%s: it fails before a dead link would be closed", name)
			}
			if time.Sleep(2 * thinAfter); (h.failing() != nil) != c.fails {
				t.Errorf("%s: got %v", name, h.failing())
			}
			time.Sleep(2 * thinAfter)
		})
	}
}
