package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A job may rest on a source that is only screened. Sealing that source can still change its outputs, so the
// job's order has a reading: the hash of those that went into its inputs. The job is sealed only after all its
// sources, and so only once every reading has proved true. If one proves false, the job fails.

// UnsealedSource returns a source that must be sealed before the job can be, or nil. A screening job waits for none.
func (j *Job) UnsealedSource() *Job {
	if j.Screening() {
		return nil
	}
	for _, source := range j.restsOn {
		if !source.hasBeenSealed() {
			return source
		}
	}
	return nil
}

// hasBeenSealed is true even of a job that is buried.
func (j *Job) hasBeenSealed() bool { return len(j.Result().GetHash()) > 0 }

func (j *Job) neverSeals() bool {
	return !j.hasBeenSealed() && (!j.isLive() || j.Deleted())
}

// readingOf returns the hash of the outputs that an order has read of a source, or nil if that was sealed then.
func readingOf(order *schema.Order, source uint64) []byte {
	for _, reading := range order.Readings {
		if reading.Job == source {
			return reading.Root
		}
	}
	return nil
}

// misreads reports whether a source now has other outputs than an order has read of it.
func misreads(order *schema.Order, source *Job) bool {
	read, now := readingOf(order, source.ID()), source.Result().GetRoot()
	return len(read) > 0 && len(now) > 0 && !bytes.Equal(read, now)
}

// checkSealable refuses an order that could never be sealed, for the sake of one of its sources.
func (book *jobBook) checkSealable(order *schema.Order) error {
	for _, source := range book.sourcesOf(&Job{record: &schema.Job{Order: order}}) {
		if source.neverSeals() || book.isInAFormerGroup(source) {
			return Refusal(book.lacksSeal(order, source))
		}
	}
	return nil
}

func (book *jobBook) lacksSeal(order *schema.Order, source *Job) string {
	return fmt.Sprintf("it rests on job %s, which can no longer be sealed: submit that job again, and build on its new result", book.SourceName(order.Analyst, source.ID()))
}

// noteEnded is for a job that has ended, or can no longer be made to run again.
func (book *jobBook) noteEnded(j *Job) {
	if book.RulesVersion() >= 5 && book.hasReaders(j) && !slices.Contains(book.endedSources, j) {
		book.endedSources = append(book.endedSources, j)
	}
}

// failMisled ends the jobs that have read what sealing has now changed, and those that wait for a seal which will not come.
func (book *valueBook) failMisled() {
	for i := 0; i < len(book.endedSources); i++ {
		source := book.endedSources[i]
		book.tellFileReaders(source)
		if source.neverSeals() || book.isInAFormerGroup(source) {
			for _, j := range book.dependantsOf(source) {
				if j.Unfinished() && !j.Screening() {
					book.strand(j, book.lacksSeal(j.record.Order, source))
				}
			}
		}
		for _, reader := range book.readersOf(source) {
			if !misreads(reader.record.Order, source) {
				continue
			}
			for _, j := range append([]*Job{reader}, book.dependantsOf(reader)...) {
				if j.mayHaveResult() && !j.Sealed() {
					book.failFor(j, fmt.Sprintf("it rests on job %s, whose outputs changed when it was sealed: submit it again, with the new ones",
						book.SourceName(j.record.Order.Analyst, source.ID())))
				}
			}
		}
	}
}

// strand fails an unfinished job that a source has let down. Nothing is wrong with what it has done, so it keeps its first shards.
func (book *valueBook) strand(j *Job, reason string) {
	if book.RulesVersion() < 6 {
		book.failFor(j, reason)
		return
	}
	j.record.Failure, j.record.WorkKept = &schema.Failure{Text: []byte(reason + "\n")}, false
	book.endInFailure(j)
}

// failFor fails a job whose inputs have proved wrong, and drops all that it has made of them.
func (book *valueBook) failFor(j *Job, reason string) {
	j.record.Failure, j.record.WorkKept, j.record.Result = &schema.Failure{Text: []byte(reason + "\n")}, false, nil
	j.record.FirstShardsKept = false
	book.end(j, schema.State_STATE_FAILED)
}
