package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (l *Ledger) configure(j *Job, change *schema.Configure) error {
	settings, wanted := j.record.Settings.CloneVT(), change.Settings
	resumes := false
	for _, field := range change.Fields {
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
			resumes = j.WorkKept() && !wanted.GetPaused()
			if !j.Running() && !resumes {
				return refuse("job %s has ended", JobName(j.ID()))
			}
			settings.Paused = wanted.GetPaused()
		case "report":
			settings.Report, settings.PrivateReport = wanted.GetReport(), nil
			if !l.hasReport(settings.Report) {
				return refuse("the report has not been uploaded")
			}
		case "private_report":
			settings.PrivateReport = wanted.GetPrivateReport()
			if !l.hasReport(settings.Report) || !l.hasReport(settings.PrivateReport) {
				return refuse("a private report must be uploaded, and follow one that others may see")
			}
		default:
			return refuse("a job has no setting %q", field)
		}
	}
	if limit := change.TimeoutMs; limit != 0 && limit != j.record.Order.TimeoutMs {
		// Agents are told a job's limit once, and the dispatcher remembers who ran out of it.
		if !j.record.Settings.Paused && !j.WorkKept() {
			return refuse("job %s must be paused, or have run out of time, for its timeout to change", JobName(j.ID()))
		}
		j.record.Order.TimeoutMs = limit
	}
	former := j.reports()
	j.record.Settings = settings
	if l.RulesVersion() >= 4 && !slices.Equal(former, j.reports()) {
		l.unused.blobs = append(l.unused.blobs, former...)
	}
	if l.RulesVersion() >= 4 && slices.ContainsFunc(change.Fields, isReport) {
		l.noteArrived(j, j.reports())
	}
	l.announce(j)
	if resumes {
		j.record.State, j.record.Ended, j.record.Failure, j.record.WorkKept = schema.State_STATE_RUNNING, 0, nil, false
		l.awaitSources(j)
		l.failIfDecided(j)
	}
	return nil
}

func isReport(field string) bool { return field == "report" || field == "private_report" }

func (book *fileBook) hasReport(hash []byte) bool {
	return isHash(hash) && book.blobs[contract.Hash(hash)] != nil
}

func (l *Ledger) cancel(j *Job) error {
	switch {
	case j.Running() || j.WorkKept():
		l.end(j, schema.State_STATE_CANCELLED)
	case j.record.State == schema.State_STATE_CANCELLED:
	default:
		return refuse("job %s has already ended", JobName(j.ID()))
	}
	return nil
}

// raiseAssurance reopens the blocks of a screening job that have no quorum.
func (l *Ledger) raiseAssurance(j *Job) error {
	if !j.mayHaveResult() || j.WorkKept() {
		return refuse("job %s ended without a result", JobName(j.ID()))
	}
	if !j.Screening() {
		return nil
	}
	if j.record.Dispute != nil && l.RulesVersion() >= 3 {
		return refuse("job %s rests on job %s, which is disputed, so it cannot be sealed", JobName(j.ID()), l.SourceName(j.record.Order.Analyst, j.record.Dispute.Job))
	}
	if j.record.VotesDropped {
		return refuse("job %s was screened so many jobs ago that its votes are gone: submit it again at standard assurance", JobName(j.ID()))
	}
	j.record.Order.Assurance = schema.Assurance_ASSURANCE_STANDARD
	j.record.State, j.record.Ended, j.record.Result = schema.State_STATE_RUNNING, 0, nil
	l.recount(j, &schema.Recount{Raised: true})
	l.awaitSources(j)
	l.announce(j)
	return nil
}
