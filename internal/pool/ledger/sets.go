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

	// totals is nil until they are asked for.
	totals *keptTotals

	// heldAt is the log index of the last command that has held its progress, and ranAt and idleAt those of the last that found it under way, or not.
	heldAt, ranAt, idleAt uint64
	// usedAt is the count of checkpoints when it was last asked for.
	usedAt           uint64
	listed           listing
	unsaved, dropped bool
	// changed is about the command being applied.
	changed bool
}

type setKey struct {
	kind schema.SetKind
	key  string
}

// MaxSetJobs bounds what one command may have to change. It holds a sweep of 10,000 that is extended three times, and then stopped.
const MaxSetJobs = 50_000

// largeSweepRules is the version from which a sweep comes in one entry, a set has room for its extensions, and a stop looks at those that have ended.
const largeSweepRules = 7

func (c *clerk) mostSetJobs() int {
	if c.RulesVersion() < largeSweepRules {
		return 20_000
	}
	return MaxSetJobs
}

// ErrNoSuchSet refuses a job whose set never existed, was deleted, or is another analyst's.
var ErrNoSuchSet error = Refusal("there is no such set")

// ID returns the set's id, which no job has.
func (s *Set) ID() uint64 { return s.record.Id }

// Record returns what is stored of the set. Only a command may change it.
func (s *Set) Record() *schema.Set { return s.record }

// Jobs returns the members that are not deleted, in order of submission.
func (s *Set) Jobs() []*Job { return s.jobs }

// Current returns each place's current job, in the order of [Set.Jobs].
func (s *Set) Current() []*Job { return s.currentAmong(every) }

// CurrentFor is [Set.Current] by the jobs that an analyst may read. It reports whether that leaves out any that is current.
func (s *Set) CurrentFor(analyst string) (jobs []*Job, partial bool) {
	return s.narrowed(s.Current(), analyst)
}

// Listed returns the first of the jobs of [Set.CurrentFor], and those before them that are unfinished though they are not current.
func (s *Set) Listed(analyst string, most int) (current, earlier []*Job) {
	isKnown := func(j *Job) bool { return j.knownTo(analyst) }
	for _, j := range s.jobs {
		switch {
		case len(current) == most:
			return current, earlier
		case !isKnown(j):
		case s.holderAmong(j.record.Order.Place, isKnown) == j:
			current = append(current, j)
		case j.Unfinished():
			earlier = append(earlier, j)
		}
	}
	return current, earlier
}

// IsCurrent reports whether a member is its place's current job.
func (s *Set) IsCurrent(j *Job) bool { return s.holderOf(j.record.Order.Place) == j }

func (s *Set) narrowed(current []*Job, analyst string) (jobs []*Job, partial bool) {
	if !slices.ContainsFunc(current, func(j *Job) bool { return !j.knownTo(analyst) }) {
		return current, false
	}
	return s.currentAmong(func(j *Job) bool { return j.knownTo(analyst) }), true
}

// currentAmong is [Set.Current] as if the set had only some of its jobs.
func (s *Set) currentAmong(counts func(*Job) bool) (jobs []*Job) {
	for _, j := range s.jobs {
		if s.holderAmong(j.record.Order.Place, counts) == j {
			jobs = append(jobs, j)
		}
	}
	return jobs
}

// Assurance returns the set's own, or that of a current job which has less, as one may that joined it.
func (s *Set) Assurance() schema.Assurance {
	least := s.record.Assurance
	for assurance, jobs := range s.wholeTotals().byAssurance {
		if jobs > 0 && asksLess(schema.Assurance(assurance), least) {
			least = schema.Assurance(assurance)
		}
	}
	return least
}

// holderOf returns a place's current job, or nil.
func (s *Set) holderOf(place string) *Job { return s.holderAmong(place, every) }

func (s *Set) holderAmong(place string, counts func(*Job) bool) (holder *Job) {
	for _, j := range s.places[place] {
		if s.inLatestRun(j) && counts(j) && (holder == nil || j.record.PlacedAt >= holder.record.PlacedAt) {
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
		book.directory.note(s)
	}
}

func (s *Set) add(j *Job) {
	s.jobs = enlist(s.jobs, j)
	if place := j.record.Order.Place; place != "" {
		s.places[place] = enlist(s.places[place], j)
	}
}

// removeMember is for a job that is about to be deleted. A set goes with its last job, unless more are to come.
func (book *jobBook) removeMember(j *Job) {
	s, place := book.SetOf(j), j.record.Order.Place
	if s == nil {
		return
	}
	book.holdProgress(j)
	book.noteSetChange(s)
	if s.places[place] = unlist(s.places[place], j); len(s.places[place]) == 0 {
		delete(s.places, place)
	}
	if book.RulesVersion() >= termsRules { // it may be checked again after the set has gone
		j.record.GroupOfSet, j.record.FormerSet = s.record.Group, s.ID()
	}
	s.jobs, s.totals = unlist(s.jobs, j), nil
	if heir := s.holderOf(place); heir != nil && heir.Done() < heir.contract.Shards {
		book.noteWork(heir, false)
	}
	book.directory.note(s)
	if len(s.jobs) == 0 && (!s.record.MoreToCome || book.RulesVersion() < termsRules) {
		book.dropSet(s)
	}
}

// takePlace makes a job the current one of its place, if it has one.
func (book *jobBook) takePlace(j *Job) {
	s := book.SetOf(j)
	if s == nil || j.record.Order.Place == "" {
		return
	}
	book.noteWork(j, j.Running())
	book.noteSetChange(s)
	j.record.PlacedAt = book.index
	book.saveJob(j)
	book.widen(s, j)
	if r := s.record; r.MoreToCome && r.Places > 0 && len(s.places) >= int(r.Places) && len(s.Current()) >= int(r.Places) {
		r.MoreToCome = false
		book.saveSet(s)
	}
}

// givePlaceBack is for a job that its analyst has just cancelled. If it extends a variant, that is again what it was before.
// Extensions that were cancelled while they were not current, as by a stop, are passed over too.
func (book *jobBook) givePlaceBack(j *Job) {
	s, place := book.SetOf(j), j.record.Order.Place
	if s == nil || s.record.Kind != schema.SetKind_SET_KIND_SWEEP || book.RulesVersion() < largeSweepRules || j.record.Order.Extends == 0 || s.holderOf(place) != j {
		return
	}
	isCancelledExtension := func(other *Job) bool {
		return other.record.State == schema.State_STATE_CANCELLED && other.record.Order.Extends != 0
	}
	heir := s.holderAmong(place, func(other *Job) bool { return !isCancelledExtension(other) })
	if heir == nil || !heir.isLive() {
		return
	}
	book.holdProgress(j)
	book.noteSetChange(s)
	s.totals = nil
	for _, other := range s.places[place] {
		if isCancelledExtension(other) && other.record.PlacedAt >= heir.record.PlacedAt {
			other.record.PlacedAt = 0
			book.saveJob(other)
		}
	}
	if heir.Done() < heir.contract.Shards {
		book.noteWork(heir, false)
	}
}

// widen gives a set more places if a job has come beyond them, as when a sweep is submitted again with more values.
// Otherwise that job would make up for one that is missing.
func (book *jobBook) widen(s *Set, j *Job) {
	if r := s.record; book.RulesVersion() >= termsRules && r.Places > 0 && len(s.places) > int(r.Places) {
		variant, _ := readVariant(j.record.Settings.Labels)
		r.Places = max(r.Places, uint32(len(s.Current())), variant.places)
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
	if err := l.checkNewGroup(s, wanted.Group); err != nil {
		return err
	}
	r := s.record
	r.Settings.Name, r.Assurance, r.Places = wanted.Settings.GetName(), wanted.Assurance, wanted.Places
	if l.RulesVersion() >= termsRules {
		r.Settings.Paused = s.isPaused()
		s.noteRun()
	}
	r.Began, r.Submitted, r.MoreToCome, r.CutShort, r.Cancelled = l.index, l.time, true, false, false
	r.Shards, r.LeastDone, r.ReadersProgress, r.NewWork, s.heldAt = wanted.Shards, 0, nil, nil, l.index
	if l.RulesVersion() >= termsRules {
		r.EarlierReport = len(r.Settings.Report) > 0
	} else {
		l.unused.blobs, r.Settings.Report, r.Settings.PrivateReport = append(l.unused.blobs, reportsIn(r.Settings)...), nil, nil
	}
	for _, id := range open.Jobs {
		if j := l.Job(id); j != nil && !j.Deleted() && j.record.Order.Analyst == r.Analyst && j.record.Order.Set == 0 && len(s.jobs) < l.mostSetJobs() {
			l.join(s, j)
		}
	}
	l.keepToGroup(s, wanted.Group)
	if l.RulesVersion() < termsRules {
		r.Settings.Paused = r.Settings.Paused && slices.ContainsFunc(s.jobs, func(j *Job) bool { return j.record.Settings.Paused })
	}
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

// edited returns a sorted list without repeats.
func edited(words, add, remove []string) []string {
	words = slices.Concat(words, add)
	slices.Sort(words)
	return slices.DeleteFunc(slices.Compact(words), func(word string) bool { return slices.Contains(remove, word) })
}
