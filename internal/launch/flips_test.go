//go:build unix

package launch_test

import (
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
)

// addsWrongly builds a program that flips a bit of every value that it adds up.
func addsWrongly(t *testing.T) (program string) {
	const flipAfterTheHashCheck = "value = bytes.Clone(value)\nvalue[0] ^= 2\nreturn folder.AddEncoded(piece.Span, value)\n})\nif err != nil {\nreturn err"
	return pooltest.Planted(t, "internal/keeper/keeper.go", `return folder.AddEncoded\(piece.Span, value\)\s+}\)\s+if err != nil {\s+return err`, flipAfterTheHashCheck)
}

func TestACoordinatorThatAddsWronglyIsOverruledAndNamed(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the product with a fault")
	}
	t.Parallel()
	p := startRolling(t, pooltest.Program(t, "tidepool"))
	p.restart("c1", addsWrongly(t))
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
