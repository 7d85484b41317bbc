package poolsim

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
)

// A Summary is how many seeds went.
type Summary struct {
	Seeds            uint64         `json:"seeds"`
	SimulatedSeconds float64        `json:"simulated_seconds"`
	Events           uint64         `json:"events"`
	Counts           map[string]int `json:"counts"`
	Violations       []*Violation   `json:"violations"`
}

// maxViolations ends a sweep early: more would only repeat the same bug.
const maxViolations = 10

// Sweep runs count seeds from first, on all cores, and tells progress how many are done.
func Sweep(ctx context.Context, first, count uint64, options Options, progress func(done uint64)) Summary {
	summary := Summary{Counts: map[string]int{}, Violations: []*Violation{}}
	var mu sync.Mutex
	var started uint64
	take := func() (seed uint64, ok bool) {
		mu.Lock()
		defer mu.Unlock()
		started++
		return first + started - 1, started <= count && len(summary.Violations) < maxViolations && ctx.Err() == nil
	}
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed, ok := take(); ok; seed, ok = take() {
				result := Run(seed, options)
				mu.Lock()
				summary.add(result)
				progress(summary.Seeds)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(summary.Violations, func(a, b *Violation) int { return cmp.Compare(a.Seed, b.Seed) })
	return summary
}

func (s *Summary) add(r Result) {
	s.Seeds++
	s.SimulatedSeconds += r.Simulated.Seconds()
	s.Events += r.Events
	for what, count := range r.Counts {
		s.Counts[what] += count
	}
	if r.Violation != nil {
		s.Violations = append(s.Violations, r.Violation)
	}
}
