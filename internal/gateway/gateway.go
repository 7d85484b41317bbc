// Package gateway stands between a pool's coordinators and everyone else.
//
// All work that grows with the number of agents happens here: TLS, proof of
// keys, heartbeats, checks of values, and serving kernels and inputs. The
// leader sees one link for each gateway, which carries batches of events that
// are known to be well formed. Analysts' requests are passed on to it.
//
// A gateway decides nothing and stores nothing that it cannot fetch again. It
// remembers each agent's leases only to report them to a new leader.
//
// One mutex guards sessions, jobs and the choice of leader, so events reach a
// leader in the order in which they took effect. Nothing slow runs under it.
package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/memo"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/timeline"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// DefaultCacheBytes holds what the shards of many jobs are reading.
	DefaultCacheBytes = 16 << 30
	// DefaultMaxAgents is about 2 GiB of connections.
	DefaultMaxAgents = 50_000
	// DefaultCutOffAfter outlasts a restart of every coordinator.
	DefaultCutOffAfter = 30 * time.Second
)

// Config describes a gateway.
type Config struct {
	Identity *pki.Identity
	// Coordinators are host:port addresses. One that answers is enough: it tells of the others.
	Coordinators []string
	// Dir holds the cache. It may be emptied at any time.
	Dir string
	// SettingsDir, if set, outlives Dir. The gateway keeps there too what it learns of the coordinators.
	SettingsDir string
	// CutOffAfter is how long the gateway keeps its agents while it hears from no
	// leader. It and the limits are zero for their defaults.
	CutOffAfter time.Duration
	CacheBytes  int64
	MaxAgents   int
	Logger      *slog.Logger
}

// A Gateway serves agents and analysts while [Gateway.Run] runs.
type Gateway struct {
	config     Config
	log        *slog.Logger
	metrics    *metrics
	cache      *cache
	smallParts *memo.Cache[contract.Hash, []byte]
	pool       *peer.Directory
	poolMark   []byte
	// upstream carries API requests and blobs. Links have connections of their own.
	upstream *http.Transport
	// toKeepers carries parcels, and receipts to the leader.
	toKeepers peer.Client

	connections                           *semaphore.Weighted // agents, whether or not they have proved a key
	requests, cachedDownloads, longHellos places
	opening                               opening
	limits                                limits

	led atomic.Int64 // uptime of the last frame from a leader that it follows

	// ctx ends when Run does.
	ctx  context.Context
	stop context.CancelFunc

	// noting is held while a list of coordinators goes to the directory, so that an older one never follows a newer. Take it before mu.
	noting sync.Mutex

	mu      sync.Mutex
	dialers map[string]context.CancelFunc // by address
	// datesClash is the last link that failed for an expired certificate.
	datesClash  atomic.Pointer[linkFailure]
	dialling    sync.WaitGroup
	links       map[string]*link // by the key that each coordinator makes as it starts, since a replaced host that boots again has another's name
	leader      *leader          // nil while there is none
	elected     chan struct{}    // closed and replaced when leader changes
	sessions    map[uint64]*session
	byToken     map[string]*session
	lastSession uint64
	jobs        map[uint64]*job
	listings    map[contract.Hash]*listing
	deletions   deletions
}

// New prepares a gateway and its cache.
func New(config Config) (*Gateway, error) {
	config.CutOffAfter = cmp.Or(config.CutOffAfter, DefaultCutOffAfter)
	g := &Gateway{
		config:          config,
		log:             cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		upstream:        newUpstream(config.Identity.DialTLS()),
		toKeepers:       peer.NewClient(config.Identity.DialKeeperTLS()),
		connections:     semaphore.NewWeighted(int64(cmp.Or(config.MaxAgents, DefaultMaxAgents))),
		requests:        places{taken: map[occupant]struct{}{}},
		cachedDownloads: places{taken: map[occupant]struct{}{}},
		longHellos:      places{taken: map[occupant]struct{}{}},
		limits:          newLimits(),
		smallParts:      memo.OfBytes[contract.Hash](smallPartsBytes),
		dialers:         map[string]context.CancelFunc{},
		links:           map[string]*link{},
		elected:         make(chan struct{}),
		sessions:        map[uint64]*session{},
		byToken:         map[string]*session{},
		jobs:            map[uint64]*job{},
		listings:        map[contract.Hash]*listing{},
		deletions:       deletions{known: map[uint64]bool{}, askers: map[uint64]map[*session]bool{}},
	}
	g.poolMark = pki.MarkOf(config.Identity.FirstPin())
	g.pool = peer.OpenDirectory(string(config.Identity.FirstPin()), config.Coordinators, g.log, config.Dir, config.SettingsDir)
	var err error
	g.cache, err = openCache(filepath.Join(config.Dir, "blobs"), cmp.Or(config.CacheBytes, DefaultCacheBytes), g.fetchBlob)
	if err != nil {
		return nil, err
	}
	g.ctx, g.stop = context.WithCancel(context.Background())
	g.metrics = newMetrics(g)
	g.led.Store(int64(uptime()))
	return g, nil
}

// Handler returns all that the gateway serves. It needs HTTP/1.1, for WebSockets.
// Its server should have read and write time-outs: transfers that keep moving extend them.
func (g *Gateway) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+wire.AgentPath, g.serveAgent)
	mux.HandleFunc("GET "+wire.AgentBlobPath+"{hash}", g.serveBlob)
	mux.HandleFunc("GET "+wire.CachePath+"{name}", g.serveCached)
	mux.HandleFunc("GET "+wire.AgentBlobPath+"{hash}/{part}", g.serveBlob)
	mux.HandleFunc("GET "+wire.CachePath+"{name}/{part}", g.serveCached)
	mux.Handle("/agent/", http.NotFoundHandler())
	mux.HandleFunc("POST "+timeline.FoundPath, g.serveFounding)
	mux.HandleFunc("/", g.serveAPI)
	return mux
}

// Run keeps the links to the coordinators until ctx ends, and then closes
// every session, so that agents move to another gateway at once.
func (g *Gateway) Run(ctx context.Context) {
	g.mu.Lock()
	g.dialAll()
	g.mu.Unlock()
	g.dialling.Go(func() { g.pool.Witness(g.ctx, g.toKeepers, g.Leader) })
	g.dialling.Go(g.followDeletions)

	sweep := time.NewTicker(g.config.CutOffAfter / 2)
	defer sweep.Stop()
	trim := time.NewTicker(time.Second)
	defer trim.Stop()
	var handedOver time.Time
	for {
		select {
		case <-trim.C:
			g.confirmLeader()
			g.cache.trim()
			if trouble := g.cache.trouble(); trouble != "" && time.Since(handedOver) > handOverPause {
				g.log.Error("this gateway " + trouble)
				g.sendAgentsAway("this gateway's disk has failed")
				handedOver = time.Now()
			}
		case <-sweep.C:
			g.endUnannouncedJobs()
			if g.isCutOff() {
				g.sendAgentsAway(cutOffReason)
			}
		case <-ctx.Done():
			g.shutDown()
			return
		}
	}
}

// A gateway whose disk has failed sends its agents away, but only once in handOverPause. It still serves those that know no other.
const handOverPause = 10 * time.Minute

// cutOffReason goes with the status 503, on which a reverse proxy tries another gateway.
const cutOffReason = "this gateway reaches no leading coordinator"

// isCutOff reports whether the gateway has had no leader for long. It cannot tell whether others have one:
// the coordinators that it does reach may be cut off with it.
func (g *Gateway) isCutOff() bool { return g.leaderless() > g.config.CutOffAfter }

// leaderless returns the time since the gateway last heard a leader, or else since it started.
func (g *Gateway) leaderless() time.Duration { return uptime() - time.Duration(g.led.Load()) }

// sendAgentsAway lets agents look for another gateway.
func (g *Gateway) sendAgentsAway(why string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range g.sessions {
		s.refuse(wire.Refusal_REASON_BUSY, why)
	}
}

func (g *Gateway) shutDown() {
	g.stop()
	g.upstream.CloseIdleConnections()
	g.toKeepers.CloseIdleConnections()
	g.cache.wait()
	g.dialling.Wait() // or a link might still write to the gateway's folders
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range g.sessions {
		s.close(endShutdown)
	}
}

// Leader returns the address of the leading coordinator, if one is answering.
func (g *Gateway) Leader() (address string, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.leader == nil || g.leader.link.quiet() {
		return "", false
	}
	return g.leader.link.address, true
}

// Coordinators returns the addresses of all coordinators that the gateway knows of.
func (g *Gateway) Coordinators() []string { return g.pool.Addresses() }

var processStart = time.Now()

// uptime is a monotonic clock whose readings fit in an atomic integer.
func uptime() time.Duration { return time.Since(processStart) }
