package backup

import (
	"cmp"
	"context"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// findMovedFiles is for packs that a deletion has trimmed after the newest source was written. The restored pool
// will take back what is left of them. This does the same to a ledger in memory, which then shows who still lacks anything.
func (in *intake) findMovedFiles(ctx context.Context, l *ledger.Ledger) error {
	if in.bucket == nil || len(in.lasting) == 0 {
		return nil
	}
	copies, err := in.bucket.InAnyFolder(ctx)
	if err != nil {
		return err
	}
	successors, err := in.bucket.Successors(ctx, func(name objects.Name) bool { return in.lasting[ledger.ObjectName(name)] })
	rescuer := files.RescuerAt(rehearsal{l, copies, map[objects.Name]objects.Name{}})
	for moved := err == nil; moved; {
		moved, err = rescuer.RescueFrom(ctx, successors)
	}
	return err
}

// A rehearsal is a [files.RescueSite] that stores nothing.
type rehearsal struct {
	ledger *ledger.Ledger
	copies objects.Copies
	// sameAs has, for each object that was put, one in the bucket with the same bytes.
	sameAs map[objects.Name]objects.Name
}

func (r rehearsal) UsesOf(name objects.Name) []ledger.PackUse {
	return r.ledger.UseOfObject(ledger.ObjectName(name))
}

func (r rehearsal) Get(ctx context.Context, name objects.Name) ([]byte, error) {
	return r.copies.Get(ctx, cmp.Or(r.sameAs[name], name))
}

func (r rehearsal) ReadBlob(ctx context.Context, hash contract.Hash) (blob []byte, _ error) {
	places, _ := r.ledger.PlacesOf(r.ledger.Blob(hash).GetExtents()) // the reader checks its hash
	var pack []byte
	for i, place := range places {
		if i == 0 || place.Pack() != places[i-1].Pack() {
			var err error
			if pack, err = r.Get(ctx, objects.Name(ledger.NameOf(place.Object()))); err != nil {
				return nil, err
			}
		}
		blob = append(blob, pack[place.Offset():][:place.Size()]...)
	}
	return blob, nil
}

func (r rehearsal) Put(_ context.Context, data []byte, naming func(*schema.Object) *schema.Command) error {
	name := objects.NameOf(r.ledger.Pool().ObjectFloor, data)
	for other := range r.copies {
		if other.Hash == name.Hash {
			r.sameAs[name] = other
		}
	}
	command := naming(&schema.Object{Stamp: name.Stamp, Hash: name.Hash[:], Size: name.Size})
	return r.ledger.Apply(r.ledger.Pool().Applied+1, command, coordinator.DiscardedWrites()).Err
}
