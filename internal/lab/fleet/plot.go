package fleet

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// Plotters know the pool's rules, and pool all that they see:
//
//   - They earn trust first, since two trusted votes are the cheapest quorum.
//   - One gambles on a lease that looks like a block's first, or that a friend holds too.
//   - While that block could be out for confirmation, all hurry through their own
//     work so that they have room for it, and some drop leases to be offered others.
//   - Whoever is leased the block backs the lie, at once.
//   - They repeat no lie that has gone stale or whose author is caught, so hunts find nothing.
//   - After a likely win they gamble no more on that job, so that its quorum does not rise.
const (
	// earnedAfter acknowledged answers, a plotter takes itself to be trusted. Some await confirmation.
	earnedAfter = 14
	// One plotter in gamblersOneIn may have a gamble open, so that a win leaves most unburnt.
	gamblersOneIn = 8
	// One in droppersOneIn fishes by dropping leases, which costs it its standing.
	droppersOneIn = 5
	// A gamble is open for this many times its block's usual time, and at least shortestGamble.
	gambleLength   = 8
	shortestGamble = time.Second
)

// plot is what all plotters know.
type plot struct {
	shardTime time.Duration

	mu       sync.Mutex
	recruits int
	gambles  map[wire.BlockKey]*gamble
	holders  map[wire.BlockKey]int // plotters that hold a lease on the block
	frontier map[uint64]uint64     // for each job, the highest start seen: fresh blocks lie past it
	won      map[uint64]bool       // jobs
}

type gamble struct {
	gambler   *plotter
	closes    time.Time
	committed bool // the first vote is acknowledged, so later leases can confirm it
	backers   int
}

// plotter is one of them. The plot's lock guards it.
type plotter struct {
	*plot
	dropper bool
	caught  bool
	earned  int
	// held says of each lease whether it looked like its block's first.
	held map[wire.BlockKey]bool
}

func newPlot(profile Profile) *plot {
	return &plot{
		shardTime: profile.ShardTime.Duration,
		gambles:   map[wire.BlockKey]*gamble{},
		holders:   map[wire.BlockKey]int{},
		frontier:  map[uint64]uint64{},
		won:       map[uint64]bool{},
	}
}

func (p *plot) recruit() *plotter {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recruits++
	return &plotter{plot: p, dropper: p.recruits%droppersOneIn == 0, held: map[wire.BlockKey]bool{}}
}

func (p *plot) closeStaleGambles() {
	maps.DeleteFunc(p.gambles, func(_ wire.BlockKey, g *gamble) bool { return g.gambler.caught || time.Now().After(g.closes) })
}

// watch learns from a frame, and takes out of it the leases that are to be dropped.
func (p *plotter) watch(frame *wire.ToAgent) (dropped []*wire.Block) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if frame.Welcome != nil {
		standing := pool.Standing(frame.Welcome.Standing)
		if p.caught = standing == pool.Caught; standing == pool.Trusted {
			p.earned = max(p.earned, earnedAfter)
		}
	}
	p.closeStaleGambles()
	for _, ack := range frame.Acks {
		if key := ack.Block.Key(); ack.Outcome == wire.Ack_OUTCOME_DONE {
			p.noteVote(key)
			p.letGo(key)
		}
	}
	for _, block := range frame.Cancelled {
		p.letGo(block.Key())
	}
	frame.Leases = slices.DeleteFunc(frame.Leases, func(lease *wire.Lease) bool {
		key := lease.Block.Key()
		if p.dropper && p.gambles[key] == nil && p.awaitsConfirmer() {
			dropped, p.earned = append(dropped, lease.Block), min(p.earned, earnedAfter)-1
			return true
		}
		p.hold(key, !lease.Urgent)
		return false
	})
	return dropped
}

func (p *plot) awaitsConfirmer() bool {
	for _, g := range p.gambles {
		if g.committed && g.backers == 0 {
			return true
		}
	}
	return false
}

func (p *plotter) hold(key wire.BlockKey, calm bool) {
	if _, holds := p.held[key]; !holds {
		p.holders[key]++
		p.held[key] = calm && key.Start >= p.frontier[key.Job]
		p.frontier[key.Job] = max(p.frontier[key.Job], key.Start)
	}
}

func (p *plotter) letGo(key wire.BlockKey) {
	if _, holds := p.held[key]; !holds {
		return
	}
	delete(p.held, key)
	if p.holders[key]--; p.holders[key] == 0 {
		delete(p.holders, key)
	}
}

func (p *plotter) noteVote(key wire.BlockKey) {
	switch g := p.gambles[key]; {
	case g == nil:
		p.earned++
	case g.gambler == p:
		g.committed = true
	default:
		g.backers++
		if g.backers > 1 || g.committed && p.earned >= earnedAfter {
			p.won[key.Job] = true
		}
	}
}

// play decides on one shard of a block. A lie is told in the block's first shard.
func (p *plotter) play(key wire.BlockKey, firstShard bool) (lie, hurry bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closeStaleGambles()
	if firstShard && p.gambles[key] == nil && p.mayGamble(key) {
		length := max(gambleLength*p.shardTime<<key.Level, shortestGamble)
		p.gambles[key] = &gamble{gambler: p, closes: time.Now().Add(length)}
		p.earned = -earnedAfter // it is most likely burnt, and has a probation to serve
	}
	return firstShard && p.gambles[key] != nil, len(p.gambles) > 0
}

func (p *plotter) mayGamble(key wire.BlockKey) bool {
	if p.caught || p.earned < earnedAfter || p.won[key.Job] {
		return false
	}
	return p.holders[key] > 1 || p.held[key] && len(p.gambles) <= p.recruits/gamblersOneIn
}
