package ledger

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A study's folder on a cloned disk cannot be told from its original, so two people's runs may be in one set.
// Only the analyst knows. So a study that has had several runs is deleted only as they say.

func (l *Ledger) deleteSet(s *Set) error {
	if l.RulesVersion() >= 7 && s.record.Kind == schema.SetKind_SET_KIND_STUDY && len(s.record.EarlierRuns) > 0 && len(s.jobs) > 0 {
		return refuse("%s has been run more than once, perhaps from a copy of its folder. Say what to delete: "+
			"`--runs all`, `--runs earlier` for the jobs that its latest run does not use, or `--runs latest` for those that it added", s.name())
	}
	return l.deleteRuns(s, schema.Runs_RUNS_ALL)
}

func (l *Ledger) deleteRuns(s *Set, runs schema.Runs) error {
	if runs == schema.Runs_RUNS_EARLIER && s.record.MoreToCome {
		return refuse("the latest run of %s has not ended, and may yet use the earlier jobs: run it to its end, or cancel it first", s.name())
	}
	goes := func(j *Job) bool {
		isEarlier := j.LogIndex() < s.record.Began
		stays := runs == schema.Runs_RUNS_LATEST && isEarlier || runs == schema.Runs_RUNS_EARLIER && (!isEarlier || s.inLatestRun(j))
		return l.SetOf(j) == s && !stays
	}
	jobs := slices.DeleteFunc(slices.Clone(s.jobs), func(j *Job) bool { return !goes(j) })
	for _, j := range jobs {
		if j.Running() {
			return refuse("%s is running: cancel it first", s.name())
		}
		if err := l.checkDeletion(j, goes); err != nil {
			return err
		}
	}
	l.deleteAll(jobs)
	if runs == schema.Runs_RUNS_ALL && !s.dropped {
		l.dropSet(s)
	}
	return nil
}

// migrateReports has an old study's report rest on each disputed job that its analyst has deleted from no known set, since
// version 5 erased a deleted job's set. That may withhold a sound report, until its study is run again and attaches it.
func (l *Ledger) migrateReports() {
	orphans := map[string][]uint64{} // by analyst
	for _, j := range l.disputed {
		if order := j.record.Order; j.contract == nil && j.record.FormerSet == 0 {
			orphans[order.Analyst] = append(orphans[order.Analyst], j.ID())
		}
	}
	if len(orphans) == 0 {
		return
	}
	for _, id := range l.setIDs() {
		s := l.Set(id)
		if s == nil {
			continue
		}
		r := s.record
		isSinceVersion6 := r.Shards != 0 && !r.EarlierReport
		if len(r.Settings.GetReport()) > 0 && !isSinceVersion6 && orphans[r.Analyst] != nil {
			r.ReportedJobs = append(r.ReportedJobs, orphans[r.Analyst]...)
			l.saveSet(s)
		}
	}
}
