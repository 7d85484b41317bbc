package dispatch

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Thousands of jobs may wait to begin, and one catch can reopen blocks in thousands of sealed ones. If each
// had a [work], every tick would go through them all. So they stand in lines, and only the first of each has one.

const (
	// Sealed jobs are dealt into recheckLines lines. One that is not done after
	// recheckTurn seconds goes on, and lets the next start, unless it only waits for its share of the slots.
	recheckLines, recheckTurn = 16, 2
)

// A kind is all that decides who may run a job that has not begun, and whose turn it takes.
// While the first of a kind finds no agent, neither would any other.
type kind struct {
	analyst, group       string
	memoryBytes, diskMiB uint64
	assurance            schema.Assurance
	vouched              bool
	contractVersion      int
	// recheckLine counts from 1, and is all that the kind of a sealed job has.
	recheckLine uint64
}

// A line is the waiting jobs of one kind. Once the first is cut, the next moves up.
type line struct {
	kind
	first *work
	rest  []*ledger.Job // in the order of compareUnbegun, or as they came if they are sealed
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
	if j.Sealed() {
		l := d.lineFor(kind{recheckLine: 1 + j.ID()%recheckLines})
		l.rest, d.lineOf[j.ID()] = append(l.rest, j), l
		d.moveUp(l)
		return
	}
	const mib = 1 << 20
	order := j.Order()
	l := d.lineFor(kind{order.Analyst, order.Group, j.Contract().MemoryBytes, (d.ledger.DiskNeeded(j) + mib - 1) / mib, order.Assurance, order.Vouched, j.VersionNeeded(), 0})
	at, _ := slices.BinarySearchFunc(l.rest, j, compareUnbegun)
	l.rest, d.lineOf[j.ID()] = slices.Insert(l.rest, at, j), l
}

func (d *Dispatcher) lineFor(k kind) *line {
	at := slices.IndexFunc(d.lines, func(l *line) bool { return l.kind == k })
	if at < 0 {
		at, d.lines = len(d.lines), append(d.lines, &line{kind: k})
	}
	return d.lines[at]
}

func (d *Dispatcher) leaveLine(j *ledger.Job) {
	if l := d.lineOf[j.ID()]; l != nil {
		at := slices.Index(l.rest, j)
		l.rest = slices.Delete(l.rest, at, at+1)
		delete(d.lineOf, j.ID())
	}
}

// wake gives a job that waits in a line its work. That comes early if an agent shows that an earlier leader began it, or a running job rests on it.
func (d *Dispatcher) wake(job uint64) {
	if d.lineOf[job] != nil {
		j := d.ledger.Job(job)
		d.leaveLine(j)
		if needsRuns(j) {
			d.addWork(j)
		}
	}
}

func (d *Dispatcher) moveUpLines() {
	for _, l := range d.lines {
		d.moveUp(l)
	}
	// A job whose kind has changed may have been put back in a line that has had its turn.
	d.lines = slices.DeleteFunc(d.lines, func(l *line) bool { return l.first == nil && len(l.rest) == 0 })
}

// moveUp gives a line the first job that it should have.
func (d *Dispatcher) moveUp(l *line) {
	switch w := l.first; {
	case w == nil, l.recheckLine > 0 && !w.retired && (d.now < w.began+recheckTurn || len(w.backlog.spans) > 0 && len(w.waiting) == 0):
	case w.retired || w.cuts > 0 || w.uncut.shards < w.contract.Shards:
		l.first = nil
	case len(l.rest) > 0 && compareUnbegun(l.rest[0], w.job) < 0:
		d.retire(w)
		d.joinLine(w.job)
		l.first = nil
	}
	for l.first == nil && len(l.rest) > 0 {
		id := l.rest[0].ID()
		d.wake(id)
		l.first = d.workByID[id]
		d.feedAllSoon()
	}
}
