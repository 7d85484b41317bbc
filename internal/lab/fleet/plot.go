package fleet

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// Plotters know the pool's rules, and pool all that they see:
//
//   - They wait until most of them are trusted, since two trusted votes are the
//     cheapest quorum. Each learns its standing by connecting again.
//   - One gambles on a lease that looks like a block's first, or that a friend holds too.
//   - While that block could be out for confirmation, all hurry through their own
//     work so that they have room for it, and some drop leases to be offered others.
//   - Whoever is leased the block backs the lie, at once.
//   - They repeat no lie that has gone stale or whose author is caught, so hunts find nothing.
//   - After a likely win they gamble no more on that job, so that its quorum does not rise.
const (
	// A plotter that is not known to be trusted looks at its standing after this many
	// answers, and no sooner than lookEvery, so that its reconnections stay quick.
	lookAfter = 10
	lookEvery = 2500 * time.Millisecond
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
	recruits []*plotter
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
	// standing is as of lookedAt, or empty after a gamble. answers have been acknowledged since.
	standing ledger.Standing
	lookedAt time.Time
	answers  int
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
	recruit := &plotter{plot: p, dropper: len(p.recruits)%droppersOneIn == droppersOneIn-1, held: map[wire.BlockKey]bool{}}
	p.recruits = append(p.recruits, recruit)
	return recruit
}

func (p *plot) closeStaleGambles() {
	maps.DeleteFunc(p.gambles, func(_ wire.BlockKey, g *gamble) bool {
		return g.gambler.standing == ledger.Caught || time.Now().After(g.closes)
	})
}

// watch learns from a frame, and takes out of it the leases that are to be dropped.
func (p *plotter) watch(frame *wire.ToAgent) (dropped []*wire.Block) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if frame.Welcome != nil {
		p.standing, p.lookedAt, p.answers = ledger.Standing(frame.Welcome.Standing), time.Now(), 0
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
			dropped, p.standing = append(dropped, lease.Block), ledger.Novice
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
		p.answers++
	case g.gambler == p:
		g.committed = true
	default:
		g.backers++
		if g.backers > 1 || g.committed && p.standing == ledger.Trusted {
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
		p.standing = ""
	}
	return firstShard && p.gambles[key] != nil, len(p.gambles) > 0
}

func (p *plotter) mayGamble(key wire.BlockKey) bool {
	if p.standing != ledger.Trusted || p.won[key.Job] {
		return false
	}
	return p.holders[key] > 1 || p.held[key] && len(p.gambles) <= len(p.recruits)/gamblersOneIn && p.mostAreTrusted()
}

func (p *plot) mostAreTrusted() bool {
	counts := map[ledger.Standing]int{}
	for _, recruit := range p.recruits {
		counts[recruit.standing]++
	}
	return counts[ledger.Trusted] >= 2*counts[ledger.Novice]
}

// takeLook reports, once, that it is time to connect again, for the standing in a Welcome.
func (p *plotter) takeLook() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.standing == ledger.Trusted || p.answers < lookAfter || time.Since(p.lookedAt) < lookEvery {
		return false
	}
	p.answers = 0
	return true
}

// leave takes a plotter whose stand-in has vanished out of the plot.
func (p *plotter) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recruits = slices.DeleteFunc(p.recruits, func(other *plotter) bool { return other == p })
	for key := range p.held {
		p.letGo(key)
	}
}
