package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// A tally is the count of a block's votes, and what it means for the block's job.
type tally struct {
	quorum.Tally
	// decided says that the leading answer meets the job's assurance, and settled that its value is safe too.
	decided, settled bool
}

// stands reports whether a vote counts. Catching or banning a worker voids all that it had cast.
func (l *Ledger) stands(v *vote) bool { return v.Index > l.voter(v).voidThrough() }

func (l *Ledger) voter(v *vote) *Worker { return l.workers[v.Worker-1] }

// appendVotes adds a block's votes to a list, in the form that they are counted in.
func (l *Ledger) appendVotes(votes []quorum.Vote, j *Job, b *block) []quorum.Vote {
	for _, v := range b.GetVotes() {
		votes = append(votes, quorum.Vote{
			Answer: v.Answer, Owner: l.voter(v).Owner(), Void: !l.stands(v), Trusted: v.Trusted,
			Index: v.Index, Drawn: v.Drawn, Looks: int(v.Looks), Chances: l.chancesLeft(j, v),
		})
	}
	return votes
}

func (l *Ledger) tally(j *Job, b *block) tally {
	var space [quorum.Full]quorum.Vote
	t := quorum.Count(l.appendVotes(space[:0], j, b))
	decided := t.Reached() || l.runsAlone(j, b, t)
	return tally{t, decided, decided && j.stored(b, int(b.Votes[t.First].Answer))}
}

// runsAlone reports whether a screening job takes the block's first vote on trust.
func (l *Ledger) runsAlone(j *Job, b *block, t quorum.Tally) bool {
	if !j.Screening() || t.First < 0 || t.Contested {
		return false
	}
	first := b.Votes[t.First]
	return first.Trusted && b.Answers[first.Answer].Failure == nil && !l.spotChecked(j, b)
}

// chancesLeft returns how many agents may be looked at to confirm a first vote
// at a quorum of two. It goes by when gambles were made, not by when they were
// found out, so gambling all at once gains nothing.
func (l *Ledger) chancesLeft(j *Job, first *vote) int {
	if !first.Trusted || j.Strict() {
		return 0
	}
	spent, _ := slices.BinarySearch(j.record.LostGambles, first.Index+1)
	return l.rules.GambleLimit - spent
}

// QuorumRaised reports whether so many trusted workers were caught in the job that it now takes a full quorum.
func (l *Ledger) QuorumRaised(j *Job) bool { return len(j.record.LostGambles) >= l.rules.GambleLimit }

func looksOf(v *vote) int { return max(int(v.Looks), 1) }

// spotChecked picks blocks by the pool's secret, so no worker can tell which.
func (l *Ledger) spotChecked(j *Job, b *block) bool {
	var text [16]byte
	binary.BigEndian.PutUint64(text[:8], j.ID())
	binary.BigEndian.PutUint64(text[8:], b.Start)
	l.secret.Encrypt(text[:], text[:])
	return binary.BigEndian.Uint64(text[:])%l.rules.SpotCheckEvery == 0
}
