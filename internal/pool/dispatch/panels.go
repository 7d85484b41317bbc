package dispatch

import (
	"cmp"

	"github.com/tidepool-compute/tidepool/internal/pool/panel"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
)

// A job gets panels while panelIdleness of the slots idle, and those of all jobs take at most panelShare of the slots.
// The leader must also be able to count their votes in panelVoteTime of a shard's time.
const panelIdleness, panelShare, panelVoteTime = 0.5, 0.25, 0.5

// weighPanels returns the rule of panels that would cost other jobs nothing. If there is none, it ends the job's panels for good.
func (d *Dispatcher) weighPanels(w *work) (rule panel.Rule) {
	fits, hasTime := false, d.started && !d.pace.isShort() && !d.pace.isSpent()
	if w.trust.MayHavePanels() && hasTime && w.roster.Size() >= d.tuning.PanelMachines && !w.job.Order().Abreast {
		d.refreshCensus(w)
		if census := &w.roster.census; census.idleShare >= panelIdleness {
			slots, votes := panelShare*float64(census.slots)-float64(d.seats-w.seats), panelVoteTime*cmp.Or(w.shardSeconds(), w.costs.hint, d.lastCost)*d.pace.planned
			rule, fits = w.trust.PanelRule(whole(min(slots, votes)/float64(w.contract.Shards+d.shardsBehind(w)), census.slots))
		}
	}
	if !fits {
		w.trust.EndPanels()
	}
	return rule
}

// seatPanels cuts a job's next shards, and gives each a panel. Until that ends, the job is offered to no agent.
func (d *Dispatcher) seatPanels(w *work) {
	speedOf := func(m *trust.Machine) float64 {
		if a := d.agentOf(m); max(a.busySlots, len(a.held))+len(a.owed) < a.Slots() && d.available(a) && d.mayTake(a, w) && a.hasMemoryFor(w) {
			return a.SpeedNow()
		}
		return 0
	}
	rule := d.weighPanels(w)
	for left := max(leasesPerCall, leasesPerSecond*d.pace.stride); left > 0 && w.isOffered && w.trust.MayHavePanels(); left -= float64(rule.Seats) {
		t := d.cut(w, w.uncut.next(), 0)
		for _, seat := range t.DrawPanel(rule, speedOf) {
			d.owe(seat, t)
		}
		d.supply(t)
	}
}

func (d *Dispatcher) countSeat(l *lease, change int) {
	if l.grant.IsSeat() {
		d.seats, l.task.work.seats = d.seats+change, l.task.work.seats+change
	}
}

// awaitsPanel reports whether the seats that should answer in time can settle the task.
func (t *task) awaitsPanel() bool {
	seats, missing := 0, 0
	for _, l := range t.leases {
		if l.grant.IsSeat() && !l.late {
			seats, missing = seats+1, l.grant.MissingSeats()
		}
	}
	return missing > 0 && seats >= missing
}

// isSpareSeat reports whether the lease's vote could only help its panel, and so stands in for no confirmation.
func (l *lease) isSpareSeat() bool { return l.grant.IsSeat() && l.task.firstIndex != 0 }

// watchSeat stops counting on a seat that would end in so many seconds, if confirmers would be quicker. It goes on, and its vote still counts.
// Until one seat has answered, slowness only shows that the shard is long.
func (d *Dispatcher) watchSeat(l *lease, finish float64) {
	const confirmersTake = 1.5 // times as long as an ordinary machine
	t := l.task
	isSlow := t.firstIndex != 0 && finish > confirmersTake*d.workToPlace(t)/t.work.roster.census.medianSpeed+latency
	if !l.late && (isSlow || d.now-l.agent.stoppedAt > ReconnectSeconds) {
		l.late = true
		d.supply(t)
	}
}
