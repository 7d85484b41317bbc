package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"

	"github.com/tidepool-compute/tidepool/internal/replica/agreement"
	"github.com/tidepool-compute/tidepool/internal/replica/apply"
	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/election"
	"github.com/tidepool-compute/tidepool/internal/replica/fitness"
	"github.com/tidepool-compute/tidepool/internal/replica/folder"
	"github.com/tidepool-compute/tidepool/internal/replica/peers"
	"github.com/tidepool-compute/tidepool/internal/replica/protocol"
	"github.com/tidepool-compute/tidepool/internal/replica/rollback"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A Lane is a queue of slow work, which must not hold up messages or another lane.
type Lane int

// The lanes.
const (
	DiskLane    Lane = iota // appends to the log, and syncs
	MachineLane             // calls the machine, and every done callback but that of a read which succeeds
	ChoreLane               // flushes the store, and deletes files
	ReadLane                // answers reads
	LaneCount
)

// An Env is the world around a [Node]. Its functions may not block or call the
// node, except for OpenStore, which may block.
type Env struct {
	// Send may lose the message.
	Send func(address string, m protocol.Message)
	// SendSnapshot passes s to the peer's [Node.ReceiveSnapshot], and later calls s.Finish.
	SendSnapshot func(address string, s *Snapshot)
	// Wake asks for a call of [Node.Work].
	Wake func(Lane)
	// Halt says that the node has stopped for good.
	Halt      func(error)
	OpenStore folder.OpenStore
	Rand      *rand.Rand
}

// A Node is one member of a group. Its driver calls Tick on time, Step with each
// message, and Work when woken. The methods are safe for concurrent use, except
// that each lane has one worker at a time.
type Node struct {
	cfg    Config
	env    Env
	folder folder.Folder
	log    *wal.Log
	// These two belong to the machine lane.
	machine Machine
	runner  *apply.Runner

	mu      sync.Mutex
	now     int64 // ticks since boot
	stopped error

	// The disk, and whether to trust it.
	state, durable folder.State // as queued, and as synced
	nonce          uint64
	writesAtBoot   uint64
	condemned      error  // why the disk must be replaced
	joining        uint64 // the id that its successor will have
	vetted         bool   // peers have had their chance to find it old
	moving         bool   // it is being prepared for a group, so recovery waits
	fromCopies     bool   // as in [Status]
	counters       *rollback.Counters
	damaged        damageFound
	openStores     map[uint64]bool
	digests        *agreement.Checker
	differences    int // times since boot that its state was not the majority's

	// The peers.
	peers       *peers.Table
	marks       rollback.Marks
	note        Note
	writtenNote Note // as Config.OnNote last got it

	// Raft, which runs only while the disk is fit.
	raft          *raft.RawNode
	storage       storage
	applied       checkpoint.Checkpoint
	bootHistory   rollback.History // of the log that it started from, until that is replaced
	lastIndex     uint64
	dispatched    uint64 // the last index handed to the machine lane
	snapshot      receivedSnapshot
	lag           lag
	election      election.Timer
	leadership    leaderState
	fitness       fitness.Judge
	abstainsUntil int64 // it does not stand until then, having stepped down
	mending       mending
	compactedTo   uint64 // the last entry that the log has been asked to drop
	transfers     atomic.Int64
	resignations  int

	// The lanes.
	writes []write
	tasks  []func()
	// unapplied is the last of the tasks, if that applies entries and has not begun.
	unapplied *committed
	chores    []func() error
	writeDue  int64 // the tick by which a sound disk ends the write under way, or idle
	flushing  bool
}

const idle = -1

// NewNode opens the folder, counts one more boot in it, and greets the peers.
func NewNode(cfg Config, machine Machine, env Env) (*Node, error) {
	cfg, err := cfg.WithDefaults()
	if err != nil {
		return nil, err
	}
	n := &Node{cfg: cfg, env: env, machine: machine, note: cfg.Noted, writtenNote: cfg.Noted, openStores: map[uint64]bool{}, writeDue: idle}
	n.folder, n.counters, n.nonce = cfg.Folder(), rollback.NewCounters(cfg.Counters), n.newID()
	n.runner = apply.NewRunner(apply.Config{
		Name: cfg.Name, FlushBytes: cfg.Sizes.Flush, ReadFailed: n.noteFlaw, Failed: n.check,
		StoreFailed: func(store uint64, err error) { n.StoreFailed(n.folder.StoreDir(store), err) },
	}, machine)
	n.peers = peers.NewTable(peers.Self{
		Name: cfg.Name, Nonce: n.nonce,
		Now:   func() int64 { return n.now },
		Group: func() uint64 { return n.state.Group },
		Disk:  func() uint64 { return n.state.ID },
	}, absentTicks)
	n.digests = agreement.NewChecker(n.peers, func(p *peers.Peer) bool { return n.forkWith(p) != 0 })
	if err := n.boot(); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func (n *Node) newID() uint64 { return folder.NewID(n.env.Rand) }

// do runs one step under the lock, and then acts on whatever Raft has ready.
func (n *Node) do(step func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	defer func() {
		// Raft can only panic when its storage fails.
		if thrown := recover(); thrown != nil {
			failure, ok := thrown.(readFailure)
			if !ok {
				panic(thrown)
			}
			n.fail(failure.err)
		}
	}()
	step()
	n.advance()
}

// Tick advances time by one [TickInterval].
func (n *Node) Tick() {
	n.do(func() {
		if n.stopped != nil {
			return
		}
		n.now++
		n.recover()
		n.keepNote()
		if n.now%helloTicks == 0 {
			n.greetAll()
			n.saveHints()
		}
		if n.raft == nil {
			return
		}
		n.countHalt()
		n.tickStore()
		n.tickLag()
		if n.leads() {
			n.tickLeadership()
		} else if n.vetted {
			n.tickElection()
		}
		n.tickMending()
	})
}

// Step takes a message from a peer.
func (n *Node) Step(m protocol.Message) {
	n.do(func() {
		switch {
		case n.stopped != nil || m.From == n.cfg.Name:
		case m.Hello != nil:
			n.stepHello(m)
		case m.Raft != nil && m.Raft.GetSnapshot() == nil:
			n.stepRaft(m)
		}
	})
}

// Work does what is waiting on one lane. The node wakes the lane if more arrives.
func (n *Node) Work(lane Lane) {
	switch lane {
	case DiskLane:
		n.workDisk()
	case MachineLane:
		for _, task := range take(n, &n.tasks) {
			task()
		}
	case ChoreLane:
		for _, chore := range take(n, &n.chores) {
			n.check(chore())
		}
	case ReadLane:
		for _, done := range take(n, &n.leadership.readsConfirmed) {
			done(nil)
		}
	}
}

func take[T any](n *Node, queue *[]T) []T {
	n.mu.Lock()
	defer n.mu.Unlock()
	taken := *queue
	*queue = nil
	return taken
}

func add[T any](n *Node, lane Lane, queue *[]T, item T) {
	if *queue = append(*queue, item); len(*queue) == 1 {
		n.env.Wake(lane)
	}
}

func (n *Node) addTask(task func()) {
	n.unapplied = nil
	add(n, MachineLane, &n.tasks, task)
}

func (n *Node) addChore(chore func() error) {
	if n.stopped == nil {
		add(n, ChoreLane, &n.chores, chore)
	}
}

// check takes the outcome of slow work, outside the lock.
func (n *Node) check(err error) {
	if err != nil {
		n.do(func() { n.fail(err) })
	}
}

// fail gives up a disk with a damaged log if there are peers to rejoin, and otherwise stops the node.
func (n *Node) fail(err error) {
	if errors.Is(err, ErrDamaged) && !n.peers.Alone() {
		n.condemn(err)
	} else if n.stopped == nil {
		n.stop(err)
		n.env.Halt(err)
	}
}

// ErrStopped is why a node has stopped, if it was told to.
var ErrStopped = errors.New("the coordinator has stopped")

// Stop ends the node's part in the group. One more Work on the machine lane then
// finishes every request.
func (n *Node) Stop() {
	n.do(func() { n.stop(ErrStopped) })
}

func (n *Node) stop(err error) {
	if n.stopped == nil {
		n.stopped = err
		n.leaveRaft()
	}
}

// Close releases the files, once no lane is at work.
func (n *Node) Close() error {
	n.Stop()
	for _, w := range take(n, &n.writes) {
		w.store.Release()
	}
	n.Work(MachineLane)
	n.runner.Load(nil, checkpoint.Checkpoint{})
	if n.log == nil {
		return nil
	}
	if err := n.log.Close(); err != nil {
		return fmt.Errorf("closing the log: %w", err)
	}
	return nil
}
