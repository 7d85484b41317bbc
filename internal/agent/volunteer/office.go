package volunteer

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/terms"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// sentTerms come with each Welcome. They are saved beside the machine's key, so they
// hold before the next Welcome, and nobody can edit them who could not also take the machine out of the pool.
type sentTerms struct {
	// OfficeTerms are those of the last Welcome, and empty if the machine has no office.
	OfficeTerms string `json:"office_terms,omitempty"`
	// ForgottenTerms are those that it had before a restore took the pool back. Only the office's own word ends them.
	ForgottenTerms string `json:"forgotten_terms,omitempty"`
}

// after returns what holds after a Welcome. The former owner is empty if it is not known.
func (s sentTerms) after(welcome *wire.Welcome, formerOwner string) sentTerms {
	next := sentTerms{OfficeTerms: welcome.OfficeTerms}
	hasSameOwner := formerOwner == "" || formerOwner == welcome.Owner
	if had := cmp.Or(s.ForgottenTerms, s.OfficeTerms); hasSameOwner && !welcome.OfficeTermsLatest && had != next.OfficeTerms {
		next.ForgottenTerms = had
	}
	return next
}

type officeTerms struct {
	sent sentTerms
	// Terms have the stricter caps of the two. Hours and pauses are not merged, so that the agent can say which stop it.
	terms.Terms
	forgotten terms.Terms
	// err says that this agent cannot keep them, and so must rest.
	err error
}

func readOfficeTerms(sent sentTerms) officeTerms {
	o := officeTerms{sent: sent}
	if err := cmp.Or(o.Merge(sent.OfficeTerms), o.forgotten.Merge(sent.ForgottenTerms)); err != nil {
		return officeTerms{sent: sent, err: fmt.Errorf("its office's terms need a newer agent (%w)", err)}
	}
	had := o.forgotten
	o.Cores, o.IdleMinutes = stricter(o.Cores, had.Cores), max(o.IdleMinutes, had.IdleMinutes)
	o.Memory.Bytes, o.Disk.Bytes = stricter(o.Memory.Bytes, had.Memory.Bytes), stricter(o.Disk.Bytes, had.Disk.Bytes)
	o.Traffic.Bytes, o.Rate.Bytes = stricter(o.Traffic.Bytes, had.Traffic.Bytes), stricter(o.Rate.Bytes, had.Rate.Bytes)
	return o
}

// describe is empty if they set no limit.
func (o officeTerms) describe(now time.Time) string {
	phrases := o.Phrases(now)
	if had := o.forgotten.Phrases(now); len(had) > 0 {
		if len(phrases) == 0 {
			phrases = []string{"freely"}
		}
		phrases = append(phrases, "and by those from before a restore it works "+strings.Join(had, ", "))
	}
	return strings.Join(phrases, ", ")
}

// stricter returns the lower of two caps, of which zero is none.
func stricter[T int | uint64](a, b T) T {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

func (d *daemon) followOffice(welcome *wire.Welcome, formerOwner string) {
	sent := d.governor.office.sent.after(welcome, formerOwner)
	if sent == d.governor.office.sent {
		return
	}
	d.governor.office, d.membership.sentTerms = readOfficeTerms(sent), sent
	d.sensedAt = time.Time{} // so that the review saves them, and reads any sensor that they need
	d.review()
}
