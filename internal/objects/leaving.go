package objects

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// ErrNeeded means that a coordinator holds objects which would not be safe without it.
var ErrNeeded = errors.New("the others have not yet copied all its objects")

// CheckLeaving returns [ErrNeeded] unless each wanted object that a coordinator holds is also on a majority
// of the other voters' disks, or in the bucket. It is for the leader. The error is another if that coordinator does not answer.
// One that is not up is not asked: it is taken to hold all that any other voter does.
func (s *Store) CheckLeaving(ctx context.Context, leaver string, up bool) error {
	if !up && s.Bucket != nil { // nothing more can be copied from it
		return nil
	}
	// On a busy pool, the last copies of the newest objects are always on their way.
	const rounds = 8
	names := s.Inventory.allWanted()
	for round := 0; len(names) > 0; round++ {
		if round == rounds {
			return fmt.Errorf("%w (%d to go): try again later, or see `tidepool doctor`", ErrNeeded, len(names))
		} else if round > 0 && !wait.For(ctx, roundPause) {
			return ctx.Err()
		}
		unsafe, err := s.unsafeWithout(ctx, leaver, up, names)
		if err != nil {
			return err
		}
		names = slices.DeleteFunc(unsafe, func(name Name) bool { return !s.Inventory.isWanted(name) })
	}
	return nil
}

func (s *Store) unsafeWithout(ctx context.Context, leaver string, up bool, names []Name) ([]Name, error) {
	if s.Bucket != nil { // the leader may still be copying the disks into it
		return slices.DeleteFunc(names, func(name Name) bool { return !s.Inventory.isMissing(name) || s.Inventory.IsLost(name) }), nil
	}
	voters, copies, leaving := 0, map[Name]int{}, set{}
	for _, member := range s.Group().Members {
		if member.Name == leaver && !up {
			continue
		}
		held, err := s.heldBy(ctx, member)
		switch {
		case member.Name == leaver && err != nil:
			return nil, err
		case member.Name == leaver:
			for _, name := range held {
				leaving.add(name)
			}
		case member.Voter: // one that does not answer counts as holding nothing
			voters++
			for _, name := range held {
				copies[name]++
				if !up {
					leaving.add(name)
				}
			}
		}
	}
	return slices.DeleteFunc(names, func(name Name) bool { return !leaving.has(name) || 2*copies[name] > voters }), nil
}

func (s *Store) heldBy(ctx context.Context, member Member) ([]Name, error) {
	if member.Name == s.Name {
		return s.Inventory.Held(), nil
	}
	ctx, stop := context.WithTimeout(ctx, transferPatience)
	defer stop()
	return s.peer(member).held(ctx)
}
