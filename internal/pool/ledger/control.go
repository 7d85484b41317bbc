package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (l *Ledger) configure(j *Job, change *schema.Configure) error {
	pauses := slices.Contains(change.Fields, "paused")
	resumes := pauses && j.WorkKept() && !change.Settings.GetPaused()
	if pauses && !j.Running() && !resumes {
		return refuse("job %s has ended", JobName(j.ID()))
	}
	settings, err := l.changedSettings(j.record.Settings, change.Fields, change.Settings)
	if err != nil {
		return err
	}
	if limit := change.TimeoutMs; limit != 0 && limit != j.record.Order.TimeoutMs {
		// Agents are told a job's limit once, and the dispatcher remembers who ran out of it.
		if !j.record.Settings.Paused && !j.WorkKept() {
			return refuse("job %s must be paused, or have run out of time, for its timeout to change", JobName(j.ID()))
		}
		j.record.Order.TimeoutMs = limit
	}
	l.noteReaders(j, settings.SharedWith)
	l.replaceReports(j.record.Order.Analyst, j.record.Settings, settings, change.Fields)
	j.record.Settings = settings
	l.announce(j)
	if resumes {
		j.record.State, j.record.Ended, j.record.Failure, j.record.WorkKept = schema.State_STATE_RUNNING, 0, nil, false
		l.awaitSources(j)
		l.failIfDecided(j)
	}
	return nil
}

// changedSettings returns a copy of some settings, in which the fields that are named are as wanted.
func (book *fileBook) changedSettings(before *schema.Settings, fields []string, wanted *schema.Settings) (*schema.Settings, error) {
	settings := before.CloneVT()
	for _, field := range fields {
		switch field {
		case "name":
			settings.Name = wanted.GetName()
		case "labels":
			settings.Labels = wanted.GetLabels()
		case "shared_with":
			settings.SharedWith = wanted.GetSharedWith()
		case "priority":
			settings.Priority = wanted.GetPriority()
		case "paused":
			settings.Paused = wanted.GetPaused()
		case "report":
			settings.Report, settings.PrivateReport = wanted.GetReport(), nil
			if !book.hasReport(settings.Report) {
				return nil, refuse("the report has not been uploaded")
			}
		case "private_report":
			settings.PrivateReport = wanted.GetPrivateReport()
			if !book.hasReport(settings.Report) || !book.hasReport(settings.PrivateReport) {
				return nil, refuse("a private report must be uploaded, and follow one that others may see")
			}
		default:
			return nil, refuse("a job has no setting %q", field)
		}
	}
	return settings, nil
}

// replaceReports lets go of the reports that a change of settings has replaced.
func (book *fileBook) replaceReports(analyst string, before, after *schema.Settings, fields []string) {
	if book.RulesVersion() < 4 || !slices.ContainsFunc(fields, isReport) {
		return
	}
	if !slices.Equal(reportsIn(before), reportsIn(after)) {
		book.unused.blobs = append(book.unused.blobs, reportsIn(before)...)
	}
	book.noteArrived(analyst, reportsIn(after))
}

func isReport(field string) bool { return field == "report" || field == "private_report" }

func (book *fileBook) hasReport(hash []byte) bool {
	return isHash(hash) && book.blobs[contract.Hash(hash)] != nil
}

// checkCancellation is for a job or a set. An operator is never refused, since only their analyst could remove the jobs that wait.
func (l *Ledger) checkCancellation(id uint64, actor string) (err error) {
	if l.Account(actor).GetRole() == schema.Role_ROLE_OPERATOR {
		return nil
	}
	s, jobs := l.Set(id), []*Job{l.Job(id)}
	if s != nil {
		jobs = s.jobs
	}
	for _, j := range jobs {
		if err == nil && j != nil && j.Unfinished() {
			err = l.checkWaiters(j, func(other *Job) bool { return s != nil && l.SetOf(other) == s })
		}
	}
	return err
}

func (l *Ledger) cancel(j *Job) error {
	switch {
	case j.Unfinished():
		l.end(j, schema.State_STATE_CANCELLED)
		l.givePlaceBack(j)
	case j.record.State == schema.State_STATE_CANCELLED:
	default:
		return refuse("job %s has already ended", JobName(j.ID()))
	}
	return nil
}

// raiseAssurance reopens the blocks of a screening job that have no quorum.
func (l *Ledger) raiseAssurance(j *Job) error {
	err := l.checkRaise(j)
	if err == nil && j.Screening() {
		l.raise(j)
	}
	return err
}

func (l *Ledger) checkRaise(j *Job) error {
	if !j.isLive() || j.WorkKept() {
		return refuse("job %s ended without a result", JobName(j.ID()))
	}
	if !j.Screening() {
		return nil
	}
	if j.record.Dispute != nil && l.RulesVersion() >= 3 {
		return refuse("job %s rests on job %s, which is disputed, so it cannot be sealed", JobName(j.ID()), l.SourceName(j.record.Order.Analyst, j.record.Dispute.Job))
	}
	if j.record.VotesDropped && l.RulesVersion() < 5 {
		return refuse("job %s was screened so many jobs ago that its votes are gone: submit it again at standard assurance", JobName(j.ID()))
	}
	if s := l.SetOf(j); l.OutsideItsGroup(j) && l.RulesVersion() < 6 || l.isInAFormerGroup(j) {
		return s.refuseOutsider(j)
	}
	if j.isScreened() {
		return l.checkSealable(j.record.Order)
	}
	return nil
}

func (l *Ledger) raise(j *Job) {
	if !j.isLive() { // the recount of another member of its set has ended it
		return
	}
	l.noteWork(j, true)
	if l.OutsideItsGroup(j) && l.RulesVersion() >= 6 { // it runs where a recheck would, so the set's next run need not cancel it
		j.record.GroupOfSet = l.groupOfSet(j)
	}
	if s := l.SetOf(j); s != nil && j.isScreened() && l.RulesVersion() >= termsRules {
		j.record.Settings.Paused = s.isPaused()
	}
	if j.record.Parked {
		l.unpark(j)
	}
	if j.record.VotesDropped {
		l.startAgain(j)
	} else if j.Paired() {
		j.record.RaisedAt = l.index
	}
	j.record.Order.Assurance = schema.Assurance_ASSURANCE_STANDARD
	j.record.State, j.record.Ended, j.record.Result = schema.State_STATE_RUNNING, 0, nil
	l.dropOutvotedFiles(j)
	l.recount(j, &schema.Recount{Raised: true})
	l.awaitSources(j)
	l.announce(j)
	l.tellFileReaders(j)
}
