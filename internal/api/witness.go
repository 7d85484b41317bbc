package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

const (
	// witnessedRules is the first version under which every coordinator makes the same entries in the audit log.
	witnessedRules = 4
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

// hearWitness is for [peer.WitnessPath].
func (s *server) hearWitness(r *http.Request, testimony peer.Testimony) (newest string, err error) {
	changed := s.changes.next()
	if newest, err = s.checkTestimony(r.Context(), testimony); err != nil {
		return "", err
	}
	if !testimony.Hold || newest != "" && !slices.Contains(testimony.Receipts, newest) {
		return newest, nil
	}
	held, stop := context.WithTimeout(r.Context(), peer.WitnessHold)
	defer stop()
	select {
	case <-changed:
		return s.checkTestimony(r.Context(), testimony)
	case <-held.Done():
		return "", nil
	}
}

// checkTestimony halts the pool if it lacks what a witness has seen, and otherwise gives a receipt that stands for that too.
// A halted pool gives none, or its witnesses would halt the newer disks in turn.
func (s *server) checkTestimony(ctx context.Context, testimony peer.Testimony) (newest string, err error) {
	var own changeReceipt
	var heeds bool
	err = s.node.Read(ctx, func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		own, heeds = changeReceiptFor(l), l.Pool().Halted == ""
		if l.RulesVersion() < witnessedRules {
			own.Index = 0
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	shown := promisesIn(testimony.Receipts, s.signingKeys(), s.Keys.Retired())
	var lost string
	for _, p := range shown {
		lacking, err := s.findLost([]shownPromise{p}, false)
		if err != nil {
			return "", err
		}
		if change, ok := p.promise.(changeReceipt); ok && lacking != "" {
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
		return "", nil
	}
	return s.sign(own), nil
}
