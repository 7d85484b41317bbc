//go:build unix

package launch_test

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// The programs are kept for the other tests. .ci/run starts with this one, so that no compiler starves a pool later.
func TestTheOtherProgramsBuild(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it builds earlier releases")
	}
	t.Parallel()
	starts := func(t *testing.T, program string) {
		if text, err := exec.CommandContext(t.Context(), program, "--version").CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, text)
		}
	}
	for _, release := range slices.Concat(pooltest.RecentReleases, pooltest.EarlierReleases) {
		t.Run(release.Name, func(t *testing.T) {
			t.Parallel()
			starts(t, pooltest.Released(t, release))
		})
	}
	t.Run("planted bugs", func(t *testing.T) {
		t.Parallel()
		starts(t, pooltest.Planted(t, plantedBugs, addsWrongly))
	})
}
