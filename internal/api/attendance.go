package api

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// A witness that runs calls again within attendanceLife. A revocation waits for it up to witnessPatience.
	attendanceLife, witnessPatience = 3 * peer.WitnessHold, 3 * peer.WitnessHold
)

// attendance has the last change that each gateway and keeper has shown a receipt for.
type attendance struct {
	mu    sync.Mutex
	shown map[[2]string]shownChange // by name and role
}

type shownChange struct {
	index uint64
	heard time.Time
}

func (a *attendance) note(witness pki.Peer, epoch uint64, shown []shownPromise) {
	last := shownChange{heard: time.Now()}
	for _, p := range shown {
		if change, ok := p.promise.(changeReceipt); ok && change.Epoch == epoch {
			last.index = max(last.index, change.Index)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.shown == nil {
		a.shown = map[[2]string]shownChange{}
	}
	a.shown[[2]string{witness.Name, string(witness.Role)}] = last
}

func (a *attendance) allHave(index uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, last := range a.shown {
		if last.index < index && time.Since(last.heard) < attendanceLife {
			return false
		}
	}
	return true
}

// awaitWitnesses holds an operator's answer back until the running gateways and keepers have stored the last revocation.
func (s *server) awaitWitnesses(c *call) {
	const pause = 2 * time.Millisecond
	if !c.byOperator() {
		return
	}
	index, _ := read(s, func(l *ledger.Ledger) (uint64, error) {
		if l.RevokedInHalt() && c.changed { // a halted pool gives no receipts, so it waits for all of its patience
			return math.MaxUint64, nil
		} else if l.Pool().Halted != "" {
			return 0, nil
		}
		return l.LastRevocation(), nil
	})
	ctx, stop := context.WithTimeout(c.Context(), witnessPatience)
	defer stop()
	for waiting := true; waiting; {
		waiting = !s.attendance.allHave(index) && wait.For(ctx, pause)
	}
}
