package objects

import (
	"context"
	"fmt"
	"path"
	"slices"
	"time"
)

// A bucket outlives the disks that name it, so an object that the ledger does not know may be a later state's. Hosts
// that have gone back to snapshots of themselves cannot tell that from an object whose put was given up. The one must stay,
// and the other must go with its job. So each stays for doubtTime, from the first listing that finds it below the floor.
// Its doubt is the name of an empty file.
type doubt struct {
	since int64 // in Unix seconds
	name  Name
}

const (
	doubtMark = "in-doubt-%d-%s"
	doubtTime = 30 * 24 * time.Hour
)

func (d doubt) String() string { return fmt.Sprintf(doubtMark, d.since, d.name) }

func doubtsAmong(keys []string) (doubts []doubt) {
	for _, key := range keys {
		var since int64
		var text string
		if _, err := fmt.Sscanf(path.Base(key), doubtMark, &since, &text); err != nil {
			continue
		}
		if name, err := ParseName(text); err == nil {
			doubts = append(doubts, doubt{since, name})
		}
	}
	return doubts
}

// keepUnknown is for the first listing of a pool that has gone on from copies of its disks. What is too new for those is never deleted.
func (s *Store) keepUnknown(ctx context.Context, folder string, listed []Name, found *marks) error {
	recent, _ := s.Inventory.unknownAmong(listed)
	for _, name := range recent {
		mark := folder + keptMark + name.String()
		s.Logger.Warn("an object may belong to a later state of this pool, so it stays in the bucket", "mark", mark)
		if err := s.Bucket.put(ctx, mark, nil); err != nil {
			return err
		}
		found.kept = append(found.kept, name)
	}
	return nil
}

// reviewDoubts gives each unknown object its doubt, and gives up those whose time is over. Whatever fails is left to the next listing.
func (s *Store) reviewDoubts(ctx context.Context, folder string, listed []Name, found marks) {
	_, passed := s.Inventory.unknownAmong(listed)
	passed = slices.DeleteFunc(passed, setOf(found.kept).has)
	date := time.Now()
	if s.Date != nil {
		date = s.Date()
	}
	isListed, doubted := setOf(listed), set{}
	for _, d := range found.doubts {
		switch doubted.add(d.name); {
		case !isListed.has(d.name) || s.Inventory.isWanted(d.name):
			_ = s.Bucket.remove(ctx, folder+d.String())
		case date.Sub(time.Unix(d.since, 0)) > doubtTime:
			s.Inventory.giveUp(d.name)
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	each(slices.DeleteFunc(passed, doubted.has), func(name Name) {
		if s.Bucket.put(ctx, folder+doubt{date.Unix(), name}.String(), nil) != nil {
			stop() // a full bucket would refuse them all
		}
	})
}
