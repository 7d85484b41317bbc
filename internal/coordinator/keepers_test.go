package coordinator

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/replica"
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

// A laggingRig is led by c1, and c2 logs each entry a second late.
type laggingRig struct{ *rig }

func (r laggingRig) Status() replica.Status {
	const perSecond = 1000
	committed := uint64(2*perSecond + r.now.Milliseconds())
	member := func(name string, logged uint64) replica.Member {
		return replica.Member{Name: name, Voter: true, Reachable: true, Logged: logged}
	}
	return replica.Status{Name: "c1", Term: r.term, Committed: committed, Members: []replica.Member{
		member("c1", committed), member("c2", committed-perSecond), member("c3", committed-1),
	}}
}

func TestNoTaskWaitsForAFollowerThatLags(t *testing.T) {
	r := laggingRig{newRig(t, 4, 1)}
	r.core.log = r
	for range 3 {
		r.now += roomInterval
		r.core.reign.reviewKeepers()
	}
	asked := map[string]bool{}
	for range 6 {
		panel := r.core.reign.panel(r.job(), &keeper.Task{Product: keeper.Page, Applied: 1})
		if pair := panel.Pick(keeper.Page, 0); slices.Contains(pair, "c2") || len(panel.Names) < 3 {
			t.Fatalf("%v were asked, of %v", pair, panel.Names)
		}
		if spared := r.core.reign.coordinatorToSpare(keeper.Subtree); spared != "c2" {
			t.Fatalf("a put does without %s", spared)
		}
		asked[r.core.reign.panel(r.job(), &keeper.Task{Product: keeper.Intake}).Names[0]] = true
	}
	if !asked["c2"] {
		t.Error("its cores are not used for tasks that need no log")
	}
}
