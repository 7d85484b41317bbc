package fleetsim

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// checkpointTicks is the number of ticks from one checkpoint to the next.
const checkpointTicks = 500

// A leader runs a coordinator's own core. It stands in for the core's log and disk, and for one gateway.
type leader struct {
	sim   *Sim
	core  *coordinator.Core
	store store
	shelf *shelf            // nil unless jobs write maps
	link  *coordinator.Link // nil during an election
	term  uint64
	ticks int
	votes int // that have been committed

	// uncommitted are the entries on their way to a majority of disks.
	uncommitted queue[entry]
	// requests wait for a leader. Analysts and agents repeat theirs until they are in the log.
	requests []request
	running  []*Job
	// gathered are the events of the gateway's next frame, and gatheredAt their times.
	gathered   []*wire.Event
	gatheredAt []time.Duration
	// storing is the real time that the store has taken, which a real leader spends outside its lock.
	storing  time.Duration
	turns    turns
	rollCall rollCall
	servers  mapServers

	watcher   trust.Watcher
	oversight *oversight
}

type entry struct {
	bytes []byte
	done  func(result any, err error)
}

type request struct {
	command *schema.Command
	then    func(ledger.Outcome)
}

var kernel = contract.HashOf([]byte("kernel"))

// invitationOf returns the hash of an office's invitation. Office 0 is all who have their own owner.
func invitationOf(office int) []byte {
	hash := contract.HashOf(fmt.Append(nil, "invitation ", office))
	return hash[:]
}

func (s *Sim) coreConfig() coordinator.CoreConfig {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], s.random.Uint64())
	return coordinator.CoreConfig{
		Rules: s.config.Rules, Tuning: s.config.Tuning, SigningKey: ed25519.NewKeyFromSeed(seed[:]),
		Uptime: s.Now, Date: func() time.Time { return time.Unix(0, 0).Add(s.now) },
		Random: rand.NewChaCha8(seed), Logger: slog.New(slog.DiscardHandler),
		OnDamage: func(err error) { panic(err) },
	}
}

func newLeader(s *Sim) *leader {
	l, config := &leader{sim: s, store: newStore(), term: 1}, s.coreConfig()
	config.OnVotes = func(count int, _ time.Duration) { l.votes += count }
	if s.config.MapDiskBytes > 0 {
		l.shelf = newShelf(s.config.MapDiskBytes)
		config.Objects, config.Inventory = l.shelf, l.shelf.inventory
	}
	if rate := s.config.MapsPerSecond; rate > 0 {
		config.Tuning.KeeperBytesPerSecond = rate * budgetedBytesPerMap / mapScale
	}
	l.core = coordinator.NewCore(config)
	l.core.SetLog(l)
	l.core.Lead()
	l.commit()
	l.link = l.core.OpenLink(func() {})
	l.setUp(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: kernel[:]}}})
	for office := range s.config.Fleet.Offices.Count + 1 {
		invitation := &schema.Invitation{Hash: invitationOf(office), Owner: " ", OwnerEach: office == 0, MaxUses: math.MaxUint32}
		if office > 0 { // a blank name makes no batch, so the rest pass for strangers with an invitation each
			invitation.Owner = fmt.Sprint("office-", office)
		}
		l.setUp(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: invitation}})
	}
	return l
}

// setUp commits a command at once, before time begins.
func (l *leader) setUp(command *schema.Command) {
	l.core.Propose(command, mustSucceed)
	l.commit()
}

func mustSucceed(outcome ledger.Outcome) {
	if outcome.Err != nil {
		panic(outcome.Err)
	}
}

// Propose implements [coordinator.Log].
func (l *leader) Propose(bytes []byte, done func(result any, err error)) {
	l.uncommitted.push(entry{bytes, done})
	if term := l.term; l.sim.begun {
		l.sim.After(l.sim.config.Delays.Commit, func() {
			l.inTurn(func() (votes int) {
				if l.term == term {
					votes = l.commit()
					l.flush()
				}
				return votes
			})
		})
	}
}

// Read implements [coordinator.Log].
func (*leader) Read(done func(error)) { done(nil) }

// Status implements [coordinator.Log].
func (l *leader) Status() replica.Status { return replica.Status{Term: l.term} }

// commit applies the oldest entry that is on its way.
func (l *leader) commit() (votes int) {
	e, before := l.uncommitted.pop(), l.votes
	applied := l.oversight.entry(e.bytes)
	l.step("apply", func() {
		result := l.core.Apply(l.core.Ledger().Pool().Applied+1, e.bytes, l)
		if applied(result); e.done != nil {
			e.done(result, nil)
		}
	})
	return l.votes - before
}

// Do puts a command in the log, as an analyst or operator would.
func (s *Sim) Do(command *schema.Command) { s.leader.request(command, func(ledger.Outcome) {}) }

func (l *leader) request(command *schema.Command, then func(ledger.Outcome)) {
	if l.link == nil {
		l.requests = append(l.requests, request{command, then})
		return
	}
	l.core.Propose(command, func(outcome ledger.Outcome) {
		if l.link == nil {
			l.request(command, then)
		} else {
			then(outcome)
		}
	})
}

// FailOver kills the leader. What it had not committed is lost, and after an election another leads.
func (s *Sim) FailOver() {
	l := s.leader
	if l.link == nil {
		return
	}
	l.core.Follow()
	l.core.CloseLink(l.link)
	l.link, l.term, l.gathered, l.gatheredAt, l.rollCall = nil, l.term+1, nil, nil, rollCall{}
	for l.uncommitted.peek() != nil {
		if e := l.uncommitted.pop(); e.done != nil {
			e.done(nil, replica.ErrUnknown)
		}
	}
	l.reattach()
	s.After(s.config.Delays.Election, l.takeOver)
}

func (l *leader) takeOver() {
	s := l.sim
	if s.config.Durable {
		l.core.Checkpoint(l.store)
		if err := l.core.Load(l.store); err != nil {
			panic(err)
		}
	}
	l.step("lead", l.core.Lead)
	l.link = l.core.OpenLink(func() {})
	requests := l.requests
	l.requests = nil
	for _, r := range requests {
		l.request(r.command, r.then)
	}
	if s.config.Delays.Vote > 0 {
		l.beginRollCall()
		return
	}
	l.reattach()
	l.report()
}

// reattach has the machines connect again, as a gateway does for a new leader.
func (l *leader) reattach() {
	l.watchDraws()
	for _, m := range l.sim.machines {
		m.attached, m.awaitsWelcome, m.inbox = false, false, nil
		if !m.silent && l.core.Ledger().Worker(m.id) != nil {
			m.connect()
		}
	}
}

// Watch has a watcher told of the draws of every leader from now on.
func (s *Sim) Watch(watcher trust.Watcher) {
	s.leader.watcher = watcher
	s.leader.watchDraws()
}

func (l *leader) watchDraws() {
	if dispatcher := l.sim.Dispatcher(); dispatcher != nil {
		dispatcher.Watch(l.watcher)
	}
}

// report says that the gateway has told the leader of all its agents.
func (l *leader) report() {
	l.sendFrame()
	l.step("report", func() { l.core.Receive(l.link, &wire.FromGateway{Term: l.term, Reported: true}) })
	l.flush()
}

// invite returns the hash of a seat's invitation. A lab's is made before time begins.
func (l *leader) invite(seat fleet.Seat) []byte {
	lab := ""
	if l.sim.config.Lab != nil {
		lab = l.sim.config.Lab(seat)
	}
	if lab == "" {
		return invitationOf(seat.Office)
	}
	hash := contract.HashOf([]byte(lab))
	if !l.sim.begun {
		l.setUp(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: hash[:], Owner: lab, OwnerEach: true, MaxUses: math.MaxUint32}}})
	}
	return hash[:]
}

func (l *leader) enrol(m *machine) {
	m.key = wire.DeriveVoteKey(l.core.Ledger().Pool().Secret, m.publicKey())
	command := &schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: m.publicKey(), InvitationHash: l.invite(m.Seat)}}}
	if l.sim.begun {
		l.request(command, func(ledger.Outcome) { l.sim.After(0, m.connect) })
		return
	}
	if l.setUp(command); l.sim.config.Warm && m.everRight() {
		const blocks = 100 // the record that earlier jobs would have left, which is far cheaper than running them
		l.core.Ledger().Prime(l.core.Ledger().Worker(m.id), blocks, m.Speed)
	}
	m.connect()
}

func (l *leader) tick() {
	if t := &l.turns; !t.tickWaits {
		t.tickWaits = true
		l.inTurn(func() int {
			t.tickWaits = false
			l.takeTick()
			return 0
		})
	}
}

func (l *leader) takeTick() {
	if l.link == nil {
		return
	}
	var chores []*coordinator.Chore
	before := l.looks()
	l.step("tick", func() {
		l.core.Tick()
		chores = l.core.Chores()
	})
	onTick := l.timeOfLooks(before)
	l.core.Spent(onTick, l.turns.spent)
	l.turns.spent = -onTick // which its turn is about to add
	for _, chore := range chores {
		l.sim.After(l.runChore(chore), func() { l.core.FinishChore(chore) })
	}
	if l.shelf != nil {
		l.shelf.deleteDead()
	}
	l.flush()
	l.followJobs()
	if l.ticks++; l.ticks%checkpointTicks == 0 {
		l.core.Checkpoint(l.store) // no step, since a real leader writes it outside its lock
	}
}
