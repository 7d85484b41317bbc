package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A crate that every disk has lost is made again. An unfinished job still has the hash of each block, so
// those blocks only ask for one more run, as they do for a lost value.
//
// A job that has its result may have kept nothing of its blocks. So the pool starts a mender: a job with the same
// order, which inherits every page whose files are whole, and runs the others. If it comes to the same
// outputs, it hands its crates over and deletes itself. If not, the job is disputed.
// A mender that was to inherit a lost value gives way to one that runs that page too.

// JobsLackingCrates returns the jobs that have lost crates which can be made again now, with those crates' objects.
// A job that has failed makes nothing again until it is resumed or stopped. So it keeps its crates, which may yet be found.
func (book *valueBook) JobsLackingCrates(isLost func(*schema.Object) bool) (losses []*schema.LoseCrates) {
	for _, id := range slices.Sorted(maps.Keys(book.crates)) {
		if j := book.Job(id); !j.Running() && j.Result() == nil {
			continue
		}
		loss := &schema.LoseCrates{Job: id, Pages: book.lostPages(book.Job(id), isLost)}
		for _, crate := range book.crates[id] {
			if isLost(crate.Object) && book.mayRemake(loss, crate) {
				loss.Crates = append(loss.Crates, crate.Id)
			}
		}
		if loss.Crates != nil {
			losses = append(losses, loss)
		}
	}
	return losses
}

// mayRemake leaves a crate that an unfinished job inherits until that job has its result. A mender that has failed or was cancelled must first be deleted.
func (book *valueBook) mayRemake(loss *schema.LoseCrates, crate *schema.Crate) bool {
	j := book.Job(loss.Job)
	if j.Result() == nil {
		return !crate.Inherited
	}
	mender := book.MenderOf(j)
	return (mender == nil || mender.Running() && len(loss.Pages) > 0) && j.Dispute() == nil
}

// MenderOf returns the job that makes another's lost files again, or has failed to. It is nil if there is none.
func (book *valueBook) MenderOf(j *Job) *Job {
	if j.record.MendedBy == 0 {
		return nil
	}
	if mender := book.Job(j.record.MendedBy); mender != nil && !mender.Deleted() {
		return mender
	}
	return nil
}

// NeedlessMenders returns those whose jobs have all their files after all. It looks at the running ones, and at those that some readers wait for.
func (book *valueBook) NeedlessMenders(readers []uint64, isMissing func(*schema.Object) bool) (menders []*Job) {
	var mended []uint64
	for _, j := range book.open {
		if id := j.record.Order.Mends; id != 0 {
			mended = append(mended, id)
		}
	}
	for _, id := range readers {
		mended = append(mended, book.Job(id).record.Order.KeptBy...)
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(mended))) {
		crates := book.crates[id]
		if len(crates) == 0 || slices.ContainsFunc(crates, func(c *schema.Crate) bool { return isMissing(c.Object) }) {
			continue
		}
		if j := book.Job(id); book.MenderOf(j) != nil && j.Dispute() == nil {
			menders = append(menders, book.MenderOf(j))
		}
	}
	return menders
}

// CratesToRemake returns the crates of a mender's job that have files of the pages which it runs. One that has ended no longer knows which those were.
func (book *valueBook) CratesToRemake(mender *Job) (crates []*schema.Object) {
	pages := mender.pageSpans()
	isRun := func(span uint64) bool {
		b := mender.Block(pages[mender.pageOf(packedSpan(span).unpack().Start).number])
		return !b.Exists() || !b.Inherited()
	}
	for _, crate := range book.crates[mender.record.Order.Mends] {
		if !mender.Running() || slices.ContainsFunc(crate.Spans, isRun) {
			crates = append(crates, crate.Object)
		}
	}
	return crates
}

// ReadsLostFiles reports whether one of the jobs whose files j reads has a mender, or needs one.
func (book *valueBook) ReadsLostFiles(j *Job) bool {
	return slices.ContainsFunc(j.record.Order.KeptBy, func(id uint64) bool {
		return id != 0 && (book.MenderOf(book.Job(id)) != nil || book.mayRemakeWhole(book.Job(id)))
	})
}

// JobsAwaiting returns the readers of the job that a mender mends. It returns none for any other job.
func (book *valueBook) JobsAwaiting(mender *Job) []*Job {
	if id := mender.record.Order.GetMends(); id != 0 && book.Job(id) != nil {
		return book.readersOf(book.Job(id))
	}
	return nil
}

// lostPages returns the numbers of a job's pages whose values are lost, if its mender counts on inheriting any of them.
func (book *valueBook) lostPages(j *Job, isLost func(*schema.Object) bool) (numbers []uint32) {
	mender, isStuck := book.MenderOf(j), false
	if mender == nil || !mender.Running() || book.RulesVersion() < 6 {
		return nil
	}
	for number, page := range j.KeptPieces() {
		if page.Object != nil && isLost(page.Object) {
			b := mender.Block(page.Span)
			numbers, isStuck = append(numbers, uint32(number)), isStuck || b.Exists() && b.Inherited()
		}
	}
	if !isStuck {
		return nil
	}
	return numbers
}

func (l *Ledger) loseCrates(loss *schema.LoseCrates) error {
	j := l.Job(loss.Job) // even if it is deleted, since others may read it
	if j == nil {
		return ErrNoSuchJob
	}
	isLost := func(crate *schema.Crate) bool {
		_, found := slices.BinarySearch(loss.Crates, crate.Id)
		return found && l.mayRemake(loss, crate)
	}
	switch {
	case !slices.ContainsFunc(l.crates[j.ID()], isLost) && (len(loss.Crates) > 0 || !l.mayRemakeWhole(j)):
		return ErrStale
	case j.Result() != nil:
		return l.startMender(j, loss, isLost)
	}
	l.unlistCrated(j, isLost, func(span reduce.Block) bool {
		l.winnerToChange(j, span).Uncrated = true
		return true
	})
	return nil
}

func (l *Ledger) startMender(j *Job, loss *schema.LoseCrates, isLost func(*schema.Crate) bool) error {
	id := loss.NewId
	if !l.isFreeID(id) {
		return refuse("a job needs a new id")
	}
	order := j.record.Order.CloneVT()
	order.Id, order.Mends, order.Key, order.Extends = id, j.ID(), "", 0
	order.Set, order.Place, order.Parameters, order.Abreast = 0, "", nil, false
	if l.OutsideItsGroup(j) && !j.Deleted() && l.RulesVersion() < 6 { // [jobBook.GroupOf] goes by j all the same
		order.Group = l.Set(j.record.Order.Set).record.Group
	}
	mender, err := l.newJobFor(order, &schema.Settings{Name: "lost files of " + JobName(j.ID()), Priority: j.record.Settings.Priority})
	if err != nil {
		return Refusal(err.Error())
	}
	mender.setLeastLevel(j.LeastLevel())
	if j.keepsItsBlocks() { // it is screened, and its blocks would not be those of the new crates
		l.closeScreened(j)
	}
	if stuck := l.MenderOf(j); stuck != nil {
		l.deleteMender(stuck)
	}
	spoilt := map[int]bool{}
	for _, number := range loss.Pages {
		spoilt[int(number)] = true
	}
	for _, crate := range l.crates[j.ID()] {
		if isLost(crate) {
			for _, span := range crate.Spans {
				spoilt[mender.pageOf(packedSpan(span).unpack().Start).number] = true
			}
		}
	}
	for number, span := range j.pageSpans() {
		if !spoilt[number] && !l.hasDroppedItsFiles(j) {
			l.inheritBlock(mender, span)
		}
	}
	if !l.hasDroppedItsFiles(j) {
		order.FileBytes = l.cratedBytes(j, func(span reduce.Block) bool { return spoilt[mender.pageOf(span.Start).number] }) / float64(j.contract.Shards)
	}
	mender.record.Bulky = j.Bulky()
	j.record.MendedBy = id
	l.saveJob(j)
	l.start(mender)
	return nil
}

// cratedBytes returns about what some of a job's blocks take of its crates. Its order may have declared nothing, or far too little for these.
func (book *valueBook) cratedBytes(j *Job, which func(reduce.Block) bool) (bytes float64) {
	for _, crate := range book.crates[j.ID()] {
		bytes += float64(crate.Object.Size * uint64(len(crateWith(crate, which).Spans)) / uint64(len(crate.Spans)))
	}
	return bytes
}

func (l *Ledger) finishOrMend(j *Job, finish *schema.Finish) error {
	if j.record.Order.Mends != 0 {
		return l.finishMender(j, finish)
	}
	return l.finish(j, finish)
}

// finishMender takes the place of a mender's seal.
func (l *Ledger) finishMender(mender *Job, finish *schema.Finish) error {
	if err := l.checkFinish(mender, finish); err != nil {
		return err
	}
	j := l.Job(mender.record.Order.Mends)
	switch {
	case bytes.Equal(finish.Result.Root, j.record.Result.Root):
	case mender.Screening(): // its own votes may be the wrong ones
		l.raise(mender)
		return nil
	default:
		if isOnTrial := l.tryDifferences(j, mender); isOnTrial {
			return nil
		}
		l.disputeByMender(j, mender)
		text := fmt.Sprintf("its shards now give other outputs than job %s has, so that job is disputed: submit it again\n", JobName(j.ID()))
		mender.record.Failure = &schema.Failure{Text: []byte(text)}
		l.end(mender, schema.State_STATE_FAILED)
		return nil
	}
	if l.hasDroppedItsFiles(j) {
		l.keepTail(mender, mender.RootKey(), finish.Root)
		l.handOverSums(mender, j)
	}
	remade := map[int]bool{}
	for _, run := range l.CratedRuns(mender, 0, mender.contract.Shards) {
		remade[mender.pageOf(run.Start).number] = true
	}
	l.unlistCrated(j, every, func(span reduce.Block) bool { return remade[mender.pageOf(span.Start).number] })
	l.shareCrates(mender, j, false)
	l.deleteMender(mender)
	return nil
}

func (l *Ledger) deleteMender(mender *Job) {
	l.end(mender, schema.State_STATE_CANCELLED)
	l.deleteAll([]*Job{mender})
}

// tryDifferences has the other compiler run a mender's blocks that may differ from its job's, unless it has been asked.
// An engine may have begun to miscompile since the seal, and nothing lifts a mender's dispute.
func (l *Ledger) tryDifferences(j, mender *Job) (isOnTrial bool) {
	if l.RulesVersion() < 6 {
		return false
	}
	before := j.KeptPieces()
	for number, page := range mender.KeptPieces() {
		if page.Hash == before[number].Hash && page.Hash != (contract.Hash{}) {
			continue
		}
		p := mender.page(number)
		l.thaw(p)
		for _, b := range p.blocks() {
			if !b.Inherited && b.Trial.GetDifferedAt() == 0 {
				b.Trial = cmp.Or(b.Trial, &schema.Trial{})
				b.Trial.DifferedAt, isOnTrial = l.index, true
				l.toReview = append(l.toReview, BlockRef{mender, spanOf(b)})
			}
		}
	}
	return isOnTrial
}

// disputeByMender names the first page that was run again, and is not known to be the same.
func (l *Ledger) disputeByMender(j, mender *Job) {
	before := j.KeptPieces()
	for number, page := range mender.KeptPieces() {
		if !mender.Block(page.Span).Inherited() && page.Hash != before[number].Hash {
			l.disputeBlock(j, newBlock(page.Span))
			return
		}
	}
}

// dismissMender is for a job whose result goes, and with it the pages that its mender inherits.
func (book *valueBook) dismissMender(j *Job) {
	if mender := book.MenderOf(j); mender != nil && mender.Open() {
		book.end(mender, schema.State_STATE_CANCELLED)
	}
	j.record.MendedBy = 0
}

// mendsABuriedJob is true of a mender whose job version 5 of the rules has buried without dismissing it. It has no pages to inherit.
func (book *jobBook) mendsABuriedJob(j *Job) bool {
	return j.record.Order.Mends != 0 && book.Job(j.record.Order.Mends).contract == nil
}
