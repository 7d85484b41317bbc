package coordinator

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	// mergesAtOnce bounds one chore, and so what is on the disks twice until it commits.
	mergesAtOnce = 128
	// mergingBytes bounds the values that a chore's goroutines have in memory, each a few.
	mergingBytes = 128 << 20
)

// An overflow is a subtree that cannot be merged. It ends its job once all before it is settled, unless it is overturned.
type overflow struct {
	span      reduce.Block
	overturns uint64
	err       error
}

// planMerges returns nil if no merge of the job is due.
func (r *reign) planMerges(s *sealer) *folding {
	j, c, overturns := s.job, s.job.Contract(), s.job.Overturns()
	plans := r.ledger.MergePlans(j, mergesAtOnce, s.room >= scarce)
	if o := s.overflow; o != nil && o.overturns == overturns {
		if j.Screening() || j.SettledPrefix() >= o.span.End() {
			return &folding{run: func(valueSource) error { return o.err }, upheld: func() bool { return j.Overturns() == overturns }}
		}
		plans = slices.DeleteFunc(plans, func(plan ledger.MergePlan) bool { return plan.Span.End() >= o.span.End() })
	}
	if len(plans) == 0 {
		return nil
	}

	p, merges, errs := r.takePermit(), make([]*schema.Merge, len(plans)), make([]error, len(plans))
	run := func(source valueSource) error {
		mergers := min(2*r.config.Folders, len(plans), mergingBytes/reduce.MaxEncodedBytes(c, plans[0].Span))
		var taken atomic.Int64
		inParallel(mergers, func() {
			for i := int(taken.Add(1) - 1); i < len(plans); i = int(taken.Add(1) - 1) {
				merges[i], errs[i] = merge(c, source, plans[i], p.stamp)
			}
		})
		return nil
	}
	propose := func(done func(ledger.Outcome)) {
		if at := slices.IndexFunc(errs, func(err error) bool { return errors.Is(err, reduce.ErrOverflow) }); at >= 0 {
			s.overflow, errs[at] = &overflow{plans[at].Span, overturns, errs[at]}, nil
		}
		if r.returnPermit(p) && slices.ContainsFunc(merges, func(m *schema.Merge) bool { return m != nil }) {
			merged := &schema.Merges{Job: j.ID(), Overturns: overturns, Merges: slices.DeleteFunc(merges, func(m *schema.Merge) bool { return m == nil })}
			r.Propose(&schema.Command{Op: &schema.Command_Merges{Merges: merged}}, done)
		} else {
			done(ledger.Outcome{})
		}
		if errors.Join(errs...) != nil {
			r.foldingFailed(s, errs...)
		} else if s.storeErr = nil; len(plans) == mergesAtOnce {
			s.nextFold = 0 // there are more
		}
	}
	return &folding{run: run, propose: propose}
}

// merge folds a plan's pieces, and puts their value. It returns nil with any error.
func merge(c *contract.Contract, source valueSource, plan ledger.MergePlan, stamp uint64) (*schema.Merge, error) {
	merged := &schema.Merge{Subtree: &schema.Subtree{Start: plan.Span.Start, Level: uint32(plan.Span.Level), Object: plan.Pieces[0].Object}}
	if len(plan.Pieces) == 1 && merged.Subtree.Object != nil {
		return merged, nil
	}
	folder := reduce.NewFolder(c, plan.Span.Start)
	for _, piece := range plan.Pieces {
		err := source.visit(piece, func(encoded []byte) error {
			if piece.Object == nil && piece.Hash != (contract.Hash{}) {
				merged.LoggedBytes += uint64(len(encoded))
			}
			return folder.AddEncoded(piece.Span, encoded)
		})
		if err != nil {
			return nil, err
		}
	}
	var err error
	if merged.Subtree.Object, err = putFolded(source, folder, plan.Span, stamp); err != nil {
		return nil, err
	}
	return merged, nil
}

// putFolded makes an object of the value of the span that a folder has been given.
func putFolded(source valueSource, folder *reduce.Folder, span reduce.Block, stamp uint64) (*schema.Object, error) {
	value, err := folder.Value()
	if err != nil {
		return nil, err
	}
	packed := wire.Pack(value.Encode())
	name := objects.NameOf(stamp, packed)
	if err := source.objects.Put(name, packed); errors.Is(err, objects.ErrTooLarge) {
		return nil, tooLarge(span)
	} else if err != nil {
		return nil, objectError{err: err}
	}
	return objectOf(name), nil
}
