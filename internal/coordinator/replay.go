package coordinator

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// LedgerAfter returns the ledger that a coordinator would reach from a store at the index applied, and the entries after it. It writes nothing.
func LedgerAfter(store replica.Reader, applied uint64, entries [][]byte) (*ledger.Ledger, error) {
	l, err := ledger.Load(ledger.DefaultRules(), store)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		applied++
		if len(entry) == 0 {
			continue
		}
		command, err := decodeCommand(entry)
		if err == nil {
			l.Apply(applied, command, discardedWrites{})
			err = l.Err()
		}
		if err != nil {
			return nil, fmt.Errorf("cannot apply log entry %d: %w", applied, err)
		}
	}
	return l, nil
}

type discardedWrites struct{}

func (discardedWrites) Set(_, _ []byte)     {}
func (discardedWrites) Delete([]byte)       {}
func (discardedWrites) DeletePrefix([]byte) {}
