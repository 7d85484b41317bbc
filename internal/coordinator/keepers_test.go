package coordinator

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/keeper"
)

func TestAJobWaitsAndSaysWhyWhileNoTwoRunsAgree(t *testing.T) {
	r := newRig(t, 4, 1)
	var health *Health
	r.core.config.OnHealth = func(h *Health) { health = h }
	r.spoil = func(task *keeper.Task, outcomes []keeper.Outcome) {
		if task.WordOnly {
			outcomes[0].Word[0] ^= 1
		}
	}
	r.join(1, 2, 3)
	if r.work(1, 1, 2, 3); !r.job().Running() || !health.Disagreement || !strings.Contains(health.Hindrances[testJob], "agree") {
		t.Fatalf("the job is %v, and the health %+v", r.job().State(), health)
	}
	r.spoil = nil
	if r.work(1, 1, 2, 3); !r.job().Sealed() {
		t.Fatalf("the job is %v", r.job().State())
	}
}
