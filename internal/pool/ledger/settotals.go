package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A sweep has up to 10,000 variants, and whoever waits for it asks for its row twice a second. So a set adds its
// jobs up once, when it is first asked, and each later command replaces only the parts of the jobs that it has changed.
// When a job takes or leaves a place, or the set's own record changes, other jobs may become current, so the totals are added up afresh.
// They are only in memory, and no rule may read them.

// SetTotals add up the current jobs of a set, as far as one analyst may read them. They are good until the next command.
type SetTotals struct {
	Jobs, Ended, Paused              int
	Shards, Accepted, Screened, Runs uint64
	// The lists are in order of submission. Running leaves out those that are paused.
	Running, Failed, Disputed []*Job
	// These two are of the jobs that are unfinished, though they are not current.
	EarlierRunning []*Job
	EarlierPaused  int
	// Partial says that the analyst may not read all of the current jobs.
	Partial bool

	cancelled, screened int
	byAssurance         [assurances]int
	// newWork is of those that [Set.isNewWork].
	work, newWork work
	// byEnd counts the jobs that ended at each time.
	byEnd map[int64]int
}

const assurances = schema.Assurance_ASSURANCE_PAIRED + 1

// A jobPart is what one job has added to the totals.
type jobPart struct {
	isCurrent, isNewWork, isUnfinished, isPaused, isDisputed bool
	state                                                    schema.State
	assurance                                                schema.Assurance
	work                                                     work
	accepted, screened, runs                                 uint64
	ended                                                    int64
}

func (s *Set) partOf(j *Job, current *Job) jobPart {
	return jobPart{
		isCurrent: j == current, isNewWork: s.isNewWork(j), isUnfinished: j.Unfinished(), isPaused: j.record.Settings.Paused, isDisputed: j.Dispute() != nil,
		state: j.State(), assurance: j.record.Order.Assurance, work: workOf(j), accepted: j.Accepted(), screened: j.Screened(), runs: j.Runs(), ended: j.Ended(),
	}
}

func (p jobPart) isRunning() bool { return p.state == schema.State_STATE_RUNNING && !p.isPaused }

// replace takes the zero part for a job that was not counted.
func (t *SetTotals) replace(j *Job, was, now jobPart) {
	t.count(was, -1)
	t.count(now, +1)
	relist := func(list *[]*Job, has func(jobPart) bool) {
		if has(now) && !has(was) {
			*list = enlist(*list, j)
		} else if has(was) && !has(now) {
			*list = unlist(*list, j)
		}
	}
	relist(&t.Running, func(p jobPart) bool { return p.isCurrent && p.isRunning() })
	relist(&t.EarlierRunning, func(p jobPart) bool { return !p.isCurrent && p.isUnfinished && p.isRunning() })
	relist(&t.Failed, func(p jobPart) bool { return p.isCurrent && p.state == schema.State_STATE_FAILED && !p.isPaused })
	relist(&t.Disputed, func(p jobPart) bool { return p.isCurrent && p.isDisputed })
}

func (t *SetTotals) count(p jobPart, sign int) {
	countIf := func(counter *int, is bool) { *counter += sign * int(bit(is)) }
	countIf(&t.EarlierPaused, !p.isCurrent && p.isUnfinished && p.isPaused)
	if !p.isCurrent {
		return
	}
	times := uint64(sign) // which wraps round to subtract
	t.work = t.work.plus(p.work, times)
	t.newWork = t.newWork.plus(p.work, times*bit(p.isNewWork))
	t.Jobs, t.Shards = int(t.work.jobs), t.work.shards
	t.Accepted, t.Screened, t.Runs = t.Accepted+times*p.accepted, t.Screened+times*p.screened, t.Runs+times*p.runs
	t.byAssurance[p.assurance] += sign
	countIf(&t.Paused, p.isPaused)
	countIf(&t.cancelled, p.state == schema.State_STATE_CANCELLED)
	countIf(&t.screened, p.state == schema.State_STATE_SCREENED)
	if p.state != schema.State_STATE_RUNNING {
		t.Ended += sign
		if t.byEnd[p.ended] += sign; t.byEnd[p.ended] == 0 {
			delete(t.byEnd, p.ended)
		}
	}
}

// LastEnd returns the time at which the last job ended, or zero.
func (t *SetTotals) LastEnd() (last int64) {
	for ended := range t.byEnd {
		last = max(last, ended)
	}
	return last
}

// keptTotals are those of a whole set.
type keptTotals struct {
	SetTotals
	members map[*Job]keptMember
	// readable counts the members that are shared with each analyst.
	readable map[string]int
}

type keptMember struct {
	jobPart
	readers []string
}

func (s *Set) addUp() *keptTotals {
	t := &keptTotals{SetTotals{byEnd: map[int64]int{}}, make(map[*Job]keptMember, len(s.jobs)), map[string]int{}}
	for _, j := range s.jobs {
		s.recount(t, j)
	}
	return t
}

func (s *Set) recount(t *keptTotals, j *Job) {
	was, now := t.members[j], keptMember{s.partOf(j, s.holderOf(j.record.Order.Place)), j.record.Settings.SharedWith}
	t.replace(j, was.jobPart, now.jobPart)
	if !slices.Equal(was.readers, now.readers) {
		for _, reader := range was.readers {
			t.readable[reader]--
		}
		for _, reader := range now.readers {
			t.readable[reader]++
		}
	}
	t.members[j] = now
}

func (s *Set) wholeTotals() *keptTotals {
	if s.totals == nil {
		s.totals = s.addUp()
	}
	return s.totals
}

// ForgetTotals has them added up afresh, as after a fault of memory.
func (s *Set) ForgetTotals() { s.totals = nil }

// ShowsAllTo reports whether an analyst may read every member.
func (s *Set) ShowsAllTo(analyst string) bool {
	return analyst == s.record.Analyst || s.wholeTotals().readable[analyst] == len(s.jobs)
}

// ShowsAnyTo reports whether some member is shared with an analyst.
func (s *Set) ShowsAnyTo(analyst string) bool { return s.wholeTotals().readable[analyst] > 0 }

// TotalsFor walks the jobs only for an analyst with whom just some of them are shared.
func (s *Set) TotalsFor(analyst string) *SetTotals {
	if s.ShowsAllTo(analyst) {
		return &s.wholeTotals().SetTotals
	}
	t, isKnown := &SetTotals{byEnd: map[int64]int{}}, func(j *Job) bool { return j.knownTo(analyst) }
	for _, j := range s.jobs {
		if place := j.record.Order.Place; isKnown(j) {
			t.replace(j, jobPart{}, s.partOf(j, s.holderAmong(place, isKnown)))
		} else if s.holderOf(place) == j {
			t.Partial = true
		}
	}
	return t
}

// updateTotals ends a command. It returns the ids of the sets whose totals that may have changed.
func (book *jobBook) updateTotals() (ids []uint64) {
	for _, s := range book.gists.changedSets {
		s.totals, ids = nil, append(ids, s.ID())
	}
	for _, j := range book.changed {
		id := j.record.Order.Set
		if id == 0 || j.Deleted() { // its set is among the changed ones
			continue
		}
		if s := book.setsByID[id]; s != nil && s.totals != nil {
			s.recount(s.totals, j)
		}
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (t *SetTotals) gistSum() uint64 {
	sum := mixAll(t.work.jobs, t.work.jobsDone, t.work.shardsDone, t.Shards, t.Accepted, t.Screened, t.Runs, t.newWork.jobsDone, t.newWork.shardsDone)
	counts := []int{t.Jobs, t.Ended, t.Paused, t.EarlierPaused, t.cancelled, t.screened, len(t.Running), len(t.EarlierRunning), len(t.Failed), len(t.Disputed)}
	for _, count := range append(counts, t.byAssurance[:]...) {
		sum = mix(sum+1, uint64(count))
	}
	return sum
}

func (book *jobBook) checkTotals() error {
	for _, s := range book.setsByID {
		if s.totals == nil {
			continue
		}
		kept, fresh := s.totals.SetTotals, s.addUp().SetTotals
		lists := func(t SetTotals) []*Job { return slices.Concat(t.Running, t.EarlierRunning, t.Failed, t.Disputed) }
		if kept.gistSum() != fresh.gistSum() || !maps.Equal(kept.byEnd, fresh.byEnd) || !slices.Equal(lists(kept), lists(fresh)) {
			return fmt.Errorf("%s keeps the totals %+v, but has %+v", s.name(), kept, fresh)
		}
	}
	return nil
}
