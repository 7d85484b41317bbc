package ledger

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// The ledger cannot add values up, but it need not believe the leader either. Each fold, merge and result
// comes with the word of two keepers, which is a hash of what they read and what they made. Every
// coordinator works that hash out again, from its own records and the command. So a bit that
// flips in the leader's plan, or in the command before it is in the log, has the command refused.

// WitnessVersion is the version of the rules from which that holds.
const WitnessVersion = 3

// ErrUnwitnessed refuses a command that holds something else than two keepers have made.
var ErrUnwitnessed error = Refusal("the command is not what two keepers agreed on")

// InputsHash sums up what a value is made of, given its contract's hash:
//
//	contract ‖ for each piece: start (8 bytes) ‖ level (1) ‖ its hash, or without one its key or its object's hash
func InputsHash(terms contract.Hash, pieces []Piece) contract.Hash {
	message := append(make([]byte, 0, len(terms)+len(pieces)*(8+1+len(terms))), terms[:]...)
	for i := range pieces {
		piece := &pieces[i]
		message = append(binary.BigEndian.AppendUint64(message, piece.Span.Start), piece.Span.Level)
		if piece.Hash != (contract.Hash{}) {
			message = append(message, piece.Hash[:]...)
		} else {
			message = append(append(message, piece.Key...), piece.Object.GetHash()...)
		}
	}
	return sha256.Sum256(message)
}

// Word is a keeper's statement that some inputs gave some outputs. For a fold or a merge, the output is the value's hash.
// For a sealed result they are that, the result hash, the hash of the kernel as it was submitted, and the seal's text.
func Word(inputs contract.Hash, outputs ...[]byte) contract.Hash {
	return sha256.Sum256(append(inputs[:], bytes.Join(outputs, nil)...))
}

// checkWitness returns [ErrStale] if the keepers read other pieces, which may be no fault.
func (book *valueBook) checkWitness(j *Job, w *schema.Witness, pieces []Piece, outputs ...[]byte) error {
	if book.RulesVersion() < WitnessVersion {
		return nil
	}
	inputs := InputsHash(j.contractHash, pieces)
	word := Word(inputs, outputs...)
	switch {
	case len(w.GetWords()) != 2:
		return ErrUnwitnessed
	case !bytes.Equal(w.Inputs, inputs[:]):
		return ErrStale
	case !bytes.Equal(w.Words[0], word[:]) || !bytes.Equal(w.Words[1], word[:]):
		return ErrUnwitnessed
	}
	return nil
}

// checkResult also checks the signature, which is the one thing that the leader adds.
func (book *valueBook) checkResult(j *Job, finish *schema.Finish) error {
	result := finish.Result
	if j.Screening() || book.RulesVersion() < WitnessVersion {
		return book.checkWitness(j, finish.Witness, j.KeptPieces(), result.GetRoot())
	}
	text := result.Seal[:max(0, len(result.Seal)-ed25519.SignatureSize)]
	if len(finish.PoolKey) != ed25519.PublicKeySize || !ed25519.Verify(finish.PoolKey, text, result.Seal[len(text):]) {
		return ErrUnwitnessed
	}
	return book.checkWitness(j, finish.Witness, j.KeptPieces(), result.Root, result.Hash, j.record.Order.SubmittedKernel, text)
}

// UnwitnessedPieces returns the sums of a running job that were made before [WitnessVersion].
func (j *Job) UnwitnessedPieces() (pieces []Piece) {
	for _, s := range j.subtrees {
		if len(s.Hash) == 0 {
			pieces = append(pieces, subtreePiece(s))
		}
	}
	for _, p := range j.pages {
		if p.folded && p.hash == (contract.Hash{}) && j.subtreeOver(p.span) == nil {
			pieces = append(pieces, j.keptPiece(p.number, p.span))
		}
	}
	return pieces
}

// noteKeeperFault keeps each keeper's last fault, and counts them.
func (book *valueBook) noteKeeperFault(fault *schema.KeeperFault) {
	noted := &schema.KeeperFault{Keeper: strings.Clone(fault.Keeper), What: strings.Clone(fault.What), Time: book.time, Count: 1}
	at := slices.IndexFunc(book.pool.KeeperFaults, func(f *schema.KeeperFault) bool { return f.Keeper == fault.Keeper })
	if at >= 0 {
		noted.Count += book.pool.KeeperFaults[at].Count
		book.pool.KeeperFaults = slices.Delete(book.pool.KeeperFaults, at, at+1)
	}
	book.pool.KeeperFaults = append(book.pool.KeeperFaults, noted)
}

// RecentKeeperFaults returns the last fault of each keeper that has had one within a week of a date, in Unix seconds. A wrong clock may have dated it ahead.
func (book *valueBook) RecentKeeperFaults(date int64) []*schema.KeeperFault {
	const week = 7 * 24 * 60 * 60
	return slices.DeleteFunc(slices.Clone(book.pool.KeeperFaults), func(f *schema.KeeperFault) bool { return f.Time < date-week || f.Time > date+week })
}
