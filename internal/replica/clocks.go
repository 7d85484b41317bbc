package replica

import "time"

// A ClockReading is what another member's clock said, and when. Nothing in this package goes by it.
type ClockReading struct {
	Said time.Time
	// HeardAt is by this member's own clock.
	HeardAt time.Time
}

// At returns what that clock says at another time of this member's. Go measures
// the time between on the monotonic clock, so it holds though this member's date has been changed.
func (r ClockReading) At(now time.Time) time.Time { return r.Said.Add(now.Sub(r.HeardAt)) }

func (n *Node) tellDate(hello *Hello) {
	if n.cfg.Date != nil {
		hello.DateMs = n.cfg.Date().UnixMilli()
	}
}

func (n *Node) hearDate(p *peer) {
	if n.cfg.Date != nil && p.hello.DateMs != 0 {
		p.clock = ClockReading{time.UnixMilli(p.hello.DateMs), n.cfg.Date()}
	}
}
