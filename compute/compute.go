// Package compute runs shards in the sandbox and folds them. Local runs, replays
// and agents all use it, so they cannot disagree on what a shard's answer is.
package compute

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// Failure is a shard's answer when it has no outputs. Every machine gives the same one.
type Failure struct {
	Shard  uint64
	Reason string
	// Log is the end of what the kernel printed.
	Log []byte
}

func (f *Failure) Error() string { return fmt.Sprintf("shard %d failed: %s", f.Shard, f.Reason) }

// IsAllowed reports whether an error is a shard's own failure, in a job that goes on without such shards.
// A time-out, a lack of memory and an engine's crash are not: another machine may finish that shard.
func IsAllowed(c *contract.Contract, err error) bool {
	_, failed := errors.AsType[*Failure](err)
	return failed && c.MayFail > 0
}

// Timeout says that a shard ran out of time on this machine, which is no answer.
// It matches [sandbox.ErrTimeout].
type Timeout struct {
	Shard uint64
	Limit time.Duration
	Log   []byte
}

// Reason reads like a [Failure]'s.
func (t *Timeout) Reason() string { return fmt.Sprintf("ran past the timeout of %v", t.Limit) }

func (t *Timeout) Error() string { return fmt.Sprintf("shard %d %s", t.Shard, t.Reason()) }

func (t *Timeout) Unwrap() error { return sandbox.ErrTimeout }

// Shard runs one shard and returns its leaf. A timeout of zero is no limit.
// The error is a [*Failure], a [*Timeout], [sandbox.ErrHost] or the context's.
func Shard(ctx context.Context, p sandbox.Runner, c *contract.Contract, shard uint64, timeout time.Duration) (*reduce.Value, error) {
	leaf, _, err := ShardWithLog(ctx, p, c, shard, timeout)
	return leaf, err
}

// ShardWithLog is [Shard], and also returns the log, however the shard ended.
func ShardWithLog(ctx context.Context, p sandbox.Runner, c *contract.Contract, shard uint64, timeout time.Duration) (*reduce.Value, []byte, error) {
	return ShardWithOptions(ctx, p, c, shard, sandbox.RunOptions{Timeout: timeout})
}

// ShardWithOptions is [ShardWithLog] for a caller that wants more of the sandbox, such as the shard's files.
func ShardWithOptions(ctx context.Context, p sandbox.Runner, c *contract.Contract, shard uint64, opts sandbox.RunOptions) (*reduce.Value, []byte, error) {
	leaf, result, err := checkedRun(ctx, p, c, shard, opts)
	return leaf, result.Log, err
}

// ShardFiles is [Shard], but returns the file of each output that keeps one, and nil for the others.
// A shard whose failure is allowed has empty ones.
func ShardFiles(ctx context.Context, p sandbox.Runner, c *contract.Contract, shard uint64, timeout time.Duration) ([][]byte, error) {
	_, result, err := checkedRun(ctx, p, c, shard, sandbox.RunOptions{Timeout: timeout})
	if IsAllowed(c, err) {
		result.Outputs = slices.Repeat([][]byte{{}}, len(c.Outputs))
	} else if err != nil {
		return nil, err
	}
	for i, output := range c.Outputs {
		if output.Reduce != contract.Files {
			result.Outputs[i] = nil
		}
	}
	return result.Outputs, nil
}

func checkedRun(ctx context.Context, p sandbox.Runner, c *contract.Contract, shard uint64, opts sandbox.RunOptions) (*reduce.Value, sandbox.Result, error) {
	if err := (reduce.Block{Start: shard}).Validate(c); err != nil {
		return nil, sandbox.Result{}, fmt.Errorf("there is no shard %d: the job has shards 0 to %d", shard, c.Shards-1)
	}
	result, err := run(ctx, p, shard, opts)
	if err != nil {
		return nil, result, err
	}
	leaf, err := reduce.Leaf(c, shard, result.Outputs)
	if err != nil {
		return nil, result, &Failure{shard, err.Error(), result.Log}
	}
	return leaf, result, nil
}

func run(ctx context.Context, p sandbox.Runner, shard uint64, opts sandbox.RunOptions) (sandbox.Result, error) {
	result, err := p.Run(ctx, shard, opts)
	if failure, ok := errors.AsType[*sandbox.Failure](err); ok {
		return sandbox.Result{Log: failure.Log}, &Failure{shard, failure.Reason, failure.Log}
	}
	if errors.Is(err, sandbox.ErrTimeout) {
		return result, &Timeout{shard, opts.Timeout, result.Log}
	}
	return result, err
}
