package draw

// One invitation can make many owners, who are a batch. The count takes them for strangers, but whoever holds
// the invitation may be all of them. So a draw takes a batch for one owner wherever the rest can do the work.

// leastParties is how many owners or batches a full quorum needs.
const leastParties = 3

func (o *Odds) countBatches(members []Member) {
	sizes, owners := map[uint32]int{}, map[uint32]bool{}
	for _, m := range members {
		if m.Batch != 0 {
			sizes[m.Batch]++
		} else if len(owners) < leastParties {
			owners[m.Owner] = true
		}
	}
	o.parties = len(sizes) + len(owners)
	for batch, size := range sizes {
		if 2*size > len(members) {
			o.dominantBatch = batch
		}
	}
}

// VotesAsOne reports whether a batch should give only one of a block's votes.
// One with most of the fleet may confirm itself, as such a class may.
func (o *Odds) VotesAsOne(batch uint32) bool {
	return batch != 0 && batch != o.dominantBatch && o.parties >= leastParties
}
