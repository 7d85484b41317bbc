// Package dispatch decides who runs what. Only the leader has a [Dispatcher], and loses
// it with its leadership. It reads the ledger's views and proposes commands, so it can
// waste time, but cannot change an answer.
package dispatch

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Lease asks an agent to run one block.
type Lease struct {
	Job    uint64
	Span   reduce.Block
	Ticket []byte
	// Urgent leases go ahead of the agent's others.
	Urgent bool
}

// An Outbox carries out what a [Dispatcher] decides. It must not call back.
type Outbox interface {
	// Lease and Cancel are only for workers that are attached.
	Lease(ledger.WorkerID, Lease)
	Cancel(worker ledger.WorkerID, job uint64, span reduce.Block)
	// Retire says that a job has no more leases, at least for now.
	Retire(job uint64)
	// Propose asks for a command to be put in the log.
	Propose(*schema.Command)
}

// A Dispatcher decides who runs what. Agents never ask for work: it pushes
// leases to them, so nobody can time a request to be given a certain block.
//
// Its methods take the time on any monotonic clock. The caller attaches the
// agents that its gateways report, calls [Dispatcher.Start], and from then on
// calls [Dispatcher.Tick] every few tens of milliseconds.
type Dispatcher struct {
	ledger *ledger.Ledger
	tuning Tuning
	out    Outbox
	random *rand.Rand
	// The tickets of the secret that the pool had at an epoch.
	tickets *draw.Tickets
	epoch   uint64

	// Times are in seconds.
	now, lastTick, ledSince float64
	started                 bool

	agents   []*agent           // by worker id
	rosters  map[string]*roster // of attached agents, by group; "" has them all
	away     []*agent           // detached, but their leases have not expired
	hungry   []*agent           // had room when there was nothing for them
	toFeed   int                // how many of them have yet to be offered new work
	everyone *roster
	arbiters []*agent // those that are vouched for
	// offerChanges counts the times that an agent has come, gone or changed its capacity.
	offerChanges int

	work     []*work // in order of submission
	workByID map[uint64]*work
	analysts []*analyst // those with work, least served first
	accounts map[string]*analyst
	// How far the analysts who get fresh work have been served, and the cost of a shard of the
	// last such work. A shard of unknown cost is charged as much, until it has run for longer.
	servedUpTo, lastCost float64

	droppedBy  []uint32
	huntBudget float64 // seconds of work
	patrolNext int
	samples    float64 // that draws have taken lately
	patrolDebt float64

	expiredShards, lateAnswers, samplesInAll uint64
}

// New returns the dispatcher of a new leader. The seed keys its
// draws, so it must be secret, and never be used again.
func New(l *ledger.Ledger, tuning Tuning, seed [32]byte, out Outbox) *Dispatcher {
	d := &Dispatcher{
		ledger: l, tuning: tuning, out: out, random: rand.New(rand.NewChaCha8(seed)),
		rosters: map[string]*roster{}, workByID: map[uint64]*work{}, accounts: map[string]*analyst{}, lastCost: 1,
	}
	d.everyone = d.roster("")
	for _, j := range l.RememberedJobs() {
		d.follow(j)
	}
	return d
}

// Start lets the dispatcher give out work. Until then it only learns which
// leases agents still hold from earlier leaders, so that it repeats none.
func (d *Dispatcher) Start(now time.Duration) {
	d.now, d.lastTick, d.ledSince, d.started = now.Seconds(), now.Seconds(), now.Seconds(), true
	for _, r := range d.rosters {
		d.takeCensus(r)
	}
	for _, w := range d.work {
		w.uncut.skipHoles(d.now + d.tuning.ReconnectGrace.Seconds())
		d.supplyAll(w)
	}
	d.toFeed = len(d.hungry)
	d.feedHungry()
}

// Observe tells the dispatcher about a command that the ledger has just applied.
func (d *Dispatcher) Observe(now time.Duration, command *schema.Command, outcome ledger.Outcome) {
	d.now = now.Seconds()
	if w := d.workByID[outcome.Raised]; w != nil {
		d.findUnsettled(w)
		d.supplyAll(w)
	}
	for _, j := range outcome.Changed {
		d.follow(j)
	}
	freed := make([]*agent, 0, len(command.GetVotes().GetVotes()))
	if outcome.Err == nil {
		for i, v := range command.GetVotes().GetVotes() {
			if a := d.agent(ledger.WorkerID(v.Worker)); a != nil && !slices.Contains(outcome.NeedValue, i) && d.closeLease(a, v) {
				freed = append(freed, a)
			}
		}
	}
	if command.GetBan().GetBanned() && outcome.Err == nil {
		d.dismiss(d.agent(outcome.Worker))
	}
	if command.GetVouch() != nil {
		d.noteVouched(d.agent(outcome.Worker))
	}
	for _, c := range outcome.Caught {
		d.dismiss(d.agent(c.Worker.ID()))
	}
	for _, ref := range outcome.Reviewed {
		d.reconsider(ref)
	}
	for _, c := range outcome.Caught {
		d.startHunt(c)
	}
	for _, a := range freed {
		d.fill(a)
	}
	if len(outcome.Changed) > 0 && d.started {
		d.refreshCensus()
		d.toFeed = len(d.hungry)
		d.feedHungry()
	}
}

// Tick lets time pass.
func (d *Dispatcher) Tick(now time.Duration) {
	d.now = now.Seconds()
	if !d.started {
		return
	}
	elapsed := d.now - d.lastTick
	d.lastTick = d.now
	d.samples = max(min(d.samples, maxSamplesAtOnce)-elapsed*samplesPerSecond, 0)
	d.fundHunts(elapsed)
	d.expireAway()
	d.weighAnalysts()
	for _, w := range slices.Clone(d.work) {
		d.retryWaiting(w)
		d.admitBacklog(w)
		d.advanceHunts(w)
		d.giveUpIfHopeless(w)
		if w.job.Sealed() && len(w.tasks) == 0 {
			d.retire(w)
		}
	}
	if len(d.work) > 0 {
		d.refreshCensus()
		d.feedHungry()
		d.patrol(elapsed)
	}
	if len(d.droppedBy) > 0 {
		d.out.Propose(&schema.Command{Op: &schema.Command_Votes{Votes: &schema.Votes{DroppedBy: d.droppedBy}}})
		d.droppedBy = nil
	}
}
