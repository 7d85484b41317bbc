//go:build unix

package launch_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// awaitCells waits until just these coordinators have cells, and all four agents are in them.
func awaitCells(t *testing.T, dir string, holders ...string) {
	t.Helper()
	operator := pooltest.Client(t, must(client.LoadConfig(filepath.Join(dir, launch.OperatorFile))))
	pooltest.Eventually(t, "the cells were given out", func() bool {
		fleet, _ := operator.Fleet(t.Context())
		var got []string
		for _, cell := range fleet.Cells {
			got = append(got, cell.Coordinator)
		}
		slices.Sort(got)
		return fleet.Connected == 4 && slices.Equal(slices.Compact(got), holders)
	})
}

func TestAPoolOfTheLastReleaseGetsCellsInMidJob(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it builds the last release")
	}
	t.Parallel()
	old, today := pooltest.Released(t, pooltest.LastRelease), pooltest.Program(t, "tidepool")
	p, all := startRolling(t, old), []string{"c1", "c2", "c3"}
	jobs := []*watchedJob{p.submit(kernels.Job{Shards: 3000, Sums: kernels.MainRun, Input: make([]byte, 4<<20)})}
	p.runALittle(jobs[0])
	jobs = append(jobs, p.submit(mapJob(150)))
	p.runALittle(jobs[1])
	for _, name := range all {
		path := filepath.Join(p.dir, launch.ConfigDir, name, node.ConfigFile)
		if err := os.WriteFile(path, append(must(os.ReadFile(path)), "[coordinator.cells]\nleast_machines = 1\n"...), 0o600); err != nil {
			t.Fatal(err)
		}
		p.restart(name, today)
		p.awaitCoordinators()
	}
	p.awaitFinding("rules", inForce(schema.Version))
	p.restart("g1", today)
	p.restart("g2", today)
	awaitCells(t, p.dir, all...)

	for _, w := range jobs {
		p.insist(new(client.Job), launch.AnalystFile, "job", "resume", w.id)
	}
	leader := p.leader()
	hung := slices.IndexFunc(all, func(name string) bool { return name != leader })
	_ = syscall.Kill(p.nodes[all[hung]].PID, syscall.SIGSTOP)
	awaitCells(t, p.dir, slices.Delete(slices.Clone(all), hung, hung+1)...)
	_ = syscall.Kill(p.nodes[all[hung]].PID, syscall.SIGCONT)
	awaitCells(t, p.dir, all...)
	for _, w := range jobs {
		p.finish(w)
	}

	p.inMidJob("going back to a gateway that knows only one cell", func() {
		p.kill("g1")
		p.restart("g2", old)
	})
}

func TestFollowersCellsFillABucketThroughTheLeader(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	pool := pooltest.Start(t, launch.Options{Dir: poolWithBucket(t), Agents: 4, Cells: coordinator.CellPolicy{LeastMachines: 1}})
	awaitCells(t, pool.Dir, "c1", "c2", "c3")
	keeping := must(kernels.Job{Shards: 20, FileBytes: 100_000}.Write(t.TempDir()))
	wantFilesOfALocalRun(t, pool.Dir, jobOf(t, pool.Dir, "submit", keeping, "--wait").ID, keeping)
	wantSealedAndReplayed(t, pool.Dir, jobOf(t, pool.Dir, "submit", must(mapJob(20).Write(t.TempDir()))).ID)
}
