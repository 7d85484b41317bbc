package volunteer

import "time"

// Traffic counts the bytes that the agent has sent and received, in whole MiB,
// so that its heartbeats do not have a resting laptop write to its disk.
type Traffic struct {
	// Bytes counts since the machine joined, and DayBytes on Day, a local date.
	Bytes    uint64 `json:"bytes"`
	DayBytes uint64 `json:"day_bytes"`
	Day      string `json:"day"`
}

// A trafficMeter goes on from the last run's count.
type trafficMeter struct {
	Traffic
	counted uint64 // of this run's bytes
}

// update takes all the bytes that this run has moved.
func (m *trafficMeter) update(movedBytes uint64, now time.Time) {
	if day := now.Format(time.DateOnly); day != m.Day {
		m.Day, m.DayBytes = day, 0
	}
	fresh := (movedBytes - m.counted) >> 20 << 20
	m.counted, m.Bytes, m.DayBytes = m.counted+fresh, m.Bytes+fresh, m.DayBytes+fresh
}
