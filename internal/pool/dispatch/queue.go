package dispatch

import (
	"cmp"

	"github.com/RaduBerinde/btreemap"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A queue has the jobs that wait for a turn, in one line for each kind. Tens of thousands may wait
// to begin, and one catch can reopen blocks in thousands of sealed ones. Nothing goes through them all.
type queue struct {
	lines  map[kind]*line
	places map[uint64]place // by job
}

// A kind is all that decides who may run a job, and whose turn it takes.
// While the first of a kind finds no agent, neither would any other.
type kind struct {
	analyst, group       string
	memoryBytes, diskMiB uint64
	assurance            schema.Assurance
	vouched              bool
	contractVersion      int
	faultyEngines        quorum.EngineSet
	needsLittleRoom      bool
	// abreastShards is the size of jobs that keep level with each other, and otherwise zero.
	abreastShards uint64
	// recheckLine counts from 1, and is all that the kind of a sealed job has.
	recheckLine uint64
}

// A line is the waiting jobs of one kind.
type line struct {
	kind
	waiting *btreemap.BTreeMap[rank, *ledger.Job]
	// shards is how many those have yet to cut.
	shards uint64
	// first is the last job to have left it, which then had firstUncut shards to cut. Once one of them is cut, the next moves up.
	first      *work
	firstUncut uint64
}

type place struct {
	line   *line
	rank   rank
	shards uint64
}

// A rank orders one analyst's jobs: by priority, and then so that a small job never waits for a large one.
type rank struct {
	priority int32
	shards   uint64
	// lead is how many shards it had come to when its last turn ended, if it runs abreast.
	lead, serial uint64
}

func rankOf(j *ledger.Job, cut uint64) rank {
	r := rank{priority: j.Settings().GetPriority(), shards: j.Contract().Shards, serial: j.Serial()}
	if j.Order().Abreast {
		r.lead = cut
	}
	return r
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(other.priority, r.priority), cmp.Compare(r.shards, other.shards), cmp.Compare(r.lead, other.lead), cmp.Compare(r.serial, other.serial))
}

func compareWork(a, b *work) int { return a.rank.compare(b.rank) }

func newQueue() queue { return queue{lines: map[kind]*line{}, places: map[uint64]place{}} }

func (q *queue) has(job uint64) bool { return q.lineOf(job) != nil }

// Attends reports whether a job would get leases if it had the room. One that runs abreast does, even between its turns.
func (d *Dispatcher) Attends(job uint64) bool {
	w := d.workByID[job]
	return w != nil && (w.job.Order().Abreast || !d.queue.has(job))
}

// lineOf returns nil for a job that does not wait.
func (q *queue) lineOf(job uint64) *line { return q.places[job].line }

// join is for a job that is in no line, and has so many shards to cut.
func (q *queue) join(j *ledger.Job, k kind, r rank, shards uint64) *line {
	l := q.lines[k]
	if l == nil {
		const degree = 8
		l = &line{kind: k, waiting: btreemap.New[rank, *ledger.Job](degree, rank.compare)}
		q.lines[k] = l
	}
	l.waiting.ReplaceOrInsert(r, j)
	l.shards, q.places[j.ID()] = l.shards+shards, place{l, r, shards}
	return l
}

func (q *queue) leave(job uint64) {
	if p, waits := q.places[job]; waits {
		p.line.waiting.Delete(p.rank)
		p.line.shards -= p.shards
		delete(q.places, job)
	}
}

func (q *queue) dropIfEmpty(l *line) {
	if l.first == nil && l.waiting.Len() == 0 && q.lines[l.kind] == l {
		delete(q.lines, l.kind)
	}
}
