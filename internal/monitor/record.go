package monitor

import (
	"context"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// A new leader's samples start firstGap apart, so that a new pool soon has a chart. The gap doubles up to usualGap.
	firstGap, usualGap = 4 * time.Second, time.Minute
	lookEvery          = time.Second
)

// A reading is where a leader's next sample starts.
type reading struct {
	at       time.Time
	term     uint64
	computed uint64
	gap      time.Duration
}

// KeepRecord logs samples of the pool's activity while the coordinator leads, until ctx ends.
func KeepRecord(ctx context.Context, c *coordinator.Coordinator) {
	var last reading
	for wait.For(ctx, lookEvery) {
		var sample *schema.Activity
		term := c.Replica().Status().Term
		notLeading := c.Peek(func(l *ledger.Ledger, d *dispatch.Dispatcher) error {
			now := reading{time.Now(), term, l.JobCounts().Computed, firstGap}
			switch {
			case last.at.IsZero() || last.term != term || !keepsRecord(l):
				last = now
			case now.at.Sub(last.at) >= last.gap:
				sample, now.gap = takeSample(l, d, last, now), min(2*last.gap, usualGap)
				last = now
			}
			return nil
		})
		if notLeading != nil {
			last = reading{}
		} else if sample != nil {
			_, _ = c.Do(ctx, &schema.Command{Op: &schema.Command_NoteActivity{NoteActivity: sample}}) // or the chart has a gap
		}
	}
}

func keepsRecord(l *ledger.Ledger) bool {
	return l.RulesVersion() >= ledger.ActivityRules && l.Pool().Halted == ""
}

func takeSample(l *ledger.Ledger, d *dispatch.Dispatcher, last, now reading) *schema.Activity {
	g := d.Gauges()
	sample := &schema.Activity{
		ElapsedMs: uint32(now.at.Sub(last.at).Milliseconds()), AcceptedShards: now.computed - min(last.computed, now.computed),
		Agents: uint64(g.Agents), Slots: uint64(scaled(g, g.Sample.Slots)), BusySlots: uint64(scaled(g, g.Sample.BusySlots)),
	}
	for _, bytes := range l.StoredBytes() {
		sample.StoredBytes += bytes
	}
	return sample
}
