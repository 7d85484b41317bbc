package trust

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// Two small batches may be two people, and must not fill a full quorum. So while any answer on a block is *narrow*,
// which is to say that one or two small batches have given all its votes, a draw leaves out:
//
//   - the batches of the leading answer, if that is narrow;
//   - each small batch that holds a ticket which it has not used.
//
// An answer wins with three more owners than dissent. Two batches hold at most two tickets, so their
// answer leads before the last of its voters is drawn, and that one is from outside. Honest labs still
// vote as often as a quarrel needs. See journal/bugs/two-invitations-win-a-quarrel.md.

// An ask is a machine that was given the block when the log had come so far.
type ask struct {
	machine *Machine
	at      uint64
}

// NoteAsked says that the machine is to run the block. A ticket stays good, so it counts even if it gives the block back.
func (b *Block) NoteAsked(m *Machine) {
	if m.batch == 0 || !b.hasNarrowAnswer() || !b.job.odds().NeedsOutsider(m.batch) {
		return
	}
	b.asked = slices.DeleteFunc(b.asked, func(a ask) bool { return a.machine == m })
	b.asked = append(b.asked, ask{m, b.job.referee.ledger.Pool().Applied})
}

// forgetSpentTickets drops those who have since voted, and those who were asked too early to confirm any vote that stands.
func (b *Block) forgetSpentTickets(voters []ledger.Voter) {
	b.asked = slices.DeleteFunc(b.asked, func(a ask) bool {
		hasVoted := func(v ledger.Voter) bool { return v.Worker == a.machine.Worker && v.Index > a.at }
		couldConfirm := func(v ledger.Voter) bool { return v.Role != quorum.Voided && v.Index <= a.at }
		return slices.ContainsFunc(voters, hasVoted) || !slices.ContainsFunc(voters, couldConfirm)
	})
}

// batchesLeftOut returns those that the block's next voter must be from outside of, at a full quorum.
func (b *Block) batchesLeftOut() []uint32 {
	if !b.hasNarrowAnswer() {
		return nil
	}
	var batches []uint32
	if backers, narrow := b.batchesOf(b.leading); narrow {
		batches = slices.DeleteFunc(backers[:], func(batch uint32) bool { return batch == 0 })
	}
	for _, a := range b.asked {
		batches = append(batches, a.machine.batch)
	}
	return batches
}

func (b *Block) hasNarrowAnswer() bool {
	if !b.contested && !b.job.odds().NeedsOutsider(b.firstBatch) { // as is usual, and spares a look at each voter
		return false
	}
	return slices.ContainsFunc(b.voters, func(v voter) bool {
		_, narrow := b.batchesOf(v.answer)
		return narrow
	})
}

// batchesOf returns the batches that have given an answer's counted votes, if it is narrow. The second may be zero.
func (b *Block) batchesOf(answer uint32) (batches [quorum.Full - 1]uint32, narrow bool) {
	r := b.job.referee
	for _, v := range b.voters {
		if v.answer != answer || !v.hasSpoken() {
			continue
		}
		batch := r.batchOf(r.ledger.Worker(v.id))
		place := slices.IndexFunc(batches[:], func(known uint32) bool { return known == batch || known == 0 })
		if place < 0 || !b.job.odds().NeedsOutsider(batch) {
			return batches, false
		}
		batches[place] = batch
	}
	return batches, batches[0] != 0
}
