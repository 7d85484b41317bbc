package agent

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

const (
	// maxEarlyBytes bounds what piles up behind one slow shard. Past it, the block starts no more.
	maxEarlyBytes = 64 << 20
	// endingBytes is about what an ending takes beside its outputs.
	endingBytes = 256
)

// results gathers a block's shards from several slots, and folds them in shard
// order. So the answer, and the lowest failing shard, do not depend on which ended first.
type results struct {
	job        *Job
	block      reduce.Block
	earlyBytes atomic.Int64
	cargo      *cargo // nil unless the job keeps files

	mu     sync.Mutex
	folder *reduce.Folder    // nil once the block has its answer
	early  map[uint64]ending // shards that ended before a lower one
}

// An ending is a shard's result, or the answer that it forces on its block.
type ending struct {
	result sandbox.Result
	answer *wire.Answer
	failed bool // in a job that allows it, so that the block goes on
}

func (e ending) bytes() int64 {
	size := endingBytes + len(e.result.Log)
	for _, output := range e.result.Outputs {
		size += len(output)
	}
	return int64(size)
}

func newResults(job *Job, block reduce.Block) *results {
	return &results{job: job, block: block, folder: reduce.NewFolder(job.Contract, block.Start)}
}

// IsMachinesFault reports whether a [Runner]'s error says nothing of the shard, so that its lease goes back.
func IsMachinesFault(err error) bool {
	_, failed := errors.AsType[*sandbox.Failure](err)
	return err != nil && !failed && !errors.Is(err, sandbox.ErrTimeout) && !errors.Is(err, sandbox.ErrTooCostly) && !errors.Is(err, sandbox.ErrCrashed)
}

// add takes what a [Runner] returned, and returns the block's answer once, when it is known.
// An error is this machine's fault, and says nothing of the shard.
func (r *results) add(shard uint64, result sandbox.Result, err error) (*wire.Answer, error) {
	end := ending{result: result}
	switch failure, failed := errors.AsType[*sandbox.Failure](err); {
	case IsMachinesFault(err):
		return nil, err
	case failed && r.job.Contract.MayFail > 0:
		end = ending{failed: true}
	case failed:
		end.answer = failureAnswer(shard, failure.Reason, failure.Log)
	case errors.Is(err, sandbox.ErrTimeout):
		end.answer = &wire.Answer{Kind: wire.Answer_KIND_TIMED_OUT, Shard: shard, TimeoutMs: r.job.frame.GetTimeoutMs()}
	case err != nil: // too costly, or crashed
		end.answer = &wire.Answer{Kind: wire.Answer_KIND_CRASHED, Shard: shard}
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.folder == nil:
		return nil, nil
	case shard != r.folder.Next():
		if r.early == nil {
			r.early = map[uint64]ending{}
		}
		r.early[shard] = end
		r.earlyBytes.Add(end.bytes())
		return nil, nil
	}
	return r.foldFrom(end)
}

// foldFrom folds the shard that is due, and those that were waiting for it.
func (r *results) foldFrom(end ending) (*wire.Answer, error) {
	for {
		if end.answer == nil {
			end.answer = r.fold(&end)
			if err := r.keepFiles(end); err != nil {
				r.folder = nil
				return nil, err
			}
		}
		if end.answer != nil {
			r.folder.Reset(0)
			r.folder, r.early = nil, nil
			return end.answer, nil
		}
		var ended bool
		if end, ended = r.early[r.folder.Next()]; !ended {
			return nil, nil
		}
		delete(r.early, r.folder.Next())
		r.earlyBytes.Add(-end.bytes())
	}
}

// keepFiles adds those of a shard that has been folded to the cargo, and after the block's last shard its value.
func (r *results) keepFiles(end ending) error {
	if r.cargo == nil || end.answer.GetKind() != wire.Answer_KIND_VALUE {
		return nil
	}
	if end.failed {
		end.result.Outputs = make([][]byte, len(r.job.Contract.Outputs))
	}
	items := wire.AppendFiles(nil, r.job.Contract, end.result.Outputs)
	if end.answer.GetValueBytes() > 0 {
		items = wire.AppendPacked(items, end.answer.Value)
	} else if end.answer != nil {
		items = wire.AppendItem(items, end.answer.Value)
	}
	return r.cargo.add(items)
}

// fold adds the block's next shard, whose outputs may show that it has failed. It returns the block's answer once that is known.
func (r *results) fold(end *ending) *wire.Answer {
	var err error
	if !end.failed {
		err = r.folder.AddShard(end.result.Outputs)
		end.failed = err != nil && !errors.Is(err, reduce.ErrOverflow)
	}
	if end.failed && r.job.Contract.MayFail == 0 {
		return failureAnswer(r.folder.Next(), err.Error(), end.result.Log)
	} else if end.failed {
		err = r.folder.AddFailure()
	}
	if err == nil && r.folder.Next() < r.block.End() {
		return nil
	}
	value, err := r.folder.Encode()
	if err != nil {
		return answerOf(wire.Answer_KIND_OVERFLOW, []byte(err.Error()))
	}
	return packedIfLarge(answerOf(wire.Answer_KIND_VALUE, value))
}

// packedIfLarge gives an answer the form in which an agent keeps it: a value that
// goes only on request is packed, and ValueBytes is its size before that.
func packedIfLarge(answer *wire.Answer) *wire.Answer {
	if answer.ValueBytes == 0 && len(answer.Value) > wire.InlineValueBytes {
		answer.Value, answer.ValueBytes = wire.Pack(answer.Value), uint64(len(answer.Value))
	}
	return answer
}

func answerOf(kind wire.Answer_Kind, value []byte) *wire.Answer {
	hash := contract.HashOf(value)
	return &wire.Answer{Kind: kind, Hash: hash[:], Value: value}
}

// failureAnswer holds the reason, a newline and as much of the log's end as fits.
func failureAnswer(shard uint64, reason string, log []byte) *wire.Answer {
	text := append([]byte(reason[:min(len(reason), wire.MaxFailureBytes/2)]), '\n')
	text = append(text, log[max(len(log)-(wire.MaxFailureBytes-len(text)), 0):]...)
	answer := answerOf(wire.Answer_KIND_SHARD_FAILED, text)
	answer.Shard = shard
	return answer
}
