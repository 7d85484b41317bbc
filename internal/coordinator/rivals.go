package coordinator

import (
	"time"
)

// A holder that is slow may be a liar, so its block is run again. But it may as well share a full link with the new
// holder, and then every further copy slows them all. So the first copy is never cut while it moves, and a later one
// is on trial beside its rivals. It goes on only if it comes over twice as fast. Otherwise it stands by, which keeps the
// block from being run once more, until its rivals fail or it is time to try another machine.

const (
	// A trial takes at least trialTime, and lasts until either side has sent trialBytes.
	trialTime, trialBytes = 8 * time.Second, 2 * leastWindow
	// A copy stands by for standbyPerTrial times as long as its trial took, so trials take only a small part of a link.
	standbyPerTrial = 15
	// rivalSilence lets the least window come at 300 bytes a second.
	rivalSilence = time.Minute
)

// rivals are the other copies of a value that have come, or are coming.
type rivals struct {
	count int
	// bytes is the most that has come of one.
	bytes uint64
	whole bool
}

func (r *valueFetcher) rivalsOf(now time.Duration, v *heldValue) (all rivals) {
	for _, other := range r.held.copies[v.place()] {
		isComing := other.have > 0 && now-other.holder.heard <= rivalSilence && r.sessionOf(other.holder.worker) != nil
		if other == v || r.waitsForSlowGateway(now, other) && !r.waitsForSlowGateway(now, v) {
			continue
		}
		if isComing || other.whole() {
			all = rivals{all.count + 1, max(all.bytes, other.have), all.whole || other.whole()}
		}
	}
	return all
}

// stretch backs off from running a block again, with each copy that is on its way already.
func (all rivals) stretch(patience time.Duration) time.Duration {
	return patience << (2 * min(all.count, 2))
}

// hasWaitedLong is for a value that is in line behind a late one, or waits for a slow gateway.
// It backs off with each copy that there is, since all their holders may be as slow.
func (r *valueFetcher) hasWaitedLong(now time.Duration, v *heldValue, inLine bool) bool {
	waits := inLine || r.waitsForSlowGateway(now, v)
	return waits && now-v.since > promisePatience<<min(len(r.held.copies[v.place()])-1, 5)
}

// standsBy reports whether a parked value is left with its holder for its rivals' sake.
func (r *valueFetcher) standsBy(now time.Duration, v *heldValue) bool {
	others := r.rivalsOf(now, v)
	return others.whole || others.count > 0 && v.standbyEnd > 0
}

// judgeTrial is for the value that its holder is sending.
func (r *valueFetcher) judgeTrial(now time.Duration, v *heldValue, others rivals) {
	took, theirs := now-v.holder.began, others.bytes-min(others.bytes, v.rivalBytes)
	isOver := took >= trialTime && max(v.have, theirs) >= trialBytes
	if isOver && v.promised && v.have < others.bytes && v.have <= 2*theirs {
		v.standbyEnd = now + min(standbyPerTrial*took, awayPatience)
		r.park(v)
	}
}

// hasStoodByEnough reports whether it is time for another machine's trial.
func (v *heldValue) hasStoodByEnough(now time.Duration, others rivals) bool {
	return 0 < v.standbyEnd && v.standbyEnd < now && others.count > 0 && !others.whole
}
