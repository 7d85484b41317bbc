package poolsim

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// A fullPool is the real workload: coordinators' cores, with gateways, agents and analysts.
type fullPool struct {
	s        *sim
	rules    ledger.Rules
	tuning   dispatch.Tuning
	gateways []*gateway
	agents   []*agent
	analysts []*analyst
	// shardTime is the mean time that an agent takes for a shard.
	shardTime time.Duration
	// forgetful says that some answers come without their small values.
	forgetful bool
	// busy is the share of its time that a leader is told that it works, and slots what each agent claims.
	busy     float64
	slots    uint32
	batching coordinator.Batching
	load     load
	// seated has the agents on each shard's panel. It is nil in a pool that is too small for any.
	seated map[jobShard][]*agent
	// applied is the highest index that any coordinator has applied.
	applied uint64
}

func newFullPool(s *sim) *fullPool {
	w := &s.world
	f := &fullPool{s: s, rules: ledger.DefaultRules(), tuning: dispatch.DefaultTuning(), shardTime: pick(w, 50*time.Millisecond, 300*time.Millisecond), forgetful: s.chance(0.3)}
	f.rules.Cache = ledger.Cache{} // so that all which may live in the store is read from there
	f.rules.FewestPages = s.fewestPages
	f.rules.TrustStreak = pick[int64](w, 2, f.rules.TrustStreak)
	f.batching = coordinator.Batching{AfterBytes: pick(w, 1, 1, 2000), LeastBytes: pick(w, 0, 0, 500)}
	f.busy, f.slots = pick(w, 0, 0, 0.5, 1), pick[uint32](w, 1, 1, 1, 4)
	for range 1 + s.rand.IntN(2) {
		f.gateways = append(f.gateways, newGateway(f))
	}
	f.load.f = f
	// Three honest owners make a quorum, and each dissent takes one more.
	const fewestAgents = 6
	for number := range fewestAgents + s.rand.IntN(4) {
		f.agents = append(f.agents, newAgent(f, number))
	}
	f.agents[0].lies = pick(w, 0, 0, 0.2, 1)
	f.agents[0].sleeper = f.agents[0].lies == 0 && s.chance(0.8)
	for number := range 1 + s.rand.IntN(3) {
		f.analysts = append(f.analysts, newAnalyst(f, number))
	}
	// Half of the time sealed jobs are archived at once, unless so little room would cost a screened one its votes.
	if len(f.agents)%2 == 0 && !slices.ContainsFunc(f.analysts, func(a *analyst) bool { return a.assurance == schema.Assurance_ASSURANCE_SCREENING }) {
		f.rules.RecheckBlocks = 1
	}
	s.every(pick(w, 200*time.Millisecond, 2*time.Second), f.strike)
	return f
}

func (f *fullPool) strike() {
	s := f.s
	if s.healed {
		return
	}
	switch a, g := pick(&s.world, f.agents...), pick(&s.world, f.gateways...); s.rand.IntN(5) {
	case 0:
		s.count("gateway killed")
		g.crash(s.outage())
	case 1:
		if len(g.links) > 0 {
			s.count("gateway's link broken")
			pick(&s.world, g.links...).close()
		}
	case 2:
		s.count("agent restarted")
		a.restart(s.outage())
	default:
		s.count("agent stalled")
		a.stalledUntil = s.now + s.outage()
	}
}

func (f *fullPool) unfinished() string {
	for _, a := range f.analysts {
		if !a.sawEnd {
			return fmt.Sprintf("%s waits for its job: %s", a.name, a.lastStatus)
		}
	}
	return ""
}

func (f *fullPool) verify(p *process) {
	l := p.core().Ledger()
	if jobs := len(l.Jobs()); jobs != len(f.analysts) {
		f.s.violate("promise 2: %s has %d jobs for %d submissions", p.name, jobs, len(f.analysts))
	}
	f.s.checkBlame(l)
	for _, a := range f.analysts {
		a.checkStored(p)
	}
}

// A coreApp runs a coordinator's core as its host would.
type coreApp struct {
	*coordinator.Core
	f *fullPool
	p *process
}

func (p *process) core() *coordinator.Core { return p.app.(*coreApp).Core }

func (p *process) date() time.Time { return time.Unix(1<<31, 0).Add(p.s.now + p.dateError) }

var signingKey = sync.OnceValue(func() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) })

func (f *fullPool) boot(p *process) app {
	s, began := f.s, f.s.now
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], s.rand.Uint64())
	core := coordinator.NewCore(coordinator.CoreConfig{
		Rules: f.rules, Tuning: f.tuning, SigningKey: signingKey(),
		Uptime: func() time.Duration { return s.now - began + p.uptimeJumps },
		Date:   p.date,
		Random: rand.NewChaCha8(seed), Logger: slog.New(slog.DiscardHandler),
		Objects: p.shelf, Inventory: p.shelf.inventory, Shelf: p.name, Batching: f.batching,
		OnDamage: func(err error) {
			if !s.flipped {
				s.violate("promise 2: %s lacks a value that was accepted: %v", p.name, err)
			}
		},
	})
	core.SetLog(weakLog{p.watch})
	p.after(s.outage(), p.shelf.keepUp)
	return &coreApp{core, f, p}
}

func (c *coreApp) Apply(index uint64, entry []byte, store replica.Writer) any {
	outcome := c.Core.Apply(index, entry, store)
	for _, a := range c.f.analysts {
		a.checkApplied(c.Ledger(), index)
	}
	if index > c.f.applied {
		c.f.applied = index
		c.f.s.checkObjects(c.Ledger(), index)
		for _, a := range c.f.analysts {
			a.noteOverturns(c.Ledger())
		}
	}
	c.checkEstimates()
	return outcome
}

func (c *coreApp) checkEstimates() {
	err := c.Ledger().CheckEstimates()
	if _, dispatcher, _ := c.Leader(); dispatcher != nil {
		err = cmp.Or(err, dispatcher.CheckEstimates())
	}
	if err != nil {
		c.f.s.violate("an estimate of %s has run away: %v", c.p.name, err)
	}
}

func (c *coreApp) tick() {
	c.Tick()
	c.checkEstimates()
	spent := time.Duration(c.f.busy * float64(c.p.tick))
	c.Spent(spent/4, spent-spent/4)
	for _, chore := range c.Chores() {
		c.runChore(chore)
	}
}

func (c *coreApp) ended(powerLoss bool) {
	// Without a farewell, only silence tells.
	var notice time.Duration
	if powerLoss {
		notice = c.f.s.outage()
	}
	for _, g := range c.f.gateways {
		for _, l := range g.links {
			if l.p == c.p {
				c.f.s.after(notice, l.close)
			}
		}
	}
}
