package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// An intake stores the objects that a restored ledger names, and knows which are still to come.
type intake struct {
	folder *objects.Folder
	bucket *objects.Bucket
	pace   objects.Pace
	// Interim objects hold only values of unfinished jobs, which the pool can make again. All others are lasting.
	lasting, interim map[ledger.ObjectName]bool
	// byHash has all that it began with. Bytes that were stored again have another name in an earlier source.
	byHash map[contract.Hash][]objects.Name
}

func newIntake(config coordinator.Config, l *ledger.Ledger) (in *intake, err error) {
	in = &intake{lasting: map[ledger.ObjectName]bool{}, interim: map[ledger.ObjectName]bool{}, byHash: map[contract.Hash][]objects.Name{}}
	for name := range l.Objects() {
		in.lasting[name], in.byHash[name.Hash] = true, append(in.byHash[name.Hash], objects.Name(name))
	}
	for _, name := range l.InterimObjects() {
		delete(in.lasting, name)
		in.interim[name] = true
	}
	in.folder, in.bucket, err = config.OpenShelves()
	return in, err
}

// lacks reports whether an object has the bytes of one that is among some.
func (in *intake) lacks(among map[ledger.ObjectName]bool, name objects.Name) bool {
	return slices.ContainsFunc(in.byHash[name.Hash], func(own objects.Name) bool { return among[ledger.ObjectName(own)] })
}

// takeAlike takes an object's bytes under each name that the ledger has for them.
func (in *intake) takeAlike(ctx context.Context, name objects.Name, data []byte) error {
	for _, own := range in.byHash[name.Hash] {
		if err := in.take(ctx, own, data); err != nil {
			return fmt.Errorf("storing %s: %w", own, err)
		}
	}
	return nil
}

// take leaves out an interim object that does not fit: each is on only some of a pool's disks, so all of them may not fit one.
func (in *intake) take(ctx context.Context, name objects.Name, data []byte) error {
	interim := in.interim[ledger.ObjectName(name)]
	if !interim && !in.lasting[ledger.ObjectName(name)] {
		return nil
	}
	err := in.store(ctx, name, data, interim)
	if err == nil {
		in.noteStored(name)
	} else if interim && errors.Is(err, objects.ErrFull) {
		return nil
	}
	return err
}

func (in *intake) store(ctx context.Context, name objects.Name, data []byte, interim bool) error {
	if in.bucket != nil {
		return in.bucket.WritePatiently(ctx, &in.pace, name, data)
	}
	// The others must copy all that this disk has before they vote, and then they have a log and ballast besides.
	if space, unknown := in.folder.Space(); interim && unknown == nil && space.Room() < name.Size+space.Reserve() {
		return objects.ErrFull
	}
	return in.folder.Write(ctx, name, data)
}

func (in *intake) noteStored(name objects.Name) {
	delete(in.lasting, ledger.ObjectName(name))
	delete(in.interim, ledger.ObjectName(name))
}

// searchBucket counts what any epoch has left in the bucket, since the restored pool looks there.
// It takes the listing's word only for an object that the pool can make again.
func (in *intake) searchBucket(ctx context.Context) error {
	const readsAtOnce = 8
	if in.bucket == nil || len(in.lasting)+len(in.interim) == 0 {
		return nil
	}
	copies, err := in.bucket.InAnyFolder(ctx)
	if err != nil {
		return err
	}
	maps.DeleteFunc(in.interim, func(name ledger.ObjectName, _ bool) bool { return len(copies[objects.Name(name)]) > 0 })
	var noting sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for _, name := range slices.Collect(maps.Keys(in.lasting)) {
		reads.Go(func() error {
			_, err := copies.Get(ctx, objects.Name(name))
			if errors.Is(err, objects.ErrNotFound) {
				return nil
			} else if err == nil {
				noting.Lock()
				defer noting.Unlock()
				in.noteStored(objects.Name(name))
			}
			return err
		})
	}
	return reads.Wait()
}
