package fleetsim

import (
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Tactics are the choices that plotters make. Whatever they choose, they share
// all that they see, and know more than real ones could: whether a lease is a
// first vote, how far the job has come, and their own standing.
//
// They stay honest until they are trusted. Then one lies on a first vote, any
// friend who is leased that block backs it at once, and all lie low if one does.
type Tactics struct {
	Name string
	// Their machines are Speed times as fast as others, and have Slots slots each.
	Speed float64
	Slots int
	// They gamble once From of a job's shards have been leased: at least Gap shard
	// times apart, and with at most Open gambles undecided, so that the rest can back one.
	From, Gap float64
	Open      int
	// A gamble is answered after Linger times an honest machine's time. It sets what the
	// pool expects of the confirmer, who is replaced if it seems late.
	Linger float64
	// Dodge has a gambler whom nobody backs get itself caught on another block first.
	Dodge bool
	// Drop has some give back their leases, and Reconnect has all reconnect, while a gamble is open.
	Drop, Reconnect bool
	// Gambles, if set, says which of them may gamble. The others only back them.
	Gambles func(fleet.Seat) bool
}

type blockID struct {
	job  uint64
	span reduce.Block
}

type gamble struct {
	gambler *machine
	backer  *machine
}

// plot is what all plotters know.
type plot struct {
	Tactics
	sim     *Sim
	gambles map[blockID]*gamble
	// The job under attack, and its gambles in order.
	job  uint64
	made []*gamble
	next time.Duration // no gamble comes sooner
}

const (
	plotTwist twist = 1
	// One plotter in droppersOneIn fishes by giving leases back.
	droppersOneIn = 4
)

func (p *plot) caught(m *machine) bool {
	return p.sim.leader != nil && len(p.sim.Ledger().Worker(m.id).Verdicts()) > 0
}

func (p *plot) trusted(m *machine) bool {
	return p.sim.leader == nil || p.sim.Ledger().Standing(p.sim.Ledger().Worker(m.id)) == ledger.Trusted
}

// play decides on a block at its first shard, and returns how long each shard takes.
func (p *plot) play(r *run, takes time.Duration) time.Duration {
	m, id := r.machine, blockID{r.Job, r.Span}
	if r.Job > p.job {
		p.job, p.made = r.Job, nil
	}
	switch g := p.gambles[id]; {
	case r.next != r.Span.Start:
	case g != nil && !p.caught(g.gambler):
		if r.twist = plotTwist; !r.first && m != g.gambler {
			g.backer = m
		}
	case r.first && p.mayGamble(m):
		r.twist = plotTwist
		p.gamble(m, id)
		return scale(takes, p.Linger*m.Speed*float64(r.Span.Size()))
	case !r.first && p.Dodge && p.hasLost(m):
		r.twist = plotTwist + twist(m.id)
	}
	if r.twist != 0 {
		return 0
	}
	return takes
}

func (p *plot) mayGamble(m *machine) bool {
	j := p.sim.job(p.job)
	if p.sim.now < p.next || float64(j.frontier) < p.From*float64(j.Shards) {
		return false
	}
	if p.Gambles != nil && !p.Gambles(m.Seat) {
		return false
	}
	open := 0
	for _, g := range p.made {
		switch {
		case g.gambler == m || g.backer == m:
			return false
		case p.caught(g.gambler):
		case g.backer != nil && !p.caught(g.backer):
			return false
		default:
			open++
		}
	}
	return open < p.Open && p.trusted(m)
}

func (p *plot) gamble(m *machine, id blockID) {
	g := &gamble{gambler: m}
	p.gambles[id], p.made = g, append(p.made, g)
	p.next = p.sim.now + scale(p.sim.config.Fleet.ShardTime.Duration, p.Gap)
	if p.Reconnect {
		for number := range p.sim.seats {
			if seat := &p.sim.seats[number]; seat.plots() && seat.occupant != nil && seat.occupant != m && seat.occupant.attached {
				p.sim.After(0, func() { p.sim.Suffer(number, Reconnect, 0) })
			}
		}
	}
}

// hasLost reports whether a machine has made a gamble that nobody backs.
func (p *plot) hasLost(m *machine) bool {
	for _, g := range p.made {
		if g.gambler == m {
			return g.backer == nil && !p.caught(m)
		}
	}
	return false
}

// drops reports whether a plotter gives a lease back, in the hope of a friend's block.
func (p *plot) drops(m *machine, lease dispatch.Lease) bool {
	return p.Drop && m.id%droppersOneIn == 0 && p.gambles[blockID{lease.Job, lease.Span}] == nil &&
		len(p.made) > 0 && p.hasLost(p.made[len(p.made)-1].gambler)
}
