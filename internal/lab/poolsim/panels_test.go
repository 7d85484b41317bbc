package poolsim

import "testing"

func TestPoolWithPanelsKeepsItsPromises(t *testing.T) {
	summary := Sweep(t.Context(), 1, max(*seeds/5, 1), Options{Panels: true}, func(uint64) {})
	for _, violation := range summary.Violations {
		t.Error(violation)
	}
	if summary.Counts["seat on a panel"] == 0 {
		t.Error("no job had a panel")
	}
}
