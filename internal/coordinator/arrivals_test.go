package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestFramesThatWaitAreTakenTogetherInOrderAndWithinABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frames, frameBytes, secondTermAt, reportedAt = 5000, 1 << 10, 3001, 4000
		q, added := newArrivals(), 0
		go func() {
			defer q.close()
			for i := range uint64(frames) {
				frame := &wire.FromGateway{Term: 1 + i/secondTermAt, QueuedMs: i, Reported: i == reportedAt, Events: []*wire.Event{{Session: i}}}
				q.add(arrival{frame, []finding{{signed: i%3 == 0}}, frameBytes})
				added++
			}
		}()
		next, steps := uint64(0), 0
		for ; ; steps++ {
			synctest.Wait()
			if ahead := added - int(next); ahead*frameBytes > mostArrivedBytes {
				t.Fatalf("%d frames wait", ahead)
			}
			a, found := q.take()
			if !found {
				break
			}
			first := next
			for i, event := range a.frame.Events {
				if event.Session != next || a.frame.Term != 1+next/secondTermAt || a.findings[i].signed != (next%3 == 0) {
					t.Fatalf("event %d came as %v, in term %d", next, event, a.frame.Term)
				}
				next++
			}
			if a.frame.QueuedMs != first || a.frame.Reported != (first <= reportedAt && reportedAt < next) {
				t.Errorf("events %d to %d have the time %d, and reported is %v", first, next, a.frame.QueuedMs, a.frame.Reported)
			}
		}
		if next != frames || steps > frames/eventsAtOnce+2 {
			t.Errorf("%d events took %d steps", next, steps)
		}
	})
}
