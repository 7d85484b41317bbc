package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// otherClocks returns those that the replicas' greetings do not tell of.
func (s *server) otherClocks(ctx context.Context) map[string]replica.ClockReading {
	if s.Clocks == nil {
		return nil
	}
	status := s.node.Replica().Status()
	return s.Clocks(ctx, slices.DeleteFunc(slices.Clone(status.Members), func(m replica.Member) bool { return m.Reachable || m.Name == status.Name }))
}

// checkClocks takes what the leader's own clock says, and the pool's date.
func checkClocks(status replica.Status, others map[string]replica.ClockReading, own, date time.Time) client.Finding {
	clocks := map[string]replica.ClockReading{}
	maps.Copy(clocks, others)
	for _, m := range status.Members {
		if m.Reachable && !m.Clock.Said.IsZero() {
			clocks[m.Name] = m.Clock
		}
	}
	clocks[status.Name] = replica.ClockReading{Said: own, HeardAt: own}
	var wrong []string
	for _, name := range slices.Sorted(maps.Keys(clocks)) {
		said := clocks[name].At(own)
		switch off := said.Round(0).Sub(date).Round(time.Second); {
		case off > coordinator.ClockTolerance:
			wrong = append(wrong, fmt.Sprintf("the clock of %s is %v ahead", name, off))
		case off < -coordinator.ClockTolerance:
			wrong = append(wrong, fmt.Sprintf("the clock of %s is %v behind", name, -off))
		}
	}
	if len(wrong) > 0 {
		return finding(client.Warning, "clocks", "%s: set it right. The pool takes the date to be %s", strings.Join(wrong, ", and "), date.UTC().Format(time.RFC3339))
	}
	return finding(client.Fine, "clocks", "the nodes agree on the date")
}
