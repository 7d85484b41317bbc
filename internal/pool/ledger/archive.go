package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Only the newest sealed jobs keep their votes. Of an older one the store keeps an archive: for each
// block, who backed its answer, and the start of that answer's hash. It takes no memory, and a sixth of the disk.
//
// When a worker is caught or banned, the leader searches the archives, and has the blocks that it backed
// recalled (recall.go). The job then has those blocks alone, without votes, and they are rechecked as any
// others. Their new backers are later added to the archive.

// fingerprintBytes of a hash are kept. To hide a lie, a liar would have to find a value that starts as the true one's hash does.
const fingerprintBytes = 8

// forgetOldestSealed bounds the votes that are kept for sealed jobs. The oldest go first, but never those
// of a job whose recheck is under way, or that a running job rests on. These have as much room again.
func (book *jobBook) forgetOldestSealed() {
	excess, spare := book.recheckBlocks-book.rules.RecheckBlocks, book.rules.RecheckBlocks
	if excess <= 0 {
		return
	}
	for j := range book.sealedWithVotes() {
		freed := j.recheckBlocks
		switch {
		case j.archiving():
		case book.RulesVersion() >= 3 && j.Dispute() == nil && (j.inDoubt() || book.Awaited(j)):
			freed = min(freed, spare)
			spare -= freed
		case book.RulesVersion() >= 4 && j.Dispute() == nil:
			j.record.Recounts = []*schema.Recount{{Archive: true, Since: book.index}}
			book.recounting = enlist(book.recounting, j)
			book.saveJob(j)
		case book.RulesVersion() >= 6:
			book.dropVotes(j)
			book.needingLess = append(book.needingLess, j)
		default:
			book.dropVotes(j)
			if j.Deleted() {
				book.bury(j)
			}
		}
		if excess -= freed; excess <= 0 {
			return
		}
	}
}

// archiving reports whether the job's votes are being put in its archive. That goes in steps, as a recount does.
func (j *Job) archiving() bool { return j.recounting() && j.record.Recounts[0].Archive }

func (j *Job) archiveKey(part uint32) []byte {
	return numberKey(archiveKind, j.record.Serial, uint64(part))
}

// advanceArchive stores one more part of the job's archive, and drops its votes after the last.
func (book *voteBook) advanceArchive(j *Job, r *schema.Recount) {
	part, next := &schema.ArchivePart{Since: r.Since}, uint64(0)
	for ; int(r.Page) < j.Pages() && book.recountBudget > 0; r.Page++ {
		for _, b := range j.peek(int(r.Page)).blocks() {
			if book.recountBudget--; !b.Inherited {
				span := uint64(pack(spanOf(b)))
				part.SpanSteps, next = append(part.SpanSteps, span-next), span
				part.Fingerprints = append(part.Fingerprints, winnerOf(b).Hash[:fingerprintBytes]...)
				book.addBackers(part, j, b)
				if book.RulesVersion() >= 5 {
					part.OnTwo = append(part.OnTwo, b.OnTwo)
				}
				if book.RulesVersion() >= 6 {
					part.SoleEngines = append(part.SoleEngines, byte(soleEngineOf(b)))
					addSamplers(part, b)
				}
			}
		}
	}
	book.addToArchive(j, part)
	if int(r.Page) < j.Pages() {
		return
	}
	if !j.record.Archived {
		j.record.Archived, j.record.SearchedThrough = true, r.Since
	}
	book.dropVotes(j) // the search finds again whatever a catch has reopened meanwhile
	if j.Dispute() != nil && book.RulesVersion() >= 6 {
		book.needingLess = append(book.needingLess, j)
	}
}

func (c *clerk) addToArchive(j *Job, part *schema.ArchivePart) {
	if len(part.SpanSteps)+len(part.Sampled) > 0 {
		c.store.Set(j.archiveKey(j.record.ArchiveParts), marshal(part))
		j.record.ArchiveParts++
	}
}

func addSamplers(part *schema.ArchivePart, b *block) {
	for _, id := range [...]uint32{b.Trial.GetSampler(), b.Trial.GetEarlySampler()} {
		if id != 0 {
			part.Sampled, part.Samplers = append(part.Sampled, uint64(pack(spanOf(b)))), append(part.Samplers, id)
		}
	}
}

// addBackers adds the workers that a block's answer rested on at the part's log index.
func (book *workerBook) addBackers(part *schema.ArchivePart, j *Job, b *block) {
	add := func(id uint32, vouched bool) {
		part.Backers = append(part.Backers, id)
		if j.record.Order.Vouched {
			part.Vouched = append(part.Vouched, vouched)
		}
	}
	for _, v := range b.Votes {
		w := book.voter(v)
		if isRight(b, v) && (book.stands(v) || w.voidThrough() >= part.Since) {
			add(v.Worker, v.Vouched || w.Vouched())
		}
	}
	if b.Checker != 0 {
		add(b.Checker, false)
	}
	add(0, false)
}

// archivedVotes has those of some blocks of a job's archive, by packed span. A block that has been checked or rechecked is in several parts.
type archivedVotes map[uint64]*schema.ArchivedVotes

// gatherVotes adds what a part has for those blocks.
func (c *clerk) gatherVotes(votes archivedVotes, part *schema.ArchivePart) {
	span, at := uint64(0), 0
	for _, step := range part.SpanSteps {
		span += step
		for block := votes[span]; part.Backers[at] != 0; at++ {
			if block != nil && at < len(part.Vouched) && part.Vouched[at] {
				block.Workers, block.Since = append(block.Workers, part.Backers[at]), append(block.Since, part.Since)
			}
			if block != nil && c.RulesVersion() >= 6 {
				block.Backers, block.BackedAt = append(block.Backers, part.Backers[at]), append(block.BackedAt, part.Since)
			}
		}
		at++
	}
}

// archivedArbiters counts the workers whose vouched votes in a recalled block's archive still stand. A newer vouched vote takes that one's place.
func (book *workerBook) archivedArbiters(b *block) int {
	arbiters := map[uint32]bool{}
	for i, id := range b.Archived.GetWorkers() {
		w := book.Worker(WorkerID(id))
		newer := voteBy(b, w)
		if replaced := newer != nil && (newer.Vouched || w.Vouched()); !replaced && w.voidThrough() < b.Archived.Since[i] {
			arbiters[id] = true
		}
	}
	return len(arbiters)
}

// firstVoidAfter returns the log index of the worker's first catch or ban since another, or zero.
func (w *Worker) firstVoidAfter(index uint64) (first uint64) {
	if at := slices.IndexFunc(w.record.Verdicts, func(v *schema.Verdict) bool { return v.Index > index }); at >= 0 {
		first = w.record.Verdicts[at].Index
	}
	if banned := w.record.BannedAt; banned > index && (first == 0 || banned < first) {
		return banned
	}
	return first
}
