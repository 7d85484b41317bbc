package sandbox

import (
	"context"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/sandbox/internal/engine"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasi"
)

// IsTrap reports whether a [Failure]'s reason is one that [Trace] can place.
func IsTrap(reason string) bool { return strings.HasPrefix(reason, "trapped") }

// Trace runs a shard that has trapped once more, to name the calls that were under way, innermost first. Each has its
// line if the kernel was built with debugging data. There are none if ctx ends first, or if the shard does not trap for that reason again.
//
// It is only advice, and no part of any answer. The kernel runs as it was submitted, and wazero
// is its only guard, so this is for a user's own kernel.
func Trace(ctx context.Context, c *contract.Contract, submitted []byte, set *inputs.Set, shard uint64, reason string) []string {
	const mostCalls = 8
	found := make(chan []string, 1)
	go func() { // since nothing stops the compiler
		reader := shardReader{Reader: set.NewReader(), watched: new(watched), ctx: ctx}
		defer reader.finish()
		system := wasi.New(c, wasi.NewIn(c, set), reader.read)
		system.OpenKept = reader.open
		system.Start(shard)
		defer system.Finish()
		trap, calls := engine.Trace(ctx, submitted, system, uint32(c.MemoryBytes/contract.PageBytes))
		if !strings.HasPrefix(reason, string(trap)) {
			calls = nil
		}
		found <- calls[:min(len(calls), mostCalls)]
	}()
	select {
	case calls := <-found:
		return calls
	case <-ctx.Done():
		return nil
	}
}
