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
		f.foldsSets = c.isOn("sets")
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
	needsCare := (f.state == client.Failed || f.state == client.Paused) && v.has(f.state)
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

// A candidate is a job that may have a row, or else the set that its position names.
type candidate struct {
	ledger.Position
	job *ledger.Job
}

// merged yields jobs that come newest first, and sets that come oldest first, in the order of a list.
func merged(jobs iter.Seq[*ledger.Job], sets []ledger.Position) iter.Seq[candidate] {
	return func(yield func(candidate) bool) {
		yieldSetsBefore := func(p ledger.Position) bool {
			for ; len(sets) > 0 && sets[len(sets)-1].Compare(p) < 0; sets = sets[:len(sets)-1] {
				if !yield(candidate{Position: sets[len(sets)-1]}) {
					return false
				}
			}
			return true
		}
		for j := range jobs {
			if at := (ledger.Position{Index: j.LogIndex()}); !yieldSetsBefore(at) || !yield(candidate{at, j}) {
				return
			}
		}
		yieldSetsBefore(ledger.Position{})
	}
}

func (c candidate) id() uint64 {
	if c.job != nil {
		return c.job.ID()
	}
	return c.Set
}

// rowOf returns what makes a candidate's row, or nil if it has none in a list that began at a log index.
func (s *server) rowOf(l *ledger.Ledger, groups ledger.Groups, d *dispatch.Dispatcher, f listFilter, c candidate, asOf uint64) func() client.Job {
	hasRow := func(set *ledger.Set) bool { return mayReadWhole(f.reader, set) && set.WasListed(f.reader, asOf) }
	if c.job == nil {
		if v := newSetView(l.Set(c.Set), f.reader); hasRow(v.set) && f.takesSet(v) {
			return func() client.Job { return s.viewSet(l, d, v) }
		}
		return nil
	}
	isFolded := f.foldsSets && f.search != ledger.JobName(c.job.ID()) && hasRow(l.SetOf(c.job))
	if isFolded || !mayRead(f.reader, c.job) || !f.takesJob(l, c.job) {
		return nil
	}
	return func() client.Job { return s.viewJob(l, groups, c.job, d, f.reader) }
}

func (s *server) listJobs(c *call) (any, error) {
	after, size, badPage := c.paging("state", "label", "search", "set", "sets")
	filter, badFilter := readListFilter(c)
	if err := cmp.Or(badPage, badFilter); err != nil {
		return nil, err
	}
	place, err := read(s, func(l *ledger.Ledger) (bookmark, error) { return s.findBookmark(l, c.account.Name, after) })
	list := client.JobPage{Jobs: []client.Job{}}
	if err != nil {
		return list, err
	}
	endLook, err := s.beginLook(c)
	if err != nil {
		return nil, err
	}
	var recalled []recollection
	var gists []ledger.Gist
	var next string
	var outrun error
	add := func(j *ledger.Job, row client.Job) {
		row.Log = ""
		if list.Jobs, next = append(list.Jobs, row), row.ID; filter.foldsSets {
			next = place.text(s.SigningKey)
		}
		if j != nil {
			recalled = append(recalled, recall(j, row))
		}
	}
	err = s.node.Walk(func(l *ledger.Ledger, d *dispatch.Dispatcher) bool {
		var sets []ledger.Position
		if filter.foldsSets {
			sets, outrun = l.SetsOf(filter.reader, place.Last, place.AsOf)
		}
		groups := l.Groups()
		return outrun == nil && coordinator.VisitSome(merged(filter.candidates(l, place.JobsBefore), sets), func(c candidate) bool {
			place.pass(c)
			switch view := s.rowOf(l, groups, d, filter, c, place.AsOf); {
			case view == nil:
			case len(list.Jobs) == size:
				list.Next = next
			default:
				add(c.job, view())
				gists = append(gists, l.RowGists(c.id(), filter.reader)...)
			}
			return list.Next == ""
		})
	})
	err = cmp.Or(err, outrun, s.checkSeals(recalled...))
	endLook()
	return list, cmp.Or(err, s.checkGists(gists))
}
