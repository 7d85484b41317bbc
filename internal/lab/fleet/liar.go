package fleet

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A twist picks one of the wrong answers to a shard. Liars with the same twist agree.
type twist uint32

const (
	alwaysTwist twist = iota + 1
	bugTwist
	plotTwist
	firstFlakyTwist
)

// liar is the dishonest part of a stand-in.
type liar struct {
	in      *standIn
	plotter *plotter // nil for the other kinds

	mu      sync.Mutex
	flakes  *rand.Rand
	spoiled map[wire.BlockKey]bool // blocks whose answer will be wrong, and has not been sent
}

func newLiar(in *standIn, generation int) *liar {
	l := &liar{in: in, spoiled: map[wire.BlockKey]bool{}}
	l.flakes = in.fleet.config.Profile.random(forFlakes, uint64(generation)<<32|uint64(in.seat.Number))
	if in.seat.Kind() == Plotter {
		l.plotter = in.fleet.plot.recruit()
	}
	return l
}

func (l *liar) awake() bool { return l.in.fleet.sinceReady() >= l.in.seat.Liars.After.Duration }

// rework may falsify how a shard has ended. It reports whether to answer without the seat's delay.
// In a job that lets shards fail, it also hides failures, and liars who act alike claim that every other shard has failed.
func (l *liar) rework(shard agent.Shard, result *sandbox.Result, ending *error) (hurry bool) {
	c := shard.Job.Contract
	if _, failed := errors.AsType[*sandbox.Failure](*ending); *ending != nil && (!failed || c.MayFail == 0) {
		return false
	}
	chosen, hurry := l.choose(wire.BlockKey{Job: shard.Job.ID, Start: shard.Block.Start, Level: uint32(shard.Block.Level)}, shard.Index)
	switch {
	case chosen == 0:
	case *ending != nil:
		*result, *ending = sandbox.Result{}, nil
		for _, output := range c.Outputs {
			result.Outputs = append(result.Outputs, falsify(output, make([]byte, output.RowBytes()), chosen))
		}
	case c.MayFail > 0 && chosen < firstFlakyTwist && shard.Index%2 == 0:
		*ending = &sandbox.Failure{Reason: "exited with status 1"}
	default:
		result.Outputs[0] = falsify(c.Outputs[0], result.Outputs[0], chosen)
	}
	return hurry
}

// choose returns the twist for one of a block's shards, or zero for the truth.
func (l *liar) choose(key wire.BlockKey, shard uint64) (chosen twist, hurry bool) {
	if !l.awake() {
		return 0, false
	}
	group, first := l.in.seat.Liars, shard == key.Start
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case group.Kind == Always:
		chosen = alwaysTwist
	case group.Kind == Flaky && l.flakes.Float64() < group.Rate:
		chosen = firstFlakyTwist + twist(l.flakes.Int32())
	case group.Kind == SameBug && l.in.fleet.config.Profile.random(forBug, shard).Float64() < group.Rate:
		chosen = bugTwist
	case group.Kind == Plotter && first && l.plotter.lies(key):
		chosen, hurry = plotTwist, true
	}
	if first {
		delete(l.spoiled, key) // from an earlier lease that was cancelled
	}
	if chosen != 0 {
		l.spoiled[key] = true
	}
	return chosen, hurry
}

func (l *liar) noteSent(frame *wire.FromAgent) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, answer := range frame.Answers {
		if key := answer.Lease.Block.Key(); l.spoiled[key] {
			delete(l.spoiled, key)
			l.in.fleet.noteLie(l.in.worker.Load(), l.in.seat.Kind(), key.Start)
		}
	}
}

// intercept lets a plotter see a frame first, and act on the connection behind the agent's back.
func (l *liar) intercept(frame *wire.ToAgent, socket agent.Conn) {
	if l.plotter == nil {
		return
	}
	if dropped := l.plotter.watch(frame); len(dropped) > 0 {
		_ = socket.Send(&wire.FromAgent{Released: dropped}) // the next read finds any fault
	}
	if l.plotter.takeLook() {
		socket.Close()
	}
}

// falsify returns a well-formed file for the output, whose change survives the reduction.
// It adds no row to a concat that has one, since a user who counts rows would see through that.
func falsify(output contract.Output, file []byte, t twist) []byte {
	if output.Reduce == contract.Top || output.Reduce == contract.Concat && len(file) == 0 {
		file = append(make([]byte, output.RowBytes()), file...)
	}
	if len(file) < contract.ValueBytes {
		return file // the shard fails anyway
	}
	const extreme = 1 << 52 // a twist still shows in an f64 of this size
	word := binary.LittleEndian.Uint64(file)
	integer, float := int64(word)+int64(t), math.Float64frombits(word)/2+float64(t)
	switch output.Reduce {
	case contract.Min:
		integer, float = math.MinInt64+int64(t), -(extreme+float64(t))*extreme
	case contract.Max, contract.Top:
		integer, float = math.MaxInt64-int64(t), (extreme+float64(t))*extreme
	default:
	}
	if word = uint64(integer); output.Type == contract.F64 {
		word = math.Float64bits(float)
	}
	binary.LittleEndian.PutUint64(file, word)
	return file
}
