package files

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/memo"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// treesBytes holds the trees of a dozen of the largest sources, or of thousands of small ones.
const treesBytes = 64 << 20

// Parts gives later jobs the files that earlier ones kept, and the listings that prove them.
type Parts struct {
	node    *coordinator.Coordinator
	trees   *memo.Cache[treeKey, *inputs.Tree]
	sending sendingRooms
}

// A treeKey has the job's root too, which sealing may change.
type treeKey struct {
	job          uint64
	output, root string
}

// NewParts returns those that a coordinator serves while it leads.
func NewParts(node *coordinator.Coordinator) *Parts {
	return &Parts{node: node, trees: memo.New[treeKey](treesBytes, (*inputs.Tree).MaxBytes)}
}

// Read returns a part of one of a job's outputs, which must have it.
func (p *Parts) Read(ctx context.Context, job uint64, output string, part inputs.KeptPart) ([]byte, error) {
	return p.read(ctx, job, output, part, func([]byte) error { return nil })
}

// read forgets a tree whose listing fails the check, or one flipped bit would hold its readers up for as long as this node leads.
func (p *Parts) read(ctx context.Context, job uint64, output string, part inputs.KeptPart, check func(listing []byte) error) ([]byte, error) {
	if !part.IsListing && !part.IsParcel {
		return p.node.KeptFiles(ctx, job, output, part.Number, part.Number+1, contract.MaxFileBytes)
	}
	key, shards := treeKey{job: job, output: output}, uint64(0)
	err := p.node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		j := l.Job(job)
		if j == nil || j.Contract() == nil {
			return ledger.ErrNoSuchJob
		} else if j.Result() == nil && part.IsListing {
			return coordinator.ErrNoResult
		}
		key.root, shards = string(j.Result().GetRoot()), j.Contract().Shards
		return nil
	})
	if err != nil {
		return nil, err
	}
	if first := part.Number * inputs.ListingFiles; part.IsParcel {
		return p.node.KeptFiles(ctx, job, output, first, min(first+inputs.ListingFiles, shards), inputs.MaxParcelFileBytes)
	}
	tree, err := p.trees.Get(ctx, key, func() (*inputs.Tree, error) {
		tree := inputs.NewTree(shards, func(ctx context.Context, start, end uint64) ([]contract.Digest, error) {
			return p.node.KeptDigests(ctx, job, output, start, end)
		})
		return tree, p.node.EachSubtreeDigest(ctx, job, output, tree.Know)
	})
	if err != nil {
		return nil, err
	}
	listing, err := tree.Listing(ctx, part.Number)
	if err != nil {
		return nil, err
	}
	if err = check(listing); err != nil {
		p.trees.Forget(key)
	}
	return listing, err
}

// ServeHTTP gives a gateway the part of a job's kept input that the path names. The parameter bytes says how large that may be.
func (p *Parts) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reader, _ := strconv.ParseUint(r.PathValue("job"), 10, 64)
	var input contract.Input
	var source uint64
	err := p.node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		if j := l.Job(reader); j != nil {
			input, source = j.KeptInput(r.PathValue("input"))
		}
		return nil
	})
	part, found := inputs.ParseKeptPart(r.PathValue("part"), input.Source.Shards)
	if err == nil && !found {
		http.NotFound(w, r)
		return
	}
	size, _ := strconv.ParseUint(r.URL.Query().Get("bytes"), 10, 64)
	leave, gone := p.sending.enter(r.Context(), gatewayOf(r), size)
	if gone != nil {
		return
	}
	defer leave()
	var data []byte
	if err == nil {
		data, err = p.read(r.Context(), source, input.Source.Output, part, func(listing []byte) error {
			_, err := inputs.CheckListing(input, part.Number, listing)
			return err
		})
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(timedResponse{w, r.Context()}, r, "", time.Time{}, bytes.NewReader(data))
}

// supplySources gives an export the digests of a job's kept inputs, and the jobs that made them. keptBy is as in its order.
func (s Store) supplySources(ctx context.Context, source *bundle.Source, keptBy []uint64) {
	terms := source.Contract
	source.Digests = func(input int, start, end uint64) ([]contract.Digest, error) {
		return s.Node.KeptDigests(ctx, keptBy[input], terms.Inputs[input].Source.Output, start, end)
	}
	source.Origin = func(input int) (origin bundle.Source, err error) {
		err = s.Node.Read(ctx, func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
			j := l.Job(keptBy[input])
			if j == nil || j.Contract() == nil {
				return ledger.ErrNoSuchJob
			}
			origin = bundle.Source{Contract: j.Contract(), Submitted: contract.Hash(j.Order().SubmittedKernel)}
			s.Supply(ctx, &origin, j.Order().KeptBy...)
			return nil
		})
		return origin, err
	}
}
