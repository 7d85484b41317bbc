package poolsim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A workload is what runs on the coordinators, with its clients.
type workload interface {
	boot(*process) app
	// unfinished says what the clients still wait for. They start no more once the faults have ended.
	unfinished() string
	// verify checks a coordinator at the end, when all have the same log.
	verify(*process)
}

// An app is a workload's part of one process. Its log is the process's watch.
type app interface {
	replica.Machine
	tick()
	ended(powerLoss bool)
}

type sim struct {
	world
	net       network
	history   history
	work      workload
	size      int // of the group, or the fewest voters that it has while its members change
	members   []*member
	byAddress map[string]*member
	peers     map[string]string

	sizes    replica.Sizes
	syncTime time.Duration
	hiccups  float64 // the share of the machine lane's work that is late

	// Until tightUntil, the disks have only tightRoom bytes beyond their reserves.
	tightUntil time.Duration
	tightRoom  uint64

	// These have draws of their own, so that a seed whose jobs keep no files, and let no shard fail, runs as if none could.
	forFiles, forFailures *rand.Rand
	// fewestPages gives the short jobs of some seeds large pages, and those of others a page for each shard.
	fewestPages uint64
	// flipped says that a bit has flipped in some server's memory.
	flipped bool
	// replacing says that the operator is changing the members, or restoring the pool.
	replacing, healed bool
	operator          operator
}

// Options say what to simulate, beside the seed.
type Options struct {
	// LogOnly runs a plain counter in place of the pool, for more seeds a second.
	LogOnly bool
	// NoFiles has no job keep files or let shards fail, and changes no other draw.
	NoFiles bool
	// NoLoad makes no part slow or overloaded, and changes no other draw.
	NoLoad bool
	// Panels gives the pool enough trusted agents and idle slots for its jobs to get panels.
	Panels bool
	// Trace gets a line for each thing that happens.
	Trace io.Writer
}

// A Result is how one seed went.
type Result struct {
	// Violation is nil if all promises held.
	Violation *Violation
	Simulated time.Duration
	Events    uint64
	// Counts tallies the faults, and what the pool did.
	Counts map[string]int
}

// Run simulates one seed. The same seed and options always give the same result.
func Run(seed uint64, options Options) Result {
	s := newSim(seed, options)
	violation := s.catch(s.run)
	if violation != nil {
		violation.Seed = seed
	}
	return Result{violation, s.now, s.events, s.counts}
}

func newSim(seed uint64, options Options) *sim {
	s := &sim{
		world:     world{rand: rand.New(rand.NewPCG(seed, 0)), trace: options.Trace, counts: map[string]int{}},
		history:   newHistory(),
		byAddress: map[string]*member{},
		peers:     map[string]string{},

		fewestPages: []uint64{0, 2, 8}[seed%3],
	}
	if !options.NoFiles {
		s.forFiles, s.forFailures = rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	}
	w := &s.world
	s.size = pick(w, 3, 3, 5)
	s.net = network{latency: pick(w, 100*time.Microsecond, 2*time.Millisecond, 25*time.Millisecond), cuts: map[route]int{}}
	s.syncTime = pick(w, time.Millisecond, 5*time.Millisecond, 30*time.Millisecond)
	s.hiccups = pick(w, 0, 0.05)
	// Tiny sizes, so that a few seconds see many segments, flushes and snapshots.
	segment := pick(w, 2<<10, 8<<10, 64<<10)
	s.sizes = replica.Sizes{Segment: segment, Cache: pick(w, 512, 64<<10), Keep: segment, Hold: 8 * segment, Flush: pick(w, 1<<10, 8<<10)}
	for range s.size {
		m := s.addMember()
		s.peers[m.name] = m.address()
	}
	if options.LogOnly {
		s.work = newCounting(s)
		return s
	}
	f := newFullPool(s)
	if options.Panels {
		f.growForPanels()
	}
	if s.work = f; !options.NoLoad {
		f.load.start(seed)
	}
	return s
}

func (s *sim) addMember() *member {
	m := &member{s: s, name: fmt.Sprint("c", len(s.byAddress)+1), disk: newDisk(&s.world), syncTime: s.syncTime}
	s.members, s.byAddress[m.address()] = append(s.members, m), m
	return m
}

// leader returns one that thinks it leads, or nil.
func (s *sim) leader() *process {
	var leaders []*process
	for _, m := range s.members {
		if m.process != nil && m.process.watch.leading {
			leaders = append(leaders, m.process)
		}
	}
	if len(leaders) == 0 {
		return nil
	}
	return pick(&s.world, leaders...)
}

func (s *sim) run() {
	const faultyFor = 8 * time.Second
	s.note("%d coordinators, %v apart, syncs of up to %v, %+v", s.size, s.net.latency, s.syncTime, s.sizes)
	for _, m := range s.members {
		m.keepDown(s.upTo(100 * time.Millisecond))
	}
	if s.chance(0.6) { // otherwise the faults meet the founding
		s.takeImages()
	}
	// Each seed has its own few kinds of fault, which reaches deeper than always mixing all.
	share := pick(&s.world, 0.2, 0.5, 1)
	chosen := slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return !s.chance(share) })
	s.every(pick(&s.world, 150*time.Millisecond, 500*time.Millisecond, time.Second), func() {
		if !s.healed && len(chosen) > 0 {
			s.strike(pick(&s.world, chosen...))
		}
	})
	s.runFor(faultyFor)
	s.heal()
}

// takeImages images every disk of a calm pool, and lets all peers see each move on.
func (s *sim) takeImages() {
	s.await("the founding", func() string {
		if s.leader() == nil {
			return "nobody leads"
		}
		return s.unsettled()
	})
	for _, m := range s.members {
		m.earlier = m.disk.image()
	}
	s.leader().watch.Propose(nil, nil)
	s.runFor(600 * time.Millisecond)
}

func (s *sim) heal() {
	s.note("the faults end")
	s.healed = true
	for _, m := range s.members {
		m.disk.fuse = unlit
	}
	s.await("recovery", func() string {
		if why := s.unsettled(); why != "" {
			return why
		}
		if why := s.work.unfinished(); why != "" {
			return why
		}
		return cmp.Or(s.unequal(), s.untidy())
	})
	want := s.members[0].process.contents()
	for _, m := range s.members {
		if got := m.process.contents(); !maps.Equal(got, want) {
			for _, key := range slices.Sorted(maps.Keys(want)) {
				if got[key] != want[key] {
					s.note("at %q, %s has %x and %s has %x", key, m.name, got[key], s.members[0].name, want[key])
				}
			}
			s.violate("promise 2: the stores of %s and %s differ, with %d and %d keys", m.name, s.members[0].name, len(got), len(want))
		}
		s.work.verify(m.process)
	}
}

func (s *sim) await(what string, lacking func() string) {
	const patience, step = 2 * time.Minute, 100 * time.Millisecond
	for deadline := s.now + patience; lacking() != ""; s.runFor(step) {
		if s.now > deadline {
			s.violate("no progress: %v passed without %s: %s", patience, what, lacking())
		}
	}
}

func (s *sim) unsettled() string {
	var reasons []string
	for _, m := range s.members {
		if m.process == nil {
			reasons = append(reasons, m.name+" is down")
		} else if m.rotten > 0 || !m.whole() {
			reasons = append(reasons, m.name+": "+m.process.node.Status().Why)
		}
	}
	if len(reasons) == 0 && s.replacing {
		return "a replacement, a growth or a restore is under way"
	}
	return strings.Join(reasons, "; ")
}

func (s *sim) unequal() string {
	for _, m := range s.members {
		w := m.process.watch
		if w.pending > 0 || w.applied < s.history.acknowledged || w.applied != s.members[0].process.watch.applied {
			return fmt.Sprintf("%s is at entry %d with %d proposals open, and %d was acknowledged", m.name, w.applied, w.pending, s.history.acknowledged)
		}
	}
	return ""
}

// contents returns what the store would hold after a checkpoint. The process is of no use afterwards.
func (p *process) contents() map[string]string {
	if p.final != nil {
		return p.final
	}
	all := records{}
	if err := p.node.Store().Scan(nil, func(key, value []byte) error {
		all[string(key)] = slices.Clone(value)
		return nil
	}); err != nil {
		p.s.violate("%s cannot read its store: %v", p.name, err)
	}
	var changes batch
	p.watch.Checkpoint(&changes)
	for _, change := range changes.changes {
		change(all)
	}
	all.mergePatches()
	p.final = map[string]string{}
	for key, value := range all {
		p.final[key] = string(value)
	}
	return p.final
}
