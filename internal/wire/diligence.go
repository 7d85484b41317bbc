package wire

import "time"

// A Diligence tells whether the reader of a link keeps up with it. If it does not, frames are late through no fault of the link.
// It is for one goroutine.
type Diligence struct {
	// debt grows while the reader handles frames, and shrinks while it waits for them.
	debt      time.Duration
	lastEnded time.Time
}

// KeepsUp takes the time at which the reader began to handle a frame that it has now done with. It is false once
// the reader has lately spent more time on frames than in waiting for them.
func (d *Diligence) KeepsUp(began time.Time) bool {
	now := time.Now()
	d.debt, d.lastEnded = min(max(d.debt-began.Sub(d.lastEnded), 0)+now.Sub(began), 3*LinkHeartbeat), now
	return d.debt < LinkHeartbeat/2
}
