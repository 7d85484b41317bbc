package coordinator

import (
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A Link is one gateway's connection. What the core has to say gathers in one
// frame until the caller takes it, so frames grow with the load.
type Link struct {
	core    *Core
	number  uint64
	wake    func()
	pending *wire.ToGateway
	spoken  []*session // those with a delivery in pending
	closed  bool

	// Of the current reign.
	reported   bool
	sessions   map[uint64]*session
	announced  map[uint64]*wire.Job
	references references
	delay      delayMeter
}

// OpenLink adds a gateway. wake is called whenever there comes to be something
// to [Link.Take], or the link is closed. It must not call back.
func (c *Core) OpenLink(wake func()) *Link {
	c.linksOpened++
	l := &Link{core: c, number: c.linksOpened, wake: wake}
	c.links = append(c.links, l)
	c.greet(l)
	return l
}

// CloseLink ends a link and all its sessions.
func (c *Core) CloseLink(l *Link) {
	if l.closed {
		return
	}
	l.closed = true
	c.links = slices.DeleteFunc(c.links, func(other *Link) bool { return other == l })
	if r := c.reign; r != nil {
		for _, id := range slices.Sorted(maps.Keys(l.sessions)) {
			r.detach(l.sessions[id])
		}
	}
	l.wake()
}

// Closed reports whether the link has ended, and its connection should too.
func (l *Link) Closed() bool { return l.closed }

// Take returns what is to be sent to the gateway, or nil.
func (l *Link) Take() *wire.ToGateway {
	frame := l.pending
	for _, s := range l.spoken {
		s.pending = nil
	}
	clear(l.spoken)
	l.pending, l.spoken = nil, l.spoken[:0]
	return frame
}

func (l *Link) frame() *wire.ToGateway {
	if l.pending == nil {
		l.pending = new(wire.ToGateway)
		l.wake()
	}
	return l.pending
}

func (c *Core) leadership() *wire.Leadership {
	r := c.reign
	if r == nil {
		return &wire.Leadership{Coordinators: c.members, Why: c.why}
	}
	line := c.ledger.Timeline()
	return &wire.Leadership{
		Leading: true, Term: r.term, Coordinators: c.members, TakesParcels: true,
		Founded: line.First, Epoch: line.Epoch,
	}
}

func (c *Core) announceLeadership() {
	for _, l := range c.links {
		c.greet(l)
	}
}

// greet starts a link afresh. What an earlier reign had yet to send is dropped.
func (c *Core) greet(l *Link) {
	l.Take()
	l.reported, l.sessions, l.announced = false, map[uint64]*session{}, map[uint64]*wire.Job{}
	l.references.change(func() { l.references.keys, l.references.jobs = map[uint64]*wire.VoteKey{}, map[uint64]terms{} })
	l.references.secret.Store(new([]byte))
	l.frame().Leadership = c.leadership()
	if r := c.reign; r != nil {
		l.references.secret.Store(new(c.ledger.Pool().Secret))
		for _, s := range r.sealers {
			l.announce(s.job)
		}
	}
}

// announce tells the gateway of a job, unless it has been told the job as it is now.
func (l *Link) announce(j *ledger.Job) {
	if told := l.announced[j.ID()]; told == nil || told.TimeoutMs != l.core.reign.dispatcher.TimeoutMs(j) || !told.IsLong && l.core.reign.isLong(j) {
		l.announceAfresh(j)
	}
}

// An announcement is what can change of a job's news, and the last link that had been opened when all were told.
type announcement struct {
	timeoutMs uint64
	isLong    bool
	lastLink  uint64
}

func (t *tenure) isLong(j *ledger.Job) bool {
	return t.dispatcher.GuessShardSeconds(j) > wire.LongShard.Seconds()
}

func (l *Link) announceAfresh(j *ledger.Job) {
	r := l.core.reign
	news := &wire.Job{Id: j.ID(), Contract: j.Order().Contract, TimeoutMs: r.dispatcher.TimeoutMs(j), IsLong: r.isLong(j), CacheSecret: r.cacheSecret(r.ledger.GroupOf(j))}
	l.announced[j.ID()] = news
	l.references.change(func() { l.references.jobs[j.ID()] = termsOf(j) })
	frame := l.frame()
	frame.Jobs = append(frame.Jobs, news)
	// A gateway handles a frame's endings last.
	frame.EndedJobs = slices.DeleteFunc(frame.EndedJobs, func(id uint64) bool { return id == j.ID() })
}

func (l *Link) retire(job uint64) {
	if l.announced[job] != nil {
		delete(l.core.reign.announcedToAll, job)
		delete(l.announced, job)
		l.references.change(func() { delete(l.references.jobs, job) })
		frame := l.frame()
		frame.EndedJobs = append(frame.EndedJobs, job)
	}
}

// Receive handles a gateway's frame, and keeps parts of it.
func (c *Core) Receive(l *Link, frame *wire.FromGateway) {
	var space [1]finding
	c.receive(l, frame, l.check(space[:0], frame.Events))
}

// receive takes what [Link.check] has found in the frame.
func (c *Core) receive(l *Link, frame *wire.FromGateway, findings []finding) {
	r := c.reign
	if r == nil || l.closed || frame.Term != r.term {
		return
	}
	l.delay.note(c.config.Uptime(), frame.QueuedMs)
	if frame.QueuedMs != 0 && c.config.OnFrame != nil {
		c.config.OnFrame(l.delay.last)
	}
	for _, event := range prefetch.Ahead(frame.Events, func(events []*wire.Event) { r.prefetchEvents(l, events) }) {
		if event.Attach != nil {
			r.open(l, event, findings[0].handover)
			findings = findings[1:]
		}
		r.handle(l, event, findings)
		findings = findings[len(event.Answers):]
	}
	if !l.reported {
		r.noteReport(l, frame)
	}
	r.proposeVotes()
}
