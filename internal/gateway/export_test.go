package gateway

import (
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
)

func (g *Gateway) SetValueMemory(bytes int64, patience time.Duration) {
	g.limits.valueBytes = newBudget(bytes, bytes/4, patience)
}

func (g *Gateway) SetRequests(most int) { g.limits.requests = most }

func (g *Gateway) SetStalls(read, write time.Duration) {
	g.limits.readStall, g.limits.writeStall = read, write
}

// DownloadsOf returns what counts a session's downloads, even after it has ended.
func (g *Gateway) DownloadsOf(id uint64) func() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.sessions[id]
	return func() int {
		g.mu.Lock()
		defer g.mu.Unlock()
		return s.downloads
	}
}

// ValueMemoryIsFree looks for a leaked reservation.
func (g *Gateway) ValueMemoryIsFree(bytes int64) bool { return g.limits.valueBytes.isFree(bytes) }

func (b *budget) isFree(bytes int64) bool {
	return canTake(b.slow, bytes/4) && canTake(b.open, bytes*3/4) && canTake(b.partial, bytes*3/4-b.largestFrame)
}

func canTake(from *semaphore.Weighted, bytes int64) bool {
	free := from.TryAcquire(bytes)
	if free {
		from.Release(bytes)
	}
	return free
}

// SetUpstream has answer stand in for the connection over which requests reach the leader.
func (g *Gateway) SetUpstream(answer http.RoundTripper) { g.upstream.RegisterProtocol("https", answer) }
