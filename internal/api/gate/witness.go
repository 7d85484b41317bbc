package gate

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/tidepool-compute/tidepool/internal/api/receipt"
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

// Witnesses returns the handler of [peer.WitnessPath].
func (g *Gate) Witnesses() http.Handler {
	return http.MaxBytesHandler(peer.Handler(g.hearWitness), maxTestimonyBytes)
}

func (g *Gate) hearWitness(r *http.Request, testimony peer.Testimony) (newest string, err error) {
	changed := g.changes.next()
	if newest, err = g.checkTestimony(r.Context(), testimony); err != nil {
		return "", err
	}
	if !testimony.Hold || newest != "" && !slices.Contains(testimony.Receipts, newest) {
		return newest, nil
	}
	held, stop := context.WithTimeout(r.Context(), peer.WitnessHold)
	defer stop()
	select {
	case <-changed:
		return g.checkTestimony(r.Context(), testimony)
	case <-held.Done():
		return "", nil
	}
}

// checkTestimony halts the pool if it lacks what a witness has seen, and otherwise gives a receipt that stands for that too.
// A halted pool gives none, or its witnesses would halt the newer disks in turn.
func (g *Gate) checkTestimony(ctx context.Context, testimony peer.Testimony) (newest string, err error) {
	var own receipt.Change
	var heeds bool
	err = g.node.Read(ctx, func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		own, heeds = receipt.ForChange(l), l.Pool().Halted == ""
		if l.RulesVersion() < witnessedRules {
			own.Index = 0
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	shown := receipt.ShownIn(testimony.Receipts, receipt.SigningKeys(g.signingKey, g.keys), g.keys.Retired())
	var lost string
	for _, p := range shown {
		lacking, err := g.findLost([]receipt.Shown{p}, false)
		if err != nil {
			return "", err
		}
		if change, ok := p.Promise.(receipt.Change); ok && lacking != "" {
			g.laterOperators.Note(own.Epoch, change.Operators)
		}
		lost = cmp.Or(lost, lacking)
	}
	switch {
	case !heeds:
		return "", nil
	case lost != "":
		_, err = g.haltForRollback(ctx, "A gateway or keeper", lost, shown)
		return "", err
	case own.Index == 0:
		return "", nil
	}
	return g.Sign(own), nil
}
