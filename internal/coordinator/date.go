package coordinator

import (
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/replica"
)

// ClockTolerance is how far two clocks may be apart and still agree.
const ClockTolerance = time.Minute

// Date returns the pool's date, which goes into seals and the log. One wrong clock, even the leader's, does not move it.
// Any goroutine may call it. See journal/the-pools-date.md.
func (c *Core) Date() time.Time {
	var others []replica.ClockReading
	if noted := c.otherClocks.Load(); noted != nil {
		others = *noted
	}
	return agreedDate(c.config.Date(), others, time.Unix(c.loggedDate.Load(), 0))
}

// Date is [Core.Date].
func (c *Coordinator) Date() time.Time { return c.core.Date() }

// noteClocks keeps the voters that are down too, since what their clocks last said still tells the time.
func (c *Core) noteClocks(status replica.Status) {
	var others []replica.ClockReading
	for _, m := range status.Members {
		if m.Voter && m.Name != status.Name && !m.Clock.Said.IsZero() {
			others = append(others, m.Clock)
		}
	}
	c.otherClocks.Store(&others)
}

// agreedDate returns the median of the clocks, or the own one if that agrees with it.
//
// An even number of clocks has two medians, as when one of three coordinators has not been heard since this one started.
// Both agree that the earlier has passed, so that counts, unless the log shows it to be long gone.
func agreedDate(own time.Time, others []replica.ClockReading, lastLogged time.Time) time.Time {
	dates := append(make([]time.Time, 0, 8), own.Round(0))
	for _, other := range others {
		dates = append(dates, other.At(own))
	}
	slices.SortFunc(dates, time.Time.Compare)
	median := dates[(len(dates)-1)/2]
	if lastLogged.Sub(median) > ClockTolerance {
		median = dates[len(dates)/2]
	}
	if median.Sub(own).Abs() <= ClockTolerance {
		return own
	}
	return median
}
