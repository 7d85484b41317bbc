package coordinator

import (
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestAStepWaitsForNoMoreRequestsOnceThoseHaveHadTheirShare(t *testing.T) {
	const crowd = 20
	l, served := &timedLock{held: prometheus.ObserverFunc(func(float64) {})}, 0
	var all sync.WaitGroup
	defer all.Wait()
	l.lockAhead()
	for range crowd {
		all.Go(func() {
			l.lockAhead()
			defer l.unlockAhead()
			served++
		})
	}
	all.Go(func() {
		l.Lock()
		defer l.Unlock()
		if served > 0 {
			t.Errorf("the step came after %d more requests", served)
		}
	})
	stepWaits := func() bool {
		free := l.turns.TryRLock()
		if free {
			l.turns.RUnlock()
		}
		return !free
	}
	for l.waiting.Load() < crowd || !stepWaits() || !time.Now().After(l.requestsUntil) {
		time.Sleep(time.Millisecond)
	}
	l.unlockAhead()
}
