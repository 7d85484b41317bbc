package agent

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// leaveHome starts an agent, and drives it from its first gateway to another.
func (w *world) leaveHome() (home string, away *pipe) {
	w.start()
	first := w.welcome()
	w.pass(time.Hour)
	first.die()
	away = w.welcome()
	w.locked(func() { w.dead = "" })
	return first.gateway, away
}

func TestAnAgentGoesHomeWithItsWork(t *testing.T) {
	inBubble(t, func(w *world) {
		home, away := w.leaveHome()
		l := leaseOf(0, 5)
		away.lease(l)
		w.locked(func() { w.ready = home })
		left := time.Now()
		back := w.welcome()
		if back.gateway != home || time.Since(left) > longestRetry || len(back.hello.Held) != 1 {
			w.Fatalf("went from %s to %s after %v, holding %v", home, back.gateway, time.Since(left), back.hello.Held)
		}
		w.pass(time.Hour)
		back.wantAnswers(l)
		if len(w.dials) != 0 || len(w.ran) != 32 {
			w.Errorf("dialled %d times from home, and ran %d of 32 shards", len(w.dials), len(w.ran))
		}
	})
}

func TestAnAgentLandsAtHomeWhenAllGatewaysComeBack(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p := w.welcome()
		for outage := time.Second; outage < time.Minute; outage += time.Second {
			w.pass(provenAfter)
			w.locked(func() { w.down, w.dialled = true, nil })
			p.close()
			w.pass(outage)
			w.locked(func() { w.down = false })
			home := p.gateway
			if p = w.welcome(); p.gateway != home || len(w.dialled) > 50 {
				w.Fatalf("after %v and %d dials it is at %s, not %s", outage, len(w.dialled), p.gateway, home)
			}
		}
	})
}

func TestAHomeThatIsGoneIsSeldomAskedAndCostsNoConnection(t *testing.T) {
	inBubble(t, func(w *world) {
		home, _ := w.leaveHome()
		w.pass(2 * time.Hour)
		w.locked(func() {
			if w.ready = home; len(w.dials) != 0 || w.asked > 100 {
				w.Errorf("dialled %d times, and asked %d times", len(w.dials), w.asked)
			}
		})
		if w.pass(longestHomeWait); len(w.dials) != 1 {
			w.Error("stayed away")
		}
	})
}

// A gateway that is full, or behind a proxy that passes no WebSockets, is ready and yet takes no agent.
func TestAHomeThatTakesNoAgentIsSeldomTried(t *testing.T) {
	inBubble(t, func(w *world) {
		home, _ := w.leaveHome()
		w.locked(func() { w.ready = home })
		left := time.Now()
		for range 100 {
			w.challenge().close()
			refused := time.Now()
			if p := w.welcome(); p.gateway == home || time.Since(refused) > firstRetry {
				w.Fatalf("was at %s after %v", p.gateway, time.Since(refused))
			}
		}
		if time.Since(left) < 2*time.Hour {
			w.Errorf("tried 100 times in %v", time.Since(left))
		}
	})
}

func TestOnlyAGatewayThatSaysSoIsReady(t *testing.T) {
	for status, want := range map[int]bool{http.StatusOK: true, http.StatusServiceUnavailable: false, http.StatusNotFound: false} {
		f := newFront(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != wire.ReadyPath {
				t.Errorf("asked for %s", r.URL.Path)
			}
			w.WriteHeader(status)
		})
		if got := f.Ready(t.Context(), f.address); got != want {
			t.Errorf("status %d: got %v", status, got)
		}
	}
}
