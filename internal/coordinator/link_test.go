package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestANewTimeoutReachesAGatewayThatWasToldOfThePausedJob(t *testing.T) {
	r := newRig(t, 4, 1)
	r.join(1)
	r.tick()
	r.reply(1, r.answer(r.inbox(1).Leases[0], 1))
	r.tick()
	configure := func(paused bool, timeoutMs uint64) {
		change := &schema.Configure{Job: testJob, Fields: []string{"paused"}, Settings: &schema.Settings{Paused: paused}, TimeoutMs: timeoutMs}
		r.do(&schema.Command{Op: &schema.Command_Configure{Configure: change}})
	}
	configure(true, 0)
	link := r.core.OpenLink(func() {})
	if len(link.Take().GetJobs()) != 1 {
		t.Fatal("the gateway was not greeted with the paused job")
	}
	configure(false, 7e6)
	if jobs := link.Take().GetJobs(); len(jobs) != 1 || jobs[0].TimeoutMs != 7e6 {
		t.Errorf("it was told %v", jobs)
	}
}

func TestAGatewayIsToldOnceAShardHasProvedLong(t *testing.T) {
	for took, wantLong := range map[time.Duration]bool{wire.LongShard / 2: false, 2 * wire.LongShard: true} {
		r := newRig(t, 1, 1)
		r.join(1)
		r.tick()
		answer := r.answer(r.inbox(1).Leases[0], 1)
		answer.RunSeconds = float32(took.Seconds())
		for end := r.now + took; r.now < end; {
			r.tick()
		}
		r.reply(1, answer)
		r.join(2, 3)
		for end := r.now + time.Minute; len(r.inbox(2).Leases) == 0; r.tick() {
			if r.now > end {
				t.Fatal("nobody was asked to confirm the shard")
			}
		}
		if isLong := r.link.announced[testJob].IsLong; isLong != wantLong {
			t.Errorf("after a shard of %v, is_long is %v", took, isLong)
		}
	}
}

func TestAGatewayIsToldARechecksLongerTimeout(t *testing.T) {
	const timeoutMs = 3e6
	r := newRig(t, 1, 1)
	for _, change := range []*schema.Configure{{Settings: &schema.Settings{Paused: true}}, {TimeoutMs: timeoutMs}} {
		change.Job, change.Fields = testJob, []string{"paused"}
		r.do(&schema.Command{Op: &schema.Command_Configure{Configure: change}})
	}
	r.join(1, 2, 3)
	r.work(1, 1, 2, 3)
	r.join(4)
	link := r.core.OpenLink(func() {})
	r.do(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: 1, Banned: true}}})
	r.tick()
	if jobs := link.Take().GetJobs(); len(jobs) == 0 || jobs[len(jobs)-1].TimeoutMs != 16*timeoutMs {
		t.Errorf("it was told %v", jobs)
	}
}

func TestAGatewayIsToldOfEveryJobWhoseLeasesGoOn(t *testing.T) {
	for name, relink := range map[string]func(*rig){
		"a new leader": (*rig).succeed,
		"a new link": func(r *rig) {
			r.core.CloseLink(r.link)
			r.link = r.core.OpenLink(func() {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 1)
			r.join(1, 2, 3)
			r.work(1, 1, 2, 3)
			r.join(4)
			r.do(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: 1, Banned: true}}})
			r.tick()
			recheck := r.inbox(4).Leases
			if !r.job().Sealed() || len(recheck) != 1 {
				t.Fatalf("the recheck has the leases %v", recheck)
			}
			relink(r)
			r.send(&wire.Event{Session: 4, Attach: hello(4, 1, recheck...)})
			if jobs := r.link.Take().GetJobs(); len(jobs) != 1 || jobs[0].Id != testJob {
				t.Errorf("the gateway was told of %v", jobs)
			}
		})
	}
}

func TestAGreetingOfAnySizeGoesInSmallFramesAndInOrder(t *testing.T) {
	greeting, contract := &wire.ToGateway{Leadership: &wire.Leadership{}, Deliveries: []*wire.Delivery{{}}}, make([]byte, 400<<10)
	for id := range uint64(1000) {
		greeting.Jobs = append(greeting.Jobs, &wire.Job{Id: id, Contract: contract})
	}
	want, parts := slices.Clone(greeting.Jobs), inParts(greeting)
	var got []*wire.Job
	for i, part := range parts {
		if part.SizeVT() > 2*partBytes || (part.Leadership != nil) != (i == 0) || (part.Deliveries != nil) != (i == len(parts)-1) {
			t.Fatalf("part %d of %d has %d bytes, leadership %v and %d deliveries", i, len(parts), part.SizeVT(), part.Leadership, len(part.Deliveries))
		}
		got = append(got, part.Jobs...)
	}
	if !slices.Equal(got, want) {
		t.Errorf("%d jobs of %d arrived, or not in order", len(got), len(want))
	}
}
