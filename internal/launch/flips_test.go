//go:build unix

package launch_test

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/mutant"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
)

const addsWrongly, trustsTooSoon = "adds-wrongly", "trusts-too-soon"

var plantedBugs = mutant.Bugs{
	// It flips a bit of every value that it adds up, after it has checked the hash.
	addsWrongly: {{
		File:  "internal/keeper/keeper.go",
		Sound: "}\n\t\treturn addWithinLimit(folder, piece, value)", Broken: "}\nreturn addWithinLimit(folder, piece, append([]byte{value[0] ^ 2}, value[1:]...))",
	}},
	trustsTooSoon: {{
		File:  "internal/pool/ledger/trust.go",
		Sound: "w.CurrentStreak() >= book.StreakNeeded(w)", Broken: "w.CurrentStreak() >= book.StreakNeeded(w) || w.CurrentStreak() == 0",
	}},
}

func TestACoordinatorThatAddsWronglyIsOverruledAndNamed(t *testing.T) {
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
