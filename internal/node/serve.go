package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// Paths on a node's monitor address. A gateway serves the first two to everyone, for load balancers.
const (
	HealthPath  = "/healthz" // the process runs
	ReadyPath   = wire.ReadyPath
	MetricsPath = "/metrics"
	ProfilePath = "/debug/pprof/" // for go tool pprof
)

// ErrHalted is the answer at [ReadyPath] of a coordinator that lacks nothing but an operator's decision.
var ErrHalted = errors.New("the pool has halted, and serves only its operators: `tidepool doctor` says why")

const (
	// headerTimeout also bounds the TLS handshake. It allows for a whole fleet arriving at once.
	headerTimeout = 20 * time.Second
	// idleTimeout outlasts that of our clients, so that it is they who close.
	idleTimeout = 2 * time.Minute
	// maxHeaderBytes holds a token, a receipt and what proxies add.
	maxHeaderBytes = 32 << 10
)

// A server is a running node: its parts stop together.
type server struct {
	config   *Config
	log      *slog.Logger
	ctx      context.Context
	parts    *errgroup.Group
	registry *prometheus.Registry
	// Each check returns why the node is not ready, or nil. They are all added before any listener serves.
	checks  []func() error
	started chan struct{}
	// isLed is set if the node has a gateway, and reports whether that hears a leader.
	isLed func() bool
}

// Run serves the servers that config has, until ctx ends or one of them fails.
func Run(ctx context.Context, config *Config, logger *slog.Logger) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s := &server{config: config, log: logger.With("node", config.Name), registry: prometheus.NewRegistry(), started: make(chan struct{})}
	s.parts, s.ctx = errgroup.WithContext(ctx)
	s.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	err := s.start()
	if err != nil {
		stop()
	}
	close(s.started)
	return errors.Join(err, s.parts.Wait())
}

func (s *server) start() error {
	var err error
	if s.config.Coordinator != nil {
		err = s.startCoordinator()
	}
	if err == nil && s.config.Gateway != nil {
		err = s.startGateway()
	}
	if err == nil && s.config.Keeper != nil {
		err = s.startKeeper()
	}
	if err != nil || s.config.Monitor == "" {
		return err
	}
	mux := s.healthMux()
	mux.Handle("GET "+MetricsPath, promhttp.HandlerFor(s.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET "+ProfilePath, pprof.Index)
	mux.HandleFunc("GET "+ProfilePath+"profile", pprof.Profile)
	return s.serve("monitor", s.config.Monitor, nil, &http.Server{Handler: mux})
}

func (s *server) healthMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+HealthPath, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET "+ReadyPath, func(w http.ResponseWriter, _ *http.Request) {
		for _, check := range s.checks {
			if err := check(); err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
		}
		fmt.Fprintln(w, "ok")
	})
	return mux
}

// serve listens now, and serves HTTP/1.1 from when the node has started until it stops.
func (s *server) serve(what, address string, tlsConfig *tls.Config, web *http.Server) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("the %s cannot listen: %w", what, err)
	}
	if tlsConfig != nil {
		listener = listenTLS(listener, tlsConfig, newHandshakeBudget(runtime.GOMAXPROCS(0)), func() bool { return s.isLed != nil && s.isLed() })
	}
	s.log.Info("listening", "as", what, "address", listener.Addr().String())
	s.limit(web)
	web.BaseContext = func(net.Listener) context.Context { return s.ctx }
	// Every client retries, so there is nothing to gain by waiting for one.
	context.AfterFunc(s.ctx, func() { web.Close() })
	s.parts.Go(func() error {
		<-s.started
		if err := web.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return fmt.Errorf("the %s's listener failed: %w", what, err)
		}
		return nil
	})
	return nil
}

// limit bounds what a stranger can cost web.
func (s *server) limit(web *http.Server) {
	web.ReadHeaderTimeout, web.IdleTimeout, web.MaxHeaderBytes = headerTimeout, idleTimeout, maxHeaderBytes
	web.ErrorLog = slog.NewLogLogger(errorFilter{s.log.Handler()}, slog.LevelError)
}

// errorFilter lowers failed handshakes to the debug level: strangers could fill a disk with them.
type errorFilter struct{ slog.Handler }

func (f errorFilter) Handle(ctx context.Context, record slog.Record) error {
	if strings.HasPrefix(record.Message, "http: TLS handshake error") {
		record.Level = slog.LevelDebug
	}
	if !f.Enabled(ctx, record.Level) {
		return nil
	}
	return f.Handler.Handle(ctx, record)
}
