package gateway

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A link can outlive the way to its coordinator. It is an old connection, and in a quiet pool it carries only small
// packets, while a request may need a new connection and large ones. So after a request has gone wrong, the gateway
// tries both. If that fails only with this coordinator, it ends the link, and cannot make another until the fault is
// mended. A leader that has no links left gives way to one that has.

const (
	// A leader that is only busy passes one of so many trials. Ending its link would cost it a report of every agent.
	trials, trialPatience = 2, 8 * time.Second
	// trialPause bounds the cost of clients that keep hanging up.
	trialPause = 5 * time.Second
)

// padding fills several packets each way, even on a network with jumbo frames.
func padding() http.Header {
	return http.Header{wire.PaddingHeader: {strings.Repeat("x", 12<<10)}}
}

// doubt does not block.
func (g *Gateway) doubt(l *link) {
	if !l.onTrial.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer l.onTrial.Store(false)
		var err error
		for range trials {
			if err = g.try(l); err == nil {
				break
			}
		}
		if err != nil && g.reachesAnother(l) {
			l.close(fmt.Errorf("requests to it fail, though those to another coordinator do not: %w", err))
		}
		wait.For(l.ctx, trialPause)
	}()
}

// try takes any answer. It asks for no upgrade, so it makes no link.
func (g *Gateway) try(l *link) error {
	ctx, stop := context.WithTimeout(l.ctx, trialPatience)
	defer stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+l.address+wire.LinkPath, nil)
	if err != nil {
		return err
	}
	request.Header = padding()
	afresh := newUpstream(g.config.Identity.DialTLS())
	afresh.DisableKeepAlives = true
	response, err := afresh.RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (g *Gateway) reachesAnother(than *link) bool {
	g.mu.Lock()
	links := slices.Collect(maps.Values(g.links))
	g.mu.Unlock()
	return slices.ContainsFunc(links, func(l *link) bool { return l != than && g.try(l) == nil })
}
