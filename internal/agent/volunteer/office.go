package volunteer

import (
	"fmt"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/terms"
)

// officeTerms come with each Welcome. They are saved beside the machine's key, so they
// hold before the next Welcome, and nobody can edit them who could not also take the machine out of the pool.
type officeTerms struct {
	terms.Terms
	// encoded is empty if the machine has no office.
	encoded string
	// err says that this agent cannot keep them, and so must rest.
	err error
}

func readOfficeTerms(encoded string) officeTerms {
	office := officeTerms{encoded: encoded}
	if err := office.Merge(encoded); err != nil {
		office.Terms, office.err = terms.Terms{}, fmt.Errorf("its office's terms need a newer agent (%w)", err)
	}
	return office
}

// describe is empty if they set no limit.
func (o officeTerms) describe(now time.Time) string { return strings.Join(o.Phrases(now), ", ") }

// stricter returns the lower of two caps, of which zero is none.
func stricter[T int | uint64](a, b T) T {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// followOffice is for the terms in a Welcome.
func (d *daemon) followOffice(encoded string) {
	if encoded == d.governor.office.encoded {
		return
	}
	d.governor.office, d.membership.OfficeTerms = readOfficeTerms(encoded), encoded
	d.sensedAt = time.Time{} // so that the review saves them, and reads any sensor that they need
	d.review()
}
