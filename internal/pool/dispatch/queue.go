package dispatch

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A kind is all that decides who may run a job that has not begun, and whose turn it takes.
// While the first of a kind finds no agent, neither would any other.
type kind struct {
	analyst, group       string
	memoryBytes, diskMiB uint64
	assurance            schema.Assurance
	vouched              bool
}

// A line is the jobs of one kind that have not begun. Only the first has a [work], so
// the others cost next to no memory, and no time in a tick. Once it is cut, the next moves up.
type line struct {
	kind
	first *work
	rest  []*ledger.Job // in the order of compareUnbegun
}

// compareUnbegun agrees with [compareWork].
func compareUnbegun(a, b *ledger.Job) int {
	return cmp.Or(
		cmp.Compare(b.Settings().Priority, a.Settings().Priority),
		cmp.Compare(a.Contract().Shards, b.Contract().Shards),
		cmp.Compare(a.Serial(), b.Serial()),
	)
}

func (d *Dispatcher) joinLine(j *ledger.Job) {
	const mib = 1 << 20
	order := j.Order()
	k := kind{order.Analyst, order.Group, j.Contract().MemoryBytes, (d.ledger.DiskNeeded(j) + mib - 1) / mib, order.Assurance, order.Vouched}
	place := slices.IndexFunc(d.lines, func(l *line) bool { return l.kind == k })
	if place < 0 {
		place, d.lines = len(d.lines), append(d.lines, &line{kind: k})
	}
	l := d.lines[place]
	at, _ := slices.BinarySearchFunc(l.rest, j, compareUnbegun)
	l.rest, d.lineOf[j.ID()] = slices.Insert(l.rest, at, j), l
}

func (d *Dispatcher) leaveLine(j *ledger.Job) {
	if l := d.lineOf[j.ID()]; l != nil {
		at := slices.Index(l.rest, j)
		l.rest = slices.Delete(l.rest, at, at+1)
		delete(d.lineOf, j.ID())
	}
}

// wake takes a job out of its line, since an agent has shown that an earlier leader began it.
func (d *Dispatcher) wake(job uint64) {
	d.wakeRecheck(job)
	if d.lineOf[job] != nil {
		j := d.ledger.Job(job)
		d.leaveLine(j)
		d.addWork(j)
	}
}

// moveUpLines gives each line the first job that it should have.
func (d *Dispatcher) moveUpLines() {
	for i := 0; i < len(d.lines); i++ {
		l := d.lines[i]
		switch w := l.first; {
		case w == nil:
		case w.retired || w.cuts > 0 || w.uncut.shards < w.contract.Shards:
			l.first = nil
		case len(l.rest) > 0 && compareUnbegun(l.rest[0], w.job) < 0:
			d.retire(w)
			d.joinLine(w.job)
			l.first = nil
		}
		if l.first == nil && len(l.rest) > 0 {
			id := l.rest[0].ID()
			d.wake(id)
			l.first = d.workByID[id]
			d.feedAllSoon()
		}
	}
	d.lines = slices.DeleteFunc(d.lines, func(l *line) bool { return l.first == nil })
}
