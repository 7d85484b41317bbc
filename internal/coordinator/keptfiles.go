package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// listedShards is how many shards' files are looked up at once.
const listedShards = 4096

// ErrFileLost means that no disk has a kept file just now.
var ErrFileLost = errors.New("the pool has lost some of the job's files, and runs their shards again: `tidepool job list` shows how far that has come")

// KeptDigests returns the digests of an output's files, from one shard up to another, in a job that has its result.
func (c *Coordinator) KeptDigests(ctx context.Context, job uint64, output string, start, end uint64) (digests []contract.Digest, err error) {
	err = c.listKept(ctx, job, output, start, end, func(files []keeper.KeptFile) error {
		for _, file := range files {
			digests = append(digests, file.Digest)
		}
		return nil
	})
	return digests, err
}

// EachKeptFile passes those files to use in order, each checked against its hash. use must not keep them.
func (c *Coordinator) EachKeptFile(ctx context.Context, job uint64, output string, start, end uint64, use func(file []byte) error) error {
	return c.listKept(ctx, job, output, start, end, func(files []keeper.KeptFile) error { return c.keeper(ctx).ReadFiles(files, use) })
}

// KeptFile returns one of them.
func (c *Coordinator) KeptFile(ctx context.Context, job uint64, output string, shard uint64) (kept []byte, err error) {
	err = c.EachKeptFile(ctx, job, output, shard, shard+1, func(file []byte) error { kept = bytes.Clone(file); return nil })
	return kept, err
}

func (c *Coordinator) listKept(ctx context.Context, job uint64, output string, start, end uint64, use func([]keeper.KeptFile) error) error {
	for from := start; from < end || from == start; from += listedShards {
		var terms *contract.Contract
		var runs []ledger.CratedRun
		to := min(from+listedShards, end)
		// Those who read check the files against the job's result, so a state that is out of date will do.
		err := c.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
			j := l.Job(job)
			if err := checkKept(j, output, start, end); err != nil {
				return err
			}
			terms, runs = j.Contract(), l.CratedRuns(j, from, to)
			return nil
		})
		if err != nil {
			return err
		}
		files, err := c.keeper(ctx).ListFiles(terms, terms.OutputIndex(output), runs)
		if err == nil && uint64(len(files)) != to-from {
			return ErrFileLost
		} else if err == nil {
			err = use(files)
		}
		if errors.Is(err, keeper.ErrLost) {
			return ErrFileLost
		} else if err != nil {
			return err
		}
	}
	return nil
}

func checkKept(j *ledger.Job, output string, start, end uint64) error {
	if j == nil || j.Contract() == nil {
		return ledger.ErrNoSuchJob
	}
	switch terms, place := j.Contract(), j.Contract().OutputIndex(output); {
	case place < 0 || terms.Outputs[place].Reduce != contract.Files:
		return ledger.Refusal(fmt.Sprintf("the job keeps no files called %.220q", output))
	case start >= end || end > terms.Shards:
		return ledger.Refusal(fmt.Sprintf("the job has shards 0 to %d", terms.Shards-1))
	case j.Result() == nil && !j.Running(): // a screened job's readers go on while it is sealed
		return ErrNoResult
	}
	return nil
}
