package ledger

import (
	"slices"
)

// A sealed job's votes are read again only if one of its voters is caught. So once they are in the store, a
// small job's pages are evicted from memory, and read back when they are asked for.
// Coordinators thus differ in which jobs are evicted, and no rule may tell: it may ask only whether a job is [clerk.evictable].
//
// Large jobs stay, since to read one back would stop the pool. A few hundred of them reach [Rules.RecheckBlocks].

// maxEvictedShards keeps the reading of one job to some tens of milliseconds.
const maxEvictedShards = 1 << 16

// small is true of an archived job too, which has only the blocks that were recalled.
func (j *Job) small() bool { return j.contract.Shards <= maxEvictedShards || j.record.Archived }

func (c *clerk) evictable(j *Job) bool { return j.Sealed() && j.small() && c.RulesVersion() >= 3 }

// evictIdle follows a checkpoint. That may not be in the store yet, so it takes only jobs that were idle at the one before.
func (l *Ledger) evictIdle() {
	l.resident = slices.DeleteFunc(l.resident, func(j *Job) bool {
		if j.record.VotesDropped || l.stored == nil {
			return true
		}
		wasIdle := j.idle
		j.idle = l.evictable(j) && !j.inDoubt()
		if wasIdle && j.idle {
			j.pages, j.foldable, j.readBack = nil, nil, l.readPagesBack
			if l.indexed { // the checkpoint has listed its voters
				j.firstPages = nil
			}
		}
		return j.readBack != nil
	})
}

func (j *Job) readBackIfEvicted() {
	if readBack := j.readBack; readBack != nil {
		j.readBack = nil
		readBack(j)
	}
}

// readBack fills an evicted job's pages. Its totals have stayed right.
func (l *Ledger) readBack(j *Job) {
	l.cache(j)
	blocks, settled, folded, firstPages := j.blocks, j.settled, j.folded, j.firstPages
	j.readingBack = true
	defer func() {
		j.blocks, j.settled, j.folded = blocks, settled, folded
		if j.readingBack { // the read has failed
			j.pages, j.foldable, j.firstPages, j.readBack, j.readingBack = nil, nil, firstPages, l.readPagesBack, false
		}
	}()
	if err := l.loadPages(l.stored, j.record.Serial); err != nil {
		panic(UnreadableError{err})
	}
	j.readingBack, j.idle, l.resident = false, false, append(l.resident, j)
}
