package dispatch

import "math"

// Behind a busy server, leases and answers queue. All leases would then seem late at once, and
// their rescues would lengthen the queue. So a dispatcher allows for a queue, wherever that is.

const (
	// One answer moves the usual delay by a factor of delayStep, up or down. So that is the median. Liars with many slots can raise it, which only puts rescues off.
	delayStep = 1.05
	// No network takes longestNetwork seconds, so such a delay shows a queue, even to a dispatcher that has time to spare.
	longestNetwork = 0.25
	// A lease is allowed delaySpread times the usual delay, up to longestDelay seconds. That fades in delayWindow seconds, since a queue comes in waves.
	delaySpread, longestDelay, delayWindow = 2, 5, 4
)

// A delay is the time from sending a lease to hearing its answer, less the run itself.
type delay struct{ usual, lately float64 }

func (d *delay) add(seconds float64) {
	if seconds > d.usual {
		d.usual = min(max(d.usual, latency/delaySpread/2)*delayStep, longestDelay/float64(delaySpread))
	} else {
		d.usual /= delayStep
	}
	d.lately = max(d.lately, d.usual)
}

func (d *delay) pass(seconds float64) {
	kept := math.Exp(-seconds / delayWindow)
	d.usual, d.lately = d.usual*kept, d.lately*kept
}

// roundTrip returns how much longer than its run a lease may take.
func (p *throttle) roundTrip() float64 {
	if !p.isShort() && p.delay.lately < longestNetwork {
		return latency
	}
	return max(latency, delaySpread*p.delay.lately)
}

// noteDelay learns only from a lease that had no need to wait for a slot.
func (d *Dispatcher) noteDelay(l *lease, answer Answer) {
	if l.startedAt == l.sentAt && !l.adopted {
		d.throttle.delay.add(d.now - l.sentAt - answer.Seconds)
	}
}
