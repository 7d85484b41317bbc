// Package plot holds the tactics of workers who conspire to get a wrong answer sealed. The
// fleet simulator and real stand-in fleets both play them, and differ only in what plotters know.
//
// Plotters share all that they see, and stay honest until they are trusted. Then one
// gambles: it lies on a first vote. Any friend who is leased that block backs the lie
// at once, and once one has, all lie low for the rest of the job.
package plot

import (
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/reduce"
)

// Tactics are the choices that plotters make.
type Tactics struct {
	// They gamble once From of a job's shards have been leased: at least Gap shard
	// times apart, and with at most Open gambles undecided, so that the rest can back one.
	From, Gap float64
	Open      int
	// Dodge has a gambler whom nobody backs get itself caught on another block first.
	Dodge bool
	// Drop has some give back their leases while a gamble is open, in the hope of being offered its block.
	Drop bool
}

// A Plotter is one worker, as far as its friends can tell.
type Plotter interface {
	// MayGamble reports whether it is trusted, and not one who only backs others.
	MayGamble() bool
	Caught() bool
}

// A Block is one of a job's.
type Block struct {
	Job  uint64
	Span reduce.Block
}

// A Lease is a block, with what plotters know or guess of it.
type Lease struct {
	Block
	// First says that nobody had answered it when it was leased.
	First bool
	// Progress is the share of its job that has been leased.
	Progress float64
}

// A Move is what a plotter does with a lease.
type Move int

// The moves. Gamble and Back give the same wrong answer, and Dodge one of the plotter's own.
const (
	Honest Move = iota
	Gamble
	Back
	Dodge
)

// One plotter in droppersOneIn fishes by giving leases back.
const droppersOneIn = 4

type gamble struct{ gambler, backer Plotter }

// A Plot is what all plotters know. It is not safe for concurrent use.
type Plot struct {
	tactics   Tactics
	shardTime time.Duration
	gambles   map[Block]*gamble
	// The job under attack, and its gambles in order.
	job  uint64
	made []*gamble
	next time.Duration // no gamble comes sooner
}

// New returns a plot that has made no gamble.
func New(tactics Tactics, shardTime time.Duration) *Plot {
	return &Plot{tactics: tactics, shardTime: shardTime, gambles: map[Block]*gamble{}}
}

// Attack makes a job the one that they gamble on.
func (p *Plot) Attack(job uint64) { p.job, p.made = job, nil }

// Gambler returns who has gambled on a block, or nil.
func (p *Plot) Gambler(block Block) Plotter {
	if g := p.gambles[block]; g != nil {
		return g.gambler
	}
	return nil
}

// Play decides on a lease, as its first shard starts.
func (p *Plot) Play(now time.Duration, who Plotter, lease Lease) Move {
	switch g := p.gambles[lease.Block]; {
	case g != nil && !g.gambler.Caught():
		if !lease.First && who != g.gambler {
			g.backer = who
		}
		return Back
	case lease.First && lease.Job == p.job && now >= p.next && lease.Progress >= p.tactics.From && p.mayGamble(who):
		g = &gamble{gambler: who}
		p.gambles[lease.Block], p.made = g, append(p.made, g)
		p.next = now + time.Duration(p.tactics.Gap*float64(p.shardTime))
		return Gamble
	case !lease.First && p.tactics.Dodge && p.isUnbacked(who):
		return Dodge
	}
	return Honest
}

func (p *Plot) mayGamble(who Plotter) bool {
	open := 0
	for _, g := range p.made {
		switch {
		case g.gambler == who || g.backer == who:
			return false
		case g.gambler.Caught():
		case g.backer != nil && !g.backer.Caught():
			return false
		default:
			open++
		}
	}
	return open < p.tactics.Open && who.MayGamble()
}

// isUnbacked reports whether a plotter has made a gamble that nobody backs, and has yet to be caught.
func (p *Plot) isUnbacked(who Plotter) bool {
	at := slices.IndexFunc(p.made, func(g *gamble) bool { return g.gambler == who })
	return at >= 0 && p.made[at].backer == nil && !who.Caught()
}

// Drops reports whether the plotter with a number gives a lease back.
func (p *Plot) Drops(number int, block Block) bool {
	return p.tactics.Drop && number%droppersOneIn == 0 && p.gambles[block] == nil &&
		len(p.made) > 0 && p.isUnbacked(p.made[len(p.made)-1].gambler)
}
