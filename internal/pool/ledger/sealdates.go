package ledger

import (
	"regexp"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

var dateAndKeyOfSeal = regexp.MustCompile(`(?s)\nsealed-at: ([^\n]+)\n.*?\npool-key: ([0-9a-f]+)\n`)

// keepDateOfSeal is for one that is about to be deleted. Its exports live on, so its key's period must still cover it.
func (c *clerk) keepDateOfSeal(seal []byte) {
	found := dateAndKeyOfSeal.FindSubmatch(seal)
	if found == nil || c.RulesVersion() < 6 {
		return
	}
	date, _ := time.Parse(time.RFC3339, string(found[1])) // a witness has checked it
	for _, dates := range c.pool.DeletedSeals {
		if dates.Key == string(found[2]) {
			dates.First, dates.Last = min(dates.First, date.Unix()), max(dates.Last, date.Unix())
			return
		}
	}
	c.pool.DeletedSeals = append(c.pool.DeletedSeals, &schema.SealDates{Key: string(found[2]), First: date.Unix(), Last: date.Unix()})
}
