package compute

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
)

// sameness watches for a kernel that ignores its seed. It costs nothing once two shards have differed.
type sameness struct {
	differed atomic.Bool
	mu       sync.Mutex
	first    [][]byte
	shards   int
}

func (s *sameness) note(outputs [][]byte) {
	if s.differed.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shards++; s.shards == 1 {
		for _, output := range outputs {
			s.first = append(s.first, bytes.Clone(output))
		}
	} else if !slices.EqualFunc(s.first, outputs, bytes.Equal) {
		s.differed.Store(true)
	}
}

// AllSame reports whether several shards have run in blocks, and all wrote the same bytes.
func (r *Runner) AllSame() bool {
	r.sameness.mu.Lock()
	defer r.sameness.mu.Unlock()
	return r.sameness.shards > 1 && !r.sameness.differed.Load()
}
