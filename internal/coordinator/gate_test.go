package coordinator

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestOnlyAQueueCountsAsAWait(t *testing.T) {
	const step = 100 * time.Millisecond
	for name, c := range map[string]struct {
		// queuedAt is on the gateway's clock, for a frame that is taken at some time on the leader's.
		queuedAt func(now time.Duration) time.Duration
		want     bool
	}{
		"a clock that is far ahead":  {func(now time.Duration) time.Duration { return now + time.Hour }, false},
		"a clock that is far behind": {func(now time.Duration) time.Duration { return now - time.Hour }, false},
		"a clock that runs slow":     {func(now time.Duration) time.Duration { return now - now/100 }, false},
		"a release without times":    {func(time.Duration) time.Duration { return 0 }, false},
		"a queue that grows":         {func(now time.Duration) time.Duration { return now - now/10 }, true},
		"a queue that grows slowly":  {func(now time.Duration) time.Duration { return now - max(now-2*time.Hour-555*time.Second, 0)/40 }, true},
		"a pause, long ago":          {func(now time.Duration) time.Duration { return now - min(now-2*time.Hour, 5*time.Second) }, false},
	} {
		var meter delayMeter
		now := 2 * time.Hour
		for ; now < 2*time.Hour+10*time.Minute; now += step {
			meter.note(now, uint64(c.queuedAt(now).Milliseconds()))
		}
		if behind := now < meter.behindUntil; behind != c.want {
			t.Errorf("with %s, behind is %v", name, behind)
		}
	}
}

func TestNoBlockIsCutWhileAnswersWait(t *testing.T) {
	lateFrame := func(r *rig, l *Link) { r.core.Receive(l, &wire.FromGateway{Term: r.term, QueuedMs: 1}) }
	for name, c := range map[string]struct {
		step     func(r *rig, other *Link)
		wantShut bool
	}{
		"in the gateway":             {func(r *rig, _ *Link) { lateFrame(r, r.link); r.commit() }, true},
		"in the log":                 {func(r *rig, _ *Link) { r.core.Propose(&schema.Command{Op: &schema.Command_Note{}}, nil) }, true},
		"in a gateway of few agents": {func(r *rig, other *Link) { lateFrame(r, other); r.commit() }, false},
	} {
		r := newRig(t, 1000, 1)
		other := r.core.OpenLink(func() {})
		r.core.Receive(other, &wire.FromGateway{Term: r.term, Events: []*wire.Event{{Session: 9, Attach: hello(9, 1)}}})
		r.join(1, 2)
		r.tick()
		first := r.inbox(1).Leases[0]
		for range 150 {
			r.now += TickInterval
			c.step(r, other)
			r.core.Tick()
		}
		r.reply(1, r.answer(first, 1))
		r.tick()
		if isShut := len(r.inbox(1).Leases) == 0; isShut != c.wantShut {
			t.Errorf("while answers wait %s, the gate is shut: %v", name, isShut)
		}
		for range 100 {
			r.tick()
		}
		if c.wantShut && len(r.inbox(1).Leases) == 0 {
			t.Errorf("the gate stays shut after a wait %s", name)
		}
	}
}
