package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"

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
	Send func(address string, m Message)
	// SendSnapshot passes s to the peer's [Node.ReceiveSnapshot], and later calls s.Finish.
	SendSnapshot func(address string, s *Snapshot)
	// Wake asks for a call of [Node.Work].
	Wake func(Lane)
	// Halt says that the node has stopped for good.
	Halt      func(error)
	OpenStore OpenStore
	Rand      *rand.Rand
}

// A Node is one member of a group. Its driver calls Tick on time, Step with each
// message, and Work when woken. The methods are safe for concurrent use, except
// that each lane has one worker at a time.
type Node struct {
	cfg    Config
	env    Env
	log    *wal.Log
	served atomic.Pointer[sharedStore]
	// applying is held until an entry's writes are committed, so that the machine's
	// memory is never ahead of what readers find.
	applying   sync.RWMutex
	storing    atomic.Bool // the machine lane waits for the store
	hasApplied atomic.Bool // an entry, since a leader last looked
	// machineAt is the last entry that the machine holds.
	machineAt atomic.Uint64
	runner    runner // belongs to the machine lane

	mu      sync.Mutex
	now     int64 // ticks since boot
	stopped error

	// The disk, and whether to trust it.
	state, durable state // as queued, and as synced
	nonce          uint64
	writesAtBoot   uint64
	condemned      error  // why the disk must be replaced
	joining        uint64 // the id that its successor will have
	vetted         bool   // peers have had their chance to find it old
	moving         bool   // it is being prepared for a group, so recovery waits
	fromCopies     bool   // as in [Status]
	wentBack       bool   // as in [Holding]
	damaged        damageFound
	openStores     map[uint64]bool
	fingerprints   []Fingerprint // the machine's latest, oldest first
	differences    int           // times since boot that its state was not the majority's

	// The peers.
	peers       []*peer // by name
	marks       []Mark
	marksDirty  bool
	newest      Roster      // the newest heard of, which may be ahead of applied.Roster
	otherPools  []otherPool // the last heard first
	note        Note
	writtenNote Note // as Config.OnNote last got it

	// Raft, which runs only while the disk is fit.
	raft         *raft.RawNode
	storage      storage
	applied      checkpoint
	bootHistory  History // of the log that it started from, until that is replaced
	lastIndex    uint64
	dispatched   uint64 // the last index handed to the machine lane
	snapshot     receivedSnapshot
	lag          lag
	election     election
	office       office
	record       record
	farUntil     int64 // it does not ask to lead until then, having given way for its distance
	mending      mending
	compactedTo  uint64 // the last entry that the log has been asked to drop
	transfers    atomic.Int64
	resignations int

	// The lanes.
	writes   []write
	tasks    []func()
	chores   []func() error
	writeDue int64 // the tick by which a sound disk ends the write under way, or idle
	flushing bool
}

const idle = -1

// NewNode opens the folder, counts one more boot in it, and greets the peers.
func NewNode(cfg Config, machine Machine, env Env) (*Node, error) {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return nil, err
	}
	n := &Node{cfg: cfg, env: env, note: cfg.Noted, writtenNote: cfg.Noted, openStores: map[uint64]bool{}, writeDue: idle}
	n.runner = runner{n: n, machine: machine}
	n.nonce = n.newID()
	if err := n.boot(); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// newID draws an id that is never 0, nor one that Raft reserves.
func newID(random *rand.Rand) uint64 { return random.Uint64()>>2 + 1 }

func (n *Node) newID() uint64 { return newID(n.env.Rand) }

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
		n.tickStore()
		n.tickLag()
		if n.leads() {
			n.tickOffice()
		} else if n.vetted {
			n.tickElection()
		}
		n.tickMending()
	})
}

// Step takes a message from a peer.
func (n *Node) Step(m Message) {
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
		for _, done := range take(n, &n.office.readsConfirmed) {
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

func (n *Node) addTask(task func()) { add(n, MachineLane, &n.tasks, task) }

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
	if errors.Is(err, ErrDamaged) && !n.alone() {
		n.condemn(err)
	} else if n.stopped == nil {
		n.stop(err)
		n.env.Halt(err)
	}
}

var errStopped = errors.New("the coordinator has stopped")

// Stop ends the node's part in the group. One more Work on the machine lane then
// finishes every request.
func (n *Node) Stop() {
	n.do(func() { n.stop(errStopped) })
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
		w.store.release()
	}
	n.Work(MachineLane)
	n.runner.load(nil, checkpoint{})
	if n.log == nil {
		return nil
	}
	if err := n.log.Close(); err != nil {
		return fmt.Errorf("closing the log: %w", err)
	}
	return nil
}
