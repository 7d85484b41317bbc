package objects

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
)

// A folder in a bucket outlives the disks that name it. Coordinators that are started on earlier
// copies of theirs find in it what a later state needs, and their floor would soon declare that dead.
//
// So the leader leaves its floor in the folder, as the name of an empty file. Before a coordinator
// first raises the floor or deletes, it claims the folder: it lists it, and then compares the highest
// such mark with its ledger's floor. A mark that is higher comes from a state that this one never had.
// It then leaves forkMark there, and from then on neither state deletes anything in that folder.
//
// A later state may also have ended before its floor rose. Its last objects then look just like those of puts that
// a crash has cut short. So a pool that knows its disks to be copies gives each such object a keptMark, and never deletes it.
// Any other pool gives it a [doubt].
const (
	floorMark = "floor-%d"
	forkMark  = "used-by-two-states"
	keptMark  = "kept-"
)

// marks are what a listing shows beside the objects.
type marks struct {
	floors   []uint64
	forked   bool
	forwards []forward
	kept     []Name
	doubts   []doubt
}

func marksAmong(keys []string) (found marks) {
	found.forwards, found.doubts = forwardsAmong(keys), doubtsAmong(keys)
	for _, key := range keys {
		var floor uint64
		if _, err := fmt.Sscanf(path.Base(key), floorMark, &floor); err == nil {
			found.floors = append(found.floors, floor)
		}
		if text, isKept := strings.CutPrefix(path.Base(key), keptMark); isKept {
			found.kept = append(found.kept, namesAmong([]string{text})...)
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
	// made says that this coordinator has claimed some folder since it started.
	made bool

	// written are the marks of the floor that it has left since it last cleared old ones away. A put needs them during a listing too.
	writtenMu sync.Mutex
	written   []writtenMark
}

type writtenMark struct{ epoch, floor uint64 }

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
	if !c.made && !found.forked && s.Group().FromCopies {
		if err := s.keepUnknown(ctx, folder, namesAmong(keys), &found); err != nil {
			return err
		}
	}
	c.made, c.epoch, c.marks, c.spent = true, epoch, found, s.spentAmong(found, namesAmong(keys))
	finish(namesAmong(keys))
	s.Inventory.setClaimed(epoch, found)
	if !found.forked {
		s.reviewDoubts(ctx, folder, namesAmong(keys), found)
	}
	return nil
}

var errNotLeading = errors.New("this coordinator does not lead")

func (s *Store) keyOfMark(mark writtenMark) string {
	return s.Bucket.folderOf(mark.epoch) + fmt.Sprintf(floorMark, mark.floor)
}

// leaveMark returns once a bucket's folder shows how far the ledger's floor has come.
func (s *Store) leaveMark(ctx context.Context) error {
	c := &s.claim
	epoch, floor, _ := s.Inventory.claimedFloor()
	mark := writtenMark{epoch, floor}
	c.writtenMu.Lock()
	written := slices.Contains(c.written, mark)
	c.writtenMu.Unlock()
	if written || s.Bucket == nil || floor == 0 {
		return nil
	}
	if err := s.Bucket.put(ctx, s.keyOfMark(mark), nil); err != nil {
		return err
	}
	c.writtenMu.Lock()
	defer c.writtenMu.Unlock()
	if !s.inCharge() { // the leader's next listing finds them
		c.written = nil
	}
	c.written = append(c.written, mark)
	return nil
}

// markFloor replaces the folder's marks with one of the ledger's floor, once that has risen.
func (s *Store) markFloor(ctx context.Context) {
	c := &s.claim
	c.mu.Lock()
	defer c.mu.Unlock()
	epoch, floor, claimed := s.Inventory.claimedFloor()
	if !claimed || epoch != c.epoch || !s.inCharge() || floor <= slices.Max(append(c.floors, 0)) || s.leaveMark(ctx) != nil {
		return
	}
	c.writtenMu.Lock()
	for _, mark := range c.written {
		if mark.epoch == epoch && mark.floor <= floor && !slices.Contains(c.floors, mark.floor) {
			c.floors = append(c.floors, mark.floor)
		}
	}
	c.written = slices.DeleteFunc(c.written, func(mark writtenMark) bool { return mark.epoch != epoch || mark.floor < floor })
	c.writtenMu.Unlock()
	c.floors = slices.DeleteFunc(c.floors, func(old uint64) bool {
		return old < floor && s.Bucket.remove(ctx, s.keyOfMark(writtenMark{epoch, old})) == nil
	})
}
