package ledger

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

const (
	today = 1_800_000_000
	year  = 365 * daySeconds
)

// passMinutes logs a sample each minute from a date on, and returns the date of the last.
func (r *packRig) passMinutes(date int64, minutes int) int64 {
	for range minutes {
		date += 60
		r.must("", &schema.Command{Time: date, Op: &schema.Command_NoteActivity{NoteActivity: &schema.Activity{ElapsedMs: 60_000}}})
	}
	return date
}

func TestTheRecordHasTheLastDayWhateverTheClocksSaidMeanwhile(t *testing.T) {
	r := newPackRig(t)
	now := r.passMinutes(today, 3000)
	r.passMinutes(now+year, 10)
	r.passMinutes(now-year, 10)
	now = r.passMinutes(now+20*60, 5)
	day, err := ActivityIn(r.records, now)
	if err != nil || len(day) != 24*60-20 || day[0].Time != now-daySeconds+60 || day[len(day)-1].Time != now {
		t.Errorf("the day has %d samples: %v", len(day), err)
	}
	stored := 0
	if _ = r.records.Scan([]byte{activityKind}, func(_, _ []byte) error { stored++; return nil }); stored != activitySlots {
		t.Errorf("the store has %d samples", stored)
	}
}

func TestAnInvitationLastsAsLongAsItWasMeantToThoughTheClocksWereWrong(t *testing.T) {
	const minutes = 60
	for name, c := range map[string]struct{ madeAhead, laterBehind int64 }{
		"right": {}, "made a year ahead": {madeAhead: year}, "made a little ahead": {madeAhead: 600}, "then a year behind": {laterBehind: year},
	} {
		r, hash := newPackRig(t), make([]byte, 32)
		made := today + c.madeAhead
		r.must("", &schema.Command{Time: made, Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: hash, Owner: "o", MaxUses: 1, Expires: made + 60*minutes}}})
		r.passMinutes(today-c.laterBehind, 2)
		now := r.passMinutes(today+2*60, minutes-6)
		if err := CheckInvitation(r.invitation(hash), now); err != nil {
			t.Errorf("%s: before its time, %v", name, err)
		}
		if now = r.passMinutes(now, 8); CheckInvitation(r.invitation(hash), now) == nil {
			t.Errorf("%s: it outlasts its time", name)
		}
	}
}
