package ledger

import "github.com/tidepool-compute/tidepool/internal/pool/schema"

// A bucket may hold the objects of a later state, if the coordinators' disks have gone back in time. So the leader
// deletes from it only what the ledger has let go of, and the store keeps each such name until the leader reports it erased.

// KeepsDropped reports whether the store keeps the names of dropped objects.
func (c *clerk) KeepsDropped() bool { return c.RulesVersion() >= 7 && c.pool.Bucket != "" }

func droppedKey(name ObjectName) []byte {
	return append(numberKey(droppedKind, name.Stamp, name.Size), name.Hash[:]...)
}

// noteDropped ends a command.
func (book *fileBook) noteDropped() {
	if !book.KeepsDropped() {
		return
	}
	for _, name := range book.outcome.Objects {
		if !book.Holds(name) {
			book.store.Set(droppedKey(name), marshal(&schema.Object{Stamp: name.Stamp, Hash: name.Hash[:], Size: name.Size}))
		}
	}
}

func (book *fileBook) forgetErased(erased *schema.Erased) {
	for _, object := range erased.Objects {
		book.store.Delete(droppedKey(NameOf(object)))
		book.outcome.Erased = append(book.outcome.Erased, NameOf(object))
	}
}

func (book *fileBook) noteBucket(bucket string) {
	isFirstOfEpoch := book.pool.Bucket == ""
	if book.pool.Bucket = bucket; isFirstOfEpoch && book.KeepsDropped() {
		book.store.DeletePrefix([]byte{droppedKind}) // those were in an earlier epoch's folder
	}
}

// Dropped returns the objects that were let go of and are not known to be erased, for a ledger that has just been loaded.
// It may hold some of them again. One whose name cannot be read only stays longer in the bucket.
func (book *fileBook) Dropped() (names []ObjectName) {
	if !book.KeepsDropped() || book.stored == nil {
		return nil
	}
	_ = book.stored.Scan([]byte{droppedKind}, func(_, value []byte) error {
		object := &schema.Object{}
		err := object.UnmarshalVT(value)
		if err == nil {
			names = append(names, NameOf(object))
		}
		return err
	})
	return names
}
