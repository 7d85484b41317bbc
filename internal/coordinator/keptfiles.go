package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/reduce"
)

// listedShards is how many shards' files are looked up at once.
const listedShards = 4096

// ErrFileLost means that no disk has a kept file just now.
var ErrFileLost = errors.New("the pool has lost some of the job's files, and runs their shards again: `tidepool job list` shows how far that has come")

// KeptDigests returns the digests of an output's files, from one shard up to another, in a job that has its result.
func (c *Coordinator) KeptDigests(ctx context.Context, job uint64, output string, start, end uint64) (digests []contract.Digest, err error) {
	err = c.listKept(c.keeper(ctx), job, output, start, end, func(files []keeper.KeptFile) error {
		for _, file := range files {
			digests = append(digests, file.Digest)
		}
		return nil
	})
	return digests, err
}

// EachKeptDigest passes those digests to use, for a reader who does not check them.
func (c *Coordinator) EachKeptDigest(ctx context.Context, job uint64, output string, start, end uint64, use func(contract.Digest) error) error {
	return c.listTrusted(ctx, job, output, start, end, func(files []keeper.KeptFile) (err error) {
		for i := 0; i < len(files) && err == nil; i++ {
			err = use(files[i].Digest)
		}
		return err
	})
}

// EachKeptFile does the same with the files. use must not keep them.
func (c *Coordinator) EachKeptFile(ctx context.Context, job uint64, output string, start, end uint64, use func(file []byte) error) error {
	return c.listTrusted(ctx, job, output, start, end, func(files []keeper.KeptFile) error { return c.keeper(ctx).ReadFiles(files, use) })
}

// KeptFiles returns the files of at most maxBytes each, end to end, for a reader who checks them against the job's result.
func (c *Coordinator) KeptFiles(ctx context.Context, job uint64, output string, start, end, maxBytes uint64) (kept []byte, err error) {
	k := c.keeper(ctx)
	err = c.listKept(k, job, output, start, end, func(files []keeper.KeptFile) error {
		files = slices.DeleteFunc(files, func(file keeper.KeptFile) bool { return file.Digest.Size > maxBytes })
		return k.ReadFiles(files, func(file []byte) error { kept = append(kept, file...); return nil })
	})
	return kept, err
}

// listTrusted does not take a bucket's word for a part of a crate. The digests in each kept subtree must join to
// the one in the job's outputs. Where they do not, or there is none, it reads whole crates, which are hashed.
func (c *Coordinator) listTrusted(ctx context.Context, job uint64, output string, start, end uint64, use func([]keeper.KeptFile) error) error {
	k := c.keeper(ctx)
	if c.objects.Bucket == nil {
		return c.listKept(k, job, output, start, end, use)
	}
	var terms *contract.Contract
	var pieces []ledger.Piece
	err := c.readJob(ctx, job, func(j *ledger.Job) error {
		terms, pieces = j.Contract(), j.KeptPiecesAtHand()
		return checkKept(j, output, start, end)
	})
	pieces = slices.DeleteFunc(pieces, func(p ledger.Piece) bool { return p.Span.End() <= start || p.Span.Start >= end })
	for len(pieces) > 0 && err == nil {
		some := pieces[:min(len(pieces), max(1, int(listedShards/pieces[0].Span.Size())))]
		from, to := some[0].Span.Start, some[len(some)-1].Span.End()
		var files []keeper.KeptFile
		err = c.listKept(k, job, output, from, to, func(more []keeper.KeptFile) error { files = append(files, more...); return nil })
		isUnproven := func(p ledger.Piece) bool {
			return !proves(k, terms, output, p, files[p.Span.Start-from:p.Span.End()-from])
		}
		if err != nil || slices.ContainsFunc(some, isUnproven) {
			break
		}
		err = use(files[start-from : min(to, end)-from])
		start, pieces = to, pieces[len(some):]
	}
	if err != nil || start >= end {
		return err
	}
	k.Objects = wholeObjects{k.Objects}
	return c.listKept(k, job, output, start, end, use)
}

// proves reports whether a kept subtree's value shows that these are its files.
func proves(k keeper.Keeper, terms *contract.Contract, output string, subtree ledger.Piece, files []keeper.KeptFile) (same bool) {
	digests := make([]contract.Digest, len(files))
	for i, file := range files {
		digests[i] = file.Digest
	}
	_ = k.Read(subtree, func(encoded []byte) error {
		value, err := reduce.Decode(terms, subtree.Span, encoded)
		same = err == nil && value.Digest(terms.OutputIndex(output)) == contract.JoinAll(digests)
		return err
	})
	return same
}

// wholeObjects give no part, so that a keeper gets each whole.
type wholeObjects struct{ keeper.Objects }

func (wholeObjects) ReadParts(parts []objects.Part) [][]byte { return make([][]byte, len(parts)) }

func (c *Coordinator) listKept(k keeper.Keeper, job uint64, output string, start, end uint64, use func([]keeper.KeptFile) error) error {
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
		files, err := k.ListFiles(terms, terms.OutputIndex(output), runs)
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
