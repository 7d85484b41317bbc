package api

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

func (s *server) listJobs(c *call) (any, error) {
	after, size, err := c.paging()
	if err != nil {
		return nil, err
	}
	state, label := client.State(c.parameter("state")), c.parameter("label")
	if !slices.Contains([]client.State{"", client.Running, client.Paused, client.Sealed, client.Screened, client.Failed, client.Cancelled}, state) {
		return nil, invalid("state is %.40q, but must be running, paused, sealed, screened, failed or cancelled", state)
	}
	search := strings.ToLower(c.parameter("search"))
	left, err := read(s, func(l *ledger.Ledger, _ *dispatch.Dispatcher) (int, error) {
		older, err := jobsBefore(l, c.account.Name, after)
		return len(older), err
	})
	list := client.JobPage{Jobs: []client.Job{}}
	if err != nil || left == 0 {
		return list, err
	}
	err = s.node.Walk(func(l *ledger.Ledger, d *dispatch.Dispatcher) bool {
		left--
		switch j := l.Jobs()[left]; {
		case !mayRead(c.account.Name, j) || state != "" && stateOf(j) != state || label != "" && !slices.Contains(j.Settings().Labels, label):
		case search != "" && !mentions(j, search):
		case len(list.Jobs) == size:
			list.Next = list.Jobs[size-1].ID
		default:
			job := s.viewJob(j, d)
			job.Log = ""
			list.Jobs = append(list.Jobs, job)
		}
		return list.Next == "" && left > 0
	})
	return list, err
}

// mentions reports whether a job's id, name or labels contain a text in lower case.
func mentions(j *ledger.Job, text string) bool {
	contains := func(word string) bool { return strings.Contains(strings.ToLower(word), text) }
	return contains(ledger.JobName(j.ID())) || contains(j.Settings().Name) || slices.ContainsFunc(j.Settings().Labels, contains)
}

// jobsBefore returns the jobs submitted before the one with a name, or all if the name is empty.
// A page ends at a job's name, since a serial number would tell how busy other analysts are.
func jobsBefore(l *ledger.Ledger, analyst, name string) ([]*ledger.Job, error) {
	if name == "" {
		return l.Jobs(), nil
	}
	id, _ := ledger.ParseJobName(name)
	last := l.Job(id)
	if last == nil || last.Order().Analyst != analyst && !mayRead(analyst, last) {
		return nil, invalid("after is %.40q, which is none of your jobs: start from the first page", name)
	}
	at, _ := slices.BinarySearchFunc(l.Jobs(), last.Serial(), func(j *ledger.Job, serial uint64) int { return cmp.Compare(j.Serial(), serial) })
	return l.Jobs()[:at], nil
}
