package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A list has each set's row where its latest run began. The directory of those rows is only in memory, so that it is
// there under any version of the rules. It is read from the store when it is first asked for, and no rule may ask.

// A Position is where a row stands in a list, which has the highest first.
type Position struct {
	// Index is that of the log entry which made a job, or began a set's run.
	Index uint64
	// Set is zero for a job.
	Set uint64
}

// Compare is negative if p comes first in a list.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(other.Index, p.Index), cmp.Compare(other.Set, p.Set))
}

// keptRuns is how often a study can be run again while a list is being read, and still be found where it stood.
const keptRuns = 100

// ErrListOutrun refuses to go on with a list that could skip a set.
var ErrListOutrun error = Refusal("a study has been run again since this list's first page, and has lost its place in it: start from the first page")

type setDirectory struct {
	// rows is nil until the directory has been read.
	rows map[uint64]setRow
	// readable has the positions of each analyst's sets and of those shared with them, oldest first.
	readable map[string][]Position
	empty    map[string]EmptySets
	changed  []*Set
}

// EmptySets adds up an analyst's sets that have no job.
type EmptySets struct{ Count, Bytes int }

type setRow struct {
	began uint64
	// readers starts with its analyst.
	readers []string
	empty   EmptySets
}

// rowOf takes the serial of the set's first job, or zero. A sweep that earlier rules gathered by its labels has no other start.
func rowOf(r *schema.Set, firstJob uint64) setRow {
	others := slices.DeleteFunc(slices.Clone(r.Settings.GetSharedWith()), func(reader string) bool { return reader == r.Analyst })
	row := setRow{began: cmp.Or(r.Began, firstJob), readers: append([]string{r.Analyst}, others...)}
	if firstJob == 0 {
		row.empty = EmptySets{1, r.SizeVT()}
	}
	return row
}

func oldestFirst(a, b Position) int { return b.Compare(a) }

func (d *setDirectory) countEmpty(row setRow, sign int) {
	sum := d.empty[row.readers[0]]
	d.empty[row.readers[0]] = EmptySets{sum.Count + sign*row.empty.Count, sum.Bytes + sign*row.empty.Bytes}
}

func (d *setDirectory) update(s *Set) {
	if was, listed := d.rows[s.ID()]; listed {
		for _, reader := range was.readers {
			at, _ := slices.BinarySearchFunc(d.readable[reader], Position{was.began, s.ID()}, oldestFirst)
			d.readable[reader] = slices.Delete(d.readable[reader], at, at+1)
		}
		d.countEmpty(was, -1)
		delete(d.rows, s.ID())
	}
	if s.dropped {
		return
	}
	var firstJob uint64
	if len(s.jobs) > 0 {
		firstJob = s.jobs[0].Serial()
	}
	row := rowOf(s.record, firstJob)
	for _, reader := range row.readers {
		at, _ := slices.BinarySearchFunc(d.readable[reader], Position{row.began, s.ID()}, oldestFirst)
		d.readable[reader] = slices.Insert(d.readable[reader], at, Position{row.began, s.ID()})
	}
	d.countEmpty(row, +1)
	d.rows[s.ID()] = row
}

// note is for a set whose record or jobs the command being applied changes.
func (d *setDirectory) note(s *Set) { d.changed = append(d.changed, s) }

// catchUp ends a command.
func (d *setDirectory) catchUp() {
	if d.rows != nil {
		for _, s := range slices.Compact(d.changed) {
			d.update(s)
		}
	}
	d.changed = nil
}

// readDirectory changes nothing until all is read, since a read may fail.
func (book *jobBook) readDirectory() *setDirectory {
	if book.directory.rows != nil {
		return &book.directory
	}
	d := setDirectory{rows: map[uint64]setRow{}, readable: map[string][]Position{}, empty: map[string]EmptySets{}}
	firstJobs := map[uint64]uint64{}
	for rest := range book.scan(listKey(memberList), listKey(memberList)) {
		set := binary.BigEndian.Uint64(rest)
		firstJobs[set] = cmp.Or(firstJobs[set], binary.BigEndian.Uint64(rest[8:]))
	}
	for rest, value := range book.scan([]byte{setKind}, []byte{setKind}) {
		r := &schema.Set{}
		mustHaveRead(append([]byte{setKind}, rest...), r.UnmarshalVT(value))
		row := rowOf(r, firstJobs[r.Id])
		for _, reader := range row.readers {
			d.readable[reader] = append(d.readable[reader], Position{row.began, r.Id})
		}
		d.countEmpty(row, +1)
		d.rows[r.Id] = row
	}
	for _, positions := range d.readable {
		slices.SortFunc(positions, oldestFirst)
	}
	for _, s := range book.setsByID { // which the store may not have as they are now
		d.update(s)
	}
	book.directory = d
	return &book.directory
}

// EmptySetsOf returns an analyst's. Apply must not ask it.
func (book *jobBook) EmptySetsOf(analyst string) EmptySets {
	return book.readDirectory().empty[analyst]
}

// SetsOf returns where the sets that an analyst may read stood at a log index, so that a study which is run again keeps its place
// in a list that is being read. It has those after one position, oldest first, and is good until the next command. Apply must not ask it.
func (book *jobBook) SetsOf(analyst string, after Position, asOf uint64) ([]Position, error) {
	unmoved := book.readDirectory().readable[analyst]
	var moved []Position
	for ; len(unmoved) > 0 && unmoved[len(unmoved)-1].Index > asOf; unmoved = unmoved[:len(unmoved)-1] {
		s := book.Set(unmoved[len(unmoved)-1].Set)
		r := s.record
		runs, _ := slices.BinarySearch(r.EarlierRuns, asOf+1)
		if runs == 0 && (len(r.EarlierRuns) == keptRuns || s.hadJobsAt(asOf)) { // version 5 remembers no runs
			return nil, ErrListOutrun
		}
		if runs > 0 && after.Compare(Position{r.EarlierRuns[runs-1], r.Id}) < 0 {
			moved = append(moved, Position{r.EarlierRuns[runs-1], r.Id})
		}
	}
	ahead, _ := slices.BinarySearchFunc(unmoved, after, oldestFirst)
	positions := unmoved[:ahead]
	if len(moved) > 0 {
		positions = slices.Concat(positions, moved)
		slices.SortFunc(positions, oldestFirst)
	}
	return positions, nil
}

// hadJobsAt leaves out those that were submitted by themselves, and have joined the set since.
func (s *Set) hadJobsAt(index uint64) bool {
	return slices.ContainsFunc(s.jobs, func(j *Job) bool {
		place := j.record.Order.Place
		return j.LogIndex() <= index && place != "" && place != JobName(j.ID())
	})
}

// WasListed reports whether the set had a row for one of its readers at a log index.
func (s *Set) WasListed(reader string, index uint64) bool {
	r := s.record
	cameLater := func(added *schema.AddedReader) bool { return added.Analyst == reader && added.LogIndex > index }
	return (r.Began <= index || len(r.EarlierRuns) > 0 && r.EarlierRuns[0] <= index) && !slices.ContainsFunc(r.AddedReaders, cameLater)
}

// noteAddedReaders comes after a change of the set's settings.
func (s *Set) noteAddedReaders(former *schema.Settings, index uint64) {
	r := s.record
	r.AddedReaders = slices.DeleteFunc(r.AddedReaders, func(added *schema.AddedReader) bool { return !slices.Contains(r.Settings.SharedWith, added.Analyst) })
	for _, reader := range r.Settings.SharedWith {
		if reader != r.Analyst && !slices.Contains(former.SharedWith, reader) {
			r.AddedReaders = append(r.AddedReaders, &schema.AddedReader{Analyst: reader, LogIndex: index})
		}
	}
}

// noteRun comes before a set's next run begins.
func (s *Set) noteRun() {
	if r := s.record; r.Began != 0 {
		r.EarlierRuns = append(r.EarlierRuns[max(len(r.EarlierRuns)+1-keptRuns, 0):], r.Began)
	}
}
