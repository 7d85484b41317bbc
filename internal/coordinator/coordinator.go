package coordinator

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// Config says where a coordinator keeps its data, and who it is.
type Config struct {
	Replica replica.Config
	// OperatorTokenHash is that of [FirstOperator], if this coordinator founds the pool.
	OperatorTokenHash contract.Hash
	SigningKey        ed25519.PrivateKey
	// KeeperTLS, if set, is for dialling added keepers as well as coordinators.
	KeeperTLS *tls.Config
	// Bucket, if set, holds bulk data in place of the coordinators' disks.
	Bucket *objects.BucketConfig
	// SpeedUp is [dispatch.Tuning.SpeedUp].
	SpeedUp float64
	Logger  *slog.Logger
}

// A Coordinator runs a [Core] on a real disk, clock and network. It is safe for concurrent use.
type Coordinator struct {
	host    *replica.Host
	objects *objects.Store
	peers   peer.Client
	dock    keeper.Dock
	pace    objects.Pace // of tasks
	// running ends the transfers of chores.
	running context.Context
	logger  *slog.Logger
	metrics *metrics
	health  atomic.Pointer[Health]
	stepper *stepper
	entries decodings
	links   *linkHealth

	// removing is held through [Coordinator.RemoveMember], so that two leavers never count on each other.
	removing sync.Mutex
	// walking is held through each step of a [Coordinator.Walk].
	walking sync.Mutex
	revoked atomic.Pointer[revokedNames]
	// mu guards the core. No socket is waited for under it, and the disk only for what the ledger keeps in the store.
	mu       timedLock
	core     *Core
	relieved *sync.Cond // the core may no longer be congested
	watchers map[uint64]chan struct{}
}

// Open reads a coordinator's disk. It takes part in the pool once it is [Coordinator.Run].
func Open(config Config) (*Coordinator, error) {
	c := &Coordinator{links: newLinkHealth(), logger: config.Logger, peers: peer.NewClient(cmp.Or(config.KeeperTLS, config.Replica.TLS)), watchers: map[uint64]chan struct{}{}}
	c.revoked.Store(&revokedNames{outdated: make(chan struct{})})
	c.relieved, c.metrics = sync.NewCond(&c.mu), newMetrics()
	c.mu.held, c.stepper = c.metrics.steps, newStepper(&c.mu)
	began, inventory := time.Now(), objects.NewInventory()
	shelf, batching := config.Replica.Name, DefaultBatching()
	if config.Bucket != nil {
		shelf, batching = "", Batching{} // a bucket is too slow to give values one by one
	}
	tuning := dispatch.DefaultTuning()
	tuning.SpeedUp = config.SpeedUp
	c.core = NewCore(CoreConfig{
		Rules: ledger.DefaultRules(), Tuning: tuning,
		OperatorTokenHash: config.OperatorTokenHash, SigningKey: config.SigningKey,
		Uptime: func() time.Duration { return time.Since(began) }, Date: time.Now, Random: rand.Reader, Logger: config.Logger,
		Objects: reports{c}, Inventory: inventory, Shelf: shelf, Batching: batching, OnHealth: c.health.Store,
		Cores: runtime.GOMAXPROCS(0), Aside: c.stepper.aside, OnChange: c.wakeWatchers, OnVotes: c.metrics.observeVotes, OnFrame: c.metrics.observeFrame,
	})
	config.Replica.Version, config.Replica.Timeline = schema.Version, c.core.Timeline
	config.Replica.Claim = func() timeline.Claim { return *c.core.claim.Load() }
	config.Replica.Date = time.Now
	config.Replica.Reached = func() bool { return c.links.count() > 0 && !c.objects.CutOff() }
	config.Replica.Failing = func() error { return cmp.Or(c.objects.Failing(), c.links.failing()) }
	config.Replica.Incomplete = func() bool { return inventory.Counts().Missing > 0 }
	if config.Bucket != nil {
		config.Replica.Incomplete = func() bool { return !inventory.BucketFilled() }
	}
	// Its disk may have gone back in time. A receipt names a change by its index and its second, so no new change may share a lost one's second.
	if replica.HasStore(config.Replica.Dir) {
		time.Sleep(time.Second - time.Duration(began.Nanosecond()))
	}
	var err error
	if c.host, err = replica.Open(config.Replica, machine{c}); err != nil {
		return nil, err
	}
	if err := c.openObjects(config, inventory); err != nil {
		return nil, errors.Join(err, c.host.Close())
	}
	c.core.SetLog(lockedLog{c.host, c})
	return c, nil
}

// Replica returns the coordinator's member of the replicated log.
func (c *Coordinator) Replica() *replica.Host { return c.host }

// A tick that outlasts its interval would be due again at once, and get a turn between any two other steps. Votes then wait,
// which makes more stragglers for the next tick. So it is followed by a rest of restPerTick times its length, up to longestRest.
const restPerTick, longestRest = 3, 100 * time.Millisecond

// Run works until ctx ends, or the disk cannot be trusted.
func (c *Coordinator) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	c.running = ctx
	group.Go(func() error { c.stepper.run(ctx); return nil })
	group.Go(func() error { return c.host.Run(ctx) })
	group.Go(func() error { c.objects.Run(ctx); return nil })
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	defer c.peers.CloseIdleConnections()
	var told time.Duration // of the lock's total
	var restsUntil time.Time
	for {
		select {
		case <-ctx.Done():
			c.locked(c.follow)
			return group.Wait()
		case <-ticker.C:
		}
		if time.Now().Before(restsUntil) {
			continue
		}
		var chores []*Chore
		c.locked(func() {
			if err := c.core.checkPeers(); err != nil {
				group.Go(func() error { return err })
			}
			before := c.mu.soFar()
			c.core.Tick()
			chores = c.core.Chores()
			after := c.mu.soFar()
			c.core.Spent(after-before, max(before-told, 0))
			told, restsUntil = after, time.Now().Add(min(restPerTick*(after-before), longestRest))
		})
		for _, chore := range chores {
			group.Go(func() error {
				c.run(chore)
				c.locked(func() { c.core.FinishChore(chore) })
				return nil
			})
		}
	}
}

func (c *Coordinator) locked(do func()) { c.lockedFor(fromOthers, do) }

func (c *Coordinator) lockedFor(source stepSource, do func()) {
	c.stepper.doFrom(source, func() {
		c.core.guard(do)
		c.publishRevoked()
	})
}

func (c *Coordinator) follow() {
	c.core.Follow()
	c.health.Store(nil)
	c.relieved.Broadcast()
	for job := range c.watchers {
		c.wakeWatchers(job)
	}
}

// Do puts a command in the log, and waits for it to be applied. The error is the
// rules' refusal, [replica.ErrNotLeader], or else leaves the outcome unknown.
func (c *Coordinator) Do(ctx context.Context, command *schema.Command) (ledger.Outcome, error) {
	return awaitOutcome(ctx, c.propose(command))
}

func (c *Coordinator) propose(command *schema.Command) <-chan ledger.Outcome {
	done := make(chan ledger.Outcome, 1)
	entry := encodeCommand(command, c.Date())
	c.locked(func() {
		if err := c.core.mayLog(entry); err != nil {
			done <- ledger.Outcome{Err: err}
			return
		}
		c.host.Propose(entry, func(result any, err error) { done <- outcomeOf(result, err) })
	})
	return done
}

func awaitOutcome(ctx context.Context, done <-chan ledger.Outcome) (ledger.Outcome, error) {
	select {
	case outcome := <-done:
		return outcome, outcome.Err
	case <-ctx.Done():
		return ledger.Outcome{}, replica.ErrUnknown
	}
}

// Read calls visit with a state that holds all that anyone had been told before the
// call. The whole coordinator waits for visit, so it must copy and leave.
func (c *Coordinator) Read(ctx context.Context, visit func(*ledger.Ledger, *dispatch.Dispatcher) error) error {
	if err := c.ConfirmLead(ctx); err != nil {
		return err
	}
	return c.Peek(visit)
}

// ConfirmLead is the part of [Coordinator.Read] that waits for a majority, and for the ledger to catch up with it.
func (c *Coordinator) ConfirmLead(ctx context.Context) error {
	done := make(chan error, 1)
	c.host.Read(func(err error) { done <- err })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return replica.ErrNotLeader
	}
}

// Halted reports whether this coordinator's ledger says so, even if it does not lead.
func (c *Coordinator) Halted() bool { return c.core.halted.Load() }

// Peek is [Coordinator.Read] without asking the other coordinators, so a leader
// that has been deposed unawares may show an old state.
func (c *Coordinator) Peek(visit func(*ledger.Ledger, *dispatch.Dispatcher) error) error {
	c.mu.lockAhead()
	defer c.mu.unlockAhead()
	return c.show(visit)
}

func (c *Coordinator) show(visit func(*ledger.Ledger, *dispatch.Dispatcher) error) error {
	l, dispatcher, err := c.core.Leader()
	if err != nil {
		return err
	}
	unreadable := ledger.Reading(func() { err = visit(l, dispatcher) })
	return cmp.Or(unreadable, err)
}

// Changed returns a channel that is closed when a job's state or settings next change, when a set may have ended, or when this
// coordinator stops leading. Call it only from inside [Coordinator.Peek], and only for what has yet to end, or nothing would forget the channel.
func (c *Coordinator) Changed(job uint64) <-chan struct{} {
	if c.watchers[job] == nil {
		c.watchers[job] = make(chan struct{})
	}
	return c.watchers[job]
}

func (c *Coordinator) wakeWatchers(job uint64) {
	if changed := c.watchers[job]; changed != nil {
		close(changed)
		delete(c.watchers, job)
	}
}

// NewID returns a random id for a job or an upload. It is never zero.
func NewID() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return max(binary.BigEndian.Uint64(random[:]), 1)
}
