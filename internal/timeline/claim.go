package timeline

import "slices"

// A Claim is what a group of coordinators can show for being the pool, when it meets another group with the same keys.
type Claim struct {
	Timeline
	// Restores has a random number for each restore that its data has gone through, oldest first.
	Restores []uint64
	// GivenUp has the epochs that had halted it, and over which an operator has since chosen it.
	GivenUp []uint64
}

// YieldsTo reports whether the group must halt, now that it has met the other. Unless both were only founded, at least one must.
//
// Generations come last, since they are only counted: the pool that a restore has replaced may have had more new epochs
// than any node could tell the restore of. Nothing chooses between two restores of one generation, so both halt.
func (c Claim) YieldsTo(other Claim) bool {
	switch {
	case slices.Contains(other.GivenUp, c.Epoch):
		return true
	case slices.Contains(c.GivenUp, other.Epoch), c.wasRestoredFrom(other):
		return false
	}
	tied := Generation(c.Epoch) > 0 && Generation(c.Epoch) == Generation(other.Epoch) && !c.Continues(other.Epoch)
	return other.wasRestoredFrom(c) || other.Supersedes(c.Epoch) || tied
}

func (c Claim) wasRestoredFrom(source Claim) bool {
	shared := len(source.Restores)
	return shared < len(c.Restores) && slices.Equal(c.Restores[:shared], source.Restores)
}
