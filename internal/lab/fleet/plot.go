package fleet

import (
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/plot"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Stand-in plotters play the tactics of package plot, on what real agents could find out. Each learns its
// standing by connecting again. A lease looks like a first vote if none of them has seen a later block near it.
const (
	// A plotter that is not known to be trusted looks at its standing after this many
	// answers, and no sooner than lookEvery, so that its reconnections stay quick.
	lookAfter = 10
	lookEvery = 2500 * time.Millisecond
	// Blocks are near each other if they differ only in the last nearBits of their starts.
	nearBits = 10
	// So few gambles are open at once that a win leaves most plotters unburnt.
	openGambles = 4
)

// conspiracy is what all plotters know.
type conspiracy struct {
	mu       sync.Mutex
	plot     *plot.Plot
	seen     map[uint64]bool      // jobs
	frontier map[[2]uint64]uint64 // the highest start seen, by job and neighbourhood
	recruits int
}

// plotter is one of them. The conspiracy's lock guards it.
type plotter struct {
	*conspiracy
	number int
	// standing is as of lookedAt, or empty after a gamble. answers have been acknowledged since.
	standing ledger.Standing
	lookedAt time.Time
	answers  int
	// first has the leases that it holds which looked like their blocks' first.
	first map[plot.Block]bool
}

func newConspiracy() *conspiracy {
	return &conspiracy{plot: plot.New(plot.Tactics{Open: openGambles, Drop: true}, 0), seen: map[uint64]bool{}, frontier: map[[2]uint64]uint64{}}
}

func (c *conspiracy) recruit() *plotter {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recruits++
	return &plotter{conspiracy: c, number: c.recruits, first: map[plot.Block]bool{}}
}

// MayGamble implements [plot.Plotter].
func (p *plotter) MayGamble() bool { return p.standing == ledger.Trusted }

// Caught implements [plot.Plotter].
func (p *plotter) Caught() bool { return p.standing == ledger.Caught }

func blockOf(key wire.BlockKey) plot.Block {
	return plot.Block{Job: key.Job, Span: reduce.Block{Start: key.Start, Level: uint8(key.Level)}}
}

// watch learns from a frame, and takes out of it the leases that are to be dropped.
func (p *plotter) watch(frame *wire.ToAgent) (dropped []*wire.Block) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if frame.Welcome != nil {
		p.standing, p.lookedAt, p.answers = ledger.Standing(frame.Welcome.Standing), time.Now(), 0
	}
	p.answers += len(frame.Acks)
	frame.Leases = slices.DeleteFunc(frame.Leases, func(lease *wire.Lease) bool {
		block := blockOf(lease.Block.Key())
		if !p.seen[block.Job] {
			p.seen[block.Job] = true
			p.plot.Attack(block.Job)
		}
		if p.plot.Drops(p.number, block) {
			dropped = append(dropped, lease.Block)
			return true
		}
		near := [2]uint64{block.Job, block.Span.Start >> nearBits}
		if block.Span.Start >= p.frontier[near] {
			p.first[block], p.frontier[near] = true, block.Span.End()
		}
		return false
	})
	return dropped
}

// lies decides on a block, at its first shard.
func (p *plotter) lies(key wire.BlockKey) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	block := blockOf(key)
	defer delete(p.first, block)
	move := p.plot.Play(0, p, plot.Lease{Block: block, First: p.first[block]})
	if move != plot.Honest {
		p.standing = ""
	}
	return move != plot.Honest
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
