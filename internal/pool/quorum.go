package pool

import (
	"encoding/binary"
	"slices"
)

// A tally is how near one of a block's answers is to winning.
type tally struct {
	// first is the earliest standing vote for the answer. It is nil if no vote stands.
	first *vote
	// missing is how many more matching votes would make a quorum.
	missing int
	// If chances is positive, so few will do only if one is from a trusted worker
	// whom the block's draws found within that many looks.
	chances int
	// settled says that the answer meets the job's assurance.
	settled bool
	// contested says that a vote for another answer stands.
	contested bool
	// lacksOnlyALook says that enough have agreed, but none was drawn after the last dissent.
	// A backer may then be drawn again, or a dissent that came last would stop a small pool for ever.
	lacksOnlyALook bool
}

func (t tally) hasQuorum() bool { return t.first != nil && t.missing == 0 }

// stands reports whether a vote counts. Catching or banning a worker voids all that it had cast.
func (l *Ledger) stands(v *vote) bool { return v.Index > l.voter(v).voidThrough() }

func (l *Ledger) voter(v *vote) *Worker { return l.workers[v.Worker-1] }

// confirms reports whether v backs first. It must have been drawn after first
// was committed: a liar has to gamble before it can know who will check it.
func confirms(v, first *vote) bool {
	return v != first && v.Answer == first.Answer && v.Drawn >= first.Index
}

// tally returns the count of the answer that is nearest to a quorum.
func (l *Ledger) tally(j *Job, b *block) tally {
	best := tally{missing: 1}
	for answer := range b.GetAnswers() {
		at := slices.IndexFunc(b.Votes, func(v *vote) bool { return int(v.Answer) == answer && l.stands(v) })
		if at < 0 {
			continue
		}
		if t := l.tallyAnswer(j, b, b.Votes[at]); best.first == nil || t.missing < best.missing {
			best = t
		}
	}
	return best
}

func (l *Ledger) tallyAnswer(j *Job, b *block, first *vote) tally {
	// Each owner counts once on each side.
	var backerSpace, dissenterSpace [8]uint32
	backers, dissenters := append(backerSpace[:0], l.voter(first).Owner), dissenterSpace[:0]
	chances, trustedBacker := l.chancesLeft(j, first), false
	var lastDissent, lastDraw uint64
	for _, v := range b.Votes {
		switch owner := l.voter(v).Owner; {
		case !l.stands(v):
		case v.Answer != first.Answer:
			if lastDissent = v.Index; !slices.Contains(dissenters, owner) {
				dissenters = append(dissenters, owner)
			}
		case confirms(v, first):
			if lastDraw = max(lastDraw, v.Drawn); !slices.Contains(backers, owner) {
				backers = append(backers, owner)
				trustedBacker = trustedBacker || v.Trusted && looksOf(v) <= chances
			}
		}
	}

	t := tally{first: first, contested: len(dissenters) > 0}
	quorum := FullQuorum
	switch {
	case trustedBacker:
		quorum = TrustedQuorum
	case chances > 0 && len(backers) == 1:
		quorum, t.chances = TrustedQuorum, chances
	}
	t.missing = max(0, quorum+len(dissenters)-len(backers))
	if t.missing == 0 && lastDraw < lastDissent {
		// However many have agreed, they may be plotters. So a dissent convicts nobody until a fresh draw has looked.
		t.missing, t.lacksOnlyALook = 1, true
	}

	runsAlone := j.screening() && first.Trusted && !t.contested &&
		b.Answers[first.Answer].Failure == nil && !l.spotChecked(j, b)
	t.settled = t.missing == 0 || runsAlone
	return t
}

// chancesLeft returns how many agents may be looked at to confirm a first vote
// at a quorum of two. It goes by when gambles were made, not by when they were
// found out, so gambling all at once gains nothing.
func (l *Ledger) chancesLeft(j *Job, first *vote) int {
	if !first.Trusted || j.strict() {
		return 0
	}
	spent, _ := slices.BinarySearch(j.LostGambles, first.Index+1)
	return l.rules.GambleLimit - spent
}

// QuorumRaised reports whether so many trusted workers were caught in the job that it now takes a full quorum.
func (l *Ledger) QuorumRaised(j *Job) bool { return len(j.LostGambles) >= l.rules.GambleLimit }

func looksOf(v *vote) int { return max(int(v.Looks), 1) }

// spotChecked picks blocks by the pool's secret, so no worker can tell which.
func (l *Ledger) spotChecked(j *Job, b *block) bool {
	var text [16]byte
	binary.BigEndian.PutUint64(text[:8], j.ID())
	binary.BigEndian.PutUint64(text[8:], b.Start)
	l.secret.Encrypt(text[:], text[:])
	return binary.BigEndian.Uint64(text[:])%l.rules.SpotCheckEvery == 0
}
