package ledger

import (
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (l *Ledger) configure(j *Job, change *schema.Configure) error {
	settings, wanted := j.record.Settings.CloneVT(), change.Settings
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
			if !j.Running() {
				return refuse("job %s has ended", JobName(j.ID()))
			}
			settings.Paused = wanted.GetPaused()
		case "report":
			settings.Report = wanted.GetReport()
			if !isHash(settings.Report) || l.blobs[contract.Hash(settings.Report)] == nil {
				return refuse("the report has not been uploaded")
			}
		default:
			return refuse("a job has no setting %q", field)
		}
	}
	j.record.Settings = settings
	l.announce(j)
	return nil
}

func (l *Ledger) cancel(j *Job) error {
	switch j.record.State {
	case schema.State_STATE_RUNNING:
		l.end(j, schema.State_STATE_CANCELLED)
	case schema.State_STATE_CANCELLED:
	default:
		return refuse("job %s has already ended", JobName(j.ID()))
	}
	return nil
}

func (l *Ledger) delete(j *Job) error {
	if j.Running() {
		return refuse("job %s is running: cancel it first", JobName(j.ID()))
	}
	for _, other := range l.open {
		if other.record.Order.Extends == j.ID() {
			return refuse("job %s extends job %s, and is not sealed yet", JobName(other.ID()), JobName(j.ID()))
		}
	}
	l.end(j, schema.State_STATE_DELETED)
	j.contract = nil
	j.record = &schema.Job{
		Order:    &schema.Order{Id: j.ID(), Analyst: j.record.Order.Analyst, Key: j.record.Order.Key, Extends: j.record.Order.Extends},
		Settings: &schema.Settings{},
		Serial:   j.record.Serial, State: j.record.State, Ended: j.record.Ended, VotesDropped: true,
	}
	return nil
}

// raiseAssurance reopens the blocks of a screening job that have no quorum.
func (l *Ledger) raiseAssurance(j *Job) error {
	if !j.mayHaveResult() {
		return refuse("job %s ended without a result", JobName(j.ID()))
	}
	if !j.Screening() {
		return nil
	}
	j.record.Order.Assurance = schema.Assurance_ASSURANCE_STANDARD
	j.record.State, j.record.Ended, j.record.Result = schema.State_STATE_RUNNING, 0, nil
	for _, p := range j.pages {
		l.unsettleScreened(p)
	}
	l.outcome.Raised = j.ID()
	l.announce(j)
	return nil
}

// unsettleScreened is a review cut short, since it is done for every block of a
// job in one entry: raising the assurance can change nothing else.
func (l *Ledger) unsettleScreened(p *page) {
	l.thaw(p)
	for _, b := range p.blocks() {
		neverHadQuorum := hasValue(b) && !b.Accepted
		if b.Settled && !b.Inherited && (neverHadQuorum || !l.tally(p.job, b).settled) {
			p.count(b, -1)
			b.Settled = false
			p.count(b, +1)
			l.saveBlock(p, b)
		}
	}
}
