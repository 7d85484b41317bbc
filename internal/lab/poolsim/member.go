package poolsim

import (
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

const dataDir = "/data"

// A member is one coordinator's machine: a disk, and perhaps a process.
type member struct {
	s       *sim
	name    string
	disk    *disk
	process *process
	// held counts the faults that keep it from starting.
	held int
	// forgetful lasts from a loss of data until it is a full member again.
	forgetful bool
	// rotten counts flipped bits that it may not have met yet.
	rotten  int
	retired bool
	// everRotted are the objects that have had a bit flipped. A copy of its disk may bring that back.
	everRotted []objects.Name
	// weakAt has the stages at which a bit is yet to flip.
	weakAt []stage
	// Its removal waits for the floor to reach fence.
	fence uint64
	// earlier is a copy of its disk, for putting back.
	earlier *disk
	// note is kept beside its keys, and so outlives its disk.
	note replica.Note

	syncTime     time.Duration // at most
	stalledUntil time.Duration // as when the disk is full
	lag          time.Duration // of each message to or from a peer
}

func (m *member) address() string { return addressOf(m.name) }

func addressOf(name string) string { return name + ":1" }

// A process is one run of a coordinator.
type process struct {
	*member
	node        *replica.Node
	watch       *watch
	app         app
	shelf       *shelf
	pausedUntil time.Duration
	linksOpened uint64
	// tick is how long its clock takes for one tick.
	tick                   time.Duration
	uptimeJumps, dateError time.Duration
	// final is its store at the end of the run.
	final map[string]string
}

func (p *process) running() bool { return p.process == p && p.disk.fuse != 0 }
func (p *process) awake() bool   { return p.running() && p.s.now >= p.pausedUntil }

// do runs a step in the process, once it is not paused.
func (p *process) do(step func()) {
	switch {
	case !p.running():
	case p.s.now < p.pausedUntil:
		p.after(p.pausedUntil-p.s.now, step)
	default:
		step()
		p.checkPower()
	}
}

func (p *process) after(delay time.Duration, step func()) {
	p.s.after(delay, func() { p.do(step) })
}

func (p *process) checkPower() {
	if p.process == p && p.disk.fuse == 0 {
		p.s.count("power loss in mid-write")
		p.s.note("%s loses power in mid-write", p.name)
		p.stop(true)
		p.keepDown(p.s.outage())
	}
}

func (m *member) start() {
	if m.process != nil || m.held > 0 || m.retired {
		return
	}
	s := m.s
	p := &process{member: m, tick: replica.TickInterval}
	p.watch = &watch{p: p, heardFrom: map[string]time.Duration{}}
	m.process = p
	s.note("%s starts", m.name)
	config := replica.Config{Name: m.name, Address: m.address(), Peers: maps.Clone(s.peers), Dir: dataDir, FS: m.disk, Sizes: s.sizes, Version: schema.Version}
	if s.trace != nil {
		config.Logger = s.logger(m.name)
	}
	if err := p.openShelf(); err != nil {
		p.halted(err)
		p.checkPower()
		return
	}
	config.Incomplete, config.Timeline = p.shelf.incomplete, p.timeline
	config.Noted, config.OnNote = m.note, func(note replica.Note) { m.note = note }
	var err error
	p.node, err = replica.NewNode(config, p.watch, replica.Env{
		Send:         func(address string, message replica.Message) { s.send(p, address, message) },
		SendSnapshot: func(address string, snapshot *replica.Snapshot) { s.sendSnapshot(p, address, snapshot) },
		Wake:         p.wake,
		Halt:         p.halted,
		OpenStore:    m.disk.openStore,
		Rand:         rand.New(rand.NewPCG(s.rand.Uint64(), 0)),
	})
	defer p.checkPower()
	if err != nil {
		p.halted(err)
		return
	}
	p.app = s.work.boot(p)
	p.after(s.upTo(p.tick), p.keepTime)
}

func (p *process) keepTime() {
	p.node.Tick()
	p.s.operator.founded = p.s.operator.founded || p.node.Found() == nil
	if lost := p.node.Status().Lost; lost != "" {
		p.s.violate("promise 1: %s", lost)
	}
	p.app.tick()
	p.after(p.tick, p.keepTime)
}

func (p *process) wake(lane replica.Lane) {
	delay := p.s.upTo(200 * time.Microsecond)
	if lane == replica.DiskLane || lane == replica.ChoreLane {
		delay = max(p.s.upTo(p.syncTime), p.stalledUntil-p.s.now)
	} else if p.s.chance(p.s.hiccups) {
		delay = p.s.upTo(100 * time.Millisecond)
	}
	p.after(delay, func() { p.node.Work(lane) })
}

func (p *process) halted(err error) {
	if !errors.Is(err, errPower) {
		p.s.violate("%s stopped: %v", p.name, err)
	}
}

// stop ends the process at once. Peers see a killed process's connections close.
func (m *member) stop(powerLoss bool) {
	if powerLoss {
		m.disk.losePower()
	}
	m.disk.fuse = unlit
	ended := m.process
	if m.process = nil; ended == nil {
		return
	}
	if ended.app != nil {
		ended.app.ended(powerLoss)
	}
	for _, other := range m.s.members {
		if p := other.process; p != nil && !powerLoss && m.s.open(m.name, other.name) {
			p.after(m.s.delay()+m.s.net.latency/4, func() { p.node.Lost(m.name) })
		}
	}
}

func (m *member) keepDown(span time.Duration) {
	m.held++
	m.s.after(span, func() {
		m.held--
		m.start()
	})
}

// whole reports that the member votes, and waits for nothing.
func (m *member) whole() bool {
	if m.process == nil {
		return false
	}
	status := m.process.node.Status()
	return status.Why == "" && (status.Role == replica.Leader || status.Role == replica.Follower)
}

func (s *sim) logger(name string) *slog.Logger {
	options := &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return a
	}}
	return slog.New(slog.NewTextHandler(traceWriter{s, name}, options))
}

type traceWriter struct {
	s    *sim
	name string
}

func (t traceWriter) Write(line []byte) (int, error) {
	t.s.note("%s %s", t.name, line[:len(line)-1])
	return len(line), nil
}
