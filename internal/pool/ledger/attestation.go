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
// comes with an attestation: from each of two keepers, a hash of what it read and what it made. Every
// coordinator works that hash out again, from its own records and the command. So a bit that
// flips in the leader's plan, or in the command before it is in the log, has the command refused.

// AttestationVersion is the version of the rules from which that holds.
const AttestationVersion = 3

// ErrUnattested refuses a command that holds something else than two keepers have made.
var ErrUnattested error = Refusal("the command is not what two keepers agreed on")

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

// WorkHash is a keeper's statement that some inputs gave some outputs. For a fold or a merge, the output is the value's hash.
// For a sealed result they are that, the result hash, the hash of the kernel as it was submitted, and the seal's text.
func WorkHash(inputs contract.Hash, outputs ...[]byte) contract.Hash {
	return sha256.Sum256(append(inputs[:], bytes.Join(outputs, nil)...))
}

// checkAttestation returns [ErrStale] if the keepers read other pieces, which may be no fault.
func (book *valueBook) checkAttestation(j *Job, w *schema.Attestation, pieces []Piece, outputs ...[]byte) error {
	if book.RulesVersion() < AttestationVersion {
		return nil
	}
	inputs := InputsHash(j.contractHash, pieces)
	work := WorkHash(inputs, outputs...)
	switch {
	case len(w.GetWorkHashes()) != 2:
		return ErrUnattested
	case !bytes.Equal(w.Inputs, inputs[:]):
		return ErrStale
	case !bytes.Equal(w.WorkHashes[0], work[:]) || !bytes.Equal(w.WorkHashes[1], work[:]):
		return ErrUnattested
	}
	return nil
}

// checkResult also checks the signature, which is the one thing that the leader adds.
func (book *valueBook) checkResult(j *Job, finish *schema.Finish) error {
	result := finish.Result
	if j.Screening() || book.RulesVersion() < AttestationVersion {
		return book.checkAttestation(j, finish.Attestation, j.KeptPieces(), result.GetRoot())
	}
	text := result.Seal[:max(0, len(result.Seal)-ed25519.SignatureSize)]
	if len(finish.PoolKey) != ed25519.PublicKeySize || !ed25519.Verify(finish.PoolKey, text, result.Seal[len(text):]) {
		return ErrUnattested
	}
	return book.checkAttestation(j, finish.Attestation, j.KeptPieces(), result.Root, result.Hash, j.record.Order.SubmittedKernel, text)
}

// UnattestedPieces returns the sums of a running job that were made before [AttestationVersion].
func (j *Job) UnattestedPieces() (pieces []Piece) {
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

// RecentKeeperFaults returns the last fault of each keeper that has had one in the week before a date, in Unix seconds.
func (book *valueBook) RecentKeeperFaults(date int64) []*schema.KeeperFault {
	const week = 7 * 24 * 60 * 60
	return slices.DeleteFunc(slices.Clone(book.pool.KeeperFaults), func(f *schema.KeeperFault) bool { return f.Time < date-week })
}
