package fleet

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A Lease is what became of one, as its stand-in saw it. A trace is a file of these, in little-endian order.
type Lease struct {
	Job, Start uint64
	// CameAt is in nanoseconds since 1970. The lease ended HeldSeconds later.
	CameAt      int64
	HeldSeconds float32
	// IdleSeconds is how long its machine had had a free slot when it came.
	IdleSeconds float32
	// Its machine was paused, and stalled, for so much of the time that it held the lease.
	PausedSeconds, StalledSeconds float32
	// RunSeconds and LongestSeconds are those of its answer.
	RunSeconds, LongestSeconds float32

	Seat  uint32
	Slots uint16
	Level uint8
	Fate  Fate
}

// Fate is how a lease ended.
type Fate uint8

// The fates.
const (
	Answered Fate = iota
	// Dropped leases were cancelled by the pool, or given back.
	Dropped
	// Vanished ones went silent with their machine.
	Vanished
)

// ReadTrace calls visit for each lease in a trace.
func ReadTrace(path string, visit func(Lease)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for trace, lease := bufio.NewReader(file), new(Lease); ; visit(*lease) {
		if err := binary.Read(trace, binary.LittleEndian, lease); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// A trace is shared by all the stand-ins of a process.
type trace struct {
	mu     sync.Mutex
	buffer *bufio.Writer
}

func (t *trace) write(lease *Lease) {
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = binary.Write(t.buffer, binary.LittleEndian, lease)
}

// flush does not report a full disk: the reader finds a trace that is cut short.
func (t *trace) flush() {
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = t.buffer.Flush()
}

// A tracer follows one stand-in's leases by its frames. A nil one does nothing.
type tracer struct {
	in *standIn

	mu       sync.Mutex
	open     []*Lease // whose times of pauses and stalls are the machine's totals when they came
	vanished bool
}

func (t *tracer) received(frame *wire.ToAgent) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, block := range frame.Cancelled {
		t.end(Dropped, isOn(block), nil)
	}
	for _, grant := range frame.Leases {
		if block := grant.Block; !slices.ContainsFunc(t.open, isOn(block)) {
			idle, paused := t.in.slots.times()
			t.open = append(t.open, &Lease{
				Job: block.Job, Start: block.Start, Level: uint8(block.Level), Seat: uint32(t.in.seat.Number), Slots: uint16(t.in.seat.Slots),
				CameAt: time.Now().UnixNano(), IdleSeconds: seconds(idle), PausedSeconds: seconds(paused), StalledSeconds: seconds(t.in.clock.frozenSoFar()),
			})
		}
	}
	t.end(Dropped, func(l *Lease) bool { return slices.Contains(frame.EndedJobs, l.Job) }, nil)
	t.end(Vanished, func(*Lease) bool { return t.vanished }, nil)
}

func (t *tracer) sent(frame *wire.FromAgent) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, answer := range frame.Answers {
		t.end(Answered, isOn(answer.GetLease().GetBlock()), answer)
	}
	for _, block := range frame.Released {
		t.end(Dropped, isOn(block), nil)
	}
}

// vanish ends the open leases, and any that the pool yet sends.
func (t *tracer) vanish() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.vanished = true
	t.end(Vanished, func(*Lease) bool { return true }, nil)
}

func (t *tracer) end(fate Fate, which func(*Lease) bool, answer *wire.Answer) {
	t.open = slices.DeleteFunc(t.open, func(l *Lease) bool {
		if !which(l) {
			return false
		}
		_, paused := t.in.slots.times()
		l.Fate, l.HeldSeconds = fate, seconds(time.Since(time.Unix(0, l.CameAt)))
		l.PausedSeconds, l.StalledSeconds = seconds(paused)-l.PausedSeconds, seconds(t.in.clock.frozenSoFar())-l.StalledSeconds
		l.RunSeconds, l.LongestSeconds = answer.GetRunSeconds(), answer.GetLongestSeconds()
		t.in.fleet.trace.write(l)
		return true
	})
}

func isOn(block *wire.Block) func(*Lease) bool {
	return func(l *Lease) bool {
		return block.Key() == wire.BlockKey{Job: l.Job, Start: l.Start, Level: uint32(l.Level)}
	}
}

func seconds(d time.Duration) float32 { return float32(d.Seconds()) }
