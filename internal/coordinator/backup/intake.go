package backup

import (
	"context"
	"errors"
	"maps"
	"slices"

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
}

func newIntake(config coordinator.Config, l *ledger.Ledger) (in *intake, err error) {
	in = &intake{lasting: map[ledger.ObjectName]bool{}, interim: map[ledger.ObjectName]bool{}}
	for name := range l.Objects() {
		in.lasting[name] = true
	}
	for _, name := range l.InterimObjects() {
		delete(in.lasting, name)
		in.interim[name] = true
	}
	in.folder, in.bucket, err = config.OpenShelves()
	return in, err
}

func (in *intake) lastingFirst() (names []objects.Name) {
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(in.lasting)), maps.Keys(in.interim)) {
		names = append(names, objects.Name(name))
	}
	return names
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
func (in *intake) searchBucket(ctx context.Context) error {
	if in.bucket == nil || len(in.lasting)+len(in.interim) == 0 {
		return nil
	}
	names, err := in.bucket.InAnyFolder(ctx)
	for _, name := range names {
		in.noteStored(name)
	}
	return err
}
