package objects

import (
	"context"
	"fmt"
	"path"
	"slices"
	"time"
)

// Hosts that have gone back to snapshots of themselves look just like hosts that have all restarted. An object that
// their ledger does not know may then be a later state's last, or that of a put which the stop has cut short.
// The one must stay and the other must go, so each stays for doubtTime. Its doubt is the name of an empty file.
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

// spareUnexplained is for the first listing since this coordinator started.
func (s *Store) spareUnexplained(ctx context.Context, folder string, listed []Name, found *marks) error {
	fromCopies := s.Group().FromCopies
	if !fromCopies && s.claim.madeElsewhere.Load() {
		return nil
	}
	for _, name := range s.Inventory.unexplainedAmong(listed) {
		mark := keptMark + name.String()
		if fromCopies {
			found.kept = append(found.kept, name)
		} else {
			d := doubt{time.Now().Unix(), name}
			mark, found.doubts = d.String(), append(found.doubts, d)
		}
		s.Logger.Warn("an object may belong to a later state of this pool, so it stays in the bucket", "mark", folder+mark)
		if err := s.Bucket.put(ctx, folder+mark, nil); err != nil && fromCopies {
			return err
		} // a full bucket may refuse a doubt, and gets room only once it is claimed
	}
	return nil
}

// endDoubts returns those that still stand. One ends early once the ledger has taken its object after all.
func (s *Store) endDoubts(ctx context.Context, folder string, listed []Name, doubts []doubt) []doubt {
	return slices.DeleteFunc(doubts, func(d doubt) bool {
		ends := time.Since(time.Unix(d.since, 0)) > doubtTime || s.Inventory.isWanted(d.name) || !slices.Contains(listed, d.name)
		if ends {
			_ = s.Bucket.remove(ctx, folder+d.String()) // or the next listing finds it again
		}
		return ends
	})
}
