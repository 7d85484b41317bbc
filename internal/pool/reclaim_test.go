package pool

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A crowd is agents that run the first of their leases, one in each slot, for as long as its job's shards take.
type crowd struct {
	*rig
	slots   int
	takes   map[uint64]time.Duration // by job
	started map[string]time.Duration // by ticket
}

const endless = time.Duration(math.MaxInt64)

func newCrowd(t *testing.T, agents, slots int) *crowd {
	c := &crowd{newRig(t, ledger.DefaultRules()), slots, map[uint64]time.Duration{}, map[string]time.Duration{}}
	c.lead()
	for i := range agents {
		capacity := dispatch.Capacity{Slots: slots, MemoryBytes: math.MaxUint32, DiskBytes: math.MaxUint32}
		c.dispatcher.Attach(c.now, c.enrol(fmt.Sprint("w", i), "", false), dispatch.Presence{Capacity: capacity}, nil)
	}
	c.dispatcher.Start(c.now)
	return c
}

func (c *crowd) start(analyst string, shards uint64, takes time.Duration) *ledger.Job {
	id := c.order(analyst, shards, contract.PageBytes, 0)
	c.takes[id] = takes
	return c.ledger.Job(id)
}

func (c *crowd) running(w *ledger.Worker) []dispatch.Lease {
	return slices.Clone(c.holds[w.ID()][:min(c.slots, len(c.holds[w.ID()]))])
}

func (c *crowd) slotsOf(j *ledger.Job) (slots int) {
	for _, w := range c.ledger.Workers() {
		slots += len(slices.DeleteFunc(c.running(w), func(l dispatch.Lease) bool { return l.Job != j.ID() }))
	}
	return slots
}

func (c *crowd) work(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.wait(time.Second) {
		for _, w := range c.ledger.Workers() {
			for _, lease := range c.running(w) {
				ticket := string(lease.Ticket)
				if _, begun := c.started[ticket]; !begun {
					c.started[ticket] = c.now
				}
				if (c.now-c.started[ticket])/time.Duration(lease.Span.Size()) >= c.takes[lease.Job] {
					c.letGo(w.ID(), lease.Job, lease.Span)
					v := c.dispatcher.Answer(c.now, w.ID(), dispatch.Answer{Lease: lease, Hash: testKernel})
					v.Value = &schema.Tail{}
					c.count(v)
				}
			}
		}
	}
	c.checkBooks()
}

func TestEndlessShardsKeepNoOtherAnalystWaiting(t *testing.T) {
	for _, size := range [][2]int{{3, 1}, {3, 4}, {20, 2}} {
		t.Run(fmt.Sprintf("%d agents of %d slots", size[0], size[1]), func(t *testing.T) {
			c := newCrowd(t, size[0], size[1])
			for range 3 {
				c.start("hog", 1000, endless)
			}
			c.work(3 * time.Second)
			tiny := c.start("ana", 4, 0)
			if c.work(110 * time.Second); tiny.Unsettled() > 0 {
				t.Errorf("%d of a tiny job's shards still wait", tiny.Unsettled())
			}
		})
	}
}

func TestSlotsAreTakenBackUpToTheFairShareAndNoFurther(t *testing.T) {
	const agents, slots = 20, 2
	c := newCrowd(t, agents, slots)
	hog := c.start("hog", 1000, endless)
	c.work(10 * time.Minute)
	large := c.start("ana", 100_000, 5*time.Second)
	c.work(time.Minute)
	for range 10 {
		if c.work(30 * time.Second); c.slotsOf(large) < agents*slots*2/5 || c.slotsOf(hog) < agents*slots*2/5 {
			t.Fatalf("at %v the first analyst has %d slots, and the second %d", c.now, c.slotsOf(hog), c.slotsOf(large))
		}
	}
	if why := c.dispatcher.Waiting(hog.ID()); !strings.Contains(why, "none of its shards has ended") {
		t.Errorf("its analyst is told %q", why)
	}
}

func TestTwoJobsOfLongShardsDoNotEndEachOthersRunsForEver(t *testing.T) {
	c := newCrowd(t, 3, 1)
	first := c.start("ana", 3, 20*time.Minute)
	c.work(5 * time.Minute)
	second := c.start("bo", 3, 20*time.Minute)
	// The 18 runs would take two hours.
	if c.work(4 * time.Hour); first.Unsettled()+second.Unsettled() > 0 {
		t.Errorf("%d and %d shards are unsettled", first.Unsettled(), second.Unsettled())
	}
}

func TestLongShardsThatAreOnTimeAreLeftToEnd(t *testing.T) {
	const agents, slots, takes = 10, 2, 30 * time.Minute
	c := newCrowd(t, agents, slots)
	sound := c.start("ana", 1000, takes)
	c.work(takes + 5*time.Minute)
	c.start("bo", 100_000, 5*time.Second)
	// The newcomer may have one run stopped on each of the three agents that its first block needs.
	if c.work(10 * time.Minute); c.slotsOf(sound) < agents*slots-3 {
		t.Errorf("only %d of %d runs go on", c.slotsOf(sound), agents*slots)
	}
	tiny := c.start("cy", 1, 0)
	if c.work(5 * time.Minute); tiny.Unsettled() > 0 {
		t.Error("a tiny job waits for them")
	}
}

func TestShardsThatAreMerelyLateAreLeftToEnd(t *testing.T) {
	const agents, slots, usual = 10, 2, 3 * time.Minute
	c := newCrowd(t, agents, slots)
	c.start("ana", 1000, usual)
	c.work(3*usual + time.Minute)
	c.start("bo", 100_000, 5*time.Second)
	var slowed []dispatch.Lease
	workers := c.ledger.Workers()[:agents*4/5]
	for _, w := range workers {
		for _, lease := range c.running(w) {
			slowed, c.started[string(lease.Ticket)] = append(slowed, lease), c.now+3*usual
		}
	}
	c.work(3*usual + usual/2)
	left := 0
	for _, w := range workers {
		for _, lease := range c.running(w) {
			if slices.ContainsFunc(slowed, func(l dispatch.Lease) bool { return string(l.Ticket) == string(lease.Ticket) }) {
				left++
			}
		}
	}
	if left < len(slowed)/2 { // copies on the other agents overtake a few
		t.Errorf("only %d of %d runs go on", left, len(slowed))
	}
}

// Whoever was drawn in its place would shed the lease at once, so those draws would never end.
func TestASlotIsTakenFromAnAgentThatHasYetToShedAPausedJob(t *testing.T) {
	const agents = 2500
	c := newCrowd(t, agents, 1)
	c.start("hog", agents, endless)
	c.wait(2 * time.Second)
	paused := c.start("hog", 2*agents, endless)
	c.wait(2 * time.Second)
	for _, w := range c.ledger.Workers() {
		for _, lease := range slices.Clone(c.holds[w.ID()]) {
			if lease.Job == paused.ID() && !paused.Block(lease.Span).Exists() {
				c.letGo(w.ID(), lease.Job, lease.Span)
				v := c.dispatcher.Answer(c.now, w.ID(), dispatch.Answer{Lease: lease, Hash: testKernel})
				v.Value = &schema.Tail{}
				c.count(v)
			}
		}
	}
	short := c.start("ana", 100_000, endless)
	for range 6 { // just short of a minute
		c.now += 9 * time.Second
		c.dispatcher.Tick(c.now)
	}
	c.must(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: paused.ID(), Fields: []string{"paused"}, Settings: &schema.Settings{Paused: true}}}})
	c.now += 9 * time.Second
	c.wait(time.Second)
	if c.checkBooks(); c.slotsOf(short) == 0 || c.slotsOf(paused) > 0 {
		t.Errorf("the newcomer has %d slots, and the paused job %d", c.slotsOf(short), c.slotsOf(paused))
	}
}
