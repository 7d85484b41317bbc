package dispatch

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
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
	// Begin says that a job may get leases from now on. Until then a blank one only waits, and needs no attention.
	Begin(job uint64)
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
	// random is secret, and sampler for whatever needs no secrecy.
	random, sampler *rand.Rand
	lookahead       *lookahead // random's source
	referee         *trust.Referee

	// Times are in seconds.
	now, lastTick, ledSince float64
	// stride is the time since the last tick, but grows only gradually: a late tick must not make the next one later.
	stride float64
	// steps counts the looks at leases. The straggler check that is under way stops at stepLimit.
	steps, stepLimit float64
	started          bool
	pace             pace

	agents   []*agent           // by worker id
	rosters  map[string]*roster // of attached agents, by group; "" has them all
	expected []*trust.Machine   // room for a draw's
	hungry   []*agent           // had room when there was nothing for them
	toFeed   float64            // how many of them are due to be offered fresh work
	// The errors, in doublings, that all answers have lately had in common: with a known cost, and with only a mean.
	knownBias, unknownBias float64
	usualPause             usual
	everyone               *roster

	work    []*work // in order of submission
	running int     // of those jobs
	// unswept are the agents that may still have leases of a job that is no longer among them.
	unswept []*agent
	// anyUncut is false only if no job has fresh work.
	anyUncut bool
	workByID map[uint64]*work
	lines    []*line
	lineOf   map[uint64]*line // of each job that waits behind another
	analysts []*analyst       // those with work, least served first
	accounts map[string]*analyst
	// How far the analysts who get fresh work have been served, and the cost of a shard of the
	// last such work. A shard of unknown cost is charged as much, until it has run for longer.
	servedUpTo, lastCost float64

	reclaimAt    float64
	recountAsked bool
	droppedBy    []uint32
	searchFunds  float64 // seconds of work
	hasSavings   bool

	expiredShards, lateAnswers uint64
}

// New returns the dispatcher of a new leader. The seed keys its
// draws, so it must be secret, and never be used again.
func New(l *ledger.Ledger, tuning Tuning, seed [32]byte, out Outbox) *Dispatcher {
	source := newLookahead(rand.NewChaCha8(seed))
	d := &Dispatcher{
		ledger: l, tuning: tuning, out: out, random: rand.New(source), lookahead: source,
		rosters: map[string]*roster{}, workByID: map[uint64]*work{}, accounts: map[string]*analyst{}, lastCost: 1,
		lineOf:  map[uint64]*line{},
		sampler: rand.New(rand.NewPCG(1, 1)), usualPause: usual{seconds: 60}, stepLimit: never,
	}
	d.referee = trust.New(l, d.random, func() float64 { return d.now })
	d.everyone = d.roster("")
	for _, j := range l.RememberedJobs() {
		d.follow(j)
	}
	d.moveUpLines()
	return d
}

// Watch has a simulator told the odds of the draws.
func (d *Dispatcher) Watch(watcher trust.Watcher) { d.referee.Watch(watcher) }

// Start lets the dispatcher give out work. Until then it only learns which
// leases agents still hold from earlier leaders, so that it repeats none.
func (d *Dispatcher) Start(now time.Duration) {
	d.now, d.lastTick, d.ledSince, d.started = now.Seconds(), now.Seconds(), now.Seconds(), true
	d.referee.Start()
	for _, r := range d.rosters {
		d.takeCensus(r)
	}
	for _, w := range d.work {
		w.begin(d.now)
		w.skipHoles()
		d.recruit(w)
	}
	d.refreshCensus()
	d.assessAll()
	d.catchUp()
	d.offerWork()
}

// Observe tells the dispatcher about a command that the ledger has just applied.
func (d *Dispatcher) Observe(now time.Duration, command *schema.Command, outcome ledger.Outcome) {
	d.now = now.Seconds()
	d.referee.Observe(command, outcome)
	d.observeRecount(command, outcome)
	for _, j := range outcome.Changed {
		d.follow(j)
	}
	if len(outcome.Changed) > 0 {
		d.moveUpLines()
	}
	votes := command.GetVotes().GetVotes()
	freed := make([]*agent, 0, len(votes))
	if outcome.Err == nil {
		for i, v := range prefetch.Ahead(votes, d.prefetchVoters) {
			if a := d.heardFrom(ledger.WorkerID(v.Worker)); a != nil && !slices.Contains(outcome.NeedValue, i) && d.closeLease(a, v) {
				freed = append(freed, a)
			}
		}
	}
	if command.GetBan().GetBanned() && outcome.Err == nil {
		d.dismiss(d.agent(outcome.Worker))
	}
	for _, c := range outcome.Caught {
		d.dismiss(d.agent(c.Worker.ID()))
	}
	for _, ref := range prefetch.Ahead(outcome.Reviewed, d.PrefetchBlocks) {
		d.reconsider(ref)
	}
	for _, c := range outcome.Caught {
		isNewFault := d.followCatch(c)
		if isNewFault {
			d.referee.NoteFault()
		}
	}
	for _, a := range prefetch.Ahead(freed, d.prefetchAgents) {
		d.fill(a)
	}
	if len(outcome.Changed) > 0 && d.started {
		d.refreshCensus()
		d.assessAll()
		d.offerWork()
	}
}

// offerWork is for when there may be work for all who have room. Those that it does not reach get theirs at the next ticks.
func (d *Dispatcher) offerWork() {
	d.toFeed = float64(len(d.hungry))
	d.feedHungry(math.Ceil(leasesPerCall / max(d.everyone.census.meanSlots, 1)))
}

// Tick lets time pass.
func (d *Dispatcher) Tick(now time.Duration) {
	d.now = now.Seconds()
	if !d.started {
		return
	}
	elapsed := d.now - d.lastTick
	d.lastTick, d.stride = d.now, d.pace.pass(elapsed, min(elapsed, 2*d.stride+latency))
	d.askForRecount()
	d.fundSearches(elapsed)
	d.sweep()
	d.moveUpLines()
	d.weighAnalysts()
	d.refreshCensus()
	d.assessAll()
	d.reclaim()

	steps, tasks, feedPeriod := stepsPerSecond*d.stride, 0, never
	for _, w := range d.work {
		if d.now >= d.ledSince+ReconnectSeconds {
			w.uncut.skipTo = 0
		}
		d.recruit(w)
		tasks += len(w.tasks)
	}
	d.catchUp()
	for _, w := range slices.Clone(d.work) {
		d.advanceSearches(w)
		d.giveUpIfHopeless(w)
		d.giveUpOnNoise(w)
		// Half the steps are shared equally, so that a large job leaves a small one its part.
		d.checkStragglers(w, elapsed, steps/2*(float64(len(w.tasks))/float64(max(tasks, 1))+1/float64(len(d.work))))
		if w.hasFreshWork() || len(w.waiting) > 0 { // probation may bring back the voters that it lacks
			feedPeriod = min(feedPeriod, max(w.outlook.shardTime/checksPerShard, retryInterval))
		}
		if w.job.Sealed() && len(w.tasks)+len(w.backlog.spans) == 0 {
			d.retire(w)
		}
	}
	d.anyUncut = feedPeriod != never
	d.toFeed = min(d.toFeed+float64(len(d.hungry))*elapsed/feedPeriod, float64(len(d.hungry)))
	d.feedHungry(leasesPerSecond*d.stride/max(d.everyone.census.meanSlots, 1) + 1)
	if len(d.droppedBy) > 0 {
		d.out.Propose(&schema.Command{Op: &schema.Command_Votes{Votes: &schema.Votes{DroppedBy: d.droppedBy}}})
		d.droppedBy = nil
	}
}
