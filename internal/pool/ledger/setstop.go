package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A Cut is how one place of a set comes to a length. At most one of Kept, Stopped and Rerun is set.
type Cut struct {
	Shards uint64
	// Kept has that length already.
	Kept *Job
	// Stopped is unfinished and longer, and hands its first blocks to a shorter job.
	Stopped *Job
	// Rerun has ended, and so has dropped the values that a shorter job needs. Or all that it could hand on is its base's.
	Rerun *Job
	// Cancelled is the other unfinished jobs that are longer.
	Cancelled []*Job
	// Earlier says that the job is not current, and so its shorter one is not either.
	Earlier bool
}

// ownLengthRules is the version from which a stop cuts each job of a study to its own length, and spares what other jobs rest on.
const ownLengthRules = 6

// LeastKept bounds the loss in a stop that names no shards: it must keep at least one in so many of those that are done.
const LeastKept = 4

// PlanStop says how a set is cut. If shards is zero, that goes by what its jobs have done.
func (book *jobBook) PlanStop(s *Set, shards uint64) (cuts []Cut, err error) {
	if s.record.Kind == schema.SetKind_SET_KIND_STUDY && book.RulesVersion() >= ownLengthRules {
		cuts, err = book.cutEachByItself(s, shards)
	} else {
		cuts, err = book.cutToOneLength(s, shards)
	}
	if err != nil {
		return nil, err
	}
	for _, cut := range cuts {
		if cut.Rerun == nil {
			continue
		}
		order := cut.Rerun.record.Order
		if order.Group != "" && !s.allows(order.Group) && book.RulesVersion() >= termsRules {
			return nil, s.refuseOutsider(cut.Rerun)
		}
		if err := cmp.Or(book.checkSources(book.orderOfRerun(s, cut.Rerun)), book.checkTakes(s, true)); err != nil {
			return nil, err
		}
	}
	if most := book.mostSetJobs(); len(s.jobs)+len(cuts) > most {
		return nil, refuse("%s would have over %d jobs: delete some of its earlier ones", s.name(), most)
	}
	return cuts, nil
}

// CheckCuts refuses a plan that would leave a group, or throw away more than its analyst can have meant. It is no rule of [Ledger.Apply],
// so the leader can ask it under any version of the rules.
func (book *jobBook) CheckCuts(s *Set, cuts []Cut, namesShards bool) error {
	var done, kept uint64
	for _, cut := range cuts {
		if cut.Rerun != nil {
			if _, err := book.GroupOfRerun(cut.Rerun); err != nil {
				return err
			}
		}
		var furthest uint64
		for _, j := range cut.ends() {
			if err := book.CheckNoneRestsOn(j); err != nil {
				return err
			}
			furthest = max(furthest, j.Screened())
		}
		done, kept = done+furthest, kept+min(furthest, cut.Shards)
	}
	if !namesShards && kept < done/LeastKept {
		return refuse("the slowest job of %s has done only %d shards, so %d of the %d that are done would be lost: wait, or say with --shards how many to keep",
			s.name(), cuts[0].Shards, done-kept, done)
	}
	return nil
}

// ChooseStop is [jobBook.PlanStop] and [jobBook.CheckCuts] for the leader. It also returns the shards that the command must name.
//
// In a young sweep, the slowest of thousands of variants has next to nothing accepted, though as much under way as any other.
// Sooner than refuse, the stop then goes by the shards that have a first vote.
func (book *jobBook) ChooseStop(s *Set, shards uint64) (cuts []Cut, named uint64, err error) {
	plan := func(length uint64) ([]Cut, error) {
		cuts, err := book.PlanStop(s, length)
		return cuts, cmp.Or(err, book.CheckCuts(s, cuts, shards > 0))
	}
	if cuts, err = plan(shards); err == nil || shards > 0 || s.record.Kind != schema.SetKind_SET_KIND_SWEEP {
		return cuts, shards, err
	}
	var begun []uint64
	for _, j := range s.Current() {
		if j.Unfinished() {
			begun = append(begun, j.begunShards())
		}
	}
	if len(begun) > 0 && slices.Min(begun) > 0 {
		if cuts, again := plan(slices.Min(begun)); again == nil {
			return cuts, slices.Min(begun), nil
		}
	}
	return nil, 0, err
}

// begunShards counts those that have a vote.
func (j *Job) begunShards() (shards uint64) {
	for _, p := range j.pages {
		if p.settled == p.span.Size() {
			shards += p.settled
			continue
		}
		for _, b := range p.blocks() {
			shards += spanOf(b).Size()
		}
	}
	return max(shards, j.Screened())
}

// ends returns the jobs that the cut cancels.
func (cut Cut) ends() []*Job {
	if cut.Stopped == nil {
		return cut.Cancelled
	}
	return append([]*Job{cut.Stopped}, cut.Cancelled...)
}

// cutEachByItself is for a study, whose jobs' shards have nothing in common. A job that another rests on stays whole.
func (book *jobBook) cutEachByItself(s *Set, shards uint64) (cuts []Cut, err error) {
	jobs := slices.DeleteFunc(s.Current(), func(j *Job) bool { return !j.isLive() || !j.Unfinished() && !s.wasCut(j) })
	if len(jobs) == 0 && !slices.ContainsFunc(s.jobs, (*Job).Unfinished) {
		return nil, refuse("%s has no unfinished job", s.name())
	}
	for _, j := range slices.DeleteFunc(jobs, func(j *Job) bool { return !j.Unfinished() }) {
		length := min(cmp.Or(shards, book.commonLength(s, []*Job{j})), j.contract.Shards)
		switch {
		case book.CheckNoneRestsOn(j) != nil:
			length = j.contract.Shards
		case length == 0:
			return nil, refuse("job %s of %s has not finished any shard: wait, name a number of shards, or cancel that job", JobName(j.ID()), s.name())
		}
		cuts = append(cuts, book.planCut(s, j, length))
	}
	return book.addEarlierJobs(s, cuts, shards)
}

// addEarlierJobs completes a plan with the jobs that are running though they are not current, and that no cut has yet.
// One that would keep no shard of its own is cancelled.
func (book *jobBook) addEarlierJobs(s *Set, cuts []Cut, shards uint64) ([]Cut, error) {
	hasCut := map[*Job]bool{}
	for _, cut := range cuts {
		for _, j := range append(cut.ends(), cut.Kept) {
			hasCut[j] = true
		}
	}
	for _, j := range s.jobs {
		if !j.Running() || hasCut[j] || s.holderOf(j.record.Order.Place) == j || book.CheckNoneRestsOn(j) != nil {
			continue
		}
		length, base := cmp.Or(shards, book.commonLength(s, []*Job{j})), book.Job(j.record.Order.Extends)
		switch {
		case length >= j.contract.Shards:
		case s.record.Kind == schema.SetKind_SET_KIND_SWEEP && book.isLeftToItsSeal(j):
		case length == 0 || base != nil && length <= base.contract.Shards:
			cuts = append(cuts, Cut{Shards: length, Cancelled: []*Job{j}, Earlier: true})
		default:
			if err := book.checkStop(j, length); err != nil {
				return nil, err
			}
			cuts = append(cuts, Cut{Shards: length, Stopped: j, Earlier: true})
		}
	}
	return cuts, nil
}

// isLeftToItsSeal is for a job that is not current. If it was screened, run again shorter, and then asked to seal, a repeated stop must not undo that.
func (book *jobBook) isLeftToItsSeal(j *Job) bool {
	return j.record.Order.Extends == 0 && (book.hasAllItsOutputs(j) || book.RulesVersion() < ownLengthRules)
}

// cutToOneLength is for a sweep, whose variants are compared shard for shard. Version 5 cut a study's unfinished jobs so too.
func (book *jobBook) cutToOneLength(s *Set, shards uint64) (cuts []Cut, err error) {
	isSweep := s.record.Kind == schema.SetKind_SET_KIND_SWEEP
	jobs := book.jobsToCut(s)
	live := slices.DeleteFunc(slices.Clone(jobs), func(j *Job) bool { return !j.isLive() || !isSweep && !j.Unfinished() && !s.wasCut(j) })
	switch {
	case slices.ContainsFunc(jobs, func(j *Job) bool { return book.keepsFirstShards(j, shards) }):
	case len(live) == 0 && isSweep:
		return nil, refuse("every variant of sweep %s has failed or been cancelled", s.record.Key)
	case len(live) == 0:
		return nil, refuse("%s has no unfinished job", s.name())
	}
	length := shards
	if length == 0 {
		length = book.commonLength(s, live)
	}
	if length == 0 {
		return nil, refuse("a job of %s has not finished any shard: wait, or name a number of shards", s.name())
	}
	for _, j := range live {
		if isSweep && j.contract.Shards < length {
			return nil, refuse("variant %s: job %s has only %d shards", j.record.Order.Place, JobName(j.ID()), j.contract.Shards)
		}
		if isSweep || j.Unfinished() && j.contract.Shards >= length {
			cuts = append(cuts, book.planCut(s, j, length))
		}
	}
	for _, j := range jobs {
		if book.keepsFirstShards(j, length) {
			cut := book.planCut(s, j, length)
			if cut.Rerun != nil && book.checkStop(j, length) == nil {
				cut.Rerun, cut.Stopped = nil, j
			}
			cuts = append(cuts, cut)
		} else if base := book.standInFor(s, j, length); base != nil {
			cuts = append(cuts, book.planCut(s, base, length))
		}
	}
	if book.RulesVersion() < ownLengthRules {
		return cuts, nil
	}
	return book.addEarlierJobs(s, cuts, length)
}

// jobsToCut returns the job by which a stop goes for each place. That is the current one or, if that has failed or been cancelled, the newest that still runs.
func (book *jobBook) jobsToCut(s *Set) []*Job {
	jobs := s.Current()
	for i, current := range jobs {
		if current.isLive() || book.RulesVersion() < ownLengthRules {
			continue
		}
		for _, j := range s.places[current.record.Order.Place] {
			if j.Running() && !book.isLeftToItsSeal(j) {
				jobs[i] = j
			}
		}
	}
	return jobs
}

// standInFor is for a variant whose extension has come to nothing. It returns the shortest of its sealed jobs that has a length, or nil.
func (book *jobBook) standInFor(s *Set, extension *Job, length uint64) (sealed *Job) {
	if extension.isLive() || extension.record.Order.Extends == 0 || book.RulesVersion() < largeSweepRules {
		return nil
	}
	for _, j := range book.lengthsOf(s, extension) {
		if j.Sealed() && j.contract.Shards >= length && (sealed == nil || j.contract.Shards < sealed.contract.Shards) {
			sealed = j
		}
	}
	return sealed
}

// failedInPlaceOf returns the current job of another's place, if that did the same work, has failed, and keeps its first shards.
func (book *jobBook) failedInPlaceOf(s *Set, j *Job) *Job {
	current := s.holderOf(j.record.Order.Place)
	isVariant := s.record.Kind == schema.SetKind_SET_KIND_SWEEP && book.RulesVersion() >= largeSweepRules
	if isVariant && current != nil && current != j && book.keepsFirstShards(current, 1) && isOtherLengthOf(current, j) {
		return current
	}
	return nil
}

// keepsFirstShards reports whether a job has failed, but so late that it can be cut to a length and sealed.
func (book *jobBook) keepsFirstShards(j *Job, length uint64) bool {
	return book.RulesVersion() >= ownLengthRules && j.FirstShardsKept() && 0 < length && length <= book.KeptShards(j) && book.checkStranded(j) == nil
}

// commonLength keeps to the choice of an earlier stop, if some of the jobs have had one.
func (book *jobBook) commonLength(s *Set, jobs []*Job) uint64 {
	shortest, slowest := jobs[0].contract.Shards, jobs[0].contract.Shards
	for _, j := range jobs {
		done := uint64(0)
		for _, same := range book.lengthsOf(s, j) {
			if same == j || same.record.Order.Extends != 0 {
				done = max(done, book.worthKeeping(same))
			}
		}
		if failed := book.failedInPlaceOf(s, j); failed != nil {
			done = max(done, book.KeptShards(failed))
		}
		shortest, slowest = min(shortest, j.contract.Shards), min(slowest, j.contract.Shards, done)
	}
	if slices.ContainsFunc(jobs, s.wasCut) {
		return shortest
	}
	return slowest
}

// worthKeeping counts the shards that have outputs. A job that is being sealed has those of all, though few are accepted.
func (c *clerk) worthKeeping(j *Job) uint64 {
	if c.RulesVersion() < ownLengthRules {
		return j.Done()
	}
	return j.Screened()
}

// Done returns the shards that have met the job's assurance as it is now.
func (j *Job) Done() uint64 {
	if j.Screening() {
		return j.Screened()
	}
	return j.Accepted()
}

// wasCut reports whether a job has taken the place of a longer one in this run.
func (s *Set) wasCut(j *Job) bool {
	return j.StoppedFrom() != 0 || j.record.Order.Extends == 0 && slices.ContainsFunc(s.places[j.record.Order.Place], func(other *Job) bool {
		return s.inLatestRun(other) && other.Serial() < j.Serial() && other.contract.Shards > j.contract.Shards
	})
}

// lengthsOf returns a job, and the sound ones of its place that differ from it only in their shards.
func (book *jobBook) lengthsOf(s *Set, j *Job) (jobs []*Job) {
	for _, other := range s.places[j.record.Order.Place] {
		alike := isOtherLengthOf(other, j) || book.RulesVersion() < termsRules && other.Strict() == j.Strict() && differOnlyInShards(other, j)
		if other == j || !other.Spoilt() && alike {
			jobs = append(jobs, other)
		}
	}
	return jobs
}

func (book *jobBook) planCut(s *Set, current *Job, length uint64) (cut Cut) {
	cut.Shards = length
	lengths := book.lengthsOf(s, current)
	for _, j := range lengths {
		if j.contract.Shards == length && cut.Kept != current && (j == current || current.Screening() || !j.Screening()) {
			cut.Kept = j
		}
	}
	for _, j := range lengths {
		if book.RulesVersion() >= ownLengthRules && book.CheckNoneRestsOn(j) != nil {
			continue
		}
		isLeft := j != current && book.isLeftToItsSeal(j)
		if j.Unfinished() && j.contract.Shards > length && !isLeft {
			cut.Cancelled = append(cut.Cancelled, j)
			if cut.Kept == nil && book.checkStop(j, length) == nil && (cut.Stopped == nil || j.Done() >= cut.Stopped.Done()) {
				cut.Stopped = j
			}
		}
	}
	failed, lacksShards := book.failedInPlaceOf(s, current), cut.Kept == nil && (cut.Stopped == nil || book.KeptShards(cut.Stopped) < length)
	if failed != nil && lacksShards && book.keepsFirstShards(failed, length) && book.checkStop(failed, length) == nil {
		cut.Stopped = failed
	}
	if cut.Kept == nil && cut.Stopped == nil {
		cut.Rerun = current
	}
	cut.Cancelled = slices.DeleteFunc(cut.Cancelled, func(j *Job) bool { return j == cut.Stopped })
	return cut
}

func (l *Ledger) stopSet(request *schema.StopSet) error {
	s := l.Set(request.Set)
	if s == nil {
		return ErrNoSuchSet
	}
	cuts, err := l.PlanStop(s, request.Shards)
	if err != nil {
		return err
	}
	known := map[uint64]*schema.Stop{}
	for _, stop := range request.Jobs {
		known[stop.Job] = stop
	}
	atOnce := func(move func()) { move() } // since nobody may read the ledger between two members

	l.closeSet(s)
	seed := request.Seed
	isSeed := func(id uint64) bool { return id == seed } // which is free, so the store need not be asked again
	for _, cut := range cuts {
		seed = l.freeIDAfter(seed)
		// The reviews of one member can catch a voter, and so end another. Its step is then refused, and it is left as it is.
		switch {
		case cut.Kept != nil:
			l.takePlace(cut.Kept)
			if cut.Kept.record.Settings.Paused || cut.Kept.WorkKept() {
				_ = l.configure(cut.Kept, &schema.Configure{Fields: []string{"paused"}})
			}
		case cut.Stopped != nil:
			stop := known[cut.Stopped.ID()]
			_ = l.stopBy(cut.Stopped, &schema.Stop{NewId: seed, Shards: cut.Shards, Searched: stop.GetSearched(), Slots: stop.GetSlots()}, isSeed, atOnce)
			if shorter := l.Job(cut.Stopped.StoppedAs()); shorter != nil && !cut.Earlier && l.RulesVersion() >= termsRules {
				l.takePlace(shorter) // even if its work is that of an earlier run's extension
			}
		case cut.Rerun != nil && (cut.Rerun.isLive() || l.keepsFirstShards(cut.Rerun, cut.Shards)) && l.checkSources(l.orderOfRerun(s, cut.Rerun)) == nil:
			l.runAgainShorter(cut.Rerun, seed, cut.Shards)
		}
		for _, j := range cut.Cancelled {
			if j.Unfinished() {
				l.end(j, schema.State_STATE_CANCELLED)
			}
		}
	}
	l.outcome.Job = s.ID()
	return nil
}

// freeIDAfter returns an id that follows from a number, and that no job or set has.
func (book *jobBook) freeIDAfter(seed uint64) uint64 {
	id := mix(seed, 1)
	for !book.isFreeID(id) {
		id++
	}
	return id
}

// orderOfRerun returns a copy of a member's order, with the terms that a new job of its set has.
func (book *jobBook) orderOfRerun(s *Set, j *Job) *schema.Order {
	order := book.withTermsOf(s, j.record.Order, true)
	order.Key, order.Extends = "", 0
	if book.RulesVersion() >= termsRules {
		order, _ = book.withinSourcesGroup(order, "") // if no group suits them all, nobody runs it, and it says so
	}
	return order
}

func (l *Ledger) runAgainShorter(j *Job, id, shards uint64) {
	terms, order, settings := *j.contract, l.orderOfRerun(l.SetOf(j), j), j.record.Settings.CloneVT()
	terms.Shards = shards
	order.Id, order.Contract = id, terms.Encode()
	settings.Paused, settings.Report, settings.PrivateReport = false, nil, nil
	shorter, _ := l.newJobFor(order, settings) // fewer shards leave a contract valid
	l.start(shorter)
}
