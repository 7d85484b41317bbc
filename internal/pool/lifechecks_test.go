package pool

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// This file has the promises that [TestLives] checks. None of them asks the ledger what a job needs.

// A holding is what a job had before a step.
type holding struct {
	job                           *ledger.Job
	firstShards                   uint64
	hasResult, underWay, hasVotes bool
}

func keepsItsVotes(j *ledger.Job) bool { return !j.VotesDropped() || j.Parked() }

func (l *life) checkedStep(takeStep func(*life)) {
	var before []holding
	for _, j := range l.unburied() {
		if !j.Deleted() && j.Order().Mends == 0 {
			before = append(before, holding{j, acceptedFirstShards(j), j.Result() != nil, j.Unfinished() && !j.Blank(), keepsItsVotes(j)})
		}
	}
	l.asked = nil
	takeStep(l)
	l.checkProgress()
	l.checkSetLists()
	if l.ledger.RulesVersion() == schema.Version { // the earlier ones lose work, and bury some jobs with their files
		l.checkBooks()
		for _, had := range before {
			l.checkKeptWork(had)
		}
	}
	if index := l.ledger.Pool().Applied; l.ledger.Digest(index) != l.follower.ledger.Digest(index) {
		l.checkStores()
		l.t.Fatalf("the digests differ at entry %d", index)
	}
	if l.upgraded {
		return
	}
	for _, j := range l.ledger.Jobs() {
		l.checkWhatItReads(j)
	}
}

// A watchedRun is one run of a set, as one analyst sees it.
type watchedRun struct {
	set, began uint64
	reader     string
}

type shownProgress struct {
	done float64
	runs bool
	work map[uint64]role
}

// A role is what one of a set's jobs is to it.
type role struct{ current, toBeSealed bool }

func isUnderWay(s *ledger.Set) bool {
	return s.Record().MoreToCome || slices.ContainsFunc(s.Jobs(), (*ledger.Job).Running)
}

// watchProgress holds that a set's progress falls only after it was all done or had ended, and then only as it takes on new work, or loses a job
// from 100%. New work is a job that is new, has become current or is now to be sealed. Under earlier rules it could fall, but not as they rise.
func (r *setRig) watchProgress(s *ledger.Set, reader string, shown map[watchedRun]shownProgress) {
	run, now := watchedRun{s.ID(), s.Record().Began, reader}, r.ledger.Progress(s, reader)
	if r.ledger.RulesVersion() < schema.Version {
		delete(shown, run)
	}
	before, runs := shown[run], isUnderWay(s)
	current, partial := s.CurrentFor(reader)
	r.checkTotals(s.TotalsFor(reader), current, partial)
	work, hasNewWork, kept := map[uint64]role{}, partial && runs && !before.runs, 0 // a reader may not see it
	for _, j := range s.Jobs() {
		is := role{slices.Contains(current, j), !j.Screening()}
		was, wasMember := before.work[j.ID()]
		work[j.ID()], hasNewWork = is, hasNewWork || !wasMember || is.current && !was.current || is.toBeSealed != was.toBeSealed
		if wasMember {
			kept++
		}
	}
	startsAgain := hasNewWork && (before.done == 1 || !before.runs) || before.done == 1 && kept < len(before.work)
	if now < before.done && !startsAgain || now > 1 {
		r.t.Fatalf("for %s, set %d went from %v to %v at entry %d: %v", reader, s.ID(), before, shownProgress{now, runs, work}, r.ledger.Pool().Applied, s.Record())
	}
	shown[run] = shownProgress{now, runs, work}
}

// checkTotals holds the totals that a set keeps to a walk over its jobs.
func (r *setRig) checkTotals(got *ledger.SetTotals, current []*ledger.Job, partial bool) {
	var shards, accepted, runs uint64
	var lastEnd int64
	for _, j := range current {
		if shards, accepted, runs = shards+j.Contract().Shards, accepted+j.Accepted(), runs+j.Runs(); !j.Running() {
			lastEnd = max(lastEnd, j.Ended())
		}
	}
	running := slices.DeleteFunc(slices.Clone(current), func(j *ledger.Job) bool { return !j.Running() || j.Settings().Paused })
	if got.Jobs != len(current) || got.Shards != shards || got.Accepted != accepted || got.Runs != runs || got.LastEnd() != lastEnd ||
		got.Partial != partial || !slices.Equal(got.Running, running) {
		r.t.Fatalf("at entry %d, the totals are %+v: %s", r.ledger.Pool().Applied, got, r.everything())
	}
}

func (l *life) checkProgress() {
	for _, s := range l.sets() {
		l.watchProgress(s, "analyst", l.progress)
	}
}

func (l *life) sets() []*ledger.Set {
	return slices.Concat(l.ledger.SetsByKey(study, "key"), l.ledger.SetsByKey(sweep, "key"))
}

// checkGists holds that a follower contradicts nothing that the leader has shown lately, and anything else that it might show now.
func (l *life) checkGists() {
	const jobsShown, lag = 12, 3
	var now []ledger.Gist
	jobs := l.ledger.Jobs()
	for _, j := range jobs[max(len(jobs)-jobsShown, 0):] {
		now = append(now, l.ledger.Gists(j.ID())...)
	}
	now = slices.Concat(now, l.ledger.Gists(l.set), l.ledger.RowGists(l.set, "analyst"))
	l.gists = append(l.gists[max(len(l.gists)-lag, 0):], now)
	for _, gist := range slices.Concat(l.gists[0], now) {
		if l.follower.ledger.Contradicts(gist) {
			l.t.Fatalf("at entry %d, the follower contradicts %+v", l.ledger.Pool().Applied, gist)
		}
	}
	for _, gist := range now {
		if gist.Sum++; !l.follower.ledger.Contradicts(gist) {
			l.t.Fatalf("the follower lets the false %+v pass", gist)
		}
	}
}

// checkSetLists holds that both ledgers list the sets that there are, and know which have no job.
func (l *life) checkSetLists() {
	for _, book := range []*ledger.Ledger{l.ledger, l.follower.ledger} {
		listed, _ := book.SetsOf("analyst", ledger.Position{Index: math.MaxUint64}, math.MaxInt64)
		sets, empty := l.sets(), 0
		for _, s := range sets {
			if len(s.Jobs()) == 0 {
				empty++
			}
			if !slices.Contains(listed, ledger.Position{Index: s.Record().Began, Set: s.ID()}) {
				l.t.Fatalf("%v lacks set %d", listed, s.ID())
			}
		}
		if counted := book.EmptySetsOf("analyst").Count; len(listed) != len(sets) || counted != empty {
			l.t.Fatalf("of %d sets, %d are listed; of %d empty ones, %d are counted", len(sets), len(listed), empty, counted)
		}
	}
}

func acceptedFirstShards(j *ledger.Job) (shards uint64) {
	for ; j.Open() && shards < j.Contract().Shards; shards++ {
		if b := j.Block(reduce.Block{Start: shards}); !b.Accepted() || !b.HasValue() {
			break
		}
	}
	return shards
}

// checkKeptWork holds that a command destroys only what it names.
func (l *life) checkKeptWork(had holding) {
	j, asked, failure := had.job, l.asked, string(had.job.Failure().GetText())
	if stop := asked.GetStop(); stop.GetJob() == j.ID() && stop.Shards == 0 && j.StoppedAs() == stop.NewId {
		if kept := l.ledger.Job(stop.NewId).Contract().Shards; kept < had.firstShards {
			l.t.Fatalf("a stop kept %d of the %d first shards of job %d", kept, had.firstShards, j.ID())
		}
	}
	named := cmp.Or(asked.GetCancel(), asked.GetDelete(), asked.GetDeleteRuns().GetSet(), asked.GetStop().GetJob(), asked.GetStopSet().GetSet())
	provedWrong := j.Dispute() != nil || strings.Contains(failure, "outputs changed") || j.Failure() != nil && j.Failure().Shard != nil && j.Failure().GetShard() == 0
	isOutsideANewGroup := (asked.GetOpenSet() != nil || asked.GetConfigure().GetGroup() != "") && j.State() == schema.State_STATE_CANCELLED && l.ledger.OutsideItsGroup(j) // see [life.checkTerms]
	if provedWrong || isOutsideANewGroup || named != 0 && (named == j.ID() || named == j.Order().Set || named == l.set && j.Deleted()) {
		return
	}
	if (had.hasResult || had.firstShards > 0) && j.Result() == nil && !j.Open() {
		l.t.Fatalf("job %d lost its accepted work to %v: %s", j.ID(), asked, failure)
	}
	if had.hasVotes && j.Result() != nil && !keepsItsVotes(j) && j.Screening() && j.Snapshot().MendedBy == 0 {
		l.t.Fatalf("screened job %d lost its votes to %v", j.ID(), asked)
	}
	analyst := "analyst"
	if source := l.ledger.Job(named); source != nil {
		analyst = source.Order().Analyst
	}
	// Under version 4 the test can end a screened source, which no job of that release could have. Its readers fail only later.
	if named != 0 && !l.upgraded && had.underWay && j.Order().Analyst == analyst && strings.Contains(failure, "no longer") {
		l.t.Fatalf("its own analyst's %v failed job %d: %s", asked, j.ID(), failure)
	}
}

// checkWhatItReads holds that a job whose shards may run again has all that they read, and that a buried one holds nothing.
func (l *life) checkWhatItReads(j *ledger.Job) {
	if j.Contract() == nil && len(l.ledger.CratedRuns(j, 0, contract.MaxShards)) > 0 {
		l.t.Fatalf("job %d is buried with its files", j.ID())
	}
	isBuried := func(id uint64) bool { return l.ledger.Job(id).Contract() == nil }
	if j.Sealed() && !j.Deleted() && slices.ContainsFunc(j.Order().KeptBy, isBuried) {
		l.t.Fatalf("job %d lacks a source that its export holds", j.ID())
	}
	if !j.Sealed() && !j.Open() || j.Dispute() != nil {
		return
	}
	if l.ledger.Blob(j.Contract().Kernel) == nil {
		l.t.Fatalf("job %d lacks its kernel", j.ID())
	}
	if !j.Deleted() {
		for _, piece := range l.ledger.FirstPieces(j) {
			// A voted value is its hash, and a folded one is empty.
			if value, stored := l.store[string(ledger.PartKey(piece.Key, 0))]; !stored || piece.Hash != (contract.Hash{}) && !slices.Equal(value, piece.Hash[:]) {
				l.t.Fatalf("job %d lacks the value of %v", j.ID(), piece.Span)
			}
		}
	}
	if !j.Sealed() && !j.Unfinished() {
		return
	}
	for _, id := range j.Order().KeptBy {
		source := l.ledger.Job(id)
		if source.Contract() == nil || !source.Unfinished() && source.Snapshot().CratedShards < source.Contract().Shards {
			l.t.Fatalf("job %d lacks the files of job %d", j.ID(), id)
		}
	}
	for _, id := range append(slices.Clone(j.Order().RestsOn), j.Order().Extends) {
		if source := l.ledger.Job(id); source != nil && len(source.Result().GetHash()) > 0 && !source.Sealed() {
			l.t.Fatalf("job %d rests on job %d, which can no longer be rechecked", j.ID(), id)
		}
	}
	if source := j.UnsealedSource(); j.Running() && source != nil && (source.Deleted() || source.Spoilt()) {
		l.t.Fatalf("job %d waits for a seal of job %d that cannot come", j.ID(), source.ID())
	}
}

func (l *life) isBlamed(j *ledger.Job) bool {
	return slices.ContainsFunc(l.ledger.Pool().EngineFaults, func(f *schema.EngineFault) bool {
		return f.Engine == uint32(quorum.Wasmtime) && contract.Hash(f.Kernel) == j.Contract().Kernel
	})
}

// countChecked holds that no job takes a vote from an engine that is known to get its kernel wrong.
func (l *life) countChecked(j *ledger.Job, v *schema.Vote) {
	hasVoted := func() bool {
		return !j.VotesDropped() && j.Block(ledger.SpanOf(v)).AnswerOf(l.ledger.Worker(ledger.WorkerID(v.Worker))) != nil
	}
	mustNotCount := !l.upgraded && v.Engine == uint32(quorum.Wasmtime) && l.isBlamed(j) && !hasVoted()
	if l.count(v); mustNotCount && hasVoted() {
		l.t.Fatalf("job %d took a vote from a faulty engine", j.ID())
	}
}

// sideWithAFaultyArbiter holds that a vouched machine's ban clears one that was caught on its word, whatever became of the job.
func (l *life) sideWithAFaultyArbiter() {
	j := l.orderOn(nil)
	if j == nil || !j.Blank() || l.upgraded {
		return
	}
	newcomer := func() *ledger.Worker { return l.enrol(fmt.Sprint("w", l.newID()), "", false) }
	sound, arbiter, friend := newcomer(), newcomer(), newcomer()
	l.must(&schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: uint32(arbiter.ID()), Vouched: true}}})
	for i, w := range []*ledger.Worker{sound, arbiter, friend} {
		v := l.voteFor(j, 0, []string{"right", "wrong", "wrong"}[i])
		v.Worker = uint32(w.ID())
		l.count(v)
	}
	if l.random.IntN(2) == 0 {
		l.does(l.cancel(j.ID()))
	}
	if l.setBanned(arbiter.Name(), true); !sound.MayVote() {
		l.t.Fatalf("worker %d is still caught on a banned machine's word", sound.ID())
	}
}

// deleteEverything holds that no job is kept for ever. It begins with the oldest, which the most others rest on.
func (l *life) deleteEverything() {
	for left := l.unburied(); len(left) > 0; {
		progress := false
		for _, j := range left {
			progress = j.Running() && l.cancel(j.ID()) == nil || l.remove(j.ID()) == nil || progress
		}
		if left = l.unburied(); !progress {
			l.t.Fatalf("job %d stays: %v", left[0].ID(), left[0].Snapshot())
		}
	}
	l.must(&schema.Command{Op: &schema.Command_Sweep{Sweep: true}})
	l.checkBooks()
	if objects := slices.Collect(l.ledger.Objects()); len(objects) > 0 {
		l.t.Fatalf("%d objects outlive all jobs", len(objects))
	}
	l.checkStores()
}
