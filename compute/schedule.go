package compute

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// pieceTime is long enough to hide the cost of handing a piece over and
	// folding it, and short enough that progress is smooth.
	pieceTime = 200 * time.Millisecond
	// pieceBytes keeps a concat, which grows with its piece, from filling memory on every core.
	pieceBytes = 8 << 20
	// piecesPerCore makes pieces shrink toward the end, so that all cores finish together.
	piecesPerCore = 8
	// maxWaitingBytes bounds finished pieces that wait for a slower one before them.
	// A larger machine gets waitingBytesPerCore, or shards that write maps and differ in length would idle half of its cores.
	maxWaitingBytes, waitingBytesPerCore = 128 << 20, 32 << 20
)

// A schedule cuts blocks into pieces as it goes, runs them in order on all
// cores, and folds them in order. The cut follows the clock; the values cannot.
type schedule struct {
	c        *contract.Contract
	cores    int
	progress func(shards uint64)
	addShard func(ctx context.Context, folder *reduce.Folder, pieceEnd uint64) error

	mu           sync.Mutex
	changed      sync.Cond
	uncut        []reduce.Block // blocks that are not yet wholly handed out
	offset       uint64         // shards handed out of uncut[0]
	left         uint64         // shards not yet handed out
	queue        []*piece       // handed out and not yet folded, in order
	ran          uint64
	waitingBytes int
	stopped      bool
}

type piece struct {
	reduce.Block
	finished bool
	value    *reduce.Value
	err      error
}

func (s *schedule) run(ctx context.Context, blocks []reduce.Block, done func(int, *reduce.Value) error) error {
	for _, block := range blocks {
		if err := block.Validate(s.c); err != nil {
			return err
		}
		s.left += block.Size()
	}
	s.uncut, s.changed.L = blocks, &s.mu

	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer s.stop()
	defer cancel()
	for range min(uint64(s.cores), s.left) {
		workers.Go(func() { s.work(ctx) })
	}

	folder := reduce.NewFolder(s.c, 0)
	for i, block := range blocks {
		value, err := s.collect(folder, block)
		if err == nil {
			err = done(i, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *schedule) collect(folder *reduce.Folder, block reduce.Block) (*reduce.Value, error) {
	for folder.Reset(block.Start); folder.Next() < block.End(); {
		p := s.awaitOldest()
		if p.err != nil || p.Block == block {
			return p.value, p.err
		}
		if err := folder.Add(p.Block, p.value); err != nil {
			return nil, err
		}
	}
	return folder.Value()
}

func (s *schedule) work(ctx context.Context) {
	folder := reduce.NewFolder(s.c, 0)
	level := uint8(0)
	for p := s.take(level); p != nil; p = s.take(level) {
		began := time.Now()
		p.value, p.err = s.runPiece(ctx, folder, p.Block)
		if p.err == nil {
			level = nextLevel(level, p, time.Since(began))
		}
		s.finish(p)
	}
}

// nextLevel returns the size of piece for a core to ask for, given what it last asked for and ran.
func nextLevel(asked uint8, last *piece, took time.Duration) uint8 {
	load := max(float64(took)/float64(pieceTime), float64(last.value.MemoryBytes())/pieceBytes)
	switch {
	case load < 0.5:
		return max(asked, last.Level+1)
	case load > 1:
		return last.Level - min(last.Level, uint8(bits.Len64(uint64(load))))
	}
	return last.Level
}

func (s *schedule) runPiece(ctx context.Context, folder *reduce.Folder, block reduce.Block) (*reduce.Value, error) {
	for folder.Reset(block.Start); folder.Next() < block.End(); {
		if err := s.addShard(ctx, folder, block.End()); err != nil {
			return nil, err
		}
	}
	return folder.Value()
}

// take returns the next piece, or nil if there will be none.
func (s *schedule) take(maxLevel uint8) *piece {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.waitingBytes > max(maxWaitingBytes, s.cores*waitingBytesPerCore) && !s.stopped {
		s.changed.Wait()
	}
	if s.stopped || s.left == 0 {
		return nil
	}
	block := s.uncut[0]
	fairLevel := uint8(bits.Len64(s.left/uint64(s.cores*piecesPerCore)|1) - 1)
	p := &piece{Block: reduce.Largest(block.Start+s.offset, block.End(), min(maxLevel, fairLevel))}
	s.queue, s.left, s.offset = append(s.queue, p), s.left-p.Size(), s.offset+p.Size()
	if s.offset == block.Size() {
		s.uncut, s.offset = s.uncut[1:], 0
	}
	return p
}

func (s *schedule) finish(p *piece) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.changed.Broadcast()
	p.finished = true
	if p.err != nil {
		// Every earlier piece is already handed out, and no later one matters.
		s.stopped = true
		return
	}
	s.waitingBytes += p.value.MemoryBytes()
	s.ran += p.Size()
	if s.progress != nil {
		s.progress(s.ran)
	}
}

func (s *schedule) awaitOldest() *piece {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.queue) == 0 || !s.queue[0].finished {
		s.changed.Wait()
	}
	p := s.queue[0]
	s.queue[0], s.queue = nil, s.queue[1:]
	if p.err == nil {
		s.waitingBytes -= p.value.MemoryBytes()
		s.changed.Broadcast()
	}
	return p
}

func (s *schedule) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopped = true
	s.changed.Broadcast()
}
