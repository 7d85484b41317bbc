package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Stopping early changes no job's contract. It cancels the job, which keeps its
// counts, so that no progress falls and every receipt stays true. In the same step it
// makes a shorter job, and moves to it the first blocks with their votes and values.
//
// The shorter job is an ordinary running one. It folds and seals as any other, and a
// voter who is caught later has its blocks rechecked. Nothing is taken on trust: a
// block that still lacks votes goes on collecting them, and shards whose block or
// subtree fits none of the shorter job's pages are simply run again.

// StoppedAs returns the shorter job that took over from this one, or zero.
func (j *Job) StoppedAs() uint64 { return j.record.StoppedAs }

// StoppedFrom returns the first of the longer jobs that this one took over from, or zero.
func (j *Job) StoppedFrom() uint64 { return j.record.FirstId }

// ValueSerial returns the serial for the [ValueKey] of the job's blocks.
func (j *Job) ValueSerial() uint64 { return cmp.Or(j.record.ValueSerial, j.record.Serial) }

func (j *Job) firstID() uint64 { return cmp.Or(j.record.FirstId, j.ID()) }

func (l *Ledger) stop(j *Job, request *schema.Stop) error {
	return l.stopBy(j, request, l.isFreeID, func(move func()) {
		j.page(j.Pages() - 1) // or a view might make more meanwhile
		l.aside(move)
	})
}

// stopBy leaves it to do how the slow part is run.
func (l *Ledger) stopBy(j *Job, request *schema.Stop, isFreeID func(uint64) bool, do func(move func())) error {
	name := JobName(j.ID())
	if shorter := l.Job(j.StoppedAs()); shorter != nil {
		if shorter.Deleted() || request.Shards != 0 && request.Shards != shorter.contract.Shards {
			return refuse("job %s has already been stopped, as job %s", name, JobName(shorter.ID()))
		}
		l.outcome.Job = shorter.ID()
		return nil
	}
	shards, base := request.Shards, l.Job(j.record.Order.Extends)
	if j.Unfinished() || j.FirstShardsKept() {
		shards = cmp.Or(shards, l.KeptShards(j))
	}
	switch err := l.checkStop(j, shards); {
	case err != nil:
		return err
	case shards == j.contract.Shards:
		l.outcome.Job = j.ID()
		return l.configure(j, &schema.Configure{Fields: []string{"paused"}}) // there is nothing to cut, so it only has to end
	case !isFreeID(request.NewId):
		return refuse("a job needs a new id")
	}
	if err := l.checkStranded(j); err != nil {
		return err
	}

	shorter, err := newJob(l.shortened(j, request.NewId, shards))
	if err != nil {
		return Refusal(err.Error())
	}
	shorter.record.Slips = slices.DeleteFunc(shorter.record.Slips, func(s *schema.Slip) bool { return !shorter.fits(spanOfVerdict(s.Verdict)) })
	var entangled []*block
	shorter.page(shorter.Pages() - 1)
	do(func() { entangled = l.moveBlocks(j, shorter) })
	l.indexJob(shorter)
	l.takePlaceOf(j, shorter)
	for _, b := range entangled {
		l.carryOver(j, shorter, b)
	}
	l.moveSubtrees(j, shorter)
	l.moveValuesInPages(j, shorter)
	l.shareCrates(j, shorter, false)
	if base != nil {
		shards -= base.contract.Shards // it has run only the rest
	}
	l.limitBudget(shorter, shards, int(request.Slots))
	if l.losesSearch(j, request.Searched) {
		l.spendBudget(shorter, 0, l.budgetOf(shorter))
	}
	// The two swap their places in the store, so that the one which ends deletes no values.
	j.record.StoppedAs, j.record.ValueSerial = shorter.ID(), shorter.record.Serial
	l.end(j, schema.State_STATE_CANCELLED)
	l.announce(shorter)
	l.awaitSources(shorter)
	l.finishReviews()
	l.failIfDecided(shorter)
	l.raiseToItsSet(shorter)
	l.outcome.Job = shorter.ID()
	return nil
}

func (book *jobBook) checkStop(j *Job, shards uint64) error {
	switch name, base := JobName(j.ID()), book.Job(j.record.Order.Extends); {
	case !j.Unfinished() && !j.FirstShardsKept():
		return refuse("job %s has already ended", name)
	case j.record.Dispute != nil:
		return refuse("job %s is disputed", name)
	case j.record.Order.Mends != 0:
		return refuse("job %s makes lost files again, so it cannot be cut short", name)
	case shards == 0:
		return refuse("job %s has not finished its first shard: wait, name a number of shards, or cancel it", name)
	case shards > j.contract.Shards:
		return refuse("job %s has only %d shards", name, j.contract.Shards)
	case base != nil && shards <= base.contract.Shards:
		return refuse("job %s must keep more than the %d shards of job %s, which it extends", name, base.contract.Shards, JobName(base.ID()))
	case shards < j.contract.Shards && book.RulesVersion() >= ownLengthRules:
		return cmp.Or(book.CheckNoneRestsOn(j), book.checkStopInSet(j))
	}
	return nil
}

// checkStopInSet holds the shorter job to its set's terms. It takes over votes, so it cannot change its group.
func (book *jobBook) checkStopInSet(j *Job) error {
	s := book.SetOf(j)
	switch {
	case s == nil:
		return nil
	case !s.allows(j.record.Order.Group) && !s.allows(j.record.GroupOfSet):
		return s.refuseOutsider(j)
	}
	return book.checkTakes(s, true)
}

// CheckNoneRestsOn refuses to cut a job whose whole result another job has read, since that one could then never be sealed.
// As in [jobBook.checkWaiters], a colleague's job holds nobody up.
func (book *jobBook) CheckNoneRestsOn(j *Job) error {
	for _, dependant := range book.dependantsOf(j) {
		if dependant.mayHaveResult() && !dependant.Deleted() && dependant.record.Order.Analyst == j.record.Order.Analyst {
			return refuse("job %s cannot be cut short, since job %s rests on all of its shards: let it end, or cancel it if neither is needed",
				JobName(j.ID()), JobName(dependant.ID()))
		}
	}
	return nil
}

// losesSearch reports whether a catch on the blocks that a stopped job gives up has not been followed by a whole fault search.
// The shorter job cannot run those shards, so it cannot find other machines with that bug. Two of those
// may have agreed on one of its blocks, and so it gives up its risk budget: every block then needs three votes.
func (l *Ledger) losesSearch(stopped *Job, searchedThrough uint64) bool {
	return l.RulesVersion() >= 3 && slices.ContainsFunc(l.CatchesIn(stopped), func(c Catch) bool {
		return c.Verdict.Index > searchedThrough && c.Worker.ConfirmedShards() > 0
	})
}

// shortened returns the record of a job like j, with all that the count of j's votes depends on.
func (l *Ledger) shortened(j *Job, id, shards uint64) *schema.Job {
	terms, r := *j.contract, j.record.CloneVT()
	terms.Shards = shards
	r.Order.Id, r.Order.Key, r.Order.Contract = id, "", terms.Encode()
	r.FirstId, r.ValueSerial = j.firstID(), j.ValueSerial()
	l.stamp(r)
	r.State, r.Ended, r.Failure, r.WorkKept = schema.State_STATE_RUNNING, 0, nil, false
	r.Settings.Paused, r.Settings.Report, r.Settings.PrivateReport = false, nil, nil
	r.Accepted, r.Screened, r.OneClassShards, r.TwoMakerShards, r.KeptBytes = 0, 0, 0, 0, 0
	r.EarlySampleShards, r.FirstShardsKept = 0, false
	r.AcceptedBefore, r.InPageBytes = 0, 0
	r.InheritedShards, r.InheritedLeastLevel = 0, 0 // it takes those blocks over with the others
	r.CrateBytes, r.CratedShards = 0, 0
	for _, recount := range r.Recounts {
		recount.Page = 0
	}
	return r
}

// fits reports whether a span lies within one of the job's pages.
func (j *Job) fits(span reduce.Block) bool {
	return span.End() <= j.contract.Shards && span.Level <= j.pageLevel
}

// moveBlocks fills a job that no view shows yet, and changes nothing that one does. It
// returns the few blocks that are noted elsewhere too, for [Ledger.carryOver].
func (l *Ledger) moveBlocks(from, to *Job) (entangled []*block) {
	last := from.pageOf(to.contract.Shards - 1)
	for _, old := range from.pages[:last.number+1] {
		for _, b := range old.blocks() {
			if !to.fits(spanOf(b)) {
				continue
			}
			p := to.pageOf(b.Start)
			p.listed.blocks = append(p.listed.blocks, b)
			l.saveBlock(p, b)
			l.addProgress(from, to, b)
			if l.isEntangled(b) {
				entangled = append(entangled, b)
			}
		}
	}
	for _, p := range to.pages {
		l.restore(p, p.listed.blocks)
	}
	to.findLowestFailure()
	return entangled
}

func (l *Ledger) addProgress(from, to *Job, b *block) {
	size := spanOf(b).Size()
	if b.Screened {
		to.record.Screened += size
	}
	if b.Accepted {
		to.record.Accepted += size
		if from.record.OneClassShards > 0 && !b.Inherited && l.tally(from, b).OneClass {
			to.record.OneClassShards += size
			if first := l.tally(from, b).First; first >= 0 && l.hasTwoMakers(b, b.Votes[first]) {
				to.record.TwoMakerShards += size
			}
		}
	}
}

func (l *Ledger) isEntangled(b *block) bool {
	return slices.ContainsFunc(b.Answers, func(a Answer) bool { return a.Promised || a.Object != nil }) ||
		slices.ContainsFunc(b.Votes, func(v vote) bool { return len(l.voter(v).record.Verdicts) > 0 })
}

// carryOver moves what is noted of a block outside it.
func (l *Ledger) carryOver(from, to *Job, b *block) {
	l.holdValues(to, b)
	for i := range b.Answers {
		b.Answers[i].Promised = false // its voter knows only the old job
	}
	for _, v := range b.Votes {
		w := l.voter(v)
		for _, verdict := range w.record.Verdicts {
			if verdict.Job == from.ID() && verdict.Start == b.Start {
				verdict.Job = to.ID() // so that the worker can still be acquitted
				l.saveWorker(w)
			}
		}
	}
}

func (l *Ledger) moveSubtrees(from, to *Job) {
	for _, s := range from.subtrees {
		span := subtreeSpan(s)
		if to.fits(span) {
			if to.pageOf(span.Start).span == span {
				s = s.CloneVT()
				s.Object.Spared = "" // it is now kept with the result
			}
			l.indexSubtree(to, s)
			l.save(to.subtreeKey(s), s)
			if p := to.pageOf(span.Start); p.span == span {
				p.setFolded(true)
			}
			continue
		}
		// Its blocks now lack their values, and ask for one run each.
		for next := span.Start; next < min(span.End(), to.contract.Shards); next = to.pageOf(next).span.End() {
			l.reviewInPage(to.pageOf(next), l.prefetchCounts, func(b *block) bool { return b.Start >= span.Start && b.Start < span.End() })
		}
	}
}
