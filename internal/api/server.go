// Package api serves a pool's HTTP/JSON API and its web page from the leading
// coordinator. docs/api.md describes it, and package client holds its types.
//
// Every request but the check of a seal passes the same gate: a rate limit, a linearizable read, a
// check of its receipt, its credentials and its role. So a node that does not
// lead a majority answers nothing, and no handler can forget a check.
package api

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/monitor"
	"github.com/tidepool-compute/tidepool/internal/opinion"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/web"
	"github.com/tidepool-compute/tidepool/internal/web/folder"
)

// Options configure the API.
type Options struct {
	// SigningKey is the pool's own, and the same on every coordinator. It signs receipts.
	SigningKey ed25519.PrivateKey
	Keys       pki.History
	// Authority is the certificate of the key that signs the nodes' certificates, as DER.
	Authority []byte
	// FirstPin and FirstTokenHash are those of the pool's first keys, and of its first operator.
	FirstPin       pki.Pin
	FirstTokenHash contract.Hash
	// NodeKeys, if set, says which keys the nodes that are linked to this coordinator have.
	NodeKeys func() []client.NodeKeys
	// Clocks, if set, returns by name what the clocks of the gateways and keepers say, and those of any silent coordinators that still answer.
	Clocks func(ctx context.Context, silent []replica.Member) map[string]replica.ClockReading
	// SpoolFolder is where slow downloads wait to be sent. If it is empty, that is the temporary folder.
	SpoolFolder string
	Logger      *slog.Logger
}

type server struct {
	Options
	node        *coordinator.Coordinator
	others      *opinion.Panel[ledger.Gist]
	files       files.Store
	parts       *files.Parts
	limits      *limits
	admissions  *admissions
	fleet       reused[client.Fleet]
	workerPages reused[client.WorkerPage]
	owners      reused[[]ownerActivity]
	reading     *readingRoom
	spools      spools
	arrivals    arrivals
	submitters  submitters
	lines       *lines
	logStatus   func() replica.Status
	waiters     waiters
	forecasts   forecasts
	toldEnds    toldEnds
	// calls has each *call that is under way as a key.
	calls sync.Map
	// changes is rung after each command.
	changes        bell
	laterOperators laterOperators
	attendance     attendance
	storedAudit    storedAudit
	signedList     signedList
	lastSurvey     atomic.Pointer[survey]
}

// New returns the handler of /api/ and of the web page, and that of [peer.WitnessPath] and [peer.RevocationsPath].
// It keeps a record of the pool's activity and its gateways, and trims its packs, until ctx ends.
func New(ctx context.Context, node *coordinator.Coordinator, options Options) (public, witnesses http.Handler) {
	s := &server{Options: options, node: node, others: node.SecondOpinions(), files: files.Store{Node: node}, parts: files.NewParts(node), limits: newLimits(), lines: newLines()}
	s.logStatus = sharedInRounds(node.Replica().Status)
	s.arrivals.requests = map[*room.Request]string{}
	s.forecasts, s.toldEnds = forecasts{}, toldEnds{}
	s.submitters.underWay = map[string]int{}
	s.admissions = newAdmissions(s.files)
	s.reading = newReadingRoom()
	s.spools.folder, s.spools.limit = options.SpoolFolder, s.spoolBytes
	go monitor.KeepRecord(ctx, node)
	go s.keepTrimming(ctx)
	go s.keepRescuing(ctx)
	go s.keepNotingGateways(ctx)
	go s.keepSurveying(ctx)
	mux := http.NewServeMux()
	for _, route := range routes {
		mux.Handle(route.method+" "+client.Prefix+route.path, s.handler(route))
	}
	mux.HandleFunc("GET "+client.Prefix+"/seals/{job}/{hash}", s.serveSealCheck)
	mux.HandleFunc("/api/", func(w http.ResponseWriter, r *http.Request) {
		s.writeError(w, refuse(http.StatusNotFound, "the API has no endpoint %.20s %.200q", r.Method, r.URL.Path))
	})
	mux.Handle("/", web.Handler(http.NotFoundHandler()))
	timed := endingStalls(mux, bodyStall)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		http.StripPrefix(folder.Of(r), timed).ServeHTTP(w, r)
	}), s.witnessRoutes()
}

func (s *server) handler(route route) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, end := context.WithCancelCause(r.Context())
		defer end(nil)
		c := &call{Request: r.WithContext(ctx), response: w, rights: route.rights, end: end, credentials: credentialsOf(r), header: http.Header{}}
		c.Body = guardedBody{r.Body, c}
		s.calls.Store(c, nil) // before the gate, so that no revocation falls between the two
		defer s.calls.Delete(c)
		defer c.releaseOutputs()
		answer, err := s.answer(c, route)
		maps.Copy(w.Header(), c.header)
		if err != nil {
			s.writeError(w, err)
		} else if file, ok := answer.(download); ok {
			s.writeDownload(c, file)
		} else {
			writeJSON(w, http.StatusOK, answer)
		}
	})
}

// answer does all but send it.
func (s *server) answer(c *call, route route) (answer any, err error) {
	c.stopBusyLife = s.showLifeWhileBusy(c)
	defer func() { c.stopBusyLife() }()
	defer c.endChange()
	if err = s.admit(c); err == nil {
		err = c.checkQuery()
	}
	if err == nil {
		answer, err = route.serve(s, c)
		err = s.closeRequest(c, err)
	}
	if repeated, ok := errors.AsType[repeat](err); ok {
		answer, err = s.answerRepeat(c, repeated)
	}
	if revoked := c.revoked(); revoked != nil && !c.changed && !errors.Is(err, replica.ErrUnknown) {
		err = revoked
	}
	if c.changed && err == nil {
		s.giveChangeReceipt(c)
		s.awaitWitnesses(c)
	}
	if c.changed && errors.Is(err, replica.ErrNotLeader) {
		err = replica.ErrUnknown // the change was made, and only its answer is lost
	}
	return answer, err
}
