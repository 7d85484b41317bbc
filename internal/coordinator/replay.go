package coordinator

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// LedgerAfter returns the ledger that a coordinator would reach from a store at the index applied, and the entries after it. It writes nothing.
// refused has the jobs of the submissions that it does not take.
func LedgerAfter(store replica.Reader, applied uint64, entries [][]byte) (_ *ledger.Ledger, refused []ledger.Loss, _ error) {
	l, err := ledger.Load(ledger.DefaultRules(), store)
	if err != nil {
		return nil, nil, err
	}
	for _, entry := range entries {
		applied++
		if len(entry) == 0 {
			continue
		}
		command, err := decodeCommand(entry)
		if err == nil {
			order := command.GetSubmit().GetOrder()
			if outcome := l.Apply(applied, command, discardedWrites{}); outcome.Err != nil && order != nil {
				refused = append(refused, ledger.Loss{ID: order.Id, Analyst: order.Analyst})
			}
			err = l.Err()
		}
		if err != nil {
			return nil, nil, fmt.Errorf("cannot apply log entry %d: %w", applied, err)
		}
	}
	return l, refused, nil
}

type discardedWrites struct{}

func (discardedWrites) Set(_, _ []byte)     {}
func (discardedWrites) Delete([]byte)       {}
func (discardedWrites) DeletePrefix([]byte) {}
