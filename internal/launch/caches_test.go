//go:build unix

package launch_test

import (
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// rolesCaching returns those of gateway and agent in whose folders some name has the input's hash.
func rolesCaching(pool *launch.Pool, input []byte) map[string]bool {
	roles, hash := map[string]bool{}, contract.HashOf(input).String()
	for _, n := range pool.Nodes {
		_ = filepath.WalkDir(n.Data, func(path string, _ fs.DirEntry, _ error) error {
			if n.Role != "coordinator" && strings.Contains(path, hash) {
				roles[n.Role] = true
			}
			return nil
		})
	}
	return roles
}

func TestCachesDropADeletedJobsInputAndNoOther(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	pool := pooltest.Start(t, launch.Options{Coordinators: 1, Agents: 3})
	seal := func(input []byte) string {
		return jobOf(t, pool.Dir, "submit", must(kernels.Job{Shards: 2, Input: input}.Write(t.TempDir())), "--wait").ID
	}
	claims, terrain := []byte("claims"), []byte("terrain")
	seal(terrain)
	id := seal(claims)
	if roles := rolesCaching(pool, claims); len(roles) != 2 {
		t.Fatalf("only these have the input: %v", roles)
	}
	if err := pooltest.Client(t, pool.Analyst).Delete(t.Context(), id); err != nil {
		t.Fatal(err)
	}
	pooltest.Eventually(t, "the caches dropped it", func() bool { return len(rolesCaching(pool, claims)) == 0 })
	if roles := rolesCaching(pool, terrain); len(roles) != 2 {
		t.Errorf("only these kept the other job's input: %v", roles)
	}
	seal(claims)
}
