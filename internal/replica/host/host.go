// Package host runs a [replica.Node] in the real world. It has all of a member's goroutines, timers and connections:
// a worker for each lane, the ticker, the links to its peers, and the daily check of its disk.
//
// The caller calls [Open], mounts the [Host] at [PathPrefix] for coordinators only, and then calls [Host.Run].
// The simulator drives the same node without this package.
package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/replica/ballast"
	"github.com/tidepool-compute/tidepool/internal/replica/folder"
	"github.com/tidepool-compute/tidepool/internal/replica/link"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
)

// A Host runs a [replica.Node] on a real disk, clock and network. It is a [replica.Log], and the
// [net/http.Handler] for its peers.
type Host struct {
	cfg  replica.Config
	node *replica.Node
	fs   *ballast.FS
	lock io.Closer

	// ctx ends, with the cause, when the host stops.
	ctx  context.Context
	stop context.CancelCauseFunc

	wake     [replica.LaneCount]chan struct{}
	failures chan func()
	links    *link.Links[protocol.Message]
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
func Open(cfg replica.Config, machine replica.Machine) (*Host, error) {
	cfg, err := cfg.WithDefaults()
	if err != nil {
		return nil, err
	}
	h := &Host{failures: make(chan func(), 16), ended: make(chan struct{})}
	if h.lock, err = cfg.Folder().Lock(); err != nil {
		return nil, err
	}
	h.ctx, h.stop = context.WithCancelCause(context.Background())
	h.fs = ballast.New(cfg.FS, cfg.Dir, cfg.Folder().LogDir(), h.ctx.Done(), func(err error) {
		cfg.Logger.Warn("this coordinator stores nothing until there is room", "error", err)
	})
	cfg.FS = h.fs
	h.cfg = cfg
	h.links = h.newLinks()
	for lane := range h.wake {
		h.wake[lane] = make(chan struct{}, 1)
	}
	h.node, err = replica.NewNode(cfg, machine, replica.Env{
		Send: h.send, SendSnapshot: h.sendSnapshot, Wake: h.wakeLane, Halt: h.stop, OpenStore: h.openStore, Rand: folder.NewRand(),
	})
	if err != nil {
		h.stop(err)
		return nil, errors.Join(err, h.lock.Close())
	}
	return h, nil
}

func (h *Host) openStore(dir string, create bool) (replica.Store, error) {
	return h.cfg.Folder().OpenPebble(dir, create, func(err error) {
		select {
		case h.failures <- func() { h.node.StoreFailed(dir, err) }:
		default: // so many stores have failed that one more changes nothing
		}
	})
}

func (h *Host) wakeLane(lane replica.Lane) {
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
	h.node.Work(replica.MachineLane)
}

// Run takes part in the group until ctx ends, which is no error, or the disk fails.
func (h *Host) Run(ctx context.Context) error {
	h.fs.Opened()
	for lane := range replica.LaneCount {
		h.spawn(func() { h.work(lane) })
	}
	h.spawn(h.scrub)
	h.spawn(func() { h.fs.KeepFilled(h.ctx) })
	ticker := time.NewTicker(replica.TickInterval)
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
	if err := context.Cause(h.ctx); !errors.Is(err, replica.ErrStopped) {
		return err
	}
	return closing
}

func (h *Host) work(lane replica.Lane) {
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
		h.stop(replica.ErrStopped)
		h.entering.Unlock()
		closed := make(chan error, 1)
		go func() {
			h.busy.Wait()
			h.node.WriteLastNote()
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

// Propose implements [replica.Log].
func (h *Host) Propose(entry []byte, done func(result any, err error)) { h.node.Propose(entry, done) }

// Read implements [replica.Log].
func (h *Host) Read(done func(err error)) { h.node.Read(done) }

// Doubted is [replica.Node.Doubted].
func (h *Host) Doubted() bool { return h.node.Doubted() }

// Store is [replica.Node.Store].
func (h *Host) Store() replica.Reader { return h.node.Store() }

// Status says how this member sees the group.
func (h *Host) Status() replica.Status {
	status := h.node.Status()
	if err := h.fs.Waiting(); err != nil {
		status.Behind, status.Why = true, fmt.Sprintf("it stores nothing until there is room: %v", err)
	}
	return status
}

// BeginTransfer is [replica.Node.BeginTransfer].
func (h *Host) BeginTransfer() (end func()) { return h.node.BeginTransfer() }

// Node is for tests that look into the member. Only the host may drive it.
func (h *Host) Node() *replica.Node { return h.node }
