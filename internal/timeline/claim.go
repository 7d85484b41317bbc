package timeline

import "slices"

// A Claim is what a group of coordinators can show for being the pool, when it meets another group with the same keys.
type Claim struct {
	Timeline
	// GivenUp has the epochs over which an operator has chosen it: its own earlier ones, those that
	// the nodes were in when it was restored, and those that had halted it before a new epoch.
	GivenUp []uint64
}

// YieldsTo reports whether the group must halt, now that it has met the other.
//
// It goes on only if an operator has given up the other's very epoch, which proves that this one was chosen later.
// Two groups cannot both show that. Generations prove nothing here, since each group may have counted up without hearing
// of the other, and neither would a date. So where nobody has chosen between the two, both halt, and an operator does.
func (c Claim) YieldsTo(other Claim) bool {
	if neverChosen := Generation(other.Epoch) == 0; neverChosen && (Generation(c.Epoch) > 0 || c.isAsFounded() && other.isAsFounded()) {
		return false
	}
	return !slices.Contains(c.GivenUp, other.Epoch)
}

func (t Timeline) isAsFounded() bool { return t.Epoch == t.First }
