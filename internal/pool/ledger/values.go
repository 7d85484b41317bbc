package ledger

import (
	"iter"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Votes are on hashes. A block settles only once the value behind the winning
// hash is on a majority of disks too, in one of three places:
//
//   - A small value comes in the log, beside a vote, or in a batch that the leader has put before.
//   - A large one is an object, which the leader puts before it logs the vote.
//   - Either may since have been merged into a subtree, and dropped.
//
// Which vote brings the value, and when, is the leader's choice, and safety does not
// rest on it. A block that has its votes and no value stays unsettled. Unless a voter
// has promised the value, it asks for one more run from anybody: the hash is known, so
// that run needs no trust. The same rule mends a subtree that is dropped because one
// of its blocks was overturned, and a value that every disk has lost.

// A valueBook knows where the values of open jobs are, and lets them go when their job ends.
type valueBook struct {
	*clerk
	*jobBook
	*workerBook
	*fileBook
	batches map[uint64]batches         // by the serial of a job's values
	crates  map[uint64][]*schema.Crate // by job, in the order of their ids
}

// stored reports whether the value of one of a block's answers is kept, or is not needed.
func (j *Job) stored(b *block, answer int) bool {
	a := &b.Answers[answer]
	return !a.Unlogged || a.Object != nil || !j.Open() || answer == int(b.Winner)-1 && j.subtreeOver(spanOf(b)) != nil
}

// safe is [Job.stored] for the answer's files too.
func (j *Job) safe(b *block, answer int) bool {
	return j.stored(b, answer) && (!b.Answers[answer].Uncrated || !j.Open())
}

func (book *valueBook) mayBringValue(j *Job, v *schema.Vote) bool {
	return j != nil && j.Open() && v.Failure == nil && !v.Probe && !v.Trial && book.Worker(WorkerID(v.Worker)).MayVote() && !j.Distrusts(quorum.Engine(v.Engine))
}

// NeedsValue reports whether a vote is for a value that is not kept. Such a vote
// counts only if it brings the value, or says that it will come later.
func (book *valueBook) NeedsValue(v *schema.Vote) bool {
	j := book.Job(v.Job)
	if !book.mayBringValue(j, v) {
		return false
	}
	b, free := j.lookup(SpanOf(v))
	if b == nil || b.Inherited {
		return free
	}
	if answer := placeOf(b, v); answer >= 0 {
		return !j.stored(b, answer)
	}
	return book.bindingVote(j, b, v) == nil
}

// AwaitsValue reports whether a vote is for the answer that has won its block, and that still lacks its value or its files.
func (book *valueBook) AwaitsValue(v *schema.Vote) bool {
	return (book.NeedsValue(v) || book.needsFiles(v)) && book.Job(v.Job).Block(SpanOf(v)).Winner() != nil && book.Job(v.Job).Block(SpanOf(v)).WonBy(v)
}

// notePromise is only for a new run. Otherwise a voter could hold its block up for ever, by repeating its answer.
func (book *valueBook) notePromise(v *schema.Vote) {
	if book.AwaitsValue(v) {
		book.Job(v.Job).Block(SpanOf(v)).Winner().Promised = true // the vote's review has saved the block
	}
}

// Promised reports whether a voter is to bring one of the block's values.
func (b Block) Promised() bool {
	return slices.ContainsFunc(b.record.Answers, func(a Answer) bool { return a.Promised })
}

// Promises returns the job's blocks that are [Block.Promised].
func (j *Job) Promises() iter.Seq[reduce.Block] {
	return func(yield func(reduce.Block) bool) {
		for _, p := range j.pages {
			if !j.Bulky() && !j.KeepsFiles() || p.settled == p.span.Size() {
				continue
			}
			for _, b := range p.blocks() {
				if (Block{j, b}).Promised() && !yield(spanOf(b)) {
					return
				}
			}
		}
	}
}

// wantValue corrects the count of a block that is decided, and lacks only its value.
func (counter *voteCounter) wantValue(b Block, c *Count) {
	winner := b.Winner()
	if winner == nil || b.job.safe(b.record, int(b.record.Winner)-1) || !counter.tally(b.job, b.record).decided {
		return
	}
	c.Tally, c.Voters = quorum.Tally{First: c.First}, c.Voters[:0]
	if !winner.Promised {
		c.Missing, c.MissingOwners = 1, 1 // and anybody may bring it
	}
}

// lacksValue reports whether a vote must be sent again, with its value.
func (book *valueBook) lacksValue(v *schema.Vote) bool {
	return v.Value == nil && !v.ValueLater && !book.admits(v.Object) && book.NeedsValue(v) && book.batchOf(book.Job(v.Job), v.Batch) == nil
}

// keepValue stores what a vote has brought for an answer that has no value yet.
func (book *valueBook) keepValue(j *Job, answer *Answer, v *schema.Vote) {
	book.saveJob(j)
	var bytes uint64
	switch {
	case v.Value != nil && book.GoesInPage(j, v, tailBytes(v.Value)):
		book.storeTail(j.KeptKey(j.pageNumber(v.Start)), v.Value)
		answer.Unlogged, answer.Length, bytes = false, uint32(len(v.Value.Data)), tailBytes(v.Value)
	case v.Value != nil:
		j.record.NoValueKeys = false
		book.storeTail(ValueKey(j.ValueSerial(), v.Start, contract.Hash(v.Hash)), v.Value)
		answer.Unlogged, bytes = false, tailBytes(v.Value)
	case book.batchOf(j, v.Batch) != nil:
		answer.Unlogged, answer.Batch, answer.Offset, answer.Length, bytes = false, v.Batch, v.Offset, v.Length, uint64(v.Length)
		book.countInBatch(j, v.Batch, +1)
	case book.admits(v.Object):
		answer.Unlogged, answer.Object, bytes = true, v.Object.CloneVT(), v.Object.Size
		book.holdValue(j, answer.Object)
		j.record.Bulky = true
		j.record.UnloggedBytes += bytes
	default:
		answer.Unlogged, j.record.Bulky = true, true
		return
	}
	answer.Promised = answer.Promised && answer.Uncrated
	j.record.ValueBytes += bytes
	j.record.ValueShards += SpanOf(v).Size()
}

func tailBytes(tail *schema.Tail) uint64 {
	return uint64(tail.GetNumber())*PartBytes + uint64(len(tail.GetData()))
}

// holdValue lists a block's object under its job too, so that ending the job reads no pages.
func (book *valueBook) holdValue(j *Job, object *schema.Object) {
	if j.values == nil {
		j.values = map[ObjectName]int{}
	}
	j.values[NameOf(object)]++
	j.objectBytes += object.Size
	book.touch(j)
	book.holdObject(object)
}

// dropValue lets go of an answer's own value, wherever it is.
func (book *valueBook) dropValue(j *Job, b *block, answer *Answer) {
	switch {
	case answer.Failure != nil:
		return
	case answer.Object != nil:
		name := NameOf(answer.Object)
		j.values[name]--
		if j.values[name] == 0 {
			delete(j.values, name)
		}
		j.objectBytes -= name.Size
		book.touch(j)
		book.releaseObject(answer.Object)
	case answer.Batch != 0:
		book.countInBatch(j, answer.Batch, -1)
		answer.Batch, answer.Offset, answer.Length = 0, 0, 0
	case answer.inPage():
		book.store.Delete(PartKey(j.keptKeyOf(b), 0))
		answer.Length = 0
	case !answer.Unlogged:
		book.store.Delete(PartKey(ValueKey(j.ValueSerial(), b.Start, answer.Hash), 0)) // any other parts go with the job
	}
	answer.Unlogged, answer.Object, answer.Promised = true, nil, false
}

// dropValues lets go of the values of all blocks of a job that has ended.
func (book *valueBook) dropValues(j *Job) {
	if !j.record.NoValueKeys { // each deleted range slows the store's reads until it is compacted
		book.store.DeletePrefix(numberKey(valueKind, j.ValueSerial()))
	}
	for name, references := range j.values {
		j.objectBytes -= name.Size * uint64(references)
		book.releaseName(name, references)
	}
	j.values = nil
	for id := range book.batches[j.ValueSerial()] {
		book.dropBatch(j.ValueSerial(), id)
	}
}

// Bulky reports whether the job folds by [Ledger.MergePlans], and not by [Ledger.FoldPlans].
func (j *Job) Bulky() bool { return j.record.Bulky }

// ObjectBytes returns the size of the job's values and files that are objects now.
func (j *Job) ObjectBytes() uint64 { return j.objectBytes + j.record.CrateBytes }

// StoredBytes returns the size of all values that are kept for the job now, in objects or not.
func (j *Job) StoredBytes() uint64 {
	bytes := j.ObjectBytes()
	if j.keepsItsBlocks() {
		bytes += j.record.ValueBytes - min(j.record.UnloggedBytes+j.record.InPageBytes, j.record.ValueBytes)
	}
	if j.mayHaveResult() {
		bytes += j.record.KeptBytes
	}
	return bytes
}
