package gateway

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/timeline"
)

const (
	maxPermitBytes = 256
	// foundingPatience refuses before a client gives up on the gateway.
	foundingPatience = time.Second
)

// serveFounding passes an operator's permit on to the coordinators, unless the gateway knows that the pool exists.
func (g *Gateway) serveFounding(w http.ResponseWriter, r *http.Request) {
	permit, err := io.ReadAll(io.LimitReader(r.Body, maxPermitBytes))
	if err != nil || g.pool.Memory().Epoch != 0 {
		return
	}
	g.mu.Lock()
	links := slices.SortedFunc(maps.Values(g.links), func(a, b *link) int { return strings.Compare(a.name, b.name) })
	g.mu.Unlock()
	ctx, stop := context.WithTimeout(r.Context(), foundingPatience)
	defer stop()
	status, why := http.StatusServiceUnavailable, g.whyNoLeader()
	for _, l := range slices.Backward(links) { // so that the first has the last word
		err := g.toKeepers.Send(ctx, http.MethodPost, l.address+timeline.FoundPath, permit, nil)
		if err == nil {
			return
		}
		if refusal, ok := errors.AsType[peer.Refusal](err); ok {
			status, why = refusal.Status, "the pool has yet to be founded. "+l.name+" says: "+refusal.Reason
		}
	}
	writeRefusal(w, status, refusal{Reason: why})
}
