package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// One step of a search looks at about searchBudget blocks, which is about a millisecond. To read a part costs as much as readCost, and a job jobCost.
const searchBudget, readCost, jobCost = 8192, 256, 64

// An ArchiveSearch is how far a leader has come through the archives. The zero value has yet to begin.
// It changes nothing but by the commands that it yields, so another leader may begin afresh.
type ArchiveSearch struct {
	// through is the last catch or ban that this round looks for.
	through uint64
	// The round has yet to finish the jobs whose serials are ahead, and to list those from the serial
	// unlisted on, unless that is zero. It then goes back to those that had no room.
	ahead, postponed []uint64
	unlisted         uint64
	// The first job ahead is gone through three times. So many of its parts have been searched for
	// suspects, so many have given up their votes on those, and so many of the recalls have been applied.
	searched, gathered uint32
	recalled           int
	recalls            []*schema.Recall
	votes              archivedVotes
}

// Postponed returns how many jobs are owed a recheck that must wait for others to end.
func (s ArchiveSearch) Postponed() int { return len(s.postponed) }

func (s ArchiveSearch) nextJob() ArchiveSearch {
	return ArchiveSearch{through: s.through, ahead: s.ahead[1:], postponed: s.postponed, unlisted: s.unlisted}
}

// SearchArchives takes a search one step on. If it returns a recall, the search may go on from next only once that is applied.
func (l *Ledger) SearchArchives(s ArchiveSearch) (next ArchiveSearch, _ *schema.Recall) {
	switch {
	case len(s.ahead) > 0:
	case s.unlisted > 0:
		s = l.listArchives(s)
	case s.through < l.pool.LastVoid:
		s = l.listArchives(ArchiveSearch{through: l.pool.LastVoid})
	case len(s.postponed) > 0:
		s.ahead, s.postponed = s.postponed[:1], s.postponed[1:]
	}
	for budget := searchBudget; budget > 0 && len(s.ahead) > 0; budget -= jobCost {
		switch j := l.jobAt(s.ahead[0]); {
		case j.archiving():
			return s, nil
		case !j.needsSearch(s.through):
			s = s.nextJob()
		case s.votes == nil && s.searched < j.record.ArchiveParts:
			part := l.readArchive(j, s.searched)
			if part == nil {
				return s, nil
			}
			s, budget = l.searchPart(s, j, part), budget-readCost-len(part.SpanSteps)
		case len(s.recalls) > 0 && s.gathered < s.searched:
			part := l.readArchive(j, s.gathered)
			s, budget = l.gatherPart(s, part), budget-readCost-len(part.SpanSteps)
		case s.recalled < len(s.recalls):
			s.recalled++
			return s, s.recalls[s.recalled-1].CloneVT()
		case len(s.recalls) > 0:
			return s.nextJob(), &schema.Recall{Job: j.ID(), SearchedThrough: s.through}
		default:
			s = s.nextJob()
		}
	}
	return s, nil
}

// listArchives gives a search its next jobs.
func (l *Ledger) listArchives(s ArchiveSearch) ArchiveSearch {
	const most = 1024
	s.ahead, s.unlisted = l.placesIn(jobList{prefix: listKey(archivedList), has: (*Job).hasArchive}, s.unlisted, most), 0
	if len(s.ahead) == most {
		s.unlisted = s.ahead[most-1] + 1
	}
	return s
}

// searchPart takes the suspects in the search's next part.
func (l *Ledger) searchPart(s ArchiveSearch, j *Job, part *schema.ArchivePart) ArchiveSearch {
	s.searched++
	recall := l.suspectsIn(part, j, s.through)
	// A job that is begun is finished, or its first blocks would be recalled again and again.
	isBegun := slices.ContainsFunc(s.recalls, func(r *schema.Recall) bool { return len(r.Spans) > 0 })
	switch {
	case len(recall.Spans) > 0 && !isBegun && !l.hasRoomToRecall(j) && !l.Awaited(j):
		s.postponed = append(s.postponed, j.Serial())
		return s.nextJob()
	case len(recall.Spans)+len(recall.Sampled) > 0:
		s.recalls = append(s.recalls, recall)
	}
	return s
}

// gatherPart gives the recalls of a job the votes in its next part.
func (l *Ledger) gatherPart(s ArchiveSearch, part *schema.ArchivePart) ArchiveSearch {
	if s.votes == nil {
		s.votes = archivedVotes{}
		for _, recall := range s.recalls {
			for _, span := range recall.Spans {
				s.votes[span] = cmp.Or(s.votes[span], &schema.ArchivedVotes{})
				recall.Votes = append(recall.Votes, s.votes[span])
			}
		}
	}
	l.gatherVotes(s.votes, part)
	s.gathered++
	return s
}

// needsSearch reports whether the job's archive may have blocks that are owed a recheck for a catch or ban up to a log index.
func (j *Job) needsSearch(through uint64) bool {
	return j.record.Archived && j.Dispute() == nil && j.record.SearchedThrough < through
}

// readArchive returns nil if the part has yet to reach the store.
func (l *Ledger) readArchive(j *Job, number uint32) (part *schema.ArchivePart) {
	if l.stored == nil {
		return nil
	}
	err := loader(archiveKind, func(_ []byte, r *schema.ArchivePart) error {
		part = r
		return nil
	}, j.Serial(), uint64(number))(l.stored)
	if err != nil {
		panic(UnreadableError{err})
	}
	return part
}

// suspectsIn returns the blocks with a backer or a sampler whose word has become void since the job was last searched, and by a log index.
func (book *workerBook) suspectsIn(part *schema.ArchivePart, j *Job, through uint64) *schema.Recall {
	isSuspect := func(id uint32) bool {
		voidAt := book.Worker(WorkerID(id)).firstVoidAfter(part.Since)
		return j.record.SearchedThrough < voidAt && voidAt <= through
	}
	recall, span, backers := &schema.Recall{Job: j.ID()}, uint64(0), part.Backers
	for i, step := range part.SpanSteps {
		span += step
		end := slices.Index(backers, 0)
		if slices.ContainsFunc(backers[:end], isSuspect) {
			recall.Spans = append(recall.Spans, span)
			recall.Fingerprints = append(recall.Fingerprints, part.Fingerprints[i*fingerprintBytes:][:fingerprintBytes]...)
		}
		backers = backers[end+1:]
	}
	for i, id := range part.Samplers {
		if isSuspect(id) {
			recall.Sampled = append(recall.Sampled, part.Sampled[i])
		}
	}
	return recall
}

// hasRoomToRecall keeps the ban of a large office from bringing the pool's whole past into memory at once.
//
// The room may be full of rechecks that wait for machines which this job does not need, such as vouched
// ones. So it is also let in while few of them could be run by the machines that can run it.
func (l *Ledger) hasRoomToRecall(j *Job) bool {
	const spareShare = 16
	all, alike := 0, 0
	for other := range l.sealedInMemory() {
		if other != j && other.record.Archived && other.inDoubt() && other.Dispute() == nil {
			all += other.recheckBlocks
			if alike*spareShare < l.rules.RecheckBlocks && l.needsNoMore(other, j) {
				alike += other.recheckBlocks
			}
		}
	}
	return all < l.rules.RecheckBlocks || alike*spareShare < l.rules.RecheckBlocks
}

// needsNoMore reports whether any machines that can recheck another job can recheck j too.
func (book *fileBook) needsNoMore(j, another *Job) bool {
	order, others, group := j.record.Order, another.record.Order, book.GroupOf(j)
	return (!order.Vouched || others.Vouched) && (!j.Strict() || another.Strict()) && (group == "" || group == book.GroupOf(another)) &&
		j.contract.MemoryBytes <= another.contract.MemoryBytes && book.DiskNeeded(j) <= book.DiskNeeded(another)
}

// recall gives an archived job some of its blocks back, with their sealed answers and no votes that could settle them.
func (l *Ledger) recall(recall *schema.Recall) error {
	j := l.Job(recall.Job)
	if j == nil || !j.record.Archived || j.archiving() || len(recall.Fingerprints) != len(recall.Spans)*fingerprintBytes {
		return ErrStale
	}
	if !j.hasVotes() && l.RulesVersion() >= 6 { // it has been disputed since the search
		return ErrStale
	}
	for i, packed := range recall.Spans {
		span := packedSpan(packed).unpack()
		b := l.recallBlock(j, span, recall.Fingerprints[i*fingerprintBytes:][:fingerprintBytes])
		if b == nil {
			continue
		}
		if i < len(recall.Votes) {
			b.Archived = recall.Votes[i]
		}
		l.toReview = append(l.toReview, BlockRef{j, span}) // even if it is here already: one of those votes may now be void
	}
	for _, packed := range recall.Sampled {
		l.dropArchivedSample(j, packed)
	}
	j.record.SearchedThrough = max(j.record.SearchedThrough, recall.SearchedThrough)
	l.saveJob(j)
	l.forgetOldestSealed()
	return nil
}

// recallBlock returns an archived job's block, ready to be changed, or nil if the job can have none at that span.
func (l *Ledger) recallBlock(j *Job, span reduce.Block, fingerprint []byte) *block {
	if span.Validate(j.contract) != nil {
		return nil
	}
	l.rememberAgain(j)
	p := j.pageOf(span.Start)
	l.thaw(p)
	b, free := p.search(span)
	if free {
		b = p.cut(span)
		b.Answers = append(b.Answers, Answer{Hash: hashFrom(fingerprint), Abridged: true})
		b.Winner, b.Accepted, b.Screened = 1, true, true
		p.takeFromArchive(b)
		p.count(b, +1)
		j.recheckBlocks, l.recheckBlocks = j.recheckBlocks+1, l.recheckBlocks+1
	}
	return b
}

func (book *jobBook) rememberAgain(j *Job) {
	if j.record.VotesDropped {
		j.record.VotesDropped, j.idle = false, false
		j.blocks, j.settled, j.waived, j.unfit = 0, j.contract.Shards, 0, 0
		book.remembered = enlist(book.remembered, j)
		book.weighIfSealed(j)
	}
}

// takeFromArchive is for a block that joins a page of an archived job. Its other shards count as settled.
func (p *page) takeFromArchive(b *block) {
	p.settled -= spanOf(b).Size()
	p.job.settled -= spanOf(b).Size()
}
