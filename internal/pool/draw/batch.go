package draw

// One invitation can make many owners, who are a batch. The count takes them for strangers, but whoever holds
// the invitation may be all of them. So a batch does not confirm its own answer, if the others can easily do that.

// mostOfABatch is the share of the draws up to which a batch is left out of them. With a class left out too, a quarter remain.
const mostOfABatch = 0.25

func (o *Odds) weighBatches(members []Member) {
	o.batchShares = map[uint32]float64{}
	total := 0.0
	for _, m := range members {
		total += o.Weight(m, ForFullQuorum)
	}
	for _, m := range members {
		if m.Batch != 0 {
			o.batchShares[m.Batch] += o.Weight(m, ForFullQuorum) / total
		}
	}
}

// NeedsOutsider reports whether an answer that only a batch has given must be confirmed from outside it.
func (o *Odds) NeedsOutsider(batch uint32) bool {
	return batch != 0 && o.Owners > FewOwners && o.batchShares[batch] <= mostOfABatch
}
