package ledger

import (
	"errors"
	"fmt"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A Refusal says why the rules turned a command down. Nothing was changed.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refuse(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

var (
	// ErrNoSuchJob refuses a command for a job that never existed, or was deleted.
	ErrNoSuchJob error = Refusal("there is no such job")
	// ErrHalted refuses work while the pool is stopped.
	ErrHalted = errors.New("the pool has halted")
)

// An Outcome is what came of one command.
type Outcome struct {
	Err error
	// Job is the job or set that a command made, or had made before.
	Job uint64
	// Repeated says that another copy of the command's request had taken effect, so this one changed nothing.
	Repeated bool
	// Worker is the worker that an enrolment made, or had made before.
	Worker WorkerID
	// Pack is the id of the pack that was added.
	Pack uint64
	// NeedValue lists, by their places in the command, the votes that were not
	// counted because they must come with their value.
	NeedValue []int
	// Holders lists likewise those whose workers are to keep their values, as [Ledger.AwaitsValue] then said.
	Holders []int
	// Changed lists the jobs whose state or settings changed.
	Changed []*Job
	// Reviewed lists the blocks that were counted again, and so may need more votes or none.
	Reviewed []BlockRef
	// Referred lists those of them that are not at their first home, or have just been settled elsewhere.
	Referred []BlockRef
	// Caught lists the verdicts that were given.
	Caught []Catch
	// Reopened lists the blocks that need more votes because their job's assurance was raised.
	Reopened []BlockRef
	// ToCheck lists sealed jobs that may have come to need checks, other than those that have changed.
	ToCheck []*Job
	// Objects lists those that the ledger has come to hold, no longer exempts any coordinator from, or has let go of.
	Objects []ObjectName

	// newToken says that an account which was there before has been given another token.
	newToken bool
}

// A BlockRef names a block without keeping its page in memory.
type BlockRef struct {
	Job  *Job
	Span reduce.Block
}

// A Catch is a worker that has just been outvoted on a block.
type Catch struct {
	Worker *Worker
	BlockRef
	Verdict *schema.Verdict
}
