package coordinator

import (
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// A new leader gives out no work until the gateways have reported their agents, and the leases that those hold.
	// Sooner, it would repeat those leases, and draw from only the first few agents. It gives up on
	// the reports once none has gone on for reportPatience, or they have taken longestReports in all, for each reportsOf workers.
	reportPatience = 500 * time.Millisecond
	longestReports = 10 * time.Second
	reportsOf      = 100_000
	// sweepInterval is how often unused blobs age.
	sweepInterval = 10 * time.Minute
	// DefaultHeartbeat holds until an operator sets another.
	DefaultHeartbeat = 10 * time.Second
)

// A tenure is what every part of a [reign] needs. It ends with the leadership, and callbacks that come later find that it is over.
type tenure struct {
	*Core
	term       uint64
	began      time.Duration
	dispatcher *dispatch.Dispatcher
	rooms      rooms
}

func (t *tenure) over() bool { return t.reign == nil || t.reign.tenure != t }

// A reign is what the leader knows beyond the ledger. It is made of parts, each of which uses only those that it embeds:
//
//	ballotBox     turns answers into votes, and gathers those for the log
//	valueFetcher  has large values brought from the agents that hold them
//	sealing       has each job's values added up, and signs its result
//	keeperPool    chooses the keepers for such work, and hears what they made
//	sessionTable  admits agents, and knows where each is connected
//
// The reign's own methods pass on frames, commands and ticks, and watch the pool's room and health.
type reign struct {
	ballotBox

	announcedToAll map[uint64]announcement // by job
	lastReport     time.Duration
	started        bool
	logDelay       logMeter
	lastSweep      time.Duration
	comparison     comparison
	watch          watch
}

func newReign(c *Core) *reign {
	t, r := &tenure{Core: c, term: c.log.Status().Term}, &reign{announcedToAll: map[uint64]announcement{}}
	r.tenure, r.sessionTable = t, newSessionTable(t, r.resumeUpload)
	r.sealing = sealing{keeperPool: keeperPool{t, newKeepers(), newStamps(c.ledger)}, sealerOf: map[uint64]*sealer{}}
	r.held, r.fetching.waiting = newHoldings(), map[place][]*heldValue{}
	r.openRooms()
	for _, j := range c.ledger.OpenJobs() {
		r.trackSealing(j, !j.Blank())
	}
	r.dispatcher = dispatch.New(c.ledger, c.config.Tuning, c.randomBytes(), outbox{r})
	now := c.config.Uptime() // only now, since no gateway has yet been asked to report
	r.began, r.lastReport, r.lastSweep = now, now, now-time.Duration(c.ticks-c.sweptAt)*TickInterval
	return r
}

func (r *reign) tick() {
	longest := longestReports * time.Duration(1+r.ledger.WorkerCount()/reportsOf)
	if now := r.config.Uptime(); !r.started && (now-r.lastReport >= reportPatience || now-r.began >= longest) {
		r.start()
	}
	now := r.config.Uptime() // only now, since the dispatcher's time must not go back from its start
	r.dispatcher.SetBehind(r.logDelay.isBehind(now, r.loggedBytes, r.uncommittedBytes) || mostAgentsAreBehind(now, r.links))
	r.dispatcher.Tick(now)
	r.reviewRoom(now)
	r.reviewHolders(now)
	r.fetchDue(now)
	r.proposeVotes()
	r.raiseFloor(now)
	r.reviewHealth(now)
	if now-r.lastSweep >= sweepInterval {
		r.lastSweep, r.stamps.used = now, r.config.Objects != nil // an earlier leader may have left some behind
		r.Propose(&schema.Command{Op: &schema.Command_Sweep{Sweep: true}}, nil)
	}
}

// noteReport takes a frame from a gateway that has yet to end its report.
func (r *reign) noteReport(l *Link, frame *wire.FromGateway) {
	l.reported = frame.Reported
	if len(frame.Events) > 0 {
		r.lastReport = r.config.Uptime()
	}
	if !r.started && !slices.ContainsFunc(r.links, func(l *Link) bool { return !l.reported }) {
		r.start()
	}
}

func (r *reign) start() {
	r.started = true
	r.dispatcher.Start(r.config.Uptime())
}

func (r *reign) observe(outcome ledger.Outcome) {
	r.dispatcher.Observe(r.config.Uptime(), outcome)
	for _, j := range outcome.Changed {
		r.trackSealing(j, !j.Blank() || r.sealerOf[j.ID()] != nil)
		for _, l := range r.links {
			if r.sealerOf[j.ID()] != nil && !j.Settings().Paused {
				l.announce(j) // so that gateways fetch its blobs before agents ask
			} else if !j.Running() && j.Unsettled() == 0 && !r.dispatcher.IsChecking(j.ID()) {
				l.retire(j.ID())
			}
		}
	}
	r.pressSealers(outcome)
	r.followValues(outcome)
	r.applyToSessions(outcome)
}

// An outbox turns the dispatcher's decisions into frames and proposals.
type outbox struct{ *reign }

func (o outbox) Lease(worker ledger.WorkerID, lease dispatch.Lease) {
	o.Keep(lease.Job)
	frame := o.sessionOf(worker).frame()
	frame.Leases = append(frame.Leases, &wire.Lease{Block: wireBlock(lease.Job, lease.Span), Ticket: lease.Ticket, Urgent: lease.Urgent, Engine: wire.Engine(lease.Engine)})
}

// Keep tells the gateways of a job. They end one that they are not told of, and its agents drop their leases without a word.
func (o outbox) Keep(job uint64) {
	j := o.ledger.Job(job)
	// This follows every lease, and a large pool has dozens of links.
	news := announcement{o.dispatcher.TimeoutMs(j), o.isLong(j), o.linksOpened}
	if o.announcedToAll[job] == news {
		return
	}
	o.announcedToAll[job] = news
	for _, l := range o.links { // a load balancer may take the agent's downloads to any of them
		l.announce(j)
	}
}

func (o outbox) Cancel(worker ledger.WorkerID, job uint64, span reduce.Block) {
	s := o.sessionOf(worker)
	// An agent handles a frame's cancellations before its leases.
	if s.pending != nil && len(s.pending.Leases) > 0 {
		s.pending = nil
	}
	frame := s.frame()
	frame.Cancelled = append(frame.Cancelled, wireBlock(job, span))
}

func (o outbox) Begin(job uint64) (runsTo uint64) {
	o.trackSealing(o.ledger.Job(job), true)
	return o.leasesEnd(o.sealerOf[job])
}

func (o outbox) Retire(job uint64) {
	o.trackSealing(o.ledger.Job(job), !o.ledger.Job(job).Blank())
	for _, l := range o.links {
		l.retire(job)
	}
}

func (o outbox) Propose(command *schema.Command) { o.Core.Propose(command, nil) }

func wireBlock(job uint64, span reduce.Block) *wire.Block {
	return &wire.Block{Job: job, Start: span.Start, Level: uint32(span.Level)}
}

// poolLease returns a lease whose level, if it was too large for a byte, is one that no ticket is good for.
func poolLease(lease *wire.Lease) dispatch.Lease {
	block := lease.GetBlock()
	return dispatch.Lease{Job: block.GetJob(), Span: poolSpan(block), Ticket: lease.GetTicket(), Urgent: lease.GetUrgent(), Engine: poolEngine(lease.GetEngine())}
}

func poolSpan(block *wire.Block) reduce.Block {
	return reduce.Block{Start: block.GetStart(), Level: uint8(min(block.GetLevel(), 255))}
}

func (r *reign) open(l *Link, event *wire.Event, h *handover) {
	if l.sessions[event.Session] == nil {
		s := &session{link: l, id: event.Session, instance: event.Attach.Instance, hello: event.Attach, handover: h, window: firstWindow}
		l.sessions[s.id] = s
		s.version = strings.Clone(s.hello.Version)
		r.admit(s)
	}
}

func (r *reign) handle(l *Link, event *wire.Event, findings []finding) {
	s := l.sessions[event.Session]
	if s == nil || s.worker == nil {
		r.dropPieces(l, event.Pieces)
	}
	switch {
	case s == nil:
		return
	case s.worker != nil:
		r.hear(s, event, findings)
	case event.Capacity != nil:
		s.hello.Capacity = event.Capacity
	}
	if event.Detach {
		r.detach(s)
	}
}

func (r *reign) hear(s *session, event *wire.Event, findings []finding) {
	now := r.config.Uptime()
	for i, answer := range event.Answers {
		r.takeAnswer(now, s, answer, findings[i])
		if s.ended {
			r.dropPieces(s.link, event.Pieces)
			return
		}
	}
	if event.Capacity != nil {
		r.dispatcher.SetCapacity(now, s.worker.ID(), poolCapacity(event.Capacity))
	}
	for _, piece := range event.Pieces {
		r.takePiece(now, s, piece)
	}
	for _, progress := range event.Progress {
		block := progress.GetBlock()
		r.dispatcher.Progress(now, s.worker.ID(), block.GetJob(), poolSpan(block), float64(progress.GetRunSeconds()), progress.GetLoading())
	}
	for _, block := range event.Released {
		r.giveUpValue(s, block)
		r.dispatcher.Release(now, s.worker.ID(), block.GetJob(), poolSpan(block))
	}
}
