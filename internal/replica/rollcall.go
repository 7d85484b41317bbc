package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// freshHellos is two, since the first may have been on its way when its sender died.
	freshHellos = 2
	// rollCallPatience is several times what they take.
	rollCallPatience = time.Second
)

// RollCall is [Host.Status], but a member counts as reachable only if it has spoken since the call.
// Otherwise one that has just died passes for up, and an operator who believes that may stop a second.
func (h *Host) RollCall(ctx context.Context) Status {
	ctx, cancel := context.WithTimeout(ctx, rollCallPatience)
	defer cancel()
	for before := h.node.countHellos(); ; {
		now := h.node.countHellos()
		status := h.Status()
		quiet := func(m Member) bool {
			return m.Reachable && m.Name != status.Name && now[m.Name] < before[m.Name]+freshHellos
		}
		if slices.ContainsFunc(status.Members, quiet) && wait.For(ctx, TickInterval) {
			continue
		}
		for i, m := range status.Members {
			status.Members[i].Reachable = m.Reachable && !quiet(m)
		}
		return status
	}
}

func (n *Node) countHellos() map[string]uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	counts := map[string]uint64{}
	for _, p := range n.peers {
		counts[p.name] = p.hellos
	}
	return counts
}
