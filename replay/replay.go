// Package replay checks an export by running its shards again: all of them, a
// share of them, or a sample.
//
// Opening an export has already shown that its kept subtrees fold to its result.
// What is left is to recompute subtrees and compare hashes. Subtrees do not
// depend on each other, so a list of those that matched, a [Record], is all that
// is needed to resume a replay or to merge its parts.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// Runner recomputes blocks, as [compute.Runner] does.
type Runner interface {
	Blocks(ctx context.Context, blocks []reduce.Block, done func(index int, value *reduce.Value) error) error
}

// Mismatch names a subtree whose value in the export is not what its shards compute.
type Mismatch struct {
	Subtree  bundle.Subtree
	Computed contract.Hash
	// Failure is set instead of Computed if the subtree has no value at all.
	Failure error
}

func (m *Mismatch) Error() string {
	found := fmt.Sprintf("%.12s…, but its shards compute %.12s…", m.Subtree.Hash, m.Computed)
	if m.Failure != nil {
		found = fmt.Sprint("a value, but ", m.Failure)
	}
	return fmt.Sprintf("MISMATCH: the first subtree that differs is %v: the export has %s", m.Subtree.Block, found)
}

// Load compiles the export's kernel as admitted, which is the one that the contract names.
// The runner reads its inputs from the export, which must stay open, and makes each kept file that a shard opens again.
func Load(export *bundle.Export, engine sandbox.Engine) (*compute.Runner, error) {
	// A faulty machine must not accuse an honest pool.
	if err := sandbox.SelfTest(engine); err != nil {
		return nil, err
	}
	if err := CheckKernel(export); err != nil {
		return nil, err
	}
	w := newWorkshop(engine)
	runner, err := w.runners.load(&export.Recipe)
	if err == nil {
		w.reader, runner.OnClose = runner, w.close
	}
	return runner, err
}

// File replays the export at path on all cores, and returns its result hash if every subtree matches.
func File(ctx context.Context, path string, engine sandbox.Engine, progress func(shards uint64)) (contract.Hash, error) {
	export, err := bundle.Open(path, nil)
	if err != nil {
		return contract.Hash{}, err
	}
	defer export.Close()
	runner, err := Load(export, engine)
	if err != nil {
		return contract.Hash{}, err
	}
	defer runner.Close()
	runner.Progress = progress
	if err := Check(ctx, runner, export.Subtrees, nil); err != nil {
		return contract.Hash{}, err
	}
	return export.Seal.Result, nil
}

// Check recomputes the subtrees in order, and stops at the first [*Mismatch].
// It notes each one in record, unless that is nil.
func Check(ctx context.Context, runner Runner, subtrees []bundle.Subtree, record *Record) error {
	blocks := make([]reduce.Block, len(subtrees))
	for i, subtree := range subtrees {
		blocks[i] = subtree.Block
	}
	next := 0
	err := runner.Blocks(ctx, blocks, func(i int, value *reduce.Value) error {
		next = i + 1
		computed := contract.HashOf(value.Encode())
		if err := record.add(blocks[i], computed); err != nil {
			return err
		}
		if computed != subtrees[i].Hash {
			return &Mismatch{Subtree: subtrees[i], Computed: computed}
		}
		return nil
	})
	if errors.As(err, new(*compute.Failure)) || errors.Is(err, reduce.ErrOverflow) || errors.Is(err, ErrWrongFile) {
		return errors.Join(&Mismatch{Subtree: subtrees[next], Failure: err}, record.add(blocks[next], noValue))
	}
	return err
}

// Compare checks an export against another of the same contract, such as a second pool's.
// If one keeps smaller subtrees, they are first added up to the other's.
func Compare(export, other *bundle.Export) error {
	if differences := contract.Diff(export.Contract, other.Contract); len(differences) > 0 {
		return fmt.Errorf("the two contracts differ in %s", differences[0].Field)
	}
	least := max(export.Seal.LeastLevel, other.Seal.LeastLevel)
	ours, ourErr := export.SubtreesAt(least)
	theirs, theirErr := other.SubtreesAt(least)
	if err := cmp.Or(ourErr, theirErr); err != nil {
		return err
	}
	for i, subtree := range ours {
		if theirs[i] != subtree {
			return &Mismatch{Subtree: subtree, Computed: theirs[i].Hash}
		}
	}
	return nil
}

// Shards returns the number of shards in the subtrees.
func Shards(subtrees []bundle.Subtree) (shards uint64) {
	for _, subtree := range subtrees {
		shards += subtree.Size()
	}
	return shards
}

// lastPair has the hashes of the two kernels that last passed. Admitting one in Go takes half a second, and a study's jobs share theirs.
var lastPair atomic.Value

// CheckKernel refuses an export unless its kernel as submitted is the one that the
// contract's kernel was made from. A reviewer reads or rebuilds the first, and the
// shards run the second. The seal names both, but whoever signs it can name any two.
func CheckKernel(export *bundle.Export) error {
	for _, source := range export.Sources {
		if err := checkKernel(source); err != nil {
			return err
		}
	}
	return checkKernel(&export.Recipe)
}

func checkKernel(r *bundle.Recipe) error {
	submitted, err := r.SubmittedKernel()
	if err != nil {
		return err
	}
	pair := [2]contract.Hash{contract.HashOf(submitted), r.Contract.Kernel}
	if lastPair.Load() == pair {
		return nil
	}
	admitted, err := sandbox.Admit(submitted)
	if err == nil && contract.HashOf(admitted) != r.Contract.Kernel {
		err = errors.New("admitting it gives another module")
	}
	if err != nil {
		return &bundle.PartError{Part: r.Folder + "kernel-submitted.wasm", Err: fmt.Errorf("is not what kernel.wasm was made from: %w", err)}
	}
	lastPair.Store(pair)
	return nil
}

// Job returns the export as a job to submit to another pool. It reads its inputs from the export, which must stay open.
func Job(export *bundle.Export) (job *jobfile.Job, err error) {
	if err := CheckKernel(export); err != nil {
		return nil, err
	}
	return jobOf(&export.Recipe, "replay of "+export.Seal.Result.String()[:12])
}

// SourceJob is [Job] for one of the sources of an export that [CheckKernel] has passed.
func SourceJob(export *bundle.Export, source *bundle.Recipe) (*jobfile.Job, error) {
	return jobOf(source, "replay of a source of "+export.Seal.Result.String()[:12])
}

// jobOf leaves it to the caller to name the job of each kept input, in InputResults.
func jobOf(r *bundle.Recipe, name string) (job *jobfile.Job, err error) {
	job = &jobfile.Job{
		Name: name, Assurance: jobfile.DefaultAssurance, Timeout: jobfile.DefaultTimeout,
		Contract: r.Contract, IsReplay: true, InputResults: map[string]jobfile.Result{},
	}
	if job.Submitted, err = r.SubmittedKernel(); err != nil {
		return nil, err
	}
	if job.Admitted, err = r.Kernel(); err != nil {
		return nil, err
	}
	job.Local, err = r.LocalInputs()
	return job, err
}
