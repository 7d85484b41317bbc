package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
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
		if j.isScreened() {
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

// passingBytes bounds the second copies that results have in the log, and in the store until that is compacted.
const passingBytes = 256 << 20

// KeptFree returns how much of the disks is kept for so many booked bytes.
func KeptFree(booked uint64) uint64 { return booked + min(booked, passingBytes) }

// ResultBytes returns the room that is booked for an open job's result.
func (j *Job) ResultBytes() uint64 { return j.resultBytes }

func (book *jobBook) rebook(j *Job, concatBytes float64) error {
	if !j.Running() {
		return ErrStale
	}
	j.record.Order.ConcatBytes, j.resultBytes = concatBytes, reduce.RoomFor(j.contract, concatBytes)
	book.saveJob(j)
	return nil
}

// OverQuota says of each analyst whether they store more than they may.
func (l *Ledger) OverQuota() map[string]bool {
	over := map[string]bool{}
	for analyst, bytes := range l.StoredBytes() {
		over[analyst] = bytes > QuotaOf(l.accounts[analyst])
	}
	return over
}
