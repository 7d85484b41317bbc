//go:build unix

package launch_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/lab/seaweed"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// mapJob has enough shards for some to be merged.
func mapJob(shards uint64) kernels.Job {
	return kernels.Job{Shards: shards, Sums: kernels.Map, Wet: kernels.MapWet / 10}
}

func coordinatorsOf(pool *launch.Pool) []launch.Node {
	return slices.DeleteFunc(slices.Clone(pool.Nodes), func(n launch.Node) bool { return n.Role != launch.Coordinator })
}

func objectsOn(n launch.Node) []string {
	return must(filepath.Glob(filepath.Join(n.Data, objects.FolderName, "[0-9]*")))
}

func wantSealedAndReplayed(t *testing.T, dir, id string) {
	t.Helper()
	sealed, export := jobOf(t, dir, "wait", id), filepath.Join(t.TempDir(), "export.zip")
	jobOf(t, dir, "export", id, "-o", export)
	if replayed := jobOf(t, dir, "replay", export, "--record", export+".record"); sealed.State != client.Sealed || replayed.ResultHash != sealed.ResultHash {
		t.Fatalf("job %s is %s with hash %v, and replays to %v", id, sealed.State, sealed.ResultHash, replayed.ResultHash)
	}
}

// loseAndRestore restores a pool from a backup alone, and extends a job that it had sealed.
func loseAndRestore(t *testing.T, pool *launch.Pool, id string, restarted ...*os.Process) {
	t.Helper()
	backup := filepath.Join(t.TempDir(), "backup")
	if result := pooltest.Run(t, filepath.Join(pool.Dir, launch.OperatorFile), "backup", backup); result.Code != 0 {
		t.Fatal(result.Stderr)
	}
	pool.Stop()
	for _, process := range restarted {
		_ = process.Kill()
		pooltest.Eventually(t, "a coordinator ended", func() bool { return !alive(launch.Node{PID: process.Pid}) })
	}
	for _, n := range coordinatorsOf(pool) {
		os.RemoveAll(n.Data)
	}
	whole, config := must(os.ReadFile(backup)), filepath.Join(pool.Dir, launch.ConfigDir, "c2")
	if err := os.WriteFile(backup+".cut", whole[:2000], 0o600); err != nil || pooltest.Run(t, "", "restore", backup+".cut", "--config", config).Code == 0 {
		t.Fatalf("a backup that is cut short was restored: %v", err)
	}
	if result := pooltest.Run(t, "", "restore", backup, "--config", config); result.Code != 0 {
		t.Fatal(result.Stderr)
	}

	pool = pooltest.Start(t, launch.Options{Dir: pool.Dir, Agents: 3})
	longer := jobOf(t, pool.Dir, "job", "extend", id, "--shards", "90").ID
	for _, id := range []string{id, longer} {
		wantSealedAndReplayed(t, pool.Dir, id)
	}
}

func TestMapsOutliveEveryDiskInTurnAndThenThePool(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	pool := pooltest.Start(t, launch.Options{Agents: 3})
	id := jobOf(t, pool.Dir, "submit", must(mapJob(75).Write(t.TempDir())), "--wait").ID
	operator := pooltest.Client(t, pool.Operator)
	var restarted []*os.Process
	for _, n := range coordinatorsOf(pool) {
		_ = syscall.Kill(n.PID, syscall.SIGKILL)
		pooltest.Eventually(t, n.Name+" ended", func() bool { return !alive(n) })
		os.RemoveAll(n.Data)
		restarted = append(restarted, pooltest.Restart(t, n))
		pooltest.Eventually(t, n.Name+" voted again", func() bool { return len(objectsOn(n)) > 0 && votes(t, n) })
		// Its old disk counts until the change of members has ended, which takes one more entry.
		for range 2 {
			must(operator.SetHeartbeat(t.Context(), 10*time.Second))
		}
	}
	wantSealedAndReplayed(t, pool.Dir, id)
	if disk := must(operator.Pool(t.Context())).Coordinators[0].Disk; disk != nil && disk.ObjectBytes == 0 {
		t.Errorf("the first coordinator reports %+v", disk)
	}
	loseAndRestore(t, pool, id, restarted...)
}

func TestMapsInABucket(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	url := seaweed.ForTest(t)
	pool := pooltest.Start(t, launch.Options{})
	pool.Stop()
	settings := fmt.Sprintf("\n[coordinator.bucket]\nurl = %q\naccess_key = %q\nsecret_key = %q\n", url, seaweed.AccessKey, seaweed.SecretKey)
	for _, n := range coordinatorsOf(pool) {
		path := filepath.Join(pool.Dir, launch.ConfigDir, n.Name, node.ConfigFile)
		if err := os.WriteFile(path, append(must(os.ReadFile(path)), settings...), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	pool = pooltest.Start(t, launch.Options{Dir: pool.Dir, Agents: 3})
	id := jobOf(t, pool.Dir, "submit", must(mapJob(75).Write(t.TempDir())), "--wait").ID
	keepingFile := must(kernels.Job{Shards: 30, FileBytes: 100_000}.Write(t.TempDir()))
	keeping := jobOf(t, pool.Dir, "submit", keepingFile, "--wait").ID
	for _, n := range coordinatorsOf(pool) {
		if held := objectsOn(n); len(held) > 0 {
			t.Errorf("%s keeps %d objects on its own disk", n.Name, len(held))
		}
	}
	loseAndRestore(t, pool, id)
	wantFilesOfALocalRun(t, pool.Dir, keeping, keepingFile)
}

func votes(t *testing.T, n launch.Node) bool {
	response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+n.Monitor+node.ReadyPath, nil)))
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}
