package ledger

import (
	"cmp"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// DefaultQuotaBytes holds two of the largest inputs, and some thousands of the largest results.
const DefaultQuotaBytes = 256 << 30

// QuotaOf returns the most that an account may store.
func QuotaOf(account *schema.Account) uint64 {
	return cmp.Or(account.GetQuotaBytes(), DefaultQuotaBytes)
}

// StoredBy returns the size of an analyst's files, results and running jobs' values.
func (l *Ledger) StoredBy(analyst string) uint64 {
	return l.HeldBytes(analyst) + l.ValueBytesByAnalyst()[analyst]
}

// ValueBytesByAnalyst returns the size of each analyst's results and running jobs' values.
func (book *jobBook) ValueBytesByAnalyst() map[string]uint64 {
	bytes := map[string]uint64{}
	for _, j := range book.jobs {
		bytes[j.record.Order.Analyst] += j.StoredBytes()
	}
	return bytes
}

// OverQuota says of each analyst who has an open job whether they store more than they may.
func (l *Ledger) OverQuota() map[string]bool {
	over, values := map[string]bool{}, l.ValueBytesByAnalyst()
	for _, j := range l.open {
		analyst := j.record.Order.Analyst
		if _, known := over[analyst]; !known {
			over[analyst] = l.HeldBytes(analyst)+values[analyst] > QuotaOf(l.accounts[analyst])
		}
	}
	return over
}
