// Package api serves a pool's HTTP/JSON API and its web page from the leading
// coordinator. docs/api.md describes it, and package client holds its types.
//
// This package only has the table of routes. Every one of those passes package gate, which checks who is calling and makes
// each change take effect once. The handlers are in packages of their own, each with its own state:
//
//	uploads   analysts' files, and the room for them
//	control   making, changing and stopping jobs
//	jobs      showing and listing them
//	results   their outputs, kept files and exports
//	reports   the pages that analysts attach to them
//	estimate  what a job would take
//	operator  accounts, invitations, workers, coordinators and settings
//	doctor    what is wrong with the pool
//	seals     the one request that needs no account
//
// They share exchange (HTTP), refuse (errors), show (views), limit and receipt. The tests here drive all of them on real pools.
package api

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net/http"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/control"
	"github.com/tidepool-compute/tidepool/internal/api/doctor"
	"github.com/tidepool-compute/tidepool/internal/api/estimate"
	"github.com/tidepool-compute/tidepool/internal/api/exchange"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/jobs"
	"github.com/tidepool-compute/tidepool/internal/api/operator"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/api/reports"
	"github.com/tidepool-compute/tidepool/internal/api/results"
	"github.com/tidepool-compute/tidepool/internal/api/seals"
	"github.com/tidepool-compute/tidepool/internal/api/uploads"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/web"
)

// Options configure the API.
type Options struct {
	// SigningKey is the pool's own, and the same on every coordinator. It signs receipts.
	SigningKey ed25519.PrivateKey
	Keys       pki.History
	// Authority is the certificate of the key that signs the nodes' certificates, as DER.
	Authority []byte
	// NodeKeys, if set, says which keys the nodes that are linked to this coordinator have.
	NodeKeys func() []client.NodeKeys
	Logger   *slog.Logger
}

type server struct {
	gate     *gate.Gate
	uploads  *uploads.Server
	jobs     *jobs.Server
	results  *results.Server
	reports  *reports.Server
	control  *control.Server
	estimate *estimate.Server
	seals    *seals.Server
	operator *operator.Server
	doctor   *doctor.Server
}

func newServer(node *coordinator.Coordinator, o Options) *server {
	s := &server{gate: gate.New(node, o.SigningKey, o.Keys, o.Logger)}
	s.uploads = uploads.New(node, s.gate, o.Logger)
	s.jobs = jobs.New(node, s.gate)
	s.results = results.New(node, s.gate, s.jobs)
	s.reports = reports.New(node, s.gate, s.jobs, s.uploads)
	s.control = control.New(node, s.gate, s.jobs, s.results, s.uploads)
	s.estimate = estimate.New(node, s.gate, s.uploads)
	s.seals = seals.New(node, s.gate, s.jobs, o.SigningKey, o.Keys)
	s.operator = operator.New(node, s.gate, operator.Keys{
		Signing: o.SigningKey.Public().(ed25519.PublicKey), History: o.Keys, Authority: o.Authority, OfNodes: o.NodeKeys,
	})
	s.doctor = doctor.New(node, s.gate, s.operator, o.Keys)
	return s
}

// New returns the handler of /api/ and of the web page, and that of [peer.WitnessPath].
// It keeps a record of the pool's gateways, and trims its packs, until ctx ends.
func New(ctx context.Context, node *coordinator.Coordinator, options Options) (public, witnesses http.Handler) {
	s := newServer(node, options)
	go s.uploads.KeepTrimming(ctx)
	go s.uploads.KeepRescuing(ctx)
	go s.doctor.KeepNotingGateways(ctx)
	mux := http.NewServeMux()
	for _, route := range s.routes() {
		mux.Handle(route.method+" "+client.Prefix+route.path, s.gate.Guard(route.rights, route.serve, s.answerRepeat))
	}
	mux.HandleFunc("GET "+client.Prefix+"/seals/{job}/{hash}", s.seals.ServeSealCheck)
	mux.HandleFunc("/api/", func(w http.ResponseWriter, r *http.Request) {
		s.gate.WriteError(w, refuse.With(http.StatusNotFound, "the API has no endpoint %.20s %.200q", r.Method, r.URL.Path))
	})
	mux.Handle("/", web.Handler(http.NotFoundHandler()))
	timed := exchange.EndingStalls(mux, exchange.BodyStall)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		timed.ServeHTTP(w, r)
	}), s.gate.Witnesses()
}
