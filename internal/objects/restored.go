package objects

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// ForRestore returns the bucket as a restore uses it. Each has a folder of its own, named for the group that it
// makes. So only that group empties the folder, and takes nothing from another restore that waits to be confirmed.
func (b *Bucket) ForRestore(group uint64) *Bucket {
	own := *b
	own.restoring = group
	return &own
}

// Empty deletes all that is in a restore's folder.
func (b *Bucket) Empty(ctx context.Context) error {
	return b.emptyExcept(ctx, func(Name) bool { return false })
}

func (b *Bucket) emptyExcept(ctx context.Context, keeps func(Name) bool) error {
	keys, err := b.keys(ctx, b.folder())
	if err != nil {
		return err
	}
	var deletions errgroup.Group
	deletions.SetLimit(transfersAtOnce)
	for _, name := range namesAmong(keys) {
		if !keeps(name) {
			deletions.Go(func() error { return b.Delete(ctx, name) })
		}
	}
	return deletions.Wait()
}

// clearRestore waits until the pool's own folder has all that can be found.
func (m *mender) clearRestore(ctx context.Context) {
	if m.clearedRestore || m.GroupID == nil || m.Inventory.Counts().Missing > 0 || time.Now().Before(m.clearingDue) {
		return
	}
	group, kept := m.GroupID(), false
	if group == 0 { // it has just lost its disk
		return
	}
	err := m.Bucket.ForRestore(group).emptyExcept(ctx, func(name Name) bool {
		needed := !m.Inventory.Claimed() || m.Inventory.isMissing(name)
		kept = kept || needed
		return needed
	})
	m.clearedRestore, m.clearingDue = err == nil && !kept, time.Now().Add(lostRetry)
}
