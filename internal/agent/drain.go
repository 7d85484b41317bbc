package agent

import (
	"context"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

const drainPoll = 50 * time.Millisecond

// Drain starts no more blocks, ever. It returns once those that have
// started are answered, so that stopping loses no work, or when ctx ends.
func (a *Agent) Drain(ctx context.Context) {
	a.mu.Lock()
	a.draining = true
	for _, l := range a.unfinished {
		l.withheld = l.results == nil
	}
	a.mu.Unlock()
	for a.hasStartedBlocks() {
		if !wait.For(ctx, drainPoll) {
			return
		}
	}
}

func (a *Agent) hasStartedBlocks() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.ContainsFunc(a.unfinished, func(l *lease) bool { return !l.withheld })
}
