package api

import (
	"cmp"
	"iter"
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

// takesJob also finds a job by a label of its set.
func (f listFilter) takesJob(l *ledger.Ledger, j *ledger.Job) bool {
	if f.state != "" && stateOf(j) != f.state || f.set != 0 && j.Order().Set != f.set {
		return false
	}
	if f.label != "" && mayReadWhole(f.reader, l.SetOf(j)) && slices.Contains(l.SetOf(j).Record().Settings.Labels, f.label) {
		f.label = ""
	}
	return f.finds(j.ID(), j.Settings())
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

func (s *server) listJobs(c *call) (any, error) {
	after, size, badPage := c.paging("state", "label", "search", "set", "sets")
	filter, badFilter := readListFilter(c)
	if err := cmp.Or(badPage, badFilter); err != nil {
		return nil, err
	}
	var place bookmark
	var before uint64
	err := s.check(func(l *ledger.Ledger) (err error) {
		place, before, err = findBookmark(l, c.account.Name, after)
		return err
	})
	list := client.JobPage{Jobs: []client.Job{}}
	if err != nil {
		return list, err
	}
	var recalled []recollection
	var next string
	place.complete = place.complete && filter.foldsSets
	// add is for the row that stands at a job's place.
	add := func(j *ledger.Job, view func() client.Job) {
		if len(list.Jobs) == size {
			list.Next = next
			return
		}
		row := view()
		row.Log, place.last = "", j.ID()
		if list.Jobs = append(list.Jobs, row); row.Members == nil {
			recalled = append(recalled, recall(j, row))
		}
	}
	consider := func(l *ledger.Ledger, d *dispatch.Dispatcher, j *ledger.Job) {
		if !mayRead(filter.reader, j) {
			return
		}
		if !filter.foldsSets || filter.search == ledger.JobName(j.ID()) || !mayReadWhole(filter.reader, l.SetOf(j)) {
			if filter.takesJob(l, j) {
				add(j, func() client.Job { return s.viewJob(l, j, d, filter.reader) })
			}
		} else if set := l.SetOf(j); place.owesRow(set, j, filter.reader) {
			if v := newSetView(set, filter.reader); filter.takesSet(v) {
				add(j, func() client.Job { return s.viewSet(l, d, v) })
			}
		}
		if place.complete && mayReadWhole(filter.reader, l.SetOf(j)) {
			place.pass(l.SetOf(j), j, filter.reader)
		}
		if len(list.Jobs) == size && next == "" {
			next = place.String()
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
