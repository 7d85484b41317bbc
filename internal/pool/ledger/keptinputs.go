package ledger

import (
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A job may read the files that one of its sources kept. It needs them to run, and its export needs their digests,
// with that source's contract, kernel and inputs. So a source that is deleted keeps all those while such a reader needs its inputs.

// KeptInput returns one of the job's kept inputs, and the job that has its files. Both are zero if it has no such input.
func (j *Job) KeptInput(name string) (input contract.Input, source uint64) {
	for i, id := range j.record.Order.KeptBy {
		if id != 0 && j.contract.Inputs[i].Name == name {
			return j.contract.Inputs[i], id
		}
	}
	return input, 0
}

// checkKeptInputs is for a new job whose sources have been checked. The leader has taken each input's digest from its source's root.
func (book *jobBook) checkKeptInputs(j *Job) error {
	order := j.record.Order
	if len(order.KeptBy) == 0 && !j.contract.ReadsKeptFiles() {
		return nil
	} else if len(order.KeptBy) != len(j.contract.Inputs) {
		return refuse("a job must name the source of each kept input")
	}
	for i, input := range j.contract.Inputs {
		switch id := order.KeptBy[i]; {
		case input.Kind != contract.Kept && id == 0:
		case !slices.Contains(order.RestsOn, id) || !book.hasFilesFor(book.Job(id), input):
			return refuse("input %q: job %s no longer has its files", input.Name, JobName(id))
		}
	}
	sources := reach([]*Job{j}, func(j *Job, visit func(*Job)) {
		for _, id := range j.record.Order.KeptBy {
			if id != 0 {
				visit(book.Job(id))
			}
		}
	})
	if len(sources) > contract.MaxSources {
		return refuse("it would rest on the files of %d jobs, and an export can hold %d", len(sources), contract.MaxSources)
	}
	return nil
}

func (book *jobBook) hasFilesFor(source *Job, input contract.Input) bool {
	return source.isLive() && source.contractHash == input.Source.Contract && (!source.Deleted() || book.NeedsOf(source).Outputs)
}

func (j *Job) readsFilesOf(source *Job) bool {
	return slices.Contains(j.record.Order.KeptBy, source.ID())
}

// AwaitedFiles returns a source whose files the job cannot read just now, or nil. A screened job gives them up while it is being sealed, which may change them.
func (j *Job) AwaitedFiles() *Job {
	for _, source := range j.restsOn {
		if source.Result() == nil && j.readsFilesOf(source) {
			return source
		}
	}
	return nil
}

// tellFileReaders is for a source that has gained or lost its result. If it has lost its files for good, the jobs that were to read them fail.
func (book *valueBook) tellFileReaders(source *Job) {
	for _, reader := range book.readersOf(source) {
		switch {
		case !reader.Unfinished() || !reader.readsFilesOf(source):
		case !source.hasLostItsFiles():
			book.announce(reader)
		default:
			book.strand(reader, book.lacksFiles(reader.record.Order, source))
		}
	}
}

func (j *Job) hasLostItsFiles() bool { return !j.isLive() || j.Result() == nil && j.Deleted() }

func (book *jobBook) lacksFiles(order *schema.Order, source *Job) string {
	return fmt.Sprintf("it reads the files of job %s, which no longer has them: submit that job again, and read the new one's", book.SourceName(order.Analyst, source.ID()))
}
