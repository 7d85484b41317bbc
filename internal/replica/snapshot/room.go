package snapshot

import (
	"errors"

	"github.com/tidepool-compute/tidepool/internal/replica/ballast"
	"github.com/tidepool-compute/tidepool/internal/replica/folder"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
)

// ErrNoRoom ends a copy that would fill the disk.
var ErrNoRoom = errors.New("its disk has no room for a snapshot")

// CopyTo fills a new store in a folder with the snapshot's records, as far as there is room.
func (c *Reader) CopyTo(store kv.Store, in folder.Folder) error {
	return c.copyTo(store, (&roomGuard{folder: in, store: store}).admit)
}

// A roomGuard ends the filling of a store before the disk is full. After that, its writes
// would wait for room, and the store could be neither closed nor deleted.
type roomGuard struct {
	folder    folder.Folder
	store     kv.Store
	unflushed uint64 // at most
}

// admit is asked before so many more bytes are stored.
func (g *roomGuard) admit(bytes int) error {
	if g.unflushed += uint64(bytes); g.fits() {
		return nil
	}
	if err := g.store.Flush(); err != nil {
		return err
	}
	if g.unflushed = uint64(bytes); g.fits() {
		return nil
	}
	return ErrNoRoom
}

// fits allows for a compaction to copy what is flushed, and leaves the log a segment.
func (g *roomGuard) fits() bool {
	usage, unknown := g.folder.FS.GetDiskUsage(g.folder.Dir)
	return unknown != nil || usage.AvailBytes >= 2*g.unflushed+min(uint64(g.folder.Sizes.Segment), usage.TotalBytes/ballast.Share)
}
