package api

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A bookmark says where a list of jobs goes on. A set's jobs come and go between two pages, so the ledger
// cannot tell whether the set has had its row. The bookmark carries that, for the sets with jobs on both sides of it.
//
// Its text is a job's id, since a serial number would tell how busy other analysts are. [marksFollow] and the marks come after that.
type bookmark struct {
	// last is the job at which the last row stood, or zero before the first page.
	last uint64
	// shown has the sets whose row is behind, and some of whose jobs are ahead. It counts only if it is complete.
	shown    []setMark
	complete bool
}

// A setMark is enough of a set's random id to tell it from an analyst's others.
type setMark [6]byte

const (
	marksFollow = ".s"
	// mostMarks keeps a request's line within the 8 KiB that proxies allow.
	mostMarks = 900
)

func markOf(set *ledger.Set) setMark { return setMark(binary.LittleEndian.AppendUint64(nil, set.ID())) }

func (b *bookmark) String() string {
	if !b.complete || len(b.shown) > mostMarks {
		return ledger.JobName(b.last)
	}
	marks, _ := binary.Append(nil, binary.BigEndian, b.shown) // whose size is fixed
	return ledger.JobName(b.last) + marksFollow + base64.RawURLEncoding.EncodeToString(marks)
}

func parseBookmark(text string) (b bookmark, ok bool) {
	if text == "" {
		return bookmark{complete: true}, true
	}
	name, encoded, complete := strings.Cut(text, marksFollow)
	last, _ := ledger.ParseJobName(name)
	marks, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || last == 0 || len(marks)%len(setMark{}) != 0 || len(marks) > mostMarks*len(setMark{}) {
		return b, false
	}
	b = bookmark{last: last, complete: complete}
	for mark := range slices.Chunk(marks, len(setMark{})) {
		b.shown = append(b.shown, setMark(mark))
	}
	return b, true
}

// findBookmark also returns the serial before which the list goes on.
func findBookmark(l *ledger.Ledger, analyst, text string) (b bookmark, before uint64, err error) {
	b, ok := parseBookmark(text)
	if text == "" {
		return b, math.MaxUint64, nil
	}
	last := l.Job(b.last)
	if !ok || last == nil || last.Order().Analyst != analyst && !mayRead(analyst, last) {
		return b, 0, invalid("after is %.40q, which is none of your jobs: start from the first page", text)
	}
	return b, last.Serial(), nil
}

// owesRow reports whether a set's row is due, when the list comes to one of its jobs.
func (b *bookmark) owesRow(set *ledger.Set, j *ledger.Job, reader string) bool {
	if b.complete {
		return !slices.Contains(b.shown, markOf(set))
	}
	for _, newest := range slices.Backward(set.Jobs()) {
		if mayRead(reader, newest) {
			return newest == j
		}
	}
	return false
}

// pass notes that the list has gone by one of a set's jobs.
func (b *bookmark) pass(set *ledger.Set, j *ledger.Job, reader string) {
	mark, jobs := markOf(set), set.Jobs()
	b.shown = slices.DeleteFunc(b.shown, func(other setMark) bool { return other == mark })
	if oldest := slices.IndexFunc(jobs, func(other *ledger.Job) bool { return mayRead(reader, other) }); jobs[oldest] != j {
		b.shown = append(b.shown, mark)
	}
}
