package pool

import (
	"bytes"
	"os"
	"os/exec"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/mutant"
)

// The bound on plotters' risk rests on the draw and on the count of its looks. A fault in
// either changes no honest job's result, so each is planted here to show that some test fails.
func TestPlantedFaultsInTheDrawAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the rules once for each fault")
	}
	const simulator, looks = "../lab/fleetsim", "TestPlottersConfirmNoMoreThanTheirShareOfLooks"
	for _, c := range []struct{ fault, file, sound, broken, in, test string }{
		{"the urn counts no looks", "draw/draw.go", "l.agents+1, l.total+u.Price", "l.agents+1, u.Price", "./draw", "TestEveryAgentShownIsALook"},
		{
			"the urn favours the first agents", "draw/draw.go", "u.Random.IntN(len(u.Agents))", "u.Random.IntN(1+u.Random.IntN(len(u.Agents)))",
			"./draw", "TestChancesFollowWeightsUpToAFullOne",
		},
		{"a claimed class is free", "draw/odds.go", "weight -= o.pairs[pair].classWeights[firstClass]", "weight -= 0", "./draw", "TestPlottersGainNoMoreThanTheirLooksCost"},
		{"a large owner is drawn in full", "draw/odds.go", "= limit / weight", "= 1", "./draw", "TestALargeOwnerIsDrawnLess"},
		{"the dispatcher counts no looks", "dispatch/safety.go", "case t.firstIndex == 0:\n\t\treturn nil, 0", "case true:\n\t\treturn nil, 0", simulator, looks},
		{"votes carry no looks", "dispatch/answer.go", "v.Spent = uint32(d.looksFor(v, l))", "v.Spent = 0 * uint32(d.looksFor(v, l))", simulator, looks},
		{"the count takes any look", "quorum/quorum.go", "v.Spent <= first.Budget", "first.Budget > 0", "./quorum", "TestWhatTheLeadingAnswerLacks"},
		{"a lost gamble costs one look", "ledger/chances.go", "j.spentOn(honest))", "min(1, j.spentOn(honest)))", ".", "TestTranscripts"},
	} {
		t.Run(c.fault, func(t *testing.T) {
			t.Parallel()
			overlay := mutant.Overlay(t, ".", mutant.Edit{File: c.file, Sound: c.sound, Broken: c.broken})
			test := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-count=1", "-overlay", overlay, "-run", "^"+c.test+"$", c.in)
			test.Env = append(os.Environ(), "GOMAXPROCS=2")
			if output, _ := test.CombinedOutput(); !bytes.Contains(output, []byte("--- FAIL: "+c.test)) {
				t.Errorf("not caught:\n%s", output)
			}
		})
	}
}
