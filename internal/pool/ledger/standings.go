package ledger

import "maps"

// Whether a worker is trusted depends on its owner's debt, so one catch can change the standing of thousands that are not
// in memory. Each owner therefore counts its workers by how long their streaks are, and the pool's total follows from that.

// A rank is how many times [Rules.TrustStreak] a worker that may vote has in its streak, as of its owner's last catch.
// It is trusted if that is more than its owner's penalty.
type rank struct {
	level     int
	lastCatch uint64
}

func (book *workerBook) rankOf(w *Worker) rank {
	const top = maxOwnerPenalty + 1
	r, streak, step := rank{lastCatch: w.owner.LastCatch}, w.CurrentStreak(), max(book.rules.TrustStreak, 1)
	switch {
	case !w.MayVote() || streak < step:
	case streak >= top*step:
		r.level = top
	default:
		r.level = int(streak / step)
	}
	return r
}

// countTrust follows any change to a worker or its owner.
func (book *workerBook) countTrust(w *Worker) {
	if !book.indexed {
		return
	}
	owner, was := w.owner, w.rank
	if w.rank = book.rankOf(w); was.lastCatch != w.rank.lastCatch {
		was.level = 0 // that catch has cleared the owner's ranks
	}
	if was.level != w.rank.level {
		owner.Ranks = withRank(withRank(owner.Ranks, was.level, -1), w.rank.level, +1)
	}
	var trusted uint32
	for _, workers := range owner.Ranks[min(int(book.OwnerPenalty(w)), len(owner.Ranks)):] {
		trusted += workers
	}
	if was.level != w.rank.level || trusted != owner.Trusted {
		book.pool.TrustedWorkers += trusted - owner.Trusted
		owner.Trusted = trusted
		book.saveOwner(w)
	}
}

// withRank adds to the count of a level. The list starts at level 1, and never ends in a zero.
func withRank(ranks []uint32, level int, workers int32) []uint32 {
	if level > 0 {
		ranks = append(ranks, make([]uint32, max(level-len(ranks), 0))...)
		ranks[level-1] += uint32(workers)
	}
	for len(ranks) > 0 && ranks[len(ranks)-1] == 0 {
		ranks = ranks[:len(ranks)-1]
	}
	return ranks
}

// Standings counts all workers by their standing. It leaves out any that nobody has.
func (book *workerBook) Standings() map[Standing]int {
	counts, looked := map[Standing]int{}, book.WorkersAtHand()
	if book.indexed {
		looked = book.notable
	}
	for _, w := range looked {
		counts[book.Standing(w)]++
	}
	if book.indexed {
		counts[Trusted] = int(book.pool.TrustedWorkers)
		counts[Novice] = book.WorkerCount() - counts[Trusted] - counts[Caught] - counts[Banned]
	}
	maps.DeleteFunc(counts, func(_ Standing, workers int) bool { return workers == 0 })
	return counts
}
