package pool

import "slices"

// HeldBytes returns the size of the blobs that an analyst has uploaded, and that are still stored.
func (l *Ledger) HeldBytes(analyst string) (total uint64) {
	for _, blob := range l.blobs {
		if slices.Contains(blob.Holders, analyst) {
			total += blob.Size
		}
	}
	return total
}
