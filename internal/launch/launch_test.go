//go:build unix

package launch_test

import (
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/loopback"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestMain(m *testing.M) { pooltest.Main(m) }

func alive(n launch.Node) bool { return syscall.Kill(n.PID, 0) == nil }

// up runs `tidepool up` as a script would, and returns its nodes and a function that stops it.
func up(t *testing.T, dir string, flags ...string) (nodes []launch.Node, stop func() error) {
	t.Helper()
	return upWith(t, pooltest.Program(t, "tidepool"), dir, flags...)
}

func upWith(t *testing.T, program, dir string, flags ...string) (nodes []launch.Node, stop func() error) {
	t.Helper()
	poolFile := filepath.Join(dir, launch.PoolFile)
	stale, _ := os.ReadFile(poolFile)
	command := exec.CommandContext(t.Context(), program, append([]string{"up", "--dir", dir}, flags...)...)
	command.Stderr, command.Cancel = t.Output(), func() error { return command.Process.Signal(syscall.SIGTERM) }
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	var pool launch.Pool
	pooltest.Eventually(t, "pool.json appeared", func() bool {
		text, err := os.ReadFile(poolFile)
		return err == nil && !slices.Equal(text, stale) && json.Unmarshal(text, &pool) == nil
	})
	return pool.Nodes, func() error { _ = command.Cancel(); return command.Wait() }
}

func jobOf(t *testing.T, dir string, args ...string) (job client.Job) {
	t.Helper()
	result := pooltest.Run(t, filepath.Join(dir, launch.AnalystFile), append(args, "--json")...)
	if result.Code != 0 || json.Unmarshal([]byte(result.Stdout), &job) != nil {
		t.Fatalf("tidepool %v: %+v", args, result)
	}
	return job
}

func TestAPoolSurvivesRestartsOfEachKindOfNodeAndResumes(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "a pool")
	jobFile, err := kernels.Job{Shards: 300, Sums: 8, Input: []byte("terrain")}.Write(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	nodes, stop := up(t, dir, "--agents", "3")
	var names []string
	for _, n := range nodes {
		names = append(names, n.Role+" "+n.Name)
		if _, err := pki.ParseInvite(n.Argv[len(n.Argv)-1]); err == nil {
			t.Errorf("every user can read the invitation of %s", n.Name)
		}
	}
	if got := strings.Join(names, ", "); got != "coordinator c1, coordinator c2, coordinator c3, gateway g1, agent a1, agent a2, agent a3" {
		t.Fatalf("the nodes are %s", got)
	}
	if second := pooltest.Run(t, "", "up", "--dir", dir); second.Code == 0 || !strings.Contains(second.Stderr, "running already") {
		t.Errorf("a second up in the same folder: %+v", second)
	}

	// Each loses its disk in mid-job, and starts again from its argv.
	submitted := jobOf(t, dir, "submit", jobFile)
	var restarted []*os.Process
	for _, n := range []launch.Node{nodes[0], nodes[3], nodes[4]} {
		_ = syscall.Kill(n.PID, syscall.SIGKILL)
		pooltest.Eventually(t, n.Name+" ended", func() bool { return !alive(n) })
		os.RemoveAll(n.Data)
		restarted = append(restarted, pooltest.Restart(t, n))
	}
	sealed, export := jobOf(t, dir, "wait", submitted.ID), filepath.Join(t.TempDir(), "job.tidepool")
	jobOf(t, dir, "export", submitted.ID, "-o", export)
	for _, args := range [][]string{{"replay", export}, {"run", jobFile}} {
		if again := jobOf(t, dir, args...); sealed.State != client.Sealed || again.ResultHash != sealed.ResultHash {
			t.Errorf("%s gives %v, and the pool %v", args[0], again.ResultHash, sealed.ResultHash)
		}
	}

	_ = syscall.Kill(nodes[1].PID, syscall.SIGSTOP)
	// The ids of those that were killed may belong to other processes by now.
	if err := stop(); err != nil || slices.ContainsFunc(slices.Concat(nodes[1:3], nodes[5:]), alive) {
		t.Fatalf("up ended with %v, or left a node running", err)
	}
	for _, n := range nodes[:4] { // another test's pool must not take the ports before this one resumes
		_, _ = loopback.Claim(n.Address), loopback.Claim(n.Monitor)
	}
	for _, process := range restarted {
		_ = process.Signal(syscall.SIGTERM)
		pooltest.Eventually(t, "a restarted node ended", func() bool { return process.Signal(syscall.Signal(0)) != nil })
	}

	config, _ := os.ReadFile(filepath.Join(dir, launch.AnalystFile))
	if resumed, _ := up(t, dir); len(resumed) != len(nodes) {
		t.Errorf("%d nodes resumed", len(resumed))
	}
	if again, _ := os.ReadFile(filepath.Join(dir, launch.AnalystFile)); !slices.Equal(config, again) {
		t.Errorf("the analyst's config went from\n%s\nto\n%s", config, again)
	}
	if again := jobOf(t, dir, "status", submitted.ID); again.ResultHash != sealed.ResultHash {
		t.Errorf("after resuming, the job is %+v", again)
	}
}

func TestAPoolThatCannotResumeSaysWhy(t *testing.T) {
	t.Parallel()
	pool := pooltest.Start(t, launch.Options{Coordinators: 1})
	pool.Stop()
	options := launch.Options{Dir: pool.Dir, Program: pooltest.Program(t, "tidepool"), Coordinators: 3}
	if _, err := launch.Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "--coordinators 1") {
		t.Errorf("with more coordinators: %v", err)
	}

	squatter, err := net.Listen("tcp", pool.Nodes[1].Address)
	if err != nil {
		t.Fatal(err)
	}
	defer squatter.Close()
	options.Coordinators = 0
	if _, err := launch.Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "address already in use") {
		t.Errorf("with the gateway's port taken: %v", err)
	}
	if _, err := os.Stat(filepath.Join(pool.Dir, launch.PoolFile)); err == nil {
		t.Error("pool.json is there, and the pool is not")
	}
}
