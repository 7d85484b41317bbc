package fleet

import (
	"maps"
	"net"
	"slices"
	"sync/atomic"
)

// Report is what a fleet has done so far.
type Report struct {
	Agents int `json:"agents"`
	// Slots are on offer now, and BusySlots of them run a shard.
	Slots     int64 `json:"slots"`
	BusySlots int64 `json:"busy_slots"`
	// Census is of a sample of the slots on offer.
	Census Census `json:"census"`
	// Bytes were sent and received, counting TLS but not TCP.
	Bytes uint64 `json:"bytes"`
	// Shards were run to their end, whether or not an answer came of them.
	Shards      uint64 `json:"shards"`
	Connections uint64 `json:"connections"`
	Left        uint64 `json:"left"`
	Stalls      uint64 `json:"stalls"`
	Waits       Waits  `json:"waits"`
	// Lags say how late the timers of the fleet's processes have been.
	Lags Waits `json:"lags"`
	// Liars are those that have sent a wrong answer, by worker.
	Liars []Liar `json:"liars,omitempty"`
}

// Plus adds the report of another part of the fleet.
func (r Report) Plus(other Report) Report {
	return Report{
		Agents: r.Agents + other.Agents, Bytes: r.Bytes + other.Bytes, Shards: r.Shards + other.Shards,
		Slots: r.Slots + other.Slots, BusySlots: r.BusySlots + other.BusySlots, Census: r.Census.Plus(other.Census),
		Connections: r.Connections + other.Connections, Left: r.Left + other.Left, Stalls: r.Stalls + other.Stalls,
		Waits: r.Waits.Plus(1, other.Waits), Lags: r.Lags.Plus(1, other.Lags), Liars: slices.Concat(r.Liars, other.Liars),
	}
}

// Liar is a worker that has sent wrong answers.
type Liar struct {
	Worker uint32 `json:"worker"`
	Kind   Kind   `json:"kind"`
	Lies   int    `json:"lies"`
	// Starts has the first shard of each wrong answer's block.
	Starts []uint64 `json:"-"`
}

// Report returns the fleet's figures.
func (f *Fleet) Report() Report {
	report := Report{
		Agents: len(f.seated), Census: f.takeCensus(), Bytes: f.bytes.Load(), Shards: f.shards.Load(),
		Slots: f.slots.offered.Load(), BusySlots: f.slots.busy.Load(),
		Connections: f.connections.Load(), Left: f.left.Load(), Stalls: f.stalls.Load(), Waits: f.waits.read(), Lags: f.lags.read(),
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, worker := range slices.Sorted(maps.Keys(f.liars)) {
		report.Liars = append(report.Liars, *f.liars[worker])
	}
	return report
}

func (f *Fleet) noteLie(worker uint32, kind Kind, start uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.liars[worker] == nil {
		f.liars[worker] = &Liar{Worker: worker, Kind: kind}
	}
	f.liars[worker].Lies++
	f.liars[worker].Starts = append(f.liars[worker].Starts, start)
}

type meteredConn struct {
	net.Conn
	bytes *atomic.Uint64
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(uint64(n))
	return n, err
}

func (c meteredConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.bytes.Add(uint64(n))
	return n, err
}
