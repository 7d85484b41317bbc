package ledger

import "slices"

// A DoubtSearch finds out whether a sealed job, or one of its sources, is owed a recheck. The leader's
// own [ArchiveSearch] may take hours to come to them. The zero value has yet to begin.
type DoubtSearch struct {
	job  int // a place among the job and its sources
	part uint32
}

// Rechecking returns how many shards of a sealed job and of its sources are being checked again. If none is,
// it returns the first that it finds to be owed a recheck. That takes steps: call it until it is done.
func (l *Ledger) Rechecking(j *Job, s *DoubtSearch) (shards uint64, done bool) {
	family := append([]*Job{j}, l.sourcesOf(j)...)
	for _, member := range family {
		shards += member.Unsettled() - member.waived
	}
	if shards == 0 && slices.ContainsFunc(family, l.hasVoidsToRecount) {
		return 1, true
	}
	for budget := searchBudget; shards == 0 && s.job < len(family); {
		member := family[s.job]
		if !member.needsSearch(l.pool.LastVoid) || s.part >= member.record.ArchiveParts {
			*s = DoubtSearch{job: s.job + 1}
			continue
		}
		if budget <= 0 {
			return 0, false
		}
		part := l.readArchive(member, s.part)
		if part == nil {
			return 0, false
		}
		for _, span := range l.suspectsIn(part, member, l.pool.LastVoid).Spans {
			shards += packedSpan(span).unpack().Size()
		}
		s.part, budget = s.part+1, budget-readCost-len(part.SpanSteps)
	}
	return shards, true
}

// Doubted returns how many shards of a sealed job and of its sources were upheld in a recheck, but by too few owners to settle them.
func (l *Ledger) Doubted(j *Job) (shards uint64) {
	for _, member := range append([]*Job{j}, l.sourcesOf(j)...) {
		shards += member.waived
	}
	return shards
}

// hasVoidsToRecount reports whether the job has yet to reopen the blocks of a voter who was caught or banned.
func (book *workerBook) hasVoidsToRecount(j *Job) bool {
	for _, r := range j.record.Recounts {
		if w := book.Worker(WorkerID(r.Worker)); w != nil && w.voidThrough() > j.LogIndex() {
			return true
		}
	}
	return false
}
