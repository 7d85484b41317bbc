package api_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/replay"
)

// stopAfter kills a command once it has printed a text.
func (u user) stopAfter(text string, args ...string) {
	stopped := exec.CommandContext(u.t.Context(), pooltest.Program(u.t, "tidepool"), args...)
	stopped.Env = append(os.Environ(), client.ConfigVariable+"="+u.path)
	printed := bufio.NewScanner(must(stopped.StderrPipe()))
	must(0, stopped.Start())
	for printed.Scan() && !strings.Contains(printed.Text(), text) {
		u.t.Log(printed.Text())
	}
	must(0, stopped.Process.Kill())
	_ = stopped.Wait()
}

func TestAResumedReplayOnAPoolTakesItsNewTimeout(t *testing.T) {
	tier.Long(t)
	p, export := startPool(t, smallPool(3)), filepath.Join(t.TempDir(), "local.zip")
	p.analyst.run("run", writeJob(t, kernels.Job{Shards: 2, Seed: export, Input: make([]byte, 200<<20)}), "-o", export)
	newest := func() client.Job { return must(p.analyst.Jobs(t.Context(), client.JobFilter{})).Jobs[0] }

	p.analyst.stopAfter("submitted job", "replay", export, "--pool", "--group", "nobody")
	for range 2 {
		p.analyst.stopAfter("going on", "replay", export, "--pool", "--group", "nobody", "--timeout", "2h")
		changes := strings.Count(p.operator.run("audit-log"), "timeout of job")
		if job := newest(); job.State != client.Running || changes != 1 {
			t.Errorf("after %d changes of its limit the job is %+v", changes, job)
		}
	}

	contains(t, pooltest.Run(t, p.analyst.path, "replay", export, "--pool", "--everyone", "--timeout", "1ms").Stderr, "ran out of time")
	kept := newest().ID
	contains(t, p.analyst.run("replay", export, "--pool", "--everyone", "--timeout", "1h"), "MATCH", "as job "+kept)
}

func TestAReplayThatIsCutOffInItsOwnPauseResumesItsJob(t *testing.T) {
	p, export := startPool(t, smallPool(0)), filepath.Join(t.TempDir(), "local.zip")
	p.analyst.run("run", writeJob(t, kernels.Job{Shards: 2, Seed: export}), "-o", export)
	command := []string{"replay", export, "--pool", "--everyone", "--timeout"}
	newest := func() client.Job { return must(p.analyst.Jobs(t.Context(), client.JobFilter{})).Jobs[0] }
	p.analyst.stopAfter("submitted job", append(command, "1h")...)

	// This is what the command leaves if it ends between its two requests.
	p.analyst.run("job", "pause", newest().ID)
	must(0, os.WriteFile(must(replay.DefaultRecordPath(newest().ContractHash, "pool")), []byte(newest().ID+" changing"), 0o600))
	p.analyst.stopAfter("going on", append(command, "1h")...)
	if job := newest(); job.State != client.Running {
		t.Errorf("the job is %s", job.State)
	}

	p.analyst.run("job", "pause", newest().ID)
	p.analyst.stopAfter("going on", append(command, "2h")...)
	if job := newest(); job.State != client.Paused {
		t.Errorf("the job that its analyst paused is %s", job.State)
	}
}
