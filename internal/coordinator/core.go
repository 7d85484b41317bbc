// Package coordinator puts disks, sockets and time around the rules of package pool.
//
// A [Core] is a coordinator's whole logic, without goroutines, clocks or
// sockets, so that a simulator can step it. It is the state machine of a
// replicated log, and while it leads it turns gateways' frames into proposals,
// and committed votes into acknowledgements. A [Coordinator] runs a Core for real.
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

	// Uptime is monotonic, and decides everything. Date is this host's: see [Core.Date].
	Uptime func() time.Duration
	Date   func() time.Time
	// Random must be unpredictable, and never fail.
	Random io.Reader
	Logger *slog.Logger

	// Objects keeps large values, and Inventory is told which. A simulator whose values are all small leaves them nil.
	Objects   Objects
	Inventory *objects.Inventory
	// Shelf is the coordinator's name, if that inventory is of its own disk and not of a bucket.
	Shelf string
	// Batching says which small values are kept out of the log. The zero value keeps none out.
	Batching Batching

	// Cores is how many this coordinator has. A simulator leaves it zero, and the tuning then says what the keepers can take.
	Cores int

	// Aside, if set, is for [ledger.Ledger.SetAside]. Meanwhile the caller may call all but the methods of [replica.Machine].
	Aside func(work func())

	// OnChange, if set, is called when a job's state or settings change, and when a set may have ended.
	OnChange func(job uint64)
	// OnVotes, if set, is called when votes are durable, with how long the first of them waited.
	OnVotes func(count int, waited time.Duration)
	// OnFrame, if set, is told how long each frame of a gateway's events has waited.
	OnFrame func(waited time.Duration)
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
	// leading is set from Lead to Follow. The reign starts once the pool is founded.
	leading bool
	reign   *reign
	// lastTerm is that of the last reign. A failed handover starts another in it.
	lastTerm uint64
	members  []string
	why      string // it waits, as gateways were last told
	ticks    int
	// sweptAt is the tick of the last sweep, whoever led then.
	sweptAt int

	// halted and claim are the ledger's, for any goroutine to read.
	halted atomic.Bool
	claim  atomic.Pointer[timeline.Claim]
	// So are loggedDate, in Unix seconds, and otherClocks.
	loggedDate  atomic.Int64
	otherClocks atomic.Pointer[[]replica.ClockReading]

	uncommittedBytes int
	loggedBytes      uint64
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
	config.Uptime = withoutLeaps(config.Uptime)
	c := &Core{config: config}
	c.setLedger(ledger.New(config.Rules))
	c.publish()
	return c
}

func (c *Core) setLedger(l *ledger.Ledger) {
	c.ledger = l
	if c.config.Aside != nil {
		l.SetAside(c.config.Aside)
	}
}

// withoutLeaps leaves out time in which the core did not run, as when its machine
// was suspended. That would pass for the time that shards take, and stretch every wait.
func withoutLeaps(uptime func() time.Duration) func() time.Duration {
	const longestStep = 2 * time.Second // a leader reads the clock at every tick
	var last, now time.Duration
	return func() time.Duration {
		read := uptime()
		last, now = read, now+min(read-last, longestStep)
		return now
	}
}

// SetLog closes the circle between the core and the log that drives it.
func (c *Core) SetLog(log Log) { c.log = log }

// Leader returns the leader's state, or [replica.ErrNotLeader]. What it holds
// is known to be current only after a [replica.Log.Read].
func (c *Core) Leader() (*ledger.Ledger, *dispatch.Dispatcher, error) {
	if c.reign == nil {
		return nil, nil, replica.ErrNotLeader
	}
	return c.ledger, c.reign.dispatcher, nil
}

// Ledger returns this coordinator's copy of the ledger, which may be behind.
func (c *Core) Ledger() *ledger.Ledger { return c.ledger }

// Timeline returns that ledger's. Unlike the other methods, any goroutine may call it.
func (c *Core) Timeline() timeline.Timeline { return c.claim.Load().Timeline }

func (c *Core) publish() {
	c.loggedDate.Store(c.ledger.Pool().Date)
	c.halted.Store(c.ledger.Pool().Halted != "")
	if published := c.claim.Load(); published == nil || published.Timeline != c.ledger.Timeline() {
		c.claim.Store(new(c.ledger.Claim()))
	}
}

// Load implements [replica.Machine].
func (c *Core) Load(store replica.Reader) error {
	l, err := ledger.Load(c.config.Rules, store)
	if err == nil {
		c.Follow()
		c.useLedger(l)
	}
	return err
}

// Apply implements [replica.Machine]. Its result is a [ledger.Outcome], or one of those that speak to the replica.
func (c *Core) Apply(index uint64, entry []byte, store replica.Writer) any {
	command, err := decodeCommand(entry)
	if err != nil {
		return replica.NotUnderstood{Reason: err}
	}
	return c.apply(index, command, store)
}

func (c *Core) apply(index uint64, command *schema.Command, store ledger.Writer) (result any) {
	c.guard(func() { result = c.applyUnguarded(index, command, store) })
	if err := c.ledger.Err(); err != nil {
		c.Follow() // the ledger may hold half of a command
		return replica.NotUnderstood{Reason: err}
	}
	return result
}

// guard takes one of the core's steps. If that is cut short because the store cannot be read, the leader's
// own state may be half changed. So it stops leading, and the next entry stops it until its store is mended.
func (c *Core) guard(step func()) {
	if err := ledger.Reading(step); err != nil {
		c.ledger.GiveUp(err)
		if c.leading {
			c.append(encodeCommand(&schema.Command{Op: &schema.Command_Note{}}, c.Date()), nil)
		}
		c.Follow()
	}
}

func (c *Core) applyUnguarded(index uint64, command *schema.Command, store ledger.Writer) any {
	epoch, version := c.ledger.Pool().Epoch, c.ledger.RulesVersion()
	outcome := c.ledger.Apply(index, command, store)
	if c.ledger.Err() != nil {
		return nil
	}
	c.followObjects(outcome)
	if outcome.Swept {
		c.sweptAt = c.ticks
	}
	c.publish()
	if outcome.RevokedGateway != "" {
		c.added.forget(outcome.RevokedGateway)
	}
	if c.reign != nil && c.ledger.Pool().Epoch == epoch {
		c.reign.observe(outcome)
	}
	if c.leading && (c.ledger.Pool().Epoch != epoch || c.ledger.RulesVersion() != version) {
		c.beginReign() // a new epoch voids the old secret's tickets, and a dispatcher sees one version all its life
	}
	if c.config.OnChange != nil {
		for _, j := range outcome.Changed {
			c.config.OnChange(j.ID())
		}
		for _, set := range c.ledger.IdleSets(outcome) {
			c.config.OnChange(set)
		}
	}
	if outcome.Compare != nil {
		// A digest reads old records that nobody else may need. Damage there only costs it its say, and the store is mended as for any failed read.
		var digest uint64
		if ledger.Reading(func() { digest = c.ledger.Digest(*outcome.Compare) }) == nil {
			return replica.Digest(digest)
		}
	}
	return outcome
}

// Checkpoint implements [replica.Machine].
func (c *Core) Checkpoint(store replica.Writer) { c.ledger.Checkpoint(store) }

// Lead implements [replica.Machine].
func (c *Core) Lead() {
	c.leading = true
	c.noteClocks(c.log.Status())
	if c.ledger.Founded() {
		if !c.raiseRules() {
			c.beginReign()
			c.haltIfOutdated(c.log.Status())
		}
		return
	}
	operator := &schema.Account{Name: FirstOperator, Role: schema.Role_ROLE_OPERATOR, TokenHash: c.config.OperatorTokenHash[:]}
	secret := c.randomBytes()
	found := &schema.Found{Secret: secret[:], Operator: operator, Rules: c.supportedRules()}
	c.append(encodeCommand(&schema.Command{Op: &schema.Command_Found{Found: found}}, c.Date()), nil)
}

// Follow implements [replica.Machine].
func (c *Core) Follow() {
	c.leading = false
	c.endReign()
}

func (c *Core) endReign() {
	if c.reign != nil {
		c.reign = nil
		c.announceLeadership()
	}
}

func (c *Core) beginReign() {
	if c.ledger.RulesVersion() < schema.OldestVersion {
		return // until they are raised
	}
	// A gateway reports its agents once in a term, so a second reign in one needs new links.
	for c.lastTerm == c.log.Status().Term && len(c.links) > 0 {
		c.CloseLink(c.links[0])
	}
	c.reign = newReign(c)
	c.lastTerm = c.reign.term
	c.members = memberAddresses(c.log.Status())
	// Before any machine joins, since a later state may have given out the next ids.
	if c.log.Status().FromCopies && !c.ledger.Pool().ForgotWorkers {
		c.Propose(&schema.Command{Op: &schema.Command_ForgotWorkers{ForgotWorkers: true}}, nil)
	}
	c.announceLeadership()
}

// Tick lets time pass.
func (c *Core) Tick() {
	c.ticks++
	if c.ticks%memberTicks == 0 {
		status := c.log.Status()
		c.noteClocks(status)
		c.tellMembers(status)
		c.haltIfOutdated(status)
		if c.reign != nil && !c.raiseRules() && !status.AwaitsVerdict() {
			c.reign.compareStates()
		}
	}
	c.tellRefusals()
	if c.reign != nil {
		c.reign.tick()
	}
}

// Spent says how long the core has really worked since the last call: in the last tick, and on all else.
func (c *Core) Spent(inTick, besides time.Duration) {
	if c.reign != nil {
		c.reign.dispatcher.Spent(inTick, besides)
	}
}

// tellMembers tells the gateways of a change in the coordinators, or in why this one does not lead.
func (c *Core) tellMembers(status replica.Status) {
	if members := memberAddresses(status); !slices.Equal(members, c.members) || c.reign == nil && status.Why != c.why {
		c.members, c.why = members, status.Why
		for _, l := range c.links {
			l.frame().Leadership = c.leadership()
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

// Propose dates a command and puts it in the log. done, which may be nil, gets
// its outcome, whose Err may also be one of package replica's.
func (c *Core) Propose(command *schema.Command, done func(ledger.Outcome)) {
	entry := encodeCommand(command, c.Date())
	if err := c.mayLog(entry); err != nil {
		c.refuseLater(err, done)
		return
	}
	c.append(entry, done)
}

func (c *Core) append(entry []byte, done func(ledger.Outcome)) {
	bytes := len(entry)
	c.uncommittedBytes += bytes
	c.loggedBytes += uint64(bytes)
	c.log.Propose(entry, func(result any, err error) {
		c.uncommittedBytes -= bytes
		if done != nil {
			done(outcomeOf(result, err))
		}
	})
}

// Congested reports whether the caller should hold back gateways' frames until proposals have finished.
func (c *Core) Congested() bool {
	return c.reign != nil && c.uncommittedBytes > maxUncommittedBytes
}

func outcomeOf(result any, err error) ledger.Outcome {
	if err != nil {
		return ledger.Outcome{Err: err}
	}
	return result.(ledger.Outcome)
}

func (c *Core) randomBytes() (random [32]byte) {
	if _, err := io.ReadFull(c.config.Random, random[:]); err != nil {
		panic(err)
	}
	return random
}
