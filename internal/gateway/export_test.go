package gateway

import (
	"net/http"
	"time"
)

func (g *Gateway) SetLongHellos(most int, patience time.Duration) {
	g.limits.longHellos, g.limits.longHelloTime = most, patience-leastLag
}

func (g *Gateway) LongHellos() int {
	g.longHellos.mu.Lock()
	defer g.longHellos.mu.Unlock()
	return len(g.longHellos.taken)
}

func (g *Gateway) SetRequests(most int) { g.limits.requests = most }

func (g *Gateway) SetRollCallWindow(replies int) { g.limits.rollCallWindow = replies }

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

// SetUpstream has answer stand in for the connection over which requests reach the leader.
func (g *Gateway) SetUpstream(answer http.RoundTripper) { g.upstream.RegisterProtocol("https", answer) }

func (g *Gateway) ConfirmLeader() { g.confirmLeader() }

func (g *Gateway) KnownCoordinators() []string { return g.pool.Addresses() }

func (g *Gateway) HasSession(id uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.sessions[id] != nil
}
