package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// ErrNoResult refuses to read what a job does not have.
var ErrNoResult error = ledger.Refusal("the job has no result")

func (c *Coordinator) readJob(ctx context.Context, id uint64, visit func(*ledger.Job) error) error {
	return c.Read(ctx, visiting(id, visit))
}

func visiting(id uint64, visit func(*ledger.Job) error) func(*ledger.Ledger, *dispatch.Dispatcher) error {
	return func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		j := l.Job(id)
		if j == nil || j.Contract() == nil {
			return ledger.ErrNoSuchJob
		}
		return visit(j)
	}
}

// Root returns the outputs of a sealed or screened job. The caller has just read the job, so it need not confirm the leader again.
func (c *Coordinator) Root(ctx context.Context, id uint64) (*reduce.Value, error) {
	var read func(keeper.Keeper, *slog.Logger) (*reduce.Value, error)
	err := c.Peek(visiting(id, func(j *ledger.Job) error {
		if j.Result() == nil {
			return ErrNoResult
		}
		read = rootReader(j)
		return nil
	}))
	if err != nil {
		return nil, err
	}
	return read(c.keeper(ctx), c.logger)
}

// rootReader returns a function that needs no lock. The ledger checks the keepers' words for the
// root's hash, and never reads the value. So a bit that flipped in the leader can leave every copy wrong, or misplaced.
func rootReader(j *ledger.Job) func(keeper.Keeper, *slog.Logger) (*reduce.Value, error) {
	name, terms, key, pages, hash := ledger.JobName(j.ID()), j.Contract(), j.RootKey(), j.KeptPiecesAtHand(), contract.Hash(j.Result().Root)
	return func(k keeper.Keeper, logger *slog.Logger) (*reduce.Value, error) {
		if encoded, err := keeper.ReadValue(k.Store, key); err == nil && contract.HashOf(encoded) == hash {
			return reduce.DecodeRoot(terms, encoded)
		}
		logger.Error("the stored outputs of a job are missing or damaged, so they are added up again", "job", name)
		root, err := k.Fold(terms, pages)
		if err == nil && contract.HashOf(root.Encode()) != hash {
			return nil, fmt.Errorf("the stored outputs of job %s do not match their hash", name)
		}
		return root, err
	}
}

// Provisional returns the outputs of a job's first shards, as far as they are
// all done, and how many those are. With none, the value is nil.
func (c *Coordinator) Provisional(ctx context.Context, id uint64) (value *reduce.Value, shards uint64, err error) {
	// A try ends early if a piece is merged and dropped while it is read. The longest counts.
	const tries = 5
	for range tries {
		var terms *contract.Contract
		var pieces []ledger.Piece
		err = c.readJob(ctx, id, func(j *ledger.Job) error {
			terms, pieces = j.Contract(), c.core.ledger.FirstPieces(j)
			return nil
		})
		if err != nil || len(pieces) == 0 {
			return value, shards, err
		}
		first, count, err := c.keeper(ctx).FoldFirst(terms, pieces)
		switch {
		case errors.Is(err, reduce.ErrOverflow):
			return nil, 0, ledger.Refusal(fmt.Sprintf("the outputs so far cannot be added up, so the job fails unless a vote is overturned: %v", err))
		case err != nil || count == pieces[len(pieces)-1].Span.End():
			return first, count, err
		case count > shards:
			value, shards = first, count
		}
	}
	return value, shards, nil
}

// Export returns what [bundle.Write] needs to write a sealed job's export, but for its files.
func (c *Coordinator) Export(ctx context.Context, id uint64) (source bundle.Source, err error) {
	var pieces []ledger.Piece
	err = c.readJob(ctx, id, func(j *ledger.Job) error {
		if j.State() != schema.State_STATE_SEALED {
			return ErrNoResult
		}
		source.Signed, source.Contract, pieces = j.Result().Seal, j.Contract(), j.KeptPieces()
		return nil
	})
	source.Subtree = func(index int, _ reduce.Block) (value []byte, err error) {
		err = c.keeper(ctx).Read(pieces[index], func(encoded []byte) error { value = bytes.Clone(encoded); return nil })
		return value, err
	}
	return source, err
}

// EachSubtreeDigest calls visit with the digest of one output's files in each of a job's kept subtrees, as far as it has them.
func (c *Coordinator) EachSubtreeDigest(ctx context.Context, id uint64, name string, visit func(start, end uint64, d contract.Digest)) error {
	var terms *contract.Contract
	var pieces []ledger.Piece
	var output int
	err := c.readJob(ctx, id, func(j *ledger.Job) (err error) {
		terms, pieces = j.Contract(), j.KeptPiecesAtHand()
		output, err = terms.FilesOutput(name)
		return err
	})
	for i := 0; i < len(pieces) && err == nil; i++ {
		span := pieces[i].Span
		err = c.keeper(ctx).Read(pieces[i], func(encoded []byte) error {
			value, err := reduce.Decode(terms, span, encoded)
			if err == nil {
				visit(span.Start, span.End(), value.Digest(output))
			}
			return err
		})
		if errors.Is(err, keeper.ErrLost) { // as when a screened job's block is overturned. The crates have the digests too.
			err = nil
		}
	}
	return err
}
