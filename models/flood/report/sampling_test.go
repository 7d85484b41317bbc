package report

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood"
)

func TestAPrecisionNamesWhatItHasNotReached(t *testing.T) {
	facts := describePrecision(&flood.Results{Currency: "USD", Precision: &flood.Precision{Share: 0.02, Figures: []flood.PreciseFigure{
		{Name: "the average", Value: 100, Margin: 1, Reached: true}, {Name: "a saving", Value: -10, Margin: 2.5}, {Name: "nothing", Margin: 3},
	}}})
	if len(facts) != 2 || !strings.HasSuffix(facts[0].Text, "for the average.") || !strings.Contains(facts[1].Text, "not reached for a saving, which is within 25%; nor for nothing, which is 0 to within $3.") {
		t.Errorf("%+v", facts)
	}
}
