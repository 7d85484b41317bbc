//go:build unix

package launch_test

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// wantFilesOfALocalRun asks again while the pool says that it is making lost files again.
func wantFilesOfALocalRun(t *testing.T, dir, id, jobFile string) {
	t.Helper()
	fetched, local := t.TempDir(), t.TempDir()
	pooltest.Eventually(t, "the files came", func() bool {
		result := pooltest.Run(t, filepath.Join(dir, launch.AnalystFile), "outputs", id, "--files", fetched)
		if result.Code != 0 && !strings.Contains(result.Stderr, "has lost") {
			t.Fatal(result.Stderr)
		}
		return result.Code == 0
	})
	jobOf(t, dir, "run", jobFile, "--files", local)
	entries := must(os.ReadDir(filepath.Join(local, kernels.FileOutput)))
	for _, entry := range entries {
		name := filepath.Join(kernels.FileOutput, entry.Name())
		if !bytes.Equal(must(os.ReadFile(filepath.Join(fetched, name))), must(os.ReadFile(filepath.Join(local, name)))) {
			t.Fatalf("%s differs from that of a local run", name)
		}
	}
}

func TestKeptFilesOutliveTheLeaderDamageLossAndThePool(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	pool, jobFile := pooltest.Start(t, launch.Options{Agents: 3}), must(kernels.Job{Shards: 80, FileBytes: 400_000}.Write(t.TempDir()))
	analyst, nodes := pooltest.Client(t, pool.Analyst), coordinatorsOf(pool)
	leader := slices.IndexFunc(must(pooltest.Client(t, pool.Operator).Pool(t.Context())).Coordinators, isLeading)
	id := jobOf(t, pool.Dir, "submit", jobFile).ID
	pooltest.Eventually(t, "some were accepted", func() bool { return must(analyst.Status(t.Context(), id)).Accepted > 0 })
	_ = syscall.Kill(nodes[leader].PID, syscall.SIGKILL)
	wantSealedAndReplayed(t, pool.Dir, id)
	wantFilesOfALocalRun(t, pool.Dir, id, jobFile)

	restarted, stayed := pooltest.Restart(t, nodes[leader]), nodes[(leader+1)%len(nodes)]
	size := func(path string) int64 {
		if info, err := os.Stat(path); err == nil {
			return info.Size()
		}
		return 0
	}
	largest := filepath.Base(slices.MaxFunc(objectsOn(stayed), func(a, b string) int { return cmp.Compare(size(a), size(b)) }))
	copyOn := func(n launch.Node) string { return filepath.Join(n.Data, objects.FolderName, largest) }
	pooltest.Eventually(t, "it caught up", func() bool { return size(copyOn(nodes[leader])) > 0 && votes(t, nodes[leader]) })
	for _, n := range slices.Delete(slices.Clone(nodes), leader, leader+1) {
		if err := os.WriteFile(copyOn(n), make([]byte, size(copyOn(n))), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	wantFilesOfALocalRun(t, pool.Dir, id, jobFile)

	for _, n := range nodes {
		os.Remove(copyOn(n))
	}
	wantFilesOfALocalRun(t, pool.Dir, id, jobFile)
	loseAndRestore(t, pool, id, restarted)
	wantFilesOfALocalRun(t, pool.Dir, id, jobFile)
}

func isLeading(c client.Coordinator) bool { return c.Role == "leader" }
