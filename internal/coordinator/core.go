package coordinator

import (
	"crypto/ed25519"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// FirstOperator is the account that a pool is founded with.
const FirstOperator = "operator"

// A Log is the replicated log that a [Core] is the machine of.
type Log interface {
	replica.Log
	Status() replica.Status
}

// CoreConfig is all that a [Core] takes from the world.
type CoreConfig struct {
	Rules  ledger.Rules
	Tuning dispatch.Tuning
	// OperatorTokenHash is used only to found the pool.
	OperatorTokenHash contract.Hash
	// SigningKey signs seals.
	SigningKey ed25519.PrivateKey

	// Uptime is monotonic, and decides everything. Date is only recorded.
	Uptime func() time.Duration
	Date   func() time.Time
	// Random must be unpredictable, and never fail.
	Random io.Reader
	Logger *slog.Logger

	// Objects keeps large values, and Inventory is told which. A simulator whose values are all small leaves them nil.
	Objects   Objects
	Inventory *objects.Inventory
	// DiskName is the coordinator's name, if that inventory is of its own disk and not of a bucket.
	DiskName string
	// Batching says which small values are kept out of the log. The zero value keeps none out.
	Batching Batching

	// Cores is how many this coordinator has. A simulator leaves it zero, and the tuning then says what the keepers can take.
	Cores int

	// Cells is what this coordinator goes by while it leads.
	Cells CellPolicy
	// Relay, if set, takes a message to the leader's [Core.HearRelay], if it can. It must not call back. Without it a follower gets no cell.
	Relay func(*schema.Relay)
	// Threads lets cells work side by side, and so call all else here at once. A simulator that must repeat its runs leaves it off.
	Threads bool
	// Aside, if set, is for [ledger.Ledger.SetAside]. Meanwhile the caller may call all but the methods of [replica.Machine].
	Aside func(work func())

	// OnChange, if set, is called when a job's state or settings change.
	OnChange func(job uint64)
	// OnVotes, if set, is called when votes are durable, with how long the first of them waited.
	OnVotes func(count int, waited time.Duration)
	// OnHealth, if set, is called a few times a second while the core leads.
	OnHealth func(*Health)
	// OnDamage, if set, is called when a small value must be made again.
	OnDamage func(error)
}

// A Core is not safe for concurrent use. The caller gives it its log with
// [Core.SetLog], and then calls [Core.Tick] every [TickInterval].
type Core struct {
	config      CoreConfig
	log         Log
	ledger      *ledger.Ledger
	links       []*Link
	linksOpened uint64
	added       addedKeepers
	// leading is set from Lead to Follow. The runner starts once the pool is founded.
	leading     bool
	firstRunner *cellRunner
	// otherRunners are those of the other cells that it holds, by cell.
	otherRunners [ledger.MostCells]*cellRunner
	// pastLosses are those of the runners that have ended.
	pastLosses losses
	// It asks for cells under its name and its run, as in [schema.Cell].
	name    string
	run     uint64
	newsDue time.Duration
	// lastTerm is that of the last runner. A failed handover starts another in it.
	lastTerm uint64
	members  []string
	why      string // it waits, as gateways were last told
	ticks    int
	// sweptAt is the tick of the last sweep, whoever led then.
	sweptAt int

	// halted and timeline are the ledger's, for any goroutine to read.
	halted   atomic.Bool
	timeline atomic.Pointer[timeline.Timeline]

	threads
	// unobserved has only ballots, and those only while inTurn: see [Core.TakeTurn].
	unobserved []applied
	inTurn     bool

	uncommittedBytes [ledger.MostCells]int // by the cell that they are from
	loggedBytes      atomic.Uint64
	// refusals answer, at the next tick, the proposals that never reached the log.
	refusals []func()
}

const (
	// TickInterval is how often a Core wants to be ticked.
	TickInterval = 10 * time.Millisecond
	// memberTicks is how often gateways may hear of a change in the coordinators, and those compare their states.
	memberTicks = 100
	// maxUncommittedBytes is how far the leader runs ahead of its log. An analyst's
	// command waits behind as much, so the rest of an overload must wait in the gateways.
	maxUncommittedBytes = 4 << 20
)

// NewCore returns a core with an empty ledger.
func NewCore(config CoreConfig) *Core {
	c := &Core{config: config}
	c.config.Uptime = withoutLeaps(config.Uptime, &c.forked)
	c.setLedger(ledger.New(config.Rules))
	c.publish()
	return c
}

func (c *Core) setLedger(l *ledger.Ledger) {
	c.ledger = l
	l.Share(c.alone)
	if c.config.Aside != nil {
		l.SetAside(c.config.Aside)
	}
}

// withoutLeaps leaves out time in which the core did not run, as when its machine
// was suspended. That would pass for the time that shards take, and stretch every wait.
// It writes nothing while it is shared.
func withoutLeaps(uptime func() time.Duration, shared *bool) func() time.Duration {
	const longestStep = 2 * time.Second // a leader reads the clock at every tick
	var last, now time.Duration
	return func() time.Duration {
		read := uptime()
		if *shared {
			return now + min(read-last, longestStep)
		}
		last, now = read, now+min(read-last, longestStep)
		return now
	}
}

// SetLog closes the circle between the core and the log that drives it.
func (c *Core) SetLog(log Log) { c.log = log }

// Leader returns the leader's state, or [replica.ErrNotLeader]. What it holds
// is known to be current only after a [replica.Log.Read].
func (c *Core) Leader() (*ledger.Ledger, *dispatch.Dispatcher, error) {
	if c.firstRunner == nil {
		return nil, nil, replica.ErrNotLeader
	}
	return c.ledger, c.firstRunner.dispatcher, nil
}

// Ledger returns this coordinator's copy of the ledger, which may be behind.
func (c *Core) Ledger() *ledger.Ledger { return c.ledger }

// Timeline returns that ledger's. Unlike the other methods, any goroutine may call it.
func (c *Core) Timeline() timeline.Timeline { return *c.timeline.Load() }

func (c *Core) publish() {
	c.halted.Store(c.ledger.Pool().Halted != "")
	if published := c.timeline.Load(); published == nil || *published != c.ledger.Timeline() {
		c.timeline.Store(new(c.ledger.Timeline()))
	}
}

// Lead implements [replica.Machine].
func (c *Core) Lead() {
	c.leading = true
	if c.ledger.Founded() {
		if !c.raiseRules() {
			c.startRunner()
		}
		return
	}
	operator := &schema.Account{Name: FirstOperator, Role: schema.Role_ROLE_OPERATOR, TokenHash: c.config.OperatorTokenHash[:]}
	secret := c.randomBytes()
	found := &schema.Found{Secret: secret[:], Operator: operator, Rules: c.supportedRules()}
	c.append(encodeCommand(&schema.Command{Op: &schema.Command_Found{Found: found}}, c.config.Date()), nil)
}

// Follow implements [replica.Machine].
func (c *Core) Follow() {
	c.leading = false
	c.stopRunner()
}

func (c *Core) stopRunner() {
	if c.firstRunner != nil {
		c.pastLosses.add(c.firstRunner.dispatcher)
		c.firstRunner = nil
		c.announceLeadership(ledger.FirstCell)
		c.followTable()
	}
}

func (c *Core) startRunner() {
	if c.ledger.RulesVersion() < schema.OldestVersion {
		return // until they are raised
	}
	// A gateway reports its agents once in a term, so a second runner in one needs new links.
	for c.lastTerm == c.log.Status().Term && len(c.links) > 0 {
		c.CloseLink(c.links[0])
	}
	c.firstRunner = newCellRunner(c, ledger.FirstCell)
	c.lastTerm = c.firstRunner.term
	c.members = memberAddresses(c.log.Status())
	// Before any machine joins, since a later state may have given out the next ids.
	if c.log.Status().FromCopies && !c.ledger.Pool().ForgotWorkers {
		c.Propose(&schema.Command{Op: &schema.Command_ForgotWorkers{ForgotWorkers: true}}, nil)
	}
	c.announceLeadership(ledger.FirstCell)
	c.followTable()
}

// Tick lets time pass.
func (c *Core) Tick() {
	c.ticks++
	if c.ticks%memberTicks == 0 {
		status := c.log.Status()
		c.tellMembers(status)
		if c.firstRunner != nil && status.Lost != "" && c.ledger.Pool().Halted == "" {
			c.Propose(&schema.Command{Actor: ledger.PoolActor, Op: &schema.Command_Halt{Halt: status.Lost}}, nil)
		}
		if c.firstRunner != nil && !c.raiseRules() && !status.AwaitsVerdict() {
			c.firstRunner.compareStates()
		}
	}
	c.tellRefusals()
	c.inEachRunner((*cellRunner).tick)
	if c.firstRunner != nil {
		c.firstRunner.tickForPool()
	}
	c.tellLeader()
}

// Spent says how long a cell has really worked since the last call: in the last tick, and on all else.
func (c *Core) Spent(cell int, inTick, besides time.Duration) {
	if r := c.runnerOf(cell); r != nil {
		r.dispatcher.Spent(inTick, besides)
	}
}

// tellMembers tells the gateways of a change in the coordinators, or in why this one does not lead.
func (c *Core) tellMembers(status replica.Status) {
	if members := memberAddresses(status); !slices.Equal(members, c.members) || c.firstRunner == nil && status.Why != c.why {
		c.members, c.why = members, status.Why
		for _, l := range c.links {
			l.frame().Leadership = c.leadership(l.cell)
		}
	}
}

func memberAddresses(status replica.Status) []string {
	var addresses []string
	for _, member := range status.Members {
		addresses = append(addresses, member.Address)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (c *Core) randomBytes() (random [32]byte) {
	if _, err := io.ReadFull(c.config.Random, random[:]); err != nil {
		panic(err)
	}
	return random
}
