//go:build unix

package launch_test

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/mutant"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

const addsWrongly, trustsTooSoon, misremembers, miscounts = "adds-wrongly", "trusts-too-soon", "misremembers", "miscounts"

var plantedBugs = mutant.Bugs{
	// It flips a bit of every value that it adds up, after it has checked the hash.
	addsWrongly: {{
		File:  "internal/keeper/keeper.go",
		Sound: "err := addWithinLimit(folder, piece, value)", Broken: "err := addWithinLimit(folder, piece, append([]byte{value[0] ^ 2}, value[1:]...))",
	}},
	misremembers: {{
		File:  "internal/pool/ledger/ending.go",
		Sound: "j.record.Result = finish.Result.CloneVT()", Broken: "j.record.Result = finish.Result.CloneVT()\nj.record.Result.Hash[0] ^= 1",
	}},
	miscounts: {{
		File:  "internal/pool/ledger/ending.go",
		Sound: "j.record.Result = finish.Result.CloneVT()", Broken: "j.record.Result = finish.Result.CloneVT()\nj.record.Accepted ^= 64",
	}},
	trustsTooSoon: {{
		File:  "internal/pool/ledger/trust.go",
		Sound: "w.CurrentStreak() >= book.StreakNeeded(w)", Broken: "w.CurrentStreak() >= book.StreakNeeded(w) || w.CurrentStreak() == 0",
	}},
}

func TestACoordinatorThatAddsWronglyIsOverruledAndNamed(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it builds the product with a fault")
	}
	t.Parallel()
	p := startRolling(t, pooltest.Program(t, "tidepool"))
	p.restart("c1", pooltest.Planted(t, plantedBugs, addsWrongly))
	p.awaitCoordinators()
	for _, leader := range []string{"c2", "c1"} {
		p.makeLeader(leader)
		p.finish(p.submit(kernels.Job{Shards: 100, Sums: kernels.MainRun, Top: true}))
		p.finish(p.submit(mapJob(40)))
	}
	if found := p.finding("arithmetic").Message; !strings.Contains(found, "c1 was overruled") || strings.Count(found, "overruled") > 1 {
		t.Errorf("doctor says %q", found)
	}
}

func TestALeaderShowsNoResultHashThatItMisremembers(t *testing.T) { checkFaultyLeader(t, misremembers) }

func TestALeaderShowsNoProgressThatItMiscounts(t *testing.T) { checkFaultyLeader(t, miscounts) }

func checkFaultyLeader(t *testing.T, bug string) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it builds the product with a fault")
	}
	t.Parallel()
	p := startRolling(t, pooltest.Program(t, "tidepool"))
	p.restart("c1", pooltest.Planted(t, plantedBugs, bug))
	p.awaitCoordinators()
	p.makeLeader("c1")
	w := p.submit(kernels.Job{Shards: 4})
	want := jobOf(t, p.dir, "run", w.file).ResultHash
	pooltest.Eventually(t, "the job was shown as sealed", func() bool {
		job, err := p.analyst.Wait(t.Context(), w.id, nil)
		if err == nil && (job.ResultHash != want || job.Accepted != 4) {
			t.Fatalf("got %v of %d shards, want %v of 4", job.ResultHash, job.Accepted, want)
		}
		return err == nil
	})
	p.awaitFinding("state", "the state of c1 differed")
}
