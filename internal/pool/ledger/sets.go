package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A Set is jobs that an analyst follows and controls as one, such as a study or a sweep.
//
// Each job has a place in it, such as "baseline-years" or a variant's number. A place may have had many
// jobs: one was extended or stopped, or the study was changed and run again. The last to take it in the
// set's latest run is its current job, and those say how the set stands. The others stay members, so
// that one command reaches them too, and so that a later run can take them up again.
type Set struct {
	record *schema.Set
	// jobs has the members that are not deleted, in order of submission. places has the same, but for those without one.
	jobs   []*Job
	places map[string][]*Job

	// usedAt is the count of checkpoints when it was last asked for.
	usedAt           uint64
	listed           listing
	unsaved, dropped bool
}

type setKey struct {
	kind schema.SetKind
	key  string
}

// MaxSetJobs bounds what one command may have to change. It holds a sweep of 500 that is extended 40 times.
const MaxSetJobs = 20_000

// ErrNoSuchSet refuses a job whose set never existed, was deleted, or is another analyst's.
var ErrNoSuchSet error = Refusal("there is no such set")

// ID returns the set's id, which no job has.
func (s *Set) ID() uint64 { return s.record.Id }

// Record returns what is stored of the set. Only a command may change it.
func (s *Set) Record() *schema.Set { return s.record }

// Jobs returns the members that are not deleted, in order of submission.
func (s *Set) Jobs() []*Job { return s.jobs }

// Current returns each place's current job, in the order of [Set.Jobs].
func (s *Set) Current() (jobs []*Job) {
	for _, j := range s.jobs {
		if s.holderOf(j.record.Order.Place) == j {
			jobs = append(jobs, j)
		}
	}
	return jobs
}

// holderOf returns a place's current job, or nil.
func (s *Set) holderOf(place string) (holder *Job) {
	for _, j := range s.places[place] {
		if s.inLatestRun(j) && (holder == nil || j.record.PlacedAt >= holder.record.PlacedAt) {
			holder = j
		}
	}
	return holder
}

func (s *Set) inLatestRun(j *Job) bool { return j.record.PlacedAt >= s.record.Began }

// name is for messages.
func (s *Set) name() string { return SetKindName(s.record.Kind) + " " + JobName(s.ID()) }

// SetKindName returns what users call a kind of set.
func SetKindName(kind schema.SetKind) string {
	if kind == schema.SetKind_SET_KIND_SWEEP {
		return "sweep"
	}
	return "study"
}

// SetOf returns the set that a job is a member of, or nil.
func (book *jobBook) SetOf(j *Job) *Set {
	if j.Deleted() {
		return nil
	}
	return book.Set(j.record.Order.Set)
}

func (book *jobBook) isFreeID(id uint64) bool {
	return id != 0 && book.Job(id) == nil && book.Set(id) == nil
}

func (book *jobBook) indexMember(j *Job) {
	if s := book.SetOf(j); s != nil {
		s.add(j)
	}
}

func (s *Set) add(j *Job) {
	s.jobs = enlist(s.jobs, j)
	if place := j.record.Order.Place; place != "" {
		s.places[place] = enlist(s.places[place], j)
	}
}

// removeMember is for a job that is about to be deleted. A set goes with its last job.
func (book *jobBook) removeMember(j *Job) {
	s, place := book.SetOf(j), j.record.Order.Place
	if s == nil {
		return
	}
	if s.places[place] = unlist(s.places[place], j); len(s.places[place]) == 0 {
		delete(s.places, place)
	}
	if s.jobs = unlist(s.jobs, j); len(s.jobs) == 0 {
		book.dropSet(s)
	}
}

// takePlace makes a job the current one of its place, if it has one.
func (book *jobBook) takePlace(j *Job) {
	s := book.SetOf(j)
	if s == nil || j.record.Order.Place == "" {
		return
	}
	j.record.PlacedAt = book.index
	book.saveJob(j)
	if r := s.record; r.MoreToCome && r.Places > 0 && len(s.places) >= int(r.Places) && len(s.Current()) >= int(r.Places) {
		r.MoreToCome = false
		book.saveSet(s)
	}
}

// openSet makes a set, or begins another run of a study. A sweep that has jobs has only its first run.
func (l *Ledger) openSet(open *schema.OpenSet) error {
	wanted := cmp.Or(open.Set, &schema.Set{})
	s := l.setByKey(wanted.Analyst, wanted.Kind, wanted.Key)
	switch {
	case s == nil && (!l.isFreeID(wanted.Id) || wanted.Key == ""):
		return refuse("a set needs a new id, and a key")
	case s == nil:
		l.indexSet(&schema.Set{Id: wanted.Id, Analyst: wanted.Analyst, Kind: wanted.Kind, Key: wanted.Key, Settings: cmp.Or(wanted.Settings, &schema.Settings{})})
		s = l.Set(wanted.Id)
	case s.record.Kind == schema.SetKind_SET_KIND_SWEEP && len(s.jobs) > 0:
		l.outcome.Job = s.ID()
		return nil
	}
	r := s.record
	r.Settings.Name, r.Group, r.Assurance, r.Places = wanted.Settings.GetName(), wanted.Group, wanted.Assurance, wanted.Places
	r.Began, r.Submitted, r.MoreToCome, r.CutShort = l.index, l.time, true, false
	// The report was of the last run's jobs.
	l.unused.blobs, r.Settings.Report, r.Settings.PrivateReport = append(l.unused.blobs, reportsIn(r.Settings)...), nil, nil
	for _, id := range open.Jobs {
		if j := l.Job(id); j != nil && !j.Deleted() && j.record.Order.Analyst == r.Analyst && j.record.Order.Set == 0 && len(s.jobs) < MaxSetJobs {
			j.record.Order.Set = s.ID()
			l.indexMember(j)
			l.saveJob(j)
		}
	}
	for _, j := range s.jobs {
		if j.Unfinished() && !s.allows(j.record.Order.Group) { // it would go on handing the set's files to other machines
			l.end(j, schema.State_STATE_CANCELLED)
		}
	}
	r.Settings.Paused = r.Settings.Paused && slices.ContainsFunc(s.jobs, func(j *Job) bool { return j.record.Settings.Paused })
	l.saveSet(s)
	l.outcome.Job = s.ID()
	return nil
}

// allows reports whether a job's group is the set's, or narrower.
func (s *Set) allows(group string) bool { return s.record.Group == "" || s.record.Group == group }

// OutsideItsGroup reports whether the job would run on other machines than its set has been kept to since.
func (book *jobBook) OutsideItsGroup(j *Job) bool {
	s := book.Set(j.record.Order.Set) // even if the job is deleted, since it may be checked again
	return s != nil && !s.allows(j.record.Order.Group)
}

// Unfinished reports whether the job is running, or can be resumed.
func (j *Job) Unfinished() bool { return j.Running() || j.WorkKept() }

// Spoilt reports whether the job is disputed, or has ended without a result for good.
func (j *Job) Spoilt() bool { return j.Dispute() != nil || !j.isLive() }

// Placed returns an order as it is within its set, and the earlier member that stands in for it, if one does.
//
// That is one of the same place that gives all that it asks. So a client that was interrupted, or that runs
// a changed study, need not remember what it has submitted. A job that is spoilt or can never be sealed
// is replaced, but only by a later run: a repeat within the same one must not undo a cancellation.
func (book *jobBook) Placed(submit *schema.Submit) (order *schema.Order, earlier *Job, err error) {
	order = submit.Order
	s := book.Set(order.GetSet())
	switch {
	case order.GetSet() == 0:
		order, err = book.withinSourcesGroup(order, "")
		return order, nil, err
	case s == nil || s.record.Analyst != order.Analyst:
		return order, nil, ErrNoSuchSet
	case order.Group != "" && !s.allows(order.Group) && order.Extends == 0:
		return order, nil, refuse("%s is kept to the group %q, so its job cannot have the group %q", s.name(), s.record.Group, order.Group)
	}
	if order, err = book.withinSourcesGroup(order, s.record.Group); err != nil {
		return order, nil, err
	}
	order = order.CloneVT()
	order.Group = cmp.Or(s.record.Group, order.Group)
	if order.Extends == 0 {
		order.Assurance = higherAssurance(order.Assurance, s.record.Assurance)
	}
	if order.Extends == 0 && !submit.Afresh {
		for _, j := range slices.Backward(s.places[order.Place]) {
			if fulfils(j.record.Order, order) && (s.inLatestRun(j) || !j.Spoilt() && book.checkSealable(j.record.Order) == nil) {
				return order, j, nil
			}
		}
		if holder := s.holderOf(order.Place); holder != nil && s.record.Kind == schema.SetKind_SET_KIND_SWEEP {
			return order, nil, refuse("variant %s of sweep %q is job %s, which has another contract, group or assurance: choose another id",
				order.Place, s.record.Key, JobName(holder.ID()))
		}
	}
	switch {
	case s.record.CutShort && order.Extends == 0:
		return order, nil, refuse("%s was cancelled or stopped, and takes no more jobs", s.name())
	case len(s.jobs) >= MaxSetJobs:
		return order, nil, refuse("%s has %d jobs, which is the limit: delete some of its earlier ones", s.name(), len(s.jobs))
	}
	return order, nil, nil
}

// higherAssurance returns the one that asks for more votes.
func higherAssurance(a, b schema.Assurance) schema.Assurance {
	if asksLess(a, b) {
		return b
	}
	return a
}

// settingsIn returns those of a new job, with what its set passes on.
func (book *jobBook) settingsIn(order *schema.Order, own *schema.Settings) *schema.Settings {
	settings, s := cmp.Or(own, &schema.Settings{}), book.Set(order.Set)
	if s == nil {
		return settings
	}
	shared := s.record.Settings
	settings.SharedWith = edited(settings.SharedWith, shared.SharedWith, nil)
	settings.Priority, settings.Paused = cmp.Or(settings.Priority, shared.Priority), shared.Paused && s.record.MoreToCome
	return settings
}

// edited returns a sorted list without repeats.
func edited(words, add, remove []string) []string {
	words = slices.Concat(words, add)
	slices.Sort(words)
	return slices.DeleteFunc(slices.Compact(words), func(word string) bool { return slices.Contains(remove, word) })
}
