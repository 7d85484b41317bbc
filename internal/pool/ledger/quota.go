package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// DefaultQuotaBytes holds two of the largest inputs, and some thousands of the largest results.
const DefaultQuotaBytes = 256 << 30

// QuotaOf returns the most that an account may store.
func QuotaOf(account *schema.Account) uint64 {
	return cmp.Or(account.GetQuotaBytes(), DefaultQuotaBytes)
}

// StoredBytes returns the size of each analyst's files, results and running jobs' values.
func (book *fileBook) StoredBytes() map[string]uint64 {
	bytes := map[string]uint64{}
	for analyst, s := range book.shelves {
		bytes[analyst] = s.bytes
	}
	moved := map[uint64]uint64{} // by pack
	for _, blob := range book.blobs {
		// Whoever sent its packs pays only while they hold it.
		for _, extent := range blob.Extents {
			if pack := book.pack(extent.Pack); len(blob.Holders) > 0 && !slices.Contains(blob.Holders, pack.Analyst) {
				charge := min(chargeFor(pack)*uint64(extent.Count)/uint64(chunksIn(pack)), chargeFor(pack)-moved[pack.Id])
				moved[pack.Id] += charge
				bytes[pack.Analyst] -= charge
				bytes[blob.Holders[0]] += charge
			}
		}
		if len(blob.Extents) == 0 { // it came through the log, and is in no pack
			for _, holder := range blob.Holders {
				bytes[holder] += blob.Size
			}
		}
	}
	for _, j := range book.jobs {
		bytes[j.record.Order.Analyst] += j.StoredBytes()
	}
	return bytes
}

// BookedBytes returns what the results of unfinished jobs may yet add to what is stored: of all, and of one analyst's.
func (book *jobBook) BookedBytes(analyst string) (all, own uint64) {
	for _, j := range book.open {
		if j.isScreened() || j.FirstShardsKept() {
			continue
		}
		bytes := j.resultBytes - min(j.StoredBytes(), j.resultBytes)
		all += bytes
		if j.record.Order.Analyst == analyst {
			own += bytes
		}
	}
	return all, own
}

// OverQuota says of each analyst whether they store more than they may.
func (l *Ledger) OverQuota() map[string]bool {
	over := map[string]bool{}
	for analyst, bytes := range l.StoredBytes() {
		over[analyst] = bytes > QuotaOf(l.accounts[analyst])
	}
	return over
}
