package objects

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// ErrNeeded means that some objects would not be safe without a coordinator.
var ErrNeeded = errors.New("the others have not yet copied all its objects")

// A Holding is what one coordinator says of its disk. That of one that is silent is empty.
type Holding struct {
	Held  []Name
	Space Space
	// MayHoldAny is for a leaver that is silent, unless an operator has given its disk up.
	MayHoldAny bool
}

// Stranded returns those of some objects that must be copied before a coordinator may leave the other voters.
//
// An object must be on a majority of the voters that stay. If the leaver takes no copy with it, waiting can be
// in vain: if nobody has the object any more, or if half of them have it and the rest are full. No minority has all of those.
func Stranded(names []Name, leaver Holding, staying []Holding) []Name {
	leaving, stayers := setOf(leaver.Held), make([]set, len(staying))
	for i, voter := range staying {
		stayers[i] = setOf(voter.Held)
	}
	return slices.DeleteFunc(slices.Clone(names), func(name Name) bool {
		copies, mayCome := 0, false
		for i, voter := range staying {
			if stayers[i].has(name) {
				copies++
			} else if voter.Space.TotalBytes == 0 || voter.Space.Room() >= name.Size {
				mayCome = true
			}
		}
		return 2*copies > len(staying) || !leaver.MayHoldAny && !leaving.has(name) && (copies == 0 || 2*copies == len(staying) && !mayCome)
	})
}

// A Leaver is a coordinator that is to be removed.
type Leaver struct {
	Name string
	// Disk tells it from an earlier coordinator of that name.
	Disk uint64
	// One that is not Up is not asked what it holds. It may hold anything, unless the operator will AcceptLoss of that.
	Up, AcceptLoss bool
}

// CheckLeaving returns [ErrNeeded] while wanted objects that are not in the bucket are [Stranded]. It is for the leader.
// If the leaver is up and does not answer, the error is another.
func (s *Store) CheckLeaving(ctx context.Context, leaver Leaver) error {
	// On a busy pool, the last copies of the newest objects are always on their way.
	const rounds = 8
	if err := s.awaitStayers(ctx, leaver); err != nil {
		return err
	}
	names := s.Inventory.allWanted()
	for round := 1; ; round++ {
		names = slices.DeleteFunc(names, func(name Name) bool {
			return !s.Inventory.isWanted(name) || s.Bucket != nil && !s.Inventory.isMissing(name)
		})
		if len(names) == 0 {
			return nil
		}
		going, staying, err := s.holdings(ctx, leaver)
		if err != nil {
			return err
		} else if names = Stranded(names, going, staying); len(names) == 0 {
			return nil
		} else if round == rounds {
			return fmt.Errorf("%w (%d to go): %s", ErrNeeded, len(names), leaver.remedy())
		} else if !wait.For(ctx, roundPause) {
			return ctx.Err()
		}
		each(names, func(name Name) { s.copyToAll(ctx, name) })
	}
}

func (l Leaver) remedy() string {
	if l.Up || l.AcceptLoss {
		return "try again later, or see `tidepool doctor`"
	}
	return fmt.Sprintf("start it, and make room on the others. If its disk is gone for good, `tidepool pool remove-coordinator %s --accept-loss` "+
		"gives up what only that disk had, and accepts fewer copies where disks are full", l.Name)
}

// copyToAll gives an object to all, since a coordinator that is spared it fetches none. The next round sees whether that worked.
func (s *Store) copyToAll(ctx context.Context, name Name) {
	if data, err := s.Get(ctx, name); err == nil {
		_ = s.Put(ctx, name, data)
	}
}

func (s *Store) holdings(ctx context.Context, leaver Leaver) (going Holding, staying []Holding, err error) {
	going.MayHoldAny = !leaver.AcceptLoss
	for _, member := range s.Group().Members {
		switch {
		case member.Name != leaver.Name && member.Voter:
			holding, _ := s.holdingOf(ctx, member)
			staying = append(staying, holding)
		case member.Name == leaver.Name && leaver.Up:
			going, err = s.holdingOf(ctx, member)
		}
	}
	return going, staying, err
}

func (s *Store) holdingOf(ctx context.Context, member Member) (Holding, error) {
	ctx, stop := context.WithTimeout(ctx, transferPatience)
	defer stop()
	report, err := s.reportOf(ctx, member)
	if err != nil {
		return Holding{}, err
	}
	list := s.remote(member).held
	if member.Name == s.Name {
		list = s.onOwnDisk
	}
	held, err := list(ctx)
	return Holding{Held: held, Space: report.Space}, err
}

// onOwnDisk lists this coordinator's folder. With a bucket, that has what the leader may still have to copy in.
func (s *Store) onOwnDisk(ctx context.Context) ([]Name, error) {
	if s.Bucket != nil {
		return s.Folder.List(ctx)
	}
	err := s.survey(ctx) // a file may have gone since the last
	return s.Inventory.Held(), err
}
