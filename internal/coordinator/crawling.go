package coordinator

import (
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
)

// A shipment that crawls is left to go on only where the pool has no faster way. A chore first tries one other keeper.
// If that is no better, the gateway's own link is slow, and its blocks are run again for other gateways to bring.

// crawlMemory is how long a way counts as slow. To find that out again costs the start of a few shipments.
const crawlMemory = 10 * time.Minute

// A way leads from a gateway to a keeper, or with no name to all of them.
type way struct {
	gateway uint64
	keeper  string
}

// crawlsAfter returns the time from which a task's shipments count as crawling.
func crawlsAfter(task *keeper.Task) time.Duration {
	const briskBytesPerSecond = 1 << 20
	return promisePatience + time.Duration(task.InputBytes()/briskBytesPerSecond)*time.Second
}

// noteCrawl is for shipments that a keeper still waits for. It reports whether the chore should give that keeper up.
func (c *Chore) noteCrawl(name string, gateways []uint64) (leave bool) {
	slowUntil, now := c.keepers.keepers.slowUntil, c.keepers.config.Uptime()
	first := c.panel.Pick(c.task.Product, 0)
	mayLeave := !c.hasLeftAKeeper && name != c.panel.Writer
	for _, gateway := range gateways {
		slowUntil[way{gateway, name}] = now + crawlMemory
		mayBeFaster := func(other string) bool {
			return !slices.Contains(first, other) && slowUntil[way{gateway, other}] <= now
		}
		if mayLeave && slices.ContainsFunc(c.panel.Names, mayBeFaster) {
			leave, c.hasLeftAKeeper = true, true
		} else {
			slowUntil[way{gateway: gateway}] = now + crawlMemory
		}
	}
	return leave
}

// isOutpaced reports whether a gateway's link is slow, and an agent that may run a job has a faster one.
func (r *valueFetcher) isOutpaced(now time.Duration, gateway, job uint64) bool {
	isSlow := func(gateway uint64) bool { return now < r.keepers.slowUntil[way{gateway: gateway}] }
	return isSlow(gateway) && slices.ContainsFunc(r.links, func(l *Link) bool { return !isSlow(l.number) && r.hasAgentFor(l, job) })
}

func (r *valueFetcher) hasAgentFor(l *Link, job uint64) bool {
	for _, s := range l.sessions {
		if s.worker != nil && r.dispatcher.MayRun(s.worker.ID(), job) {
			return true
		}
	}
	return false
}

// waitsForSlowGateway reports whether a value cannot be stored without one that is outpaced.
func (r *valueFetcher) waitsForSlowGateway(now time.Duration, v *heldValue) bool {
	if len(r.keepers.slowUntil) == 0 {
		return false
	} else if !v.whole() {
		s := r.sessionOf(v.holder.worker)
		return s != nil && r.isOutpaced(now, s.link.number, v.vote.Job)
	}
	return slices.ContainsFunc(v.gathering.values, func(neighbour *heldValue) bool {
		return slices.ContainsFunc(neighbour.parcels, func(p keeper.Parcel) bool { return r.isOutpaced(now, p.Gateway, v.vote.Job) })
	})
}
