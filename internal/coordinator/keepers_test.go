package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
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

func TestSlowKeepersAreGivenOnlySoManyChoresOfAllJobsAndEveryJobGetsItsTurn(t *testing.T) {
	const jobs = 3 * mostChores
	r := newRig(t, 1, 1)
	var health *Health
	r.core.config.OnHealth = func(h *Health) { health = h }
	for id := range uint64(jobs - 1) {
		order := r.job().Order().CloneVT()
		order.Id = testJob + 1 + id
		r.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	}
	r.join(1, 2, 3)
	var stuck []*Chore
	for r.now < 30*time.Second {
		for session := range uint64(3) {
			for _, lease := range r.inbox(session + 1).Leases {
				r.reply(session+1, r.answer(lease, 1))
			}
		}
		r.now += TickInterval
		r.core.Tick()
		stuck = append(stuck, r.core.Chores()...)
		r.commit()
	}
	if len(stuck) != mostForSealing || !health.SealingBehind {
		t.Fatalf("%d chores are under way, and the health is %+v", len(stuck), health)
	}
	for _, chore := range stuck {
		chore.Run(r.ask)
		r.core.FinishChore(chore)
	}
	for end := r.now + time.Second; r.now < end; {
		r.tick()
	}
	for id := range uint64(jobs) {
		if j := r.core.Ledger().Job(testJob + id); !j.Sealed() {
			t.Fatalf("job %d is %v", j.ID(), j.State())
		}
	}
}
