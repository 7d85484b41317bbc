package fleet

import "math/rand/v2"

// censusSize stand-ins are asked for each report, since each must stop to answer.
const censusSize = 256

// A Use is what an offered slot is doing.
type Use int

// The uses.
const (
	Computing Use = iota
	// Folding is the agent's own work between two shards: it adds their outputs up, and writes a large value to its disk.
	Folding
	Downloading
	// Sending slots are idle while their agent is in a write to its socket.
	Sending
	Stalled
	// The rest are idle: without a connection, with an answer that the pool has not acknowledged, or only for want of a lease.
	Unconnected
	AwaitingAck
	AwaitingLease
	uses
)

// A Census counts slots by their use.
type Census [uses]int64

// Plus adds another's counts.
func (c Census) Plus(other Census) Census {
	for use := range c {
		c[use] += other[use]
	}
	return c
}

// Share returns that of some uses together, or zero if no slot was counted.
func (c Census) Share(of ...Use) float64 {
	var part, all int64
	for _, use := range of {
		part += c[use]
	}
	for _, count := range c {
		all += count
	}
	return float64(part) / float64(max(all, 1))
}

// takeCensus looks at a random sample of the seats.
func (f *Fleet) takeCensus() (c Census) {
	for range min(censusSize, len(f.seated)) {
		if in := f.seated[rand.IntN(len(f.seated))].Load(); in != nil {
			in.countSlots(&c)
		}
	}
	return c
}

func (in *standIn) countSlots(c *Census) {
	free, running := in.slots.now()
	count := func(use Use, slots int) {
		slots = min(max(slots, 0), free)
		c[use], free = c[use]+int64(slots), free-slots
	}
	if in.clock.frozen() {
		count(Stalled, free)
	}
	work, downloading := in.agent.Work(), int(in.downloading.Load())
	count(Computing, running)
	count(Downloading, downloading)
	count(Folding, work.Running-running-downloading)
	switch {
	case in.sending.Load():
		count(Sending, free)
	case !in.connected.Load():
		count(Unconnected, free)
	case in.watch.isTiming():
		count(AwaitingAck, free)
	default:
		count(AwaitingLease, free)
	}
}
