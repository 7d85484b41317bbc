package replica

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/replica/ballast"
	"github.com/tidepool-compute/tidepool/internal/replica/link"
)

// A Host runs a [Node] on a real disk, clock and network. It is a [Log], and the
// [net/http.Handler] for its peers.
type Host struct {
	cfg  Config
	node *Node
	fs   *ballast.FS
	lock io.Closer

	// ctx ends, with the cause, when the host stops.
	ctx  context.Context
	stop context.CancelCauseFunc

	wake     [LaneCount]chan struct{}
	failures chan func()
	links    *link.Links[Message]
	// entering keeps anyone from becoming busy once the host has stopped.
	entering sync.Mutex
	// busy counts the goroutines that use the node's files.
	busy      sync.WaitGroup
	closeOnce sync.Once
	closed    error

	// Once the lanes have ended, refusals are delivered one at a time under late.
	late  sync.Mutex
	ended chan struct{}
}

// Open opens the folder, whatever it holds. The machine is first called from
// [Host.Run], which must follow, unless [Host.Close] does.
func Open(cfg Config, machine Machine) (*Host, error) {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return nil, err
	}
	h := &Host{failures: make(chan func(), 16), ended: make(chan struct{})}
	if h.lock, err = cfg.lockDir(); err != nil {
		return nil, err
	}
	h.ctx, h.stop = context.WithCancelCause(context.Background())
	h.fs = ballast.New(cfg.FS, cfg.Dir, cfg.logDir(), h.ctx.Done(), func(err error) {
		cfg.Logger.Warn("this coordinator stores nothing until there is room", "error", err)
	})
	cfg.FS = h.fs
	h.cfg = cfg
	h.links = h.newLinks()
	for lane := range h.wake {
		h.wake[lane] = make(chan struct{}, 1)
	}
	h.node, err = NewNode(cfg, machine, Env{
		Send: h.send, SendSnapshot: h.sendSnapshot, Wake: h.wakeLane, Halt: h.stop, OpenStore: h.openStore, Rand: newRand(),
	})
	if err != nil {
		h.stop(err)
		return nil, errors.Join(err, h.lock.Close())
	}
	return h, nil
}

func newRand() *rand.Rand {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}

func (h *Host) openStore(dir string, create bool) (Store, error) {
	return openPebble(h.cfg, dir, create, func(err error) {
		select {
		case h.failures <- func() { h.node.StoreFailed(dir, err) }:
		default: // so many stores have failed that one more changes nothing
		}
	})
}

func (h *Host) wakeLane(lane Lane) {
	select {
	case h.wake[lane] <- struct{}{}:
	default:
	}
	select {
	case <-h.ended:
		go h.finishRequests()
	default:
	}
}

func (h *Host) finishRequests() {
	h.late.Lock()
	defer h.late.Unlock()
	h.node.Work(MachineLane)
}

// Run takes part in the group until ctx ends, which is no error, or the disk fails.
func (h *Host) Run(ctx context.Context) error {
	h.fs.Opened()
	for lane := range LaneCount {
		h.spawn(func() { h.work(lane) })
	}
	h.spawn(h.scrub)
	h.spawn(func() { h.fs.KeepFilled(h.ctx) })
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			h.node.Tick()
		case report := <-h.failures:
			report()
		case <-ctx.Done():
			return h.finish()
		case <-h.ctx.Done():
			return h.finish()
		}
	}
}

// finish closes the host, and returns the failure that stopped it, even if its caller has asked it to stop since.
func (h *Host) finish() error {
	closing := h.Close()
	if err := context.Cause(h.ctx); !errors.Is(err, errStopped) {
		return err
	}
	return closing
}

func (h *Host) work(lane Lane) {
	for {
		select {
		case <-h.wake[lane]:
			h.node.Work(lane)
		case <-h.ctx.Done():
			return
		}
	}
}

// enter counts the caller as busy, unless the host has stopped.
func (h *Host) enter() bool {
	h.entering.Lock()
	defer h.entering.Unlock()
	if h.ctx.Err() != nil {
		return false
	}
	h.busy.Add(1)
	return true
}

func (h *Host) spawn(work func()) bool {
	entered := h.enter()
	if entered {
		go func() {
			defer h.busy.Done()
			work()
		}()
	}
	return entered
}

// Close stops the host and releases its folder. Run does so when it ends.
func (h *Host) Close() error {
	// A disk that hangs must not keep the process from ending. Nothing is lost.
	const patience = 10 * time.Second
	h.closeOnce.Do(func() {
		h.node.Stop()
		h.entering.Lock()
		h.stop(errStopped)
		h.entering.Unlock()
		closed := make(chan error, 1)
		go func() {
			h.busy.Wait()
			h.node.writeLastNote()
			err := h.node.Close()
			close(h.ended)
			h.finishRequests()
			closed <- errors.Join(err, h.lock.Close())
		}()
		select {
		case h.closed = <-closed:
		case <-time.After(patience):
			h.closed = fmt.Errorf("%s does not answer", h.cfg.Dir)
		}
	})
	return h.closed
}

// Propose implements [Log].
func (h *Host) Propose(entry []byte, done func(result any, err error)) { h.node.Propose(entry, done) }

// Read implements [Log].
func (h *Host) Read(done func(err error)) { h.node.Read(done) }

// Doubted is [Node.Doubted].
func (h *Host) Doubted() bool { return h.node.Doubted() }

// Store is [Node.Store].
func (h *Host) Store() Reader { return h.node.Store() }

// Applied is that of [Host.Status], at a small part of its cost.
func (h *Host) Applied() uint64 {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.node.appliedIndex()
}

// Committed returns the index of the last entry that the machine has been given to apply.
func (h *Host) Committed() uint64 {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.node.dispatched
}

// Status says how this member sees the group.
func (h *Host) Status() Status {
	status := h.node.Status()
	if err := h.fs.Waiting(); err != nil {
		status.Behind, status.Why = true, fmt.Sprintf("it stores nothing until there is room: %v", err)
	}
	return status
}
