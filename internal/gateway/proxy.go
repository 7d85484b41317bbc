package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/race"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// PublicHeader marks each request that a gateway passes on for someone else.
	// A coordinator must give it to the API whatever its path: it arrives under
	// the gateway's certificate, and must not get the gateway's rights.
	PublicHeader = "Tidepool-Public"
	// ForwardedHeader is "no" on a refusal if the request surely reached no coordinator.
	ForwardedHeader = "Tidepool-Forwarded"
)

const (
	// leaderPatience outlasts an election, and refuses before a client gives up on the gateway.
	leaderPatience = 1500 * time.Millisecond
	// After longestFailOver with no leader, no request waits. Behind a load balancer, its caller needs that time to come upon another gateway.
	longestFailOver = 5 * time.Second
	// quietPoll is how often a waiting request looks at its leader's silence.
	quietPoll = 200 * time.Millisecond
)

var (
	errNeedsChunks    = errors.New("this download needs HTTP/1.1: over HTTP/1.0, one that broke off would look whole")
	errGatewayRefused = errors.New("the leader refuses this gateway's certificate: if that lasts, the pool's operator should check the clocks")
)

func newUpstream(config *tls.Config) *http.Transport {
	return &http.Transport{
		DialTLSContext:      race.InTurn(openingAtOnce, (&tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout}, Config: config}).DialContext),
		MaxIdleConnsPerHost: 128,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
		WriteBufferSize:     32 << 10,
	}
}

// serveAPI passes a request on to the leader, which checks its token. It never
// tries twice: only the client knows whether that is safe. A tunnel is one long request.
func (g *Gateway) serveAPI(w http.ResponseWriter, r *http.Request) {
	e, r := g.newExchange(w, r)
	defer e.finish()
	if !g.requests.take(e, g.limits.requests) {
		_, led := g.Leader()
		g.refuseCrowd(e, led)
		return
	}
	defer g.requests.leave(e)
	patience, cancel := context.WithTimeout(r.Context(), min(leaderPatience, longestFailOver-g.leaderless()))
	defer cancel()
	ld := g.awaitLeader(patience)
	if ld == nil {
		g.refuseRequest(e, false, g.whyNoLeader())
		return
	}

	stopOpening := g.opening.begin(r.RemoteAddr, cmp.Or(r.Header.Get(pki.TagHeader), pki.TagOf(r.Header.Get("Authorization"))))
	if stopOpening == nil {
		g.refuseCrowd(e, true)
		return
	}
	defer stopOpening()

	ctx, abort := context.WithCancel(r.Context())
	defer abort()
	defer context.AfterFunc(ld.whileHeard(), abort)()
	e.hangUp = abort
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		connected.Store(true)
		g.opening.noteOpened()
		stopOpening()
	}})
	proxy := httputil.ReverseProxy{
		Transport: g.upstream,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.RawQuery = p.In.URL.RawQuery // the proxy drops what is malformed, which the API must refuse
			p.SetURL(&url.URL{Scheme: "https", Host: ld.link.address})
			p.SetXForwarded()
			p.Out.Host = p.In.Host
			if p.In.URL.Path != pki.TunnelPath {
				p.Out.Header.Del("Upgrade")
			}
			p.Out.Header.Set(PublicHeader, "yes")
		},
		ModifyResponse: func(response *http.Response) error {
			if response.Header.Get(pki.RefusedNodeHeader) != "" {
				return errGatewayRefused
			}
			if !r.ProtoAtLeast(1, 1) && r.Method == http.MethodGet && response.ContentLength < 0 {
				return errNeedsChunks
			}
			return ctx.Err() // a leader may end its answer because we hung up, and that end can still reach us
		},
		ErrorLog: slog.NewLogLogger(g.log.Handler(), slog.LevelDebug),
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			if errors.Is(err, errNeedsChunks) {
				writeRefusal(w, http.StatusHTTPVersionNotSupported, refusal{Reason: err.Error()})
				return
			}
			if errors.Is(err, errGatewayRefused) {
				g.refuseRequest(w, false, err.Error())
				return
			}
			g.doubt(ld.link)
			reason := "the pool lost its leader"
			if e.stalled.Load() {
				reason = "the request's body stopped coming"
			} else if connected.Load() && r.Method != http.MethodGet {
				reason += " while the request was under way, so it may or may not take effect"
			}
			g.refuseRequest(w, connected.Load(), reason)
		},
	}
	proxy.ServeHTTP(e, r.WithContext(race.TakingTurns(ctx)))
	if r.URL.Path == pki.TunnelPath { // nothing shows whether the requests in it were answered
		g.doubt(ld.link)
	}
}

// whileHeard returns a context that ends when the leader is deposed or falls quiet. All requests share it, since most are long polls.
func (ld *leader) whileHeard() context.Context {
	ld.heard.Lock()
	defer ld.heard.Unlock()
	if ld.heard.ctx == nil || ld.heard.ctx.Err() != nil {
		ctx, end := context.WithCancel(ld.ctx)
		ld.heard.ctx = ctx
		go func() {
			defer end()
			for heard := true; heard; {
				heard = !ld.link.quiet() && wait.For(ctx, quietPoll)
			}
		}()
	}
	return ld.heard.ctx
}

// refuseCrowd has its caller come back later, unless the requests have piled up for lack of a leader.
func (g *Gateway) refuseCrowd(w http.ResponseWriter, led bool) {
	const reason = "the gateway has too many requests under way"
	if !led {
		g.refuseRequest(w, false, reason)
		return
	}
	g.metrics.refusedRequests.Inc()
	w.Header().Set("Retry-After", "1")
	w.Header().Set(ForwardedHeader, "no")
	writeRefusal(w, http.StatusServiceUnavailable, refusal{Reason: reason, RetryAfter: 1})
}

func (g *Gateway) refuseRequest(w http.ResponseWriter, maybeForwarded bool, reason string) {
	g.metrics.refusedRequests.Inc()
	w.Header().Set("Retry-After", "1")
	if maybeForwarded {
		writeRefusal(w, http.StatusBadGateway, refusal{Reason: reason})
	} else {
		w.Header().Set(ForwardedHeader, "no")
		writeRefusal(w, http.StatusServiceUnavailable, refusal{Reason: reason})
	}
}

// A refusal has the form of the API's own.
type refusal struct {
	Reason     string `json:"error"`
	RetryAfter int    `json:"retry_after,omitempty"`
}

func writeRefusal(w http.ResponseWriter, status int, body refusal) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body)
}
