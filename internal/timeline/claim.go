package timeline

import "slices"

// A Claim is what a group of coordinators can show for being the pool, when it meets another group with the same keys.
type Claim struct {
	Timeline
	// Restores has a random number for each restore that its data has gone through, oldest first.
	Restores []uint64
	// Former has its own earlier epochs since the last of those.
	Former []uint64
	// GivenUp has the epochs that had halted it, and over which an operator has since chosen it.
	GivenUp []uint64
	// ChosenAt is when an operator began its epoch, in Unix seconds, or zero if that is not known.
	ChosenAt int64
}

// YieldsTo reports whether the group must halt, now that it has met the other. Unless both were only founded, at least one must.
//
// Each may have got its epoch without hearing of the other's, and then only the dates show which came last. A clock can
// be wrong, so a later date never lets a group go on. It only halts the other one too, and the operator chooses again.
func (c Claim) YieldsTo(other Claim) bool {
	if slices.Contains(c.GivenUp, other.Epoch) {
		return false
	}
	return other.outranks(c) || c.ChosenAt != 0 && c.ChosenAt < other.ChosenAt
}

// outranks goes by no clock. Generations come last, since they are only counted: the pool that a restore has replaced may have
// had more new epochs than any node could tell the restore of. Nothing chooses between two restores of one generation, so each outranks the other.
func (c Claim) outranks(other Claim) bool {
	switch {
	case c.hasGivenUp(other):
		return true
	case other.hasGivenUp(c), other.wasRestoredFrom(c):
		return false
	}
	tied := Generation(c.Epoch) > 0 && Generation(c.Epoch) == Generation(other.Epoch) && !other.Continues(c.Epoch)
	return c.wasRestoredFrom(other) || c.Supersedes(other.Epoch) || tied
}

// hasGivenUp knows the other group by any of its epochs, so a new one that was never heard does not bring it back.
// Only being chosen over a later generation does.
func (c Claim) hasGivenUp(other Claim) bool {
	return slices.ContainsFunc(append(slices.Clip(other.Former), other.Epoch), func(epoch uint64) bool {
		chosenAgain := slices.ContainsFunc(other.GivenUp, func(later uint64) bool { return Generation(later) > Generation(epoch) })
		return slices.Contains(c.GivenUp, epoch) && !chosenAgain
	})
}

func (c Claim) wasRestoredFrom(source Claim) bool {
	shared := len(source.Restores)
	return shared < len(c.Restores) && slices.Equal(c.Restores[:shared], source.Restores)
}
