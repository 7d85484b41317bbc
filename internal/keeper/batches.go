package keeper

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/objects"
)

// A page's values came at different times, so each is in another batch, and a read for each would cost far more
// than adding it. But a batch is in the order of its shards. So the values of all a task's pages are fetched together.

const (
	// fetchBytes bounds the values that are fetched at once.
	fetchBytes = 32 << 20
	// To read gapBytes that are not wanted costs less than another read.
	gapBytes = 32 << 10
)

// A fetch is a part of an object, and the place for its bytes.
type fetch struct {
	objects.Part
	into *[]byte
}

// fetchBatched fills in the plans' fetched, from a piece of the first on and as far as fetchBytes go.
// A value that could not be read is left empty, but not nil.
func (k Keeper) fetchBatched(plans []Plan, from int) {
	var fetches []fetch
	bytes := 0
	for _, plan := range plans {
		for i := from; i < len(plan.Pieces) && bytes < fetchBytes; i++ {
			if piece := &plan.Pieces[i]; piece.Batch != nil {
				part := objects.Part{Name: nameOf(piece.Batch), Range: objects.Range{Offset: uint64(piece.Offset), Length: uint64(piece.Length)}}
				fetches, bytes = append(fetches, fetch{part, &plan.fetched[i]}), bytes+int(piece.Length)
			}
		}
		from = 0
	}
	k.fetchAll(fetches)
}

func (k Keeper) fetchAll(fetches []fetch) {
	if len(fetches) == 0 {
		return
	}
	slices.SortFunc(fetches, func(a, b fetch) int {
		return cmp.Or(slices.Compare(a.Name.Hash[:], b.Name.Hash[:]), cmp.Compare(a.Range.Offset, b.Range.Offset))
	})
	parts, partOf := joinFetches(fetches)
	found := k.Objects.ReadParts(parts)
	for i, f := range fetches {
		*f.into = []byte{}
		if found[partOf[i]] != nil {
			*f.into = found[partOf[i]][f.Range.Offset-parts[partOf[i]].Range.Offset:][:f.Range.Length]
		}
	}
}

// joinFetches returns the parts that hold some sorted fetches, and the place of each one's part. Gaps add at most fetchBytes.
func joinFetches(fetches []fetch) (parts []objects.Part, partOf []int) {
	var gaps uint64
	for _, f := range fetches {
		wanted, last := f.Range, len(parts)-1
		if last >= 0 && parts[last].Name == f.Name && gaps < fetchBytes && wanted.Offset-parts[last].Range.End() <= gapBytes {
			gaps += wanted.Offset - parts[last].Range.End()
			parts[last].Range.Length = wanted.End() - parts[last].Range.Offset
		} else {
			parts = append(parts, f.Part)
		}
		partOf = append(partOf, len(parts)-1)
	}
	return parts, partOf
}

// readBatched is [Keeper.Read] for a plan's piece that is in a batch. It reads the whole batch only if the fetched part is wrong.
func (k Keeper) readBatched(plan Plan, at int, use func(value []byte) error) error {
	if plan.fetched[at] == nil {
		k.fetchBatched([]Plan{plan}, at)
	}
	value := plan.fetched[at]
	plan.fetched[at] = nil
	if contract.HashOf(value) == plan.Pieces[at].Hash {
		return use(value)
	}
	err := k.Read(plan.Pieces[at], use)
	if !errors.Is(err, ErrLost) {
		return err
	}
	lost := alsoLost{error: err}
	for after, value := range plan.fetched[at:] {
		if value != nil && len(value) == 0 {
			lost.after = append(lost.after, after)
		}
	}
	return lost
}

// alsoLost names the later pieces that nobody had either, so that a page need not find its losses one at a time.
type alsoLost struct {
	error
	after []int
}

func (e alsoLost) Unwrap() error { return e.error }
