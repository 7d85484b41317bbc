package coordinator

import (
	"fmt"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// LedgerAfter returns the ledger that a coordinator would reach from a store at the index applied, and the entries after it. It writes nothing.
func LedgerAfter(store replica.Reader, applied uint64, entries [][]byte) (_ *ledger.Ledger, refused ledger.Refused, _ error) {
	l, err := ledger.Load(ledger.DefaultRules(), store)
	if err != nil {
		return nil, refused, err
	}
	for _, entry := range entries {
		applied++
		if len(entry) == 0 {
			continue
		}
		command, err := decodeCommand(entry)
		if err == nil {
			refused.Note(l, command, l.Apply(applied, command, discardedWrites{}))
			err = l.Err()
		}
		if err != nil {
			return nil, refused, fmt.Errorf("cannot apply log entry %d: %w", applied, err)
		}
	}
	return l, refused, nil
}

// FirstJoining returns the place of the first entry in which a machine joins, or their number if there is none.
func FirstJoining(entries [][]byte) int {
	for place, entry := range entries {
		if command, err := decodeCommand(entry); err == nil && command.GetEnrol() != nil {
			return place
		}
	}
	return len(entries)
}

// NoteGivenUp adds to refused what some entries would have made or ended. l is the ledger before them.
func NoteGivenUp(refused *ledger.Refused, l *ledger.Ledger, entries [][]byte) {
	for _, entry := range entries {
		if command, err := decodeCommand(entry); err == nil {
			refused.Note(l, command, ledger.Outcome{Err: ledger.Refusal("it was given up")})
		}
	}
}

// DiscardedWrites returns the store of a ledger that is only tried out.
func DiscardedWrites() ledger.Writer { return discardedWrites{} }

type discardedWrites struct{}

func (discardedWrites) Set(_, _ []byte)     {}
func (discardedWrites) Delete([]byte)       {}
func (discardedWrites) DeletePrefix([]byte) {}
