package objects

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
)

// A folder in a bucket outlives the disks that name it. Coordinators that are started on earlier
// copies of theirs find in it what a later state needs, and their floor would soon declare that dead.
//
// So the leader leaves its floor in the folder, as the name of an empty file. Before a coordinator
// first raises the floor or deletes, it claims the folder: it lists it, and then compares the highest
// such mark with its ledger's floor. A mark that is higher comes from a state that this one never had.
// It then leaves forkMark there, and from then on neither state deletes anything in that folder.
const (
	floorMark = "floor-%d"
	forkMark  = "used-by-two-states"
)

// marks are what a listing shows beside the objects.
type marks struct {
	floors   []uint64
	forked   bool
	forwards []forward
}

func marksAmong(keys []string) (found marks) {
	found.forwards = forwardsAmong(keys)
	for _, key := range keys {
		var floor uint64
		if _, err := fmt.Sscanf(path.Base(key), floorMark, &floor); err == nil {
			found.floors = append(found.floors, floor)
		}
		found.forked = found.forked || path.Base(key) == forkMark
	}
	return found
}

// A claim is what this coordinator knows of the marks in one epoch's folder.
type claim struct {
	// mu is held through a whole listing, so that they follow each other.
	mu    sync.Mutex
	epoch uint64
	marks
	// spent are the forwards that led nowhere at the last listing.
	spent []forward
}

// surveyBucket lists the folder of the ledger's epoch, and claims it. It is for the leader.
func (s *Store) surveyBucket(ctx context.Context) error {
	c := &s.claim
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := s.Lead(ctx); err != nil { // so that the ledger is loaded
		return errNotLeading
	}
	epoch, finish := s.Inventory.beginListing()
	folder := s.Bucket.folderOf(epoch)
	keys, err := s.Bucket.keys(ctx, folder)
	if err != nil {
		return err
	}
	// Or else a leader that was deposed during the listing would take its successor's mark for another state's.
	if err := s.Lead(ctx); err != nil || epoch != s.Inventory.currentEpoch() {
		return errNotLeading
	}
	found := marksAmong(keys)
	if floor := s.Inventory.currentFloor(); !found.forked && slices.ContainsFunc(found.floors, func(f uint64) bool { return f > floor }) {
		s.Logger.Error("a later state of this pool has used the bucket's folder, so nothing more is deleted from it", "folder", folder)
		if err := s.Bucket.put(ctx, folder+forkMark, nil); err != nil {
			return err
		}
		found.forked = true
	}
	c.epoch, c.marks, c.spent = epoch, found, s.spentAmong(found, namesAmong(keys))
	finish(namesAmong(keys))
	s.Inventory.setClaimed(epoch, found.forked)
	return nil
}

var errNotLeading = errors.New("this coordinator does not lead")

// markFloor replaces the folder's marks with one of the ledger's floor, once that has risen.
func (s *Store) markFloor(ctx context.Context) {
	c := &s.claim
	c.mu.Lock()
	defer c.mu.Unlock()
	epoch, floor, claimed := s.Inventory.claimedFloor()
	if !claimed || epoch != c.epoch || !s.inCharge() || floor <= slices.Max(append(c.floors, 0)) {
		return
	}
	key := func(floor uint64) string { return s.Bucket.folderOf(epoch) + fmt.Sprintf(floorMark, floor) }
	if s.Bucket.put(ctx, key(floor), nil) == nil {
		c.floors = append(slices.DeleteFunc(c.floors, func(old uint64) bool { return s.Bucket.remove(ctx, key(old)) == nil }), floor)
	}
}
