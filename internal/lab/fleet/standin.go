package fleet

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// never is a time that a timer can hold.
const never = 100 * 365 * 24 * time.Hour

// standIn is one volunteer. It is its agent's runner and dialer.
type standIn struct {
	fleet  *Fleet
	seat   Seat
	key    ed25519.PrivateKey
	ctx    context.Context // ends when it vanishes
	vanish context.CancelFunc
	agent  *agent.Agent
	lean   *lean // nil unless the profile asks for it
	clock  clock
	steady clock // never frozen
	pace   pace
	rhythm *Rhythm
	inputs map[uint64]chan struct{} // by job; the lock of the fleet's downloads guards it
	liar   *liar                    // nil if it is honest
	worker atomic.Uint32
	watch  stopwatch
	slots  slotMeter
	tracer *tracer

	// These are for the census.
	connected, sending atomic.Bool
	downloading        atomic.Int32

	joining bool // it holds a turn to join; only OnLink touches this
}

func (f *Fleet) newStandIn(s Seat, generation int, key ed25519.PrivateKey) *standIn {
	in := &standIn{fleet: f, seat: s, key: key, inputs: map[uint64]chan struct{}{}, rhythm: f.config.Profile.Rhythm(s), joining: generation == 0 && s.JoinsAt == 0}
	in.slots.totals = &f.slots
	in.ctx, in.vanish = context.WithCancel(f.ctx)
	if f.trace != nil {
		in.tracer = &tracer{in: in}
	}
	if f.config.Profile.Lean {
		in.lean = newLean(in)
	}
	if s.Liars != nil {
		in.liar = newLiar(in, generation)
	}
	name := fmt.Sprintf("seat-%d.%d", s.Number, generation)
	engines := slices.DeleteFunc(s.Build.Engines(), func(e sandbox.Engine) bool { return !slices.Contains(f.kernels.Engines(), e) })
	in.agent = agent.New(agent.Config{
		Key:        key,
		Invitation: f.secretOf(s.Office),
		Name:       name,
		Version:    agent.Version(),
		Capacity:   in.capacity(),
		Gateways:   f.config.Invite.Gateways,
		Dialer:     in,
		Runner:     in,
		Engines:    func() []sandbox.Engine { return engines },
		Spool:      agent.SharedSpool(f.spoolDir(), name),
		OnLink:     in.noteLink,
	})
	return in
}

func (in *standIn) capacity() agent.Capacity {
	return agent.Capacity{Slots: in.seat.Slots, MemoryBytes: uint64(in.seat.Slots) * contract.MaxMemoryBytes, DiskBytes: cacheBytes}
}

// setPaused does what a volunteer's agent does when its machine is busy, and when it no longer is.
func (in *standIn) setPaused(paused bool) {
	capacity := in.capacity()
	if paused {
		capacity.Slots = 0
	}
	in.slots.offer(capacity.Slots)
	if in.lean != nil {
		in.lean.setPaused(paused)
	}
	in.agent.SetCapacity(capacity)
}

// working returns the clock by which its shards run.
func (in *standIn) working() *clock {
	if in.fleet.config.Profile.StallNetworkOnly {
		return &in.steady
	}
	return &in.clock
}

// live runs the agent and deals it its stalls and pauses. It reports whether the agent left, to be replaced.
func (in *standIn) live(fate *rand.Rand) (replaced bool) {
	f, profile := in.fleet, &in.fleet.config.Profile
	defer in.agent.Interrupt() // its reader may be slow to notice
	defer in.vanish()
	defer in.slots.offer(0)
	defer in.tracer.vanish()
	f.agents.Go(func() { in.agent.Run(in.ctx) })
	select {
	case <-f.ready:
	case <-f.ctx.Done():
		return false
	}
	gone, back := in.seat.Exodus.absence()
	exodus, leave := time.After(gone-f.sinceReady()), time.NewTimer(gap(fate, profile.LeavePerHour))
	stall, turn := time.NewTimer(gap(fate, profile.StallPerHour)), time.NewTimer(0)
	for {
		select {
		case <-stall.C:
			f.stalls.Add(1)
			in.clock.freeze(profile.StallFor.Duration)
			stall.Reset(gap(fate, profile.StallPerHour))
		case <-turn.C:
			now := f.sinceReady()
			paused, until := in.rhythm.Paused(now)
			in.setPaused(paused)
			turn.Reset(until - now)
		case <-leave.C:
			return true
		case <-exodus:
			if back >= never {
				return false
			}
			if away := back - f.sinceReady(); away > 0 { // or it is a newcomer, who came after the return
				in.slots.offer(0)
				in.clock.freeze(away)
				turn.Reset(away)
				stall.Reset(away + gap(fate, profile.StallPerHour))
				leave.Reset(away + gap(fate, profile.LeavePerHour))
			}
		case <-in.ctx.Done():
			return false
		}
	}
}

// gap draws the time to the next event of a Poisson process.
func gap(fate *rand.Rand, perHour float64) time.Duration {
	if perHour == 0 {
		return never
	}
	return time.Duration(min(fate.ExpFloat64()/perHour*float64(time.Hour), float64(never)))
}

func (in *standIn) noteLink(link agent.Link) {
	f := in.fleet
	in.connected.Store(link.Err == nil)
	if link.Err == nil {
		in.worker.Store(link.Welcome.Worker)
		if in.joining {
			in.joining = false
			<-f.joining
			f.noteWelcomed()
		}
		return
	}
	if !in.joining {
		return
	}
	// A worker that was banned in an earlier run has connected as far as it can.
	switch refusal, refused := errors.AsType[*agent.Refusal](link.Err); {
	case refused && refusal.Reason == wire.Refusal_REASON_BANNED:
		in.noteLink(agent.Link{Welcome: new(wire.Welcome)})
	case refused && refusal.Lasting():
		f.stop(refusal)
	case f.config.OnTrouble != nil:
		f.config.OnTrouble(link.Err)
	}
}

// Run implements [agent.Runner]. The kernel runs, and the stand-in sleeps for the rest of the time that its seat would take.
func (in *standIn) Run(ctx context.Context, shard agent.Shard) (sandbox.Result, error) {
	working := in.working()
	if err := cmp.Or(in.awaitInputs(ctx, shard.Job), working.thaw(ctx)); err != nil {
		return sandbox.Result{}, err
	}
	in.slots.addRunning(1)
	defer in.slots.addRunning(-1)
	// A pause is part of the seat's rhythm. It must not hold up the kernel, which all stand-ins share.
	gate := shard.Gate
	shard.Gate = nil
	called, takes := working.now(), in.timeFor(shard.Job.Contract, shard.Index)
	if err := working.sleepUntil(ctx, called.Add(sleepFirst(shard.Job.Contract, takes))); err != nil {
		return sandbox.Result{}, err
	}
	if in.seat.Build == WithoutCgo {
		shard.Engine = cmp.Or(shard.Engine, sandbox.Wazero)
	}
	endTurn := in.fleet.turns.take(shard.Job.ContractHash, takes)
	result, err := in.fleet.kernels.Run(ctx, shard)
	endTurn()
	if in.seat.LiesOn(shard.Engine) && in.liar.rework(shard, &result, &err) {
		takes = 0
	}
	if in.fleet.config.Profile.ShardTime.Duration > 0 {
		if err := in.pace.wait(ctx, working, called, max(takes, working.now().Sub(called))); err != nil {
			return sandbox.Result{}, err
		}
	}
	if err := gate.Wait(ctx); err != nil {
		return sandbox.Result{}, err
	}
	in.fleet.shards.Add(1)
	return result, err
}

// timeFor returns how long the stand-in's seat would take for a shard that starts now.
func (in *standIn) timeFor(terms *contract.Contract, shard uint64) time.Duration {
	profile := &in.fleet.config.Profile
	if profile.ShardTime.Duration == 0 {
		return 0
	}
	now, work := in.fleet.sinceReady(), profile.ShardTime.Seconds()*profile.ForJob(terms.Seed).Cost(shard, terms.Shards)
	return in.rhythm.Finish(now, work) - now
}

// sleepFirst returns the part of a shard's time that passes before its kernel runs. A kernel with
// large outputs runs near the end, or every slot of the fleet would hold them while it sleeps.
func sleepFirst(terms *contract.Contract, takes time.Duration) time.Duration {
	const largeBytes, kernelTime = 256 << 10, 500 * time.Millisecond
	if !slices.ContainsFunc(terms.Outputs, func(o contract.Output) bool { return o.RowBytes() > largeBytes }) {
		return 0
	}
	return max(takes-kernelTime, 0)
}
