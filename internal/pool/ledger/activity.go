package ledger

import (
	"cmp"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// The leader logs a sample of the pool's activity each minute, so the record outlives it. The samples go round a ring of
// keys by their count, and not by their dates. So a wrong clock can neither fill the store nor erase the record.

const (
	// ActivityRules is the version from which the log may have samples, and notes of backups.
	ActivityRules = 7
	// activitySlots holds a day of samples, and the closer ones that 150 new leaders take.
	activitySlots = 2048
	daySeconds    = 24 * 3600
	// dateSlack is how far a later date may be behind an earlier one without any clock being wrong.
	dateSlack = 120
)

func (l *Ledger) noteActivity(sample *schema.Activity) {
	dated := sample.CloneVT()
	dated.Time = l.time
	l.store.Set(numberKey(activityKind, l.pool.ActivitySamples%activitySlots), marshal(dated))
	l.pool.ActivitySamples++
	l.ageInvitations(int64(sample.ElapsedMs+500) / 1000)
}

// ageInvitations lets time pass for those that were made while the clocks were ahead, so that each lasts about as long as it was
// meant to. To date them anew would be simpler, but it may be today's date that is wrong, and all invitations would then be lost.
func (l *Ledger) ageInvitations(seconds int64) {
	for _, invitation := range l.Invitations() {
		if invitation.Created <= l.time+dateSlack || invitation.Expires <= invitation.Created || CheckInvitation(invitation, l.time) != nil {
			continue
		}
		if invitation.Expires -= seconds; invitation.Expires <= invitation.Created {
			invitation.Expires = l.time
		}
		l.save(nameKey(invitationKind, invitation.Hash), invitation)
	}
}

// ActivityIn returns a store's samples of the day before a date in Unix seconds, oldest first.
func ActivityIn(store Reader, date int64) (day []*schema.Activity, err error) {
	err = store.Scan([]byte{activityKind}, func(_, value []byte) error {
		sample := &schema.Activity{}
		err := sample.UnmarshalVT(value)
		if date-daySeconds < sample.Time && sample.Time <= date+dateSlack {
			day = append(day, sample)
		}
		return err
	})
	slices.SortStableFunc(day, func(a, b *schema.Activity) int { return cmp.Compare(a.Time, b.Time) })
	return day, err
}
