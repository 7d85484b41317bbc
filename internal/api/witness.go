package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

const (
	// maxTestimonyBytes holds more receipts than are checked.
	maxTestimonyBytes = 4 << 10
)

// A bell wakes all that wait for the next change.
type bell struct {
	mu   sync.Mutex
	rung chan struct{}
}

func (b *bell) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung == nil {
		b.rung = make(chan struct{})
	}
	return b.rung
}

func (b *bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung != nil {
		close(b.rung)
		b.rung = nil
	}
}

func (s *server) witnessRoutes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(peer.WitnessPath, http.MaxBytesHandler(witnessHandler(s.hearWitness), maxTestimonyBytes))
	mux.Handle(peer.RevocationsPath, http.MaxBytesHandler(witnessHandler(s.compareRevocations), maxRevocationsBytes))
	return mux
}

// witnessHandler gives an empty answer after an error that no later try would escape. The witness then keeps what it has.
// A gateway follows no leader that refuses it, so no operator could otherwise reach the pool to mend or save it.
func witnessHandler[Question, Answer any](answerTo func(*http.Request, Question) (Answer, error)) http.Handler {
	return peer.Handler(func(r *http.Request, question Question) (empty Answer, _ error) {
		answer, err := answerTo(r, question)
		if _, refused := errors.AsType[ledger.Refusal](err); refused || errors.Is(err, replica.ErrDamaged) {
			return empty, nil
		}
		return answer, err
	})
}

// storedAudit is the end of the audit log as a leader found it, for as long as its ledger has added nothing.
type storedAudit struct {
	mu   sync.Mutex
	term uint64
	last ledger.AuditMark
}

func (s *server) lastStoredAudit() ledger.AuditMark {
	a := &s.storedAudit
	a.mu.Lock()
	defer a.mu.Unlock()
	if term := s.node.Replica().Status().Term; term != a.term {
		last, err := ledger.LastAuditIn(s.node.Replica().Store())
		if err != nil {
			return ledger.AuditMark{} // the witness keeps the receipt that it has
		}
		a.term, a.last = term, last
	}
	return a.last
}

// hearWitness is for [peer.WitnessPath].
func (s *server) hearWitness(r *http.Request, testimony peer.Testimony) (newest string, err error) {
	changed := s.changes.next()
	if newest, err = s.checkTestimony(r, testimony); err != nil {
		return "", err
	}
	if !testimony.Hold || newest != "" && !slices.Contains(testimony.Receipts, newest) {
		return newest, nil
	}
	held, stop := context.WithTimeout(r.Context(), peer.WitnessHold)
	defer stop()
	select {
	case <-changed:
		return s.checkTestimony(r, testimony)
	case <-held.Done():
		return "", nil
	}
}

// checkTestimony halts the pool if it lacks what a witness has seen, and otherwise gives a receipt that stands for that too.
// A halted pool gives none, or its witnesses would halt the newer disks in turn.
func (s *server) checkTestimony(r *http.Request, testimony peer.Testimony) (newest string, err error) {
	ctx := r.Context()
	var own changeReceipt
	var heeds bool
	var voidKeys uint32
	err = s.node.Read(ctx, func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		own, heeds = changeReceiptFor(l), l.Pool().Halted == ""
		voidKeys = keysRetiredBefore(l.Pool(), s.Keys)
		return nil
	})
	if err != nil {
		return "", err
	}
	shown := promisesIn(testimony.Receipts, s.signingKeys(), voidKeys)
	s.attendance.note(pki.PeerOf(r), own.Epoch, shown)
	var lost string
	for _, p := range shown {
		lacking, err := s.findLost([]shownPromise{p}, true) // its certificate stands for an account
		if err != nil {
			return "", err
		}
		if change, ok := p.promise.(changeReceipt); ok && lacking != "" && !p.retired {
			s.laterOperators.note(own.Epoch, change.Operators)
		}
		lost = cmp.Or(lost, lacking)
	}
	switch {
	case !heeds:
		return "", nil
	case lost != "":
		_, err = s.haltForRollback(ctx, "A gateway or keeper", lost, shown)
		return "", err
	case own.Index == 0:
		own.AuditMark = s.lastStoredAudit()
	}
	if own.Index == 0 {
		return "", nil
	}
	return s.sign(own), nil
}
