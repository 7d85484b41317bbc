package ledger

import (
	"bytes"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func fieldOfSeal(seal []byte, name string) string {
	_, rest, _ := bytes.Cut(seal, []byte("\n"+name+": "))
	value, _, _ := bytes.Cut(rest, []byte("\n"))
	return string(value)
}

// keepDateOfSeal is for one that is about to be deleted. Its exports live on, so its key's period must still cover it.
func (c *clerk) keepDateOfSeal(seal []byte) {
	key, date := fieldOfSeal(seal, "pool-key"), fieldOfSeal(seal, "sealed-at")
	if key == "" || c.RulesVersion() < 6 {
		return
	}
	for _, dates := range c.pool.DeletedSeals {
		if dates.Key == key {
			dates.First, dates.Last = min(dates.First, date), max(dates.Last, date)
			return
		}
	}
	c.pool.DeletedSeals = append(c.pool.DeletedSeals, &schema.SealDates{Key: key, First: date, Last: date})
}
