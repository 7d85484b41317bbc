package pool

import (
	"fmt"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// [TestLives] checks that progress never falls.
func TestAStudyDoesNotClaimMostOfItsWorkBeforeItsShardsAreDone(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study, Shards: 1000})
	for round := range 8 {
		r.mustComplete(r.add(fmt.Sprint("flows-", round), "a", 2), "")
	}
	small := r.ledger.Set(r.set).Done()
	years := r.add("years", "b", 1000)
	r.compute(years, 900, "right", "ann", "bob", "cy")
	late := r.ledger.Set(r.set).Done()
	r.does(r.cancel(r.set))
	if cancelled := r.ledger.Set(r.set).Done(); small > 0.5 || late < 0.85 || cancelled != late {
		t.Errorf("it read %v after 16 shards of 1,016, %v after 916, and %v once it was cancelled", small, late, cancelled)
	}
}

func TestASweepThatIsExtendedJobByJobShowsWhatIsLeft(t *testing.T) {
	r, first, second := sealedSweep(t)
	r.add("1", "a", 16, extending(first))
	r.add("2", "b", 16, extending(second))
	if done := r.ledger.Set(r.set).Done(); done != 0.25 {
		t.Errorf("with a quarter of each variant, it reads %v", done)
	}
}
