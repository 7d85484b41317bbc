package jobs

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/api/refuse"
	"github.com/tidepool-compute/tidepool/internal/api/show"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// maxSearchWords is more than fit a name.
const maxSearchWords = 128

// A listFilter is what a list of jobs is asked for.
type listFilter struct {
	reader string
	state  client.State
	label  string
	// Each of the words must be in the id, the name or a label.
	words []string
	// set, unless it is zero, keeps the list to its jobs. foldsSets has one row stand for all the jobs of a set.
	set       uint64
	foldsSets bool
}

func readListFilter(c *gate.Call) (f listFilter, err error) {
	f = listFilter{
		reader: c.Account.Name, state: client.State(c.Parameter("state")), label: c.Parameter("label"), words: strings.Fields(strings.ToLower(c.Parameter("search"))),
	}
	if !slices.Contains([]client.State{"", client.Running, client.Paused, client.Sealed, client.Screened, client.Failed, client.Cancelled}, f.state) {
		return f, refuse.Invalid("state is %.40q, but must be running, paused, sealed, screened, failed or cancelled", f.state)
	}
	if len(f.words) > maxSearchWords {
		return f, refuse.Invalid("a search has at most %d words, and this has %d", maxSearchWords, len(f.words))
	}
	if name := c.Parameter("set"); name == "" {
		f.foldsSets = c.Parameter("sets") == "true"
	} else if f.set, err = ledger.ParseJobName(name); err != nil || f.set == 0 {
		return f, refuse.Invalid("set is %.40q, which is no id of a study or a sweep", name)
	}
	return f, nil
}

func (f listFilter) finds(id uint64, settings *schema.Settings) bool {
	if f.label != "" && !slices.Contains(settings.Labels, f.label) {
		return false
	} else if len(f.words) == 0 {
		return true
	}
	text := strings.ToLower(ledger.JobName(id) + " " + settings.Name + " " + strings.Join(settings.Labels, " "))
	return !slices.ContainsFunc(f.words, func(word string) bool { return !strings.Contains(text, word) })
}

func (f listFilter) takesJob(j *ledger.Job) bool {
	return (f.state == "" || show.State(j) == f.state) && (f.set == 0 || j.Order().Set == f.set) && f.finds(j.ID(), j.Settings())
}

func (f listFilter) takesSet(v setView) bool {
	findsMember := func(j *ledger.Job) bool { return gate.MayRead(f.reader, j) && f.finds(j.ID(), j.Settings()) }
	return (f.state == "" || v.state() == f.state) && (f.finds(v.set.ID(), v.set.Record().Settings) || slices.ContainsFunc(v.set.Jobs(), findsMember))
}

// candidates yields the jobs before a serial that may have a row, newest first. It takes the shortest list that has them all.
func (f listFilter) candidates(l *ledger.Ledger, before uint64) iter.Seq[*ledger.Job] {
	var jobs []*ledger.Job
	switch {
	case f.set != 0:
		if set := l.Set(f.set); set != nil {
			jobs = set.Jobs()
		}
	case !f.foldsSets && (f.state == client.Running || f.state == client.Paused):
		jobs = l.OpenJobs()
	default:
		return l.JobsOf(f.reader, before)
	}
	return func(yield func(*ledger.Job) bool) {
		at, _ := slices.BinarySearchFunc(jobs, before, func(j *ledger.Job, serial uint64) int { return cmp.Compare(j.Serial(), serial) })
		for at > 0 && yield(jobs[at-1]) {
			at--
		}
	}
}

// newestOf returns the job at whose place in a list a set's row stands.
func newestOf(set *ledger.Set, reader string) *ledger.Job {
	for _, j := range slices.Backward(set.Jobs()) {
		if gate.MayRead(reader, j) {
			return j
		}
	}
	return nil
}

// ListJobs answers GET /jobs.
func (s *Server) ListJobs(c *gate.Call) (any, error) {
	after, size, badPage := c.Paging()
	filter, badFilter := readListFilter(c)
	if err := cmp.Or(badPage, badFilter); err != nil {
		return nil, err
	}
	before, err := gate.Read(s.gate, func(l *ledger.Ledger) (uint64, error) { return serialOf(l, c.Account.Name, after) })
	list := client.JobPage{Jobs: []client.Job{}}
	if err != nil {
		return list, err
	}
	var recalled []RememberedSeal
	var last uint64
	// add is for the row that stands at a job's place.
	add := func(j *ledger.Job, view func() client.Job) {
		if len(list.Jobs) == size {
			list.Next = ledger.JobName(last)
			return
		}
		row := view()
		row.Log, last = "", j.ID()
		if list.Jobs = append(list.Jobs, row); row.Members == nil {
			recalled = append(recalled, Recall(j, row))
		}
	}
	consider := func(l *ledger.Ledger, d *dispatch.Dispatcher, j *ledger.Job) {
		switch {
		case !gate.MayRead(filter.reader, j):
		case !filter.foldsSets || !gate.MayReadWhole(filter.reader, l.SetOf(j)):
			if filter.takesJob(j) {
				add(j, func() client.Job { return s.viewJob(l, j, d, filter.reader) })
			}
		case j == newestOf(l.SetOf(j), filter.reader):
			if v := newSetView(l.SetOf(j), filter.reader); filter.takesSet(v) {
				add(j, func() client.Job { return s.viewSet(l, d, v) })
			}
		}
	}
	err = s.node.Walk(func(l *ledger.Ledger, d *dispatch.Dispatcher) bool {
		return coordinator.VisitSome(filter.candidates(l, before), func(j *ledger.Job) bool {
			before = j.Serial()
			consider(l, d, j)
			return list.Next == ""
		})
	})
	return list, cmp.Or(err, s.CheckMemory(recalled...))
}

// serialOf returns that of the job with a name, or one after all if the name is empty.
// A page ends at a job's name, since a serial number would tell how busy other analysts are.
func serialOf(l *ledger.Ledger, analyst, name string) (uint64, error) {
	if name == "" {
		return math.MaxUint64, nil
	}
	id, _ := ledger.ParseJobName(name)
	last := l.Job(id)
	if last == nil || last.Order().Analyst != analyst && !gate.MayRead(analyst, last) {
		return 0, refuse.Invalid("after is %.40q, which is none of your jobs: start from the first page", name)
	}
	return last.Serial(), nil
}
