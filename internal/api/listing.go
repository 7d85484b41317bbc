package api

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A listFilter is what a list of jobs is asked for.
type listFilter struct {
	reader        string
	state         client.State
	label, search string
	// set, unless it is zero, keeps the list to its jobs. foldsSets has one row stand for all the jobs of a set.
	set       uint64
	foldsSets bool
}

func readListFilter(c *call) (f listFilter, err error) {
	f = listFilter{
		reader: c.account.Name, state: client.State(c.parameter("state")), label: c.parameter("label"), search: strings.ToLower(c.parameter("search")),
	}
	if !slices.Contains([]client.State{"", client.Running, client.Paused, client.Sealed, client.Screened, client.Failed, client.Cancelled}, f.state) {
		return f, invalid("state is %.40q, but must be running, paused, sealed, screened, failed or cancelled", f.state)
	}
	if name := c.parameter("set"); name == "" {
		f.foldsSets = c.parameter("sets") == "true"
	} else if f.set, err = ledger.ParseJobName(name); err != nil || f.set == 0 {
		return f, invalid("set is %.40q, which is no id of a study or a sweep", name)
	}
	return f, nil
}

func (f listFilter) finds(id uint64, settings *schema.Settings) bool {
	contains := func(word string) bool { return strings.Contains(strings.ToLower(word), f.search) }
	return (f.label == "" || slices.Contains(settings.Labels, f.label)) &&
		(f.search == "" || contains(ledger.JobName(id)) || contains(settings.Name) || slices.ContainsFunc(settings.Labels, contains))
}

func (f listFilter) takesJob(j *ledger.Job) bool {
	return (f.state == "" || stateOf(j) == f.state) && (f.set == 0 || j.Order().Set == f.set) && f.finds(j.ID(), j.Settings())
}

func (f listFilter) takesSet(v setView) bool {
	findsMember := func(j *ledger.Job) bool { return mayRead(f.reader, j) && f.finds(j.ID(), j.Settings()) }
	needsCare := (f.state == client.Failed || f.state == client.Paused) && v.first(f.state) != nil
	return (f.state == "" || v.state() == f.state || needsCare) && (f.finds(v.set.ID(), v.set.Record().Settings) || slices.ContainsFunc(v.set.Jobs(), findsMember))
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
		if mayRead(reader, j) {
			return j
		}
	}
	return nil
}

func (s *server) listJobs(c *call) (any, error) {
	after, size, badPage := c.paging()
	filter, badFilter := readListFilter(c)
	if err := cmp.Or(badPage, badFilter); err != nil {
		return nil, err
	}
	before, err := read(s, func(l *ledger.Ledger) (uint64, error) { return serialOf(l, c.account.Name, after) })
	list := client.JobPage{Jobs: []client.Job{}}
	if err != nil {
		return list, err
	}
	var recalled []recollection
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
			recalled = append(recalled, recall(j, row))
		}
	}
	consider := func(l *ledger.Ledger, d *dispatch.Dispatcher, j *ledger.Job) {
		switch {
		case !mayRead(filter.reader, j):
		case !filter.foldsSets || filter.search == ledger.JobName(j.ID()) || !mayReadWhole(filter.reader, l.SetOf(j)):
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
	return list, cmp.Or(err, s.checkMemory(recalled...))
}

// serialOf returns that of the job with a name, or one after all if the name is empty.
// A page ends at a job's name, since a serial number would tell how busy other analysts are.
func serialOf(l *ledger.Ledger, analyst, name string) (uint64, error) {
	if name == "" {
		return math.MaxUint64, nil
	}
	id, _ := ledger.ParseJobName(name)
	last := l.Job(id)
	if last == nil || last.Order().Analyst != analyst && !mayRead(analyst, last) {
		return 0, invalid("after is %.40q, which is none of your jobs: start from the first page", name)
	}
	return last.Serial(), nil
}
