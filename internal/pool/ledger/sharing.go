package ledger

import "github.com/tidepool-compute/tidepool/internal/pool/schema"

// Share lets several threads use the ledger's views between two commands. A view calls alone before it changes
// what is in memory. That must keep all other threads out of the ledger for as long as the caller's goes on using it.
func (c *commonState) Share(alone func()) { c.alone = alone }

// JoinOutcomes returns what would have come of some ballots, none of which was refused, if they had been one.
func JoinOutcomes(ballots [][]*schema.Vote, outcomes []Outcome) (all Outcome) {
	var votes, reviewed int
	for _, o := range outcomes {
		reviewed += len(o.Reviewed)
	}
	all.Reviewed = make([]BlockRef, 0, reviewed)
	for i, o := range outcomes {
		for _, place := range o.NeedValue {
			all.NeedValue = append(all.NeedValue, votes+place)
		}
		votes += len(ballots[i])
		all.Changed, all.ToCheck = append(all.Changed, o.Changed...), append(all.ToCheck, o.ToCheck...)
		all.Reviewed, all.Referred = append(all.Reviewed, o.Reviewed...), append(all.Referred, o.Referred...)
		all.Caught, all.Reopened = append(all.Caught, o.Caught...), append(all.Reopened, o.Reopened...)
		all.Objects = append(all.Objects, o.Objects...)
	}
	return all
}
