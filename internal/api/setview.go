package api

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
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
	// The time left of a set with over manyRunning jobs is worked out once in forecastLife.
	manyRunning, forecastLife = 200, 2 * time.Second
)

// A setView is a set as one analyst may read it.
type setView struct {
	set    *ledger.Set
	reader string
	*ledger.SetTotals
}

func newSetView(set *ledger.Set, reader string) setView {
	return setView{set, reader, set.TotalsFor(reader)}
}

// has reports whether some job is running, paused or failed. An earlier job counts only while it takes or holds work.
func (v setView) has(state client.State) bool {
	switch state {
	case client.Running:
		return len(v.Running)+len(v.EarlierRunning) > 0
	case client.Paused:
		return v.Paused+v.EarlierPaused > 0
	}
	return len(v.Failed) > 0
}

func (v setView) state() client.State {
	for _, state := range []client.State{client.Running, client.Paused} {
		if v.has(state) {
			return state
		}
	}
	state := states[v.set.EndOf(v.SetTotals)]
	if state == client.Running && v.set.Record().Settings.Paused {
		return client.Paused
	}
	return state
}

// viewSet returns a set as one row, without its jobs.
func (s *server) viewSet(l *ledger.Ledger, d *dispatch.Dispatcher, v setView) client.Job {
	r := v.set.Record()
	members := &client.Members{
		Kind: client.SetKind(ledger.SetKindName(r.Kind)), Places: r.Places, MoreToCome: r.MoreToCome, Partial: v.Partial,
		Count: v.Jobs, Ended: v.Ended, Failed: len(v.Failed), Paused: v.Paused, Done: l.Progress(v.set, v.reader),
	}
	row := client.Job{
		ID: ledger.JobName(r.Id), State: v.state(), Members: members, Shards: v.Shards, Accepted: v.Accepted, Screened: v.Screened, Runs: v.Runs,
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
	if len(v.Disputed) > 0 {
		row.Dispute = viewDispute(l, v.Disputed[0], v.reader)
		row.Dispute.Source = cmp.Or(row.Dispute.Source, ledger.JobName(v.Disputed[0].ID()))
	}
	if row.State.Ended() {
		row.Ended = timeOf(max(v.LastEnd(), r.Submitted)) // a later run may have taken up all its jobs
	}
	switch row.State {
	case client.Running:
		s.viewOutlook(l, d, v, &row)
	case client.Failed:
		if len(v.Failed) == 0 {
			row.Failure = fmt.Sprintf("%d of its %d jobs were deleted, or never submitted: submit it again to run those", v.set.Unfilled(), r.Places)
			break
		}
		failed := viewRecord(l, l.Groups(), v.Failed[0], v.reader)
		row.Failure, row.Log, row.WorkKept = fmt.Sprintf("%s (job %s): %s", failed.Place, failed.ID, failed.Failure), failed.Log, failed.WorkKept
	}
	return row
}

// viewOutlook adds to a running set's row what is under way, and how long that will take or what it waits for.
func (s *server) viewOutlook(l *ledger.Ledger, d *dispatch.Dispatcher, v setView, row *client.Job) {
	running := v.Running
	if len(v.EarlierRunning) > 0 {
		running = slices.Concat(running, v.EarlierRunning)
	}
	for _, j := range running[:min(len(running), namedPlaces)] {
		row.Members.Running = append(row.Members.Running, cmp.Or(j.Order().Place, ledger.JobName(j.ID())))
	}
	if len(running) == 0 {
		row.Waiting = "its command has yet to finish it, or to submit more jobs: if that has ended, run it again"
		if v.set.Unfilled() > 0 {
			row.Waiting = "its next jobs have not been submitted: if the command that submits them has ended, run it again"
		}
		return
	}
	// A job comes after its sources, so the first is the one that others may be waiting for.
	if row.Waiting = s.viewUntimed(l, l.Groups(), running[0], d, v.reader).Waiting; row.Waiting == "" && v.Paused == 0 {
		row.SecondsLeft = s.forecasts.of(d, v, running).Round(time.Millisecond).Seconds()
		s.toldEnds.addTo(row, v)
	}
}

// forecasts keeps the time left of large sets, since it takes a look at each running job. The ledger's lock guards it.
type forecasts map[forecastKey]keptForecast

type forecastKey struct {
	set    uint64
	reader string
}

type keptForecast struct {
	left time.Duration
	made time.Time
}

// of returns zero if the time is not known.
func (f forecasts) of(d *dispatch.Dispatcher, v setView, running []*ledger.Job) time.Duration {
	key := forecastKey{v.set.ID(), v.reader}
	if kept, found := f[key]; found && time.Since(kept.made) < forecastLife {
		return kept.left
	}
	ids := make([]uint64, len(running))
	for i, j := range running {
		ids[i] = j.ID()
	}
	left, known := d.TimeLeft(ids...)
	if !known {
		left = 0
	}
	if len(running) > manyRunning {
		maps.DeleteFunc(f, func(_ forecastKey, old keptForecast) bool { return time.Since(old.made) >= forecastLife })
		f[key] = keptForecast{left, time.Now()}
	}
	return left
}

// A listing says how many of a set's jobs an answer lists, while the set is under way and once it has ended.
type listing struct{ underWay, ended int }

var listsAll, listsNone = listing{math.MaxInt, math.MaxInt}, listing{}

// listingOf returns what a request asks for.
func listingOf(c *call) (listing, error) {
	asked := listsAll
	if c.parameter("jobs") != "" {
		most, err := c.number("jobs", ledger.MaxSetJobs)
		if asked = (listing{int(most), int(most)}); err != nil {
			return asked, err
		}
	}
	if c.Method == http.MethodGet && c.isOn("brief") {
		asked.underWay = 0
	}
	return asked, nil
}

// snapshotOfSet stands in for a job's, with a record that has only its settings.
func (s *server) snapshotOfSet(l *ledger.Ledger, d *dispatch.Dispatcher, set *ledger.Set, reader string, lists listing) (_ snapshot, recalled []recollection, gists []ledger.Gist) {
	row, settings := s.viewSet(l, d, newSetView(set, reader)), &schema.Settings{}
	if mayReadWhole(reader, set) {
		settings = set.Record().Settings.CloneVT()
	}
	most := lists.underWay
	if row.State.Ended() {
		most = lists.ended
	}
	gists = l.RowGists(set.ID(), reader)
	outlooks, groups := 0, l.Groups()
	views := func(jobs []*ledger.Job) []client.Job {
		views := slices.Grow([]client.Job(nil), len(jobs))
		for _, j := range jobs {
			job := viewRecord(l, groups, j, reader)
			switch {
			case job.State != client.Running || outlooks >= mostOutlooks:
			case j.Order().Abreast && row.SecondsLeft > 0: // they end together
				if job, outlooks = s.viewUntimed(l, groups, j, d, reader), outlooks+1; job.Waiting == "" {
					job.SecondsLeft = row.SecondsLeft
				}
			default:
				job, outlooks = s.viewJob(l, groups, j, d, reader), outlooks+1
			}
			job.Log = ""
			views, recalled, gists = append(views, job), append(recalled, recall(j, job)), append(gists, l.Gists(j.ID())...)
		}
		return views
	}
	current, earlier := set.Listed(reader, most)
	row.Members.Jobs, row.Members.Earlier = views(current), views(earlier)
	return snapshot{id: set.ID(), view: row, record: &schema.Job{Settings: settings}}, recalled, gists
}
