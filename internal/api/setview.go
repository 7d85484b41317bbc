package api

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

const (
	// namedPlaces is how many of a set's running jobs its row names.
	namedPlaces = 3
	// An outlook can take a millisecond under the ledger's lock, and an open page asks every two seconds.
	mostOutlooks = 16
)

// A setView is the members of a set that one analyst may read.
type setView struct {
	set    *ledger.Set
	reader string
	// earlier has the jobs that are unfinished, though they are not current.
	current, earlier []*ledger.Job
	// unfilled counts the places that have no job, whoever may read it.
	unfilled int
	// partial says that the reader may not see all of the current jobs.
	partial bool
}

func newSetView(set *ledger.Set, reader string) setView {
	current, partial := set.CurrentFor(reader)
	v := setView{set: set, reader: reader, partial: partial, unfilled: set.Unfilled()}
	for _, j := range set.Jobs() {
		isCurrent := len(current) > 0 && current[0] == j
		if isCurrent {
			current = current[1:]
		}
		switch {
		case !mayRead(reader, j):
		case isCurrent:
			v.current = append(v.current, j)
		case j.Unfinished():
			v.earlier = append(v.earlier, j)
		}
	}
	return v
}

// first returns the first job in a state, or nil. An earlier job counts only while it takes or holds work.
func (v setView) first(state client.State) *ledger.Job {
	jobs := v.current
	if !state.Ended() {
		jobs = slices.Concat(v.current, v.earlier)
	}
	if at := slices.IndexFunc(jobs, func(j *ledger.Job) bool { return stateOf(j) == state }); at >= 0 {
		return jobs[at]
	}
	return nil
}

func (v setView) state() client.State {
	for _, state := range []client.State{client.Running, client.Paused} {
		if v.first(state) != nil {
			return state
		}
	}
	state := states[v.set.EndOf(v.current)]
	if state == client.Running && v.set.Record().Settings.Paused {
		return client.Paused
	}
	return state
}

// viewSet returns a set as one row, without its jobs.
func (s *server) viewSet(l *ledger.Ledger, d *dispatch.Dispatcher, v setView) client.Job {
	r := v.set.Record()
	members := &client.Members{Kind: client.SetKind(ledger.SetKindName(r.Kind)), Count: len(v.current), Places: r.Places, MoreToCome: r.MoreToCome, Partial: v.partial}
	row := client.Job{
		ID: ledger.JobName(r.Id), State: v.state(), Members: members,
		Analyst: r.Analyst, Assurance: coordinator.AssuranceName(v.set.Assurance()), Group: r.Group, Submitted: timeOf(r.Submitted),
	}
	if r.Kind == schema.SetKind_SET_KIND_SWEEP {
		members.Key = r.Key
	}
	if mayReadWhole(v.reader, v.set) {
		// An earlier run's report must not pass for this one's, but is still the latest if this one has come to nothing.
		gaveNoResult := row.State == client.Cancelled || row.State == client.Failed
		row.Name, row.Labels, row.SharedWith = r.Settings.Name, slices.Clone(r.Settings.Labels), slices.Clone(r.Settings.SharedWith)
		row.Priority, row.HasReport = r.Settings.Priority, len(r.Settings.Report) > 0 && (!r.EarlierReport || gaveNoResult)
		row.EarlierReport = row.HasReport && r.EarlierReport
	}
	var ended int64
	for _, j := range v.current {
		shards := j.Contract().Shards
		row.Shards, row.Accepted, row.Screened, row.Runs = row.Shards+shards, row.Accepted+j.Accepted(), row.Screened+j.Screened(), row.Runs+j.Runs()
		if !j.Running() {
			members.Ended, ended = members.Ended+1, max(ended, j.Ended())
		}
		switch stateOf(j) {
		case client.Failed:
			members.Failed++
		case client.Paused:
			members.Paused++
		}
		if row.Dispute == nil && j.Dispute() != nil {
			row.Dispute = viewDispute(l, j, v.reader)
			row.Dispute.Source = cmp.Or(row.Dispute.Source, ledger.JobName(j.ID()))
		}
	}
	members.Done = l.Progress(v.set, v.reader)
	if row.State.Ended() {
		row.Ended = timeOf(max(ended, r.Submitted)) // a later run may have taken up all its jobs
	}
	switch row.State {
	case client.Running:
		s.viewOutlook(l, d, v, &row)
	case client.Failed:
		if v.first(client.Failed) == nil {
			row.Failure = fmt.Sprintf("%d of its %d jobs were deleted, or never submitted: submit it again to run those", v.unfilled, r.Places)
			break
		}
		failed := viewRecord(l, l.Groups(), v.first(client.Failed), v.reader)
		row.Failure, row.Log, row.WorkKept = fmt.Sprintf("%s (job %s): %s", failed.Place, failed.ID, failed.Failure), failed.Log, failed.WorkKept
	}
	return row
}

// viewOutlook adds to a running set's row what is under way, and how long that will take or what it waits for.
func (s *server) viewOutlook(l *ledger.Ledger, d *dispatch.Dispatcher, v setView, row *client.Job) {
	var running []uint64
	for _, j := range slices.Concat(v.current, v.earlier) {
		if stateOf(j) != client.Running {
			continue
		}
		if running = append(running, j.ID()); len(row.Members.Running) < namedPlaces {
			row.Members.Running = append(row.Members.Running, cmp.Or(j.Order().Place, ledger.JobName(j.ID())))
		}
	}
	if len(running) == 0 {
		row.Waiting = "its command has yet to finish it, or to submit more jobs: if that has ended, run it again"
		if v.unfilled > 0 {
			row.Waiting = "its next jobs have not been submitted: if the command that submits them has ended, run it again"
		}
		return
	}
	// A job comes after its sources, so the first is the one that others may be waiting for.
	row.Waiting = s.viewJob(l, l.Groups(), l.Job(running[0]), d, v.reader).Waiting
	if left, known := d.TimeLeft(running...); known && row.Waiting == "" && row.Members.Paused == 0 {
		row.SecondsLeft = left.Round(time.Millisecond).Seconds()
	}
}

// snapshotOfSet stands in for a job's, with a record that has only its settings. A brief one lists the set's jobs only once it has ended.
func (s *server) snapshotOfSet(l *ledger.Ledger, d *dispatch.Dispatcher, set *ledger.Set, reader string, brief bool) (snapshot, []recollection) {
	v := newSetView(set, reader)
	row, settings := s.viewSet(l, d, v), &schema.Settings{}
	if mayReadWhole(reader, set) {
		settings = set.Record().Settings.CloneVT()
	}
	var recalled []recollection
	outlooks, groups := 0, l.Groups()
	views := func(jobs []*ledger.Job) (views []client.Job) {
		for _, j := range jobs {
			job := viewRecord(l, groups, j, reader)
			if job.State == client.Running && outlooks < mostOutlooks {
				job, outlooks = s.viewJob(l, groups, j, d, reader), outlooks+1
			}
			job.Log = ""
			views, recalled = append(views, job), append(recalled, recall(j, job))
		}
		return views
	}
	if !brief || row.State.Ended() {
		row.Members.Jobs, row.Members.Earlier = views(v.current), views(v.earlier)
	}
	return snapshot{id: set.ID(), view: row, record: &schema.Job{Settings: settings}}, recalled
}
