package jobs

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/api/show"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// viewJob returns a job with its outlook: how long it will take, or what it waits for.
func (s *Server) viewJob(l *ledger.Ledger, j *ledger.Job, d *dispatch.Dispatcher, reader string) client.Job {
	job := viewRecord(l, j, reader)
	switch job.State {
	case client.Running:
		job.Waiting = cmp.Or(s.node.Health().Hindrances[d.AsksForRoom(j.ID())], s.lostFiles(l, j), lostKeptFiles(l, j), d.Waiting(j.ID()), awaitedSeal(l, j))
		if left, known := d.TimeLeft(j.ID()); known && job.Waiting == "" {
			job.SecondsLeft = left.Round(time.Millisecond).Seconds()
		}
		if job.Waiting == "" && job.Progress() == job.Shards {
			job.Waiting = cmp.Or(d.LastWait(j), s.node.Health().LastWaits[j.ID()])
		}
	case client.Paused:
		job.Waiting = d.Waiting(j.ID())
	}
	job.Waiting = hideSource(l, reader, job.Waiting)
	if reader != job.Analyst {
		job.Waiting = hideSource(l, reader, job.Waiting)
	}
	return job
}

// viewRecord returns what the ledger has of a job.
func viewRecord(l *ledger.Ledger, j *ledger.Job, reader string) client.Job {
	job := client.Job{
		ID: ledger.JobName(j.ID()), Name: j.Settings().Name, State: show.State(j),
		Shards: j.Contract().Shards, Accepted: j.Accepted(), Screened: j.Screened(), Runs: j.Runs(),
		OneClassShards: j.OneClassShards(), OneMakerShards: j.OneMakerShards(), Vouched: j.Order().Vouched, Alarmed: j.Alarmed(),
		ContractHash: contract.HashOf(j.Order().Contract),
		Analyst:      j.Order().Analyst, Assurance: coordinator.AssuranceName(j.Order().Assurance), Group: j.Order().Group,
		Labels: slices.Clone(j.Settings().Labels), SharedWith: slices.Clone(j.Settings().SharedWith),
		Priority: j.Settings().Priority, HasReport: len(j.Settings().Report) > 0,
		Submitted: show.Time(j.Submitted()), Ended: show.Time(j.Ended()),
	}
	switch job.State {
	case client.Sealed:
		job.ResultHash, job.TwoVoteShards = contract.Hash(j.Result().Hash), show.TwoVoteShards(l, j)
	case client.Failed:
		job.WorkKept = j.WorkKept()
		if j.FirstShardsKept() {
			job.KeptShards = j.SettledPrefix()
		}
		job.Failure, job.Log, _ = strings.Cut(string(j.Failure().Text), "\n")
		if j.Failure().Shard != nil {
			job.FailedShard = new(*j.Failure().Shard)
		}
	}
	job.SecondEngine = viewSecondEngine(j)
	if root := j.Result().GetRoot(); len(root) == len(job.OutputsHash) {
		job.OutputsHash = contract.Hash(root)
	}
	if order := j.Order(); order.Set != 0 {
		job.Set, job.Place, job.Parameters = ledger.JobName(order.Set), order.Place, viewParameters(order)
	}
	if j.Order().Extends != 0 {
		job.Extends = ledger.JobName(j.Order().Extends)
	}
	if j.StoppedAs() != 0 {
		job.StoppedAs = ledger.JobName(j.StoppedAs())
	}
	if j.StoppedFrom() != 0 {
		job.StoppedFrom = ledger.JobName(j.StoppedFrom())
	}
	job.Dispute = show.Dispute(l, j, reader)
	if reader != job.Analyst {
		job.Failure = hideSource(l, reader, job.Failure)
	}
	return job
}

// awaitedSeal says so if a job lacks nothing but a source's seal, or needs that to go on.
func awaitedSeal(l *ledger.Ledger, j *ledger.Job) string {
	if source := j.AwaitedFiles(); source != nil && j.Running() {
		return "it reads the files of job " + l.SourceName(j.Order().Analyst, source.ID()) + ", and waits while that is being sealed"
	}
	source := j.UnsealedSource()
	if source == nil || j.Unsettled() > 0 {
		return ""
	}
	why := "it rests on job " + l.SourceName(j.Order().Analyst, source.ID()) + ", and waits for that to be sealed"
	if source.Screening() {
		why += ": `tidepool seal` buys that job's missing votes"
	}
	return why
}

// lostFiles says "may", since gateways and agents can have copies in their caches.
func (s *Server) lostFiles(l *ledger.Ledger, j *ledger.Job) string {
	if s.node.Objects().Inventory.Counts().Lost == 0 || !l.FilesAreLost(j, s.files.IsLost) {
		return ""
	}
	return "the pool has lost some of its files, so it may not finish: submit it again, which uploads them for both jobs"
}

var namedSource = regexp.MustCompile(`(?:rests on|reads the files of) job ([0-9a-f]{16})`)

// hideSource makes a message that was written for a job's analyst fit for another reader.
func hideSource(l *ledger.Ledger, reader, message string) string {
	if match := namedSource.FindStringSubmatch(message); match != nil {
		if id, _ := ledger.ParseJobName(match[1]); l.Job(id) != nil {
			return strings.Replace(message, match[1], l.SourceName(reader, id), 1)
		}
	}
	return message
}

// lostKeptFiles says so if some of the files that a job reads must be made again. Its agents would only say that they cannot fetch them.
func lostKeptFiles(l *ledger.Ledger, j *ledger.Job) string {
	for _, id := range j.Order().KeptBy {
		if id == 0 {
			continue
		}
		if mender := l.MenderOf(l.Job(id)); mender != nil {
			why := "it reads the files of job " + l.SourceName(j.Order().Analyst, id) + ", and the pool has lost some of those: "
			if show.State(mender) == client.Running {
				return why + "it makes them again"
			}
			return why + "that job's analyst must resume or delete the job that makes them again"
		}
	}
	return ""
}

func viewSecondEngine(j *ledger.Job) *client.SecondEngine {
	view := client.SecondEngine{}
	for _, e := range quorum.Engines() {
		if j.FaultyEngines().Has(e) {
			view.Faulty = append(view.Faulty, e.String())
		}
	}
	if view.Confirmed, view.Left = j.SecondEngineShards(); view.Faulty != nil || j.Dispute() != nil {
		view.Left = 0
	}
	if view.Confirmed+view.Left == 0 && view.Faulty == nil {
		return nil
	}
	return &view
}

// viewParameters shows both values if the labels of a sweep from before there were sets gave a name two.
func viewParameters(order *schema.Order) map[string]string {
	parameters := map[string]string{}
	for _, assignment := range order.Parameters {
		name, value, _ := strings.Cut(assignment, "=")
		if other, taken := parameters[name]; taken {
			value = other + " or " + value
		}
		parameters[name] = value
	}
	return parameters
}
