package ledger

import (
	"bytes"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// ErrStale refuses a fold or a finish that was worked out before an answer changed.
var ErrStale error = Refusal("the job's answers have changed")

func (book *valueBook) storeTail(key []byte, tail *schema.Tail) {
	book.store.Set(PartKey(key, tail.GetNumber()), tail.GetData())
}

// keepTail stores a part of the job's result.
func (book *valueBook) keepTail(j *Job, key []byte, tail *schema.Tail) {
	book.storeTail(key, tail)
	if book.RulesVersion() >= 2 {
		j.record.KeptBytes += tailBytes(tail)
		book.saveJob(j)
	}
}

func (book *valueBook) storePart(j *Job, part *schema.Part) error {
	if !j.Open() {
		return ErrStale
	}
	if j.record.NoValueKeys && bytes.HasPrefix(part.Key, []byte{valueKind}) {
		j.record.NoValueKeys = false
		book.saveJob(j)
	}
	book.store.Set(PartKey(part.Key, part.Number), part.Data)
	return nil
}

func (book *valueBook) storeFolds(j *Job, folds *schema.Folds) (refused error) {
	values := book.finderOf(j)
	for _, fold := range folds.Pages {
		if !j.Running() || int(fold.Page) >= j.Pages() {
			return ErrStale
		}
		p := j.page(int(fold.Page))
		if !j.foldable[p.number] || p.version != fold.Version {
			continue
		}
		if err := book.checkWitness(j, fold.Witness, p.piecesIn(p.span, values), fold.Hash); err != nil {
			refused = err
			continue
		}
		book.thaw(p)
		book.vacatePage(p)
		p.setFolded(true)
		p.hash = hashFrom(fold.Hash)
		book.keepTail(j, j.KeptKey(p.number), fold.Value)
	}
	return refused
}

// complete reports whether every block has its votes, its sources' too, and every page its value.
func (j *Job) complete() bool {
	return j.Running() && !j.recounting() && j.settled == j.contract.Shards && j.folded == len(j.pages) &&
		j.SourceInDoubt() == nil && j.UnsealedSource() == nil
}

// version changes whenever any of the job's answers does.
func (j *Job) version() uint64 {
	var sum uint64
	for _, p := range j.pages {
		sum += p.version
	}
	return sum
}

func (book *valueBook) checkFinish(j *Job, finish *schema.Finish) error {
	if !j.complete() || j.version() != finish.Version || j.Screening() != (len(finish.Result.GetSeal()) == 0) {
		return ErrStale
	}
	return book.checkResult(j, finish)
}

func (book *valueBook) finish(j *Job, finish *schema.Finish) error {
	if err := book.checkFinish(j, finish); err != nil {
		return err
	}
	book.keepTail(j, j.RootKey(), finish.Root)
	j.record.Result = finish.Result.CloneVT()
	book.indexTwin(j)
	if j.Screening() {
		book.end(j, schema.State_STATE_SCREENED)
	} else {
		book.oweThirdVotes(j)
		book.oweEngineChecks(j)
		if book.RulesVersion() >= 6 {
			j.record.SealedAt = book.index
		}
		book.oweFourthVotes(j)
		book.end(j, schema.State_STATE_SEALED)
	}
	return nil
}

func (book *valueBook) fail(j *Job, failure *schema.Failure) error {
	if !j.Running() {
		return ErrStale
	}
	j.record.Failure = failure.CloneVT()
	// Unless too many have failed, the leader names a shard only when it gives up on one that nobody could finish.
	// That says nothing against the other shards, nor against this one with more time.
	j.record.WorkKept = failure.Shard != nil && !failure.OneTooMany && book.RulesVersion() >= 2
	book.endInFailure(j)
	return nil
}

// endInFailure keeps what a running job has done, unless that is nothing.
func (book *valueBook) endInFailure(j *Job) {
	j.record.FirstShardsKept = !j.WorkKept() && book.RulesVersion() >= 5 && book.KeptShards(j) > 0 && j.record.Order.Mends == 0
	book.end(j, schema.State_STATE_FAILED)
}

// dropKeptWork is for a failed job. It stays as it ended.
func (book *valueBook) dropKeptWork(j *Job) {
	ended := j.record.Ended
	j.record.WorkKept, j.record.FirstShardsKept = false, false
	book.end(j, j.record.State)
	j.record.Ended = ended
}

// end moves a job to a final state, and lets go of what that state does not need.
func (book *valueBook) end(j *Job, state schema.State) {
	j.record.State, j.record.Ended, j.record.Settings.Paused = state, book.time, false
	j.record.WorkKept = j.record.WorkKept && state == schema.State_STATE_FAILED
	j.record.FirstShardsKept = j.record.FirstShardsKept && state == schema.State_STATE_FAILED
	j.record.CatchesSearchedThrough = 0 // if it runs again, it has other voters
	book.announce(j)
	book.noteEnded(j)
	if !j.Open() {
		book.building = unlist(book.building, j)
		book.open, j.restsOn, j.firstVotes = unlist(book.open, j), nil, nil
		j.record.Slips = nil
		book.dropValues(j)
	} else {
		book.endedOpen = enlist(book.endedOpen, j)
	}
	if !j.mayHaveResult() {
		book.dropResult(j)
		book.dropVotes(j)
		if book.RulesVersion() >= 4 && state != schema.State_STATE_DELETED {
			book.needingLess = append(book.needingLess, j)
		}
	}

	if j.Open() && book.RulesVersion() >= 2 {
		book.parkOldestIdle(j)
	}
	book.weighIfSealed(j)
	book.forgetOldestSealed()
}

func (book *valueBook) dropResult(j *Job) {
	book.store.DeletePrefix(numberKey(keptKind, j.sumsSerial()))
	book.store.DeletePrefix(j.RootKey())
	book.dropSubtrees(j, 0, len(j.subtrees))
	book.dropCrates(j)
	j.record.KeptBytes, j.record.InPageBytes = 0, 0
}

func (book *jobBook) weighIfSealed(j *Job) {
	if j.Sealed() {
		j.recheckBlocks = j.blocks + j.Pages()
		book.recheckBlocks += j.recheckBlocks
		if j.small() && (!j.record.Archived || !slices.Contains(book.resident, j)) { // one that comes back may be listed still
			book.resident = append(book.resident, j)
		}
	}
}

func (book *jobBook) dropVotes(j *Job) {
	if j.record.VotesDropped && !j.record.Parked {
		return
	}
	pages := j.pages
	if j.parked != nil {
		pages = j.parked.pages
	}
	for _, p := range pages {
		p.unsaved = false // the checkpoint then passes over it
	}
	book.unloadVotes(j)
	j.record.Parked, j.parked, j.record.InheritedShards = false, nil, 0
	book.unsaved.forgotten = append(book.unsaved.forgotten, j)
}

// unloadVotes leaves the job's pages in the store.
func (book *jobBook) unloadVotes(j *Job) {
	book.saveJob(j) // first, so that it is in the lists that it now leaves
	j.record.VotesDropped, j.pages, j.foldable, j.lowestFailure, j.firstVotes, j.readBack = true, nil, nil, nil, nil, nil
	book.forgetVoters(j)
	book.remembered, book.recheckBlocks = unlist(book.remembered, j), book.recheckBlocks-j.recheckBlocks
	j.record.Recounts, book.recounting = nil, unlist(book.recounting, j)
	book.announce(j)
}

func settledOnFailure(b *block) bool { return b.Settled && !hasValue(b) }

// noteFailure keeps lowestFailure right after a review of b.
func (j *Job) noteFailure(b *block) {
	switch {
	case settledOnFailure(b) && (j.lowestFailure == nil || b.Start < j.lowestFailure.Start):
		j.lowestFailure = b
	case !settledOnFailure(b) && j.lowestFailure != nil && b.Start == j.lowestFailure.Start:
		j.findLowestFailure()
	}
}

func (j *Job) findLowestFailure() {
	j.lowestFailure = nil
	for _, p := range j.pages {
		if p.folded {
			continue
		}
		if at := slices.IndexFunc(p.blocks(), settledOnFailure); at >= 0 {
			j.lowestFailure = p.blocks()[at]
			return
		}
	}
}

// failIfDecided fails a job once all the shards below a failing one are settled.
// It then names the lowest failing shard, whatever order the answers came in.
func (book *valueBook) failIfDecided(j *Job) {
	if j.lowestFailure == nil || !j.Running() || j.recounting() {
		return
	}
	last := j.pageOf(j.lowestFailure.Start)
	if slices.ContainsFunc(j.pages[:last.number], func(p *page) bool { return p.settled < p.span.Size() }) {
		return
	}
	next := last.span.Start
	for _, b := range last.blocks() {
		if b.Start != next || !b.Settled {
			return
		}
		if !hasValue(b) {
			j.record.Failure = &schema.Failure{Shard: winnerOf(b).Failure.Shard, Text: bytes.Clone(winnerOf(b).Failure.Text)}
			book.endInFailure(j)
			return
		}
		next = spanOf(b).End()
	}
}
