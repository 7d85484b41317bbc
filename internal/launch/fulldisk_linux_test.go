package launch_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// smallDisk returns a folder on a disk of its own. That takes a private mount
// namespace, so it first runs the test again in one, and then returns "".
func smallDisk(t *testing.T, size string) string {
	const inside = "TIDEPOOL_TEST_OWN_MOUNTS"
	if os.Getenv(inside) == "" {
		if exec.CommandContext(t.Context(), "unshare", "-rm", "true").Run() != nil {
			t.Skip("this machine allows no mount namespaces")
		}
		again := exec.CommandContext(t.Context(), "unshare", "-rm", os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), inside+"=1", "TIDEPOOL_TEST_PROGRAMS="+filepath.Dir(pooltest.Program(t, "tidepool")))
		if output, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return ""
	}
	dir := t.TempDir()
	if err := syscall.Mount("none", dir, "tmpfs", 0, "size="+size); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	return dir
}

func fill(t *testing.T, path string) {
	filler := must(os.Create(path))
	defer filler.Close()
	for zeros := make([]byte, 4096); t.Context().Err() == nil; {
		if _, err := filler.Write(zeros); err != nil {
			return
		}
	}
}

func TestFullDisksAreNamedAndStillElectCancelAndDelete(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	dir := smallDisk(t, "1g")
	if dir == "" {
		return
	}
	pool, ctx := pooltest.Start(t, launch.Options{Dir: dir}), t.Context()
	pool.Analyst.ReceiptPath, pool.Operator.ReceiptPath = "", ""
	analyst, operator := pooltest.Client(t, pool.Analyst), pooltest.Client(t, pool.Operator)
	invite := must(fleet.Invite(ctx, pool.Operator))
	t.Cleanup(must(fleet.Start(ctx, fleet.Config{Profile: fleet.Profile{Agents: 4}, Invite: invite, Salt: invite.Secret})).Stop)
	endless := must(mapJob(1_000_000).Write(t.TempDir()))
	id := jobOf(t, dir, "submit", endless).ID
	pooltest.Eventually(t, "shards were accepted", func() bool { return must(analyst.Status(ctx, id)).Accepted > 0 })

	filler := filepath.Join(dir, "filler")
	fill(t, filler)
	pooltest.Eventually(t, "status and doctor named the cause", func() bool {
		job, _ := analyst.Status(ctx, id)
		diagnosis, _ := operator.Diagnose(ctx)
		return strings.Contains(job.Waiting, "disks are full") && strings.Contains(string(must(json.Marshal(diagnosis))), "disk is full")
	})
	if refused := pooltest.Run(t, filepath.Join(dir, launch.AnalystFile), "submit", endless); refused.Code == 0 || !strings.Contains(refused.Stderr, "full") {
		t.Errorf("a submission gave %+v", refused)
	}

	fill(t, filler+"2")
	for _, c := range must(operator.Pool(ctx)).Coordinators {
		if c.Role == "leader" {
			_ = syscall.Kill(pool.Nodes[slices.IndexFunc(pool.Nodes, func(n launch.Node) bool { return n.Name == c.Name })].PID, syscall.SIGKILL)
		}
	}
	pooltest.Eventually(t, "a new leader cancelled the job", func() bool {
		job, _ := analyst.Cancel(ctx, id)
		return job.State == client.Cancelled
	})
	if err := analyst.Delete(ctx, id); err != nil {
		t.Fatal(err)
	}

	os.Remove(filler)
	pooltest.Eventually(t, "a job was taken again", func() bool {
		return pooltest.Run(t, filepath.Join(dir, launch.AnalystFile), "submit", must(mapJob(3).Write(t.TempDir())), "--wait").Code == 0
	})
}
