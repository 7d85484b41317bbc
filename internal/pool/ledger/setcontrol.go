package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A command for a set is one log entry. It checks all that could refuse it before it changes any member, so
// no crash and no lost answer can leave half of a study cancelled or half of a sweep cut.

// withJobOrSet carries out a command that may name either.
func (book *jobBook) withJobOrSet(id uint64, forJob func(*Job) error, forSet func(*Set) error) error {
	if s := book.Set(id); s != nil {
		return forSet(s)
	}
	return book.withJob(id, forJob)
}

func (l *Ledger) configureSet(s *Set, change *schema.Configure) error {
	r, wanted := s.record, change.Settings
	names := func(field string) bool { return slices.Contains(change.Fields, field) }
	settings, err := l.changedSettings(r.Settings, slices.DeleteFunc(slices.Clone(change.Fields), func(field string) bool { return field == "complete" }), wanted)
	resumes := names("paused") && !wanted.GetPaused()
	var unfinished []*Job
	for _, j := range s.jobs {
		// One that ran out of time and has been replaced stays as it is.
		if j.Running() || j.WorkKept() && resumes && s.holderOf(j.record.Order.Place) == j {
			unfinished = append(unfinished, j)
		}
	}
	switch err = cmp.Or(err, l.checkNewGroup(s, change.Group)); {
	case err != nil:
		return err
	case names("paused") && len(unfinished) == 0 && !r.MoreToCome:
		return refuse("%s has ended", s.name())
	case change.TimeoutMs != 0 && !resumes:
		return refuse("the timeout of a %s changes only as it is resumed", SetKindName(r.Kind))
	case slices.ContainsFunc(change.Fields, isReport) && len(s.jobs) == 0:
		return refuse("%s has no jobs to report on", s.name())
	case names("private_report") && r.EarlierReport:
		return refuse("a private report must follow one of the same run that others may see")
	}

	if names("complete") && r.MoreToCome && l.RulesVersion() >= termsRules {
		r.Places = uint32(len(s.Current())) // so that it shows if one is deleted
	}
	former := r.Settings
	r.Settings, r.MoreToCome = settings, r.MoreToCome && !names("complete")
	r.EarlierReport = r.EarlierReport && !names("report")
	l.replaceReports(r.Analyst, former, settings, change.Fields)
	if l.RulesVersion() >= termsRules {
		s.noteAddedReaders(former, l.index)
		if names("report") {
			s.noteReportedJobs()
		}
	}
	if change.Group != "" {
		l.keepToGroup(s, change.Group)
	}
	l.saveSet(s)
	for _, j := range s.jobs {
		own := j.record.Settings
		if names("shared_with") { // a job may have readers of its own
			readers := edited(own.SharedWith, change.Share, change.Unshare)
			l.noteReaders(j, readers)
			own.SharedWith = readers
			l.saveJob(j)
		}
		if names("priority") && own.Priority != settings.Priority {
			own.Priority = settings.Priority
			l.announce(j)
		}
	}
	for _, j := range unfinished {
		if names("paused") && (j.WorkKept() || j.record.Settings.Paused != settings.Paused) {
			// It is refused only if the resumption of another has just ended this one.
			_ = l.configure(j, &schema.Configure{Fields: []string{"paused"}, Settings: wanted, TimeoutMs: change.TimeoutMs})
		}
	}
	return nil
}

// noteReportedJobs lets a dispute reach the report, even once its jobs are replaced or deleted.
func (s *Set) noteReportedJobs() {
	s.record.ReportedJobs = nil
	for _, j := range s.Current() {
		s.record.ReportedJobs = append(s.record.ReportedJobs, j.ID())
	}
}

// noteDeletedAsReported is for a job that version 5 deleted, and has kept for another's sake. If nothing has taken its place, its set's report may rest on it.
func (book *jobBook) noteDeletedAsReported(j *Job) {
	s, place := book.Set(j.record.Order.Set), j.record.Order.Place
	if s != nil && len(s.record.Settings.GetReport()) > 0 && s.inLatestRun(j) && place != "" && s.holderOf(place) == nil {
		s.record.ReportedJobs = append(s.record.ReportedJobs, j.ID())
		book.saveSet(s)
	}
}

func (l *Ledger) cancelSet(s *Set) error {
	for _, j := range s.jobs {
		if j.Unfinished() {
			l.end(j, schema.State_STATE_CANCELLED)
			l.givePlaceBack(j)
		}
	}
	s.record.Cancelled = s.record.Kind == schema.SetKind_SET_KIND_STUDY && l.RulesVersion() >= termsRules
	l.closeSet(s)
	return nil
}

// closeSet keeps the client that is running a set from going on with it.
func (book *jobBook) closeSet(s *Set) {
	r := s.record
	if r.MoreToCome || slices.ContainsFunc(s.jobs, (*Job).Running) {
		s.ranAt = book.index
	}
	r.CutShort, r.MoreToCome, r.Settings.Paused = r.CutShort || r.MoreToCome, false, false
	book.saveSet(s)
}

// ToSeal returns the jobs whose assurance a seal of a job or a set raises. A set's are its current jobs, and the members that they rest on.
func (l *Ledger) ToSeal(id uint64) (raised []*Job) {
	s := l.Set(id)
	if s == nil {
		if j := l.Job(id); j != nil && j.isLive() && j.Screening() {
			raised = append(raised, j)
		}
		return raised
	}
	for _, j := range s.Current() {
		if j.isLive() && j.Screening() {
			raised = append(raised, j)
		}
	}
	for _, source := range l.sourcesOf(raised...) {
		if l.SetOf(source) == s && source.Screening() {
			raised = enlist(raised, source)
		}
	}
	return raised
}

// sealSet also raises the assurance of the jobs that are yet to come.
func (l *Ledger) sealSet(s *Set) error {
	raised := l.ToSeal(s.ID())
	for _, j := range raised {
		if err := l.checkRaise(j); err != nil {
			return err
		}
	}
	s.record.Assurance = higherAssurance(s.record.Assurance, schema.Assurance_ASSURANCE_STANDARD)
	l.saveSet(s)
	for _, j := range raised {
		l.raise(j)
	}
	return nil
}
