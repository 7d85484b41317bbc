//go:build unix

package launch_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A rolling pool has its nodes' programs replaced one at a time, while an analyst and an operator use it.
type rolling struct {
	*testing.T
	dir   string
	nodes map[string]*launch.Node
	// cli is the program that the analyst and the operator run.
	cli         string
	analyst     *client.Client
	jobs        int
	lastRefusal string
}

func startRolling(t *testing.T, program string) *rolling {
	p := &rolling{T: t, dir: t.TempDir(), nodes: map[string]*launch.Node{}, cli: program}
	t.Cleanup(func() { pooltest.ShowLogsIfFailed(t, p.dir) })
	nodes, _ := upWith(t, program, p.dir, "--agents", "4", "--gateways", "2")
	for _, n := range nodes {
		p.nodes[n.Name] = &n
	}
	p.loadAnalyst()
	return p
}

func (p *rolling) loadAnalyst() {
	p.analyst = pooltest.Client(p.T, must(client.LoadConfig(filepath.Join(p.dir, launch.AnalystFile))))
}

func (p *rolling) kill(name string) {
	if n := p.nodes[name]; n.PID != 0 {
		_ = syscall.Kill(n.PID, syscall.SIGKILL)
		p.awaitEnd(name)
	}
}

func (p *rolling) awaitEnd(name string) {
	pooltest.Eventually(p, name+" ended", func() bool { return !alive(*p.nodes[name]) })
	p.nodes[name].PID = 0
}

// restart kills a node, and starts it again with a program.
func (p *rolling) restart(name, program string) {
	p.kill(name)
	n := p.nodes[name]
	n.Argv[0] = program
	n.PID = pooltest.Restart(p, *n).Pid
}

// run gives a command's JSON, and whether it succeeded.
func (p *rolling) run(into any, configFile string, args ...string) bool {
	command := exec.CommandContext(p.Context(), p.cli, append(args, "--json")...)
	command.Env = append(os.Environ(), client.ConfigVariable+"="+filepath.Join(p.dir, configFile))
	output, err := command.Output()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok && string(failed.Stderr) != p.lastRefusal {
		p.lastRefusal = string(failed.Stderr)
		p.Log(args, p.lastRefusal)
	}
	return json.Unmarshal(output, into) == nil && err == nil
}

// await is for a condition that runs a command. Asking without a rest would take a core from the pool.
func (p *rolling) await(what string, holds func() bool) {
	p.Helper()
	pooltest.Eventually(p, what, func() bool {
		held := holds()
		if !held {
			time.Sleep(100 * time.Millisecond)
		}
		return held
	})
}

// insist repeats a command until it succeeds, as it may meet an election.
func (p *rolling) insist(into any, configFile string, args ...string) {
	p.Helper()
	p.await(fmt.Sprint(args, " succeeded"), func() bool { return p.run(into, configFile, args...) })
}

// finding waits until `doctor` has something to say about a subject.
func (p *rolling) finding(subject string) (found client.Finding) {
	p.Helper()
	p.await("doctor spoke of "+subject, func() bool {
		var diagnosis client.Diagnosis
		p.run(&diagnosis, launch.OperatorFile, "doctor") // which fails if it finds a problem
		at := slices.IndexFunc(diagnosis.Findings, func(f client.Finding) bool { return f.Subject == subject })
		if at >= 0 {
			found = diagnosis.Findings[at]
		}
		return at >= 0
	})
	return found
}

func (p *rolling) awaitFinding(subject, words string) {
	p.Helper()
	p.await("doctor said "+words, func() bool { return strings.Contains(p.finding(subject).Message, words) })
}

func (p *rolling) awaitCoordinators() {
	p.Helper()
	for _, n := range p.nodes {
		if n.Role == launch.Coordinator {
			pooltest.Eventually(p, n.Name+" voted", func() bool { return launch.Ready(p.Context(), *n) == nil })
		}
	}
	p.awaitFinding("coordinators", "all 3 are up")
}

func (p *rolling) leader() string {
	var pool client.Pool
	p.insist(&pool, launch.OperatorFile, "pool", "status")
	return pool.Coordinators[slices.IndexFunc(pool.Coordinators, func(c client.Coordinator) bool { return c.Role == "leader" })].Name
}

// makeLeader kills the leader while the third coordinator lacks an entry, so that the named one must lead.
func (p *rolling) makeLeader(name string) {
	for leader := p.leader(); leader != name; leader = p.leader() {
		third := slices.DeleteFunc([]string{"c1", "c2", "c3"}, func(c string) bool { return c == name || c == leader })[0]
		p.kill(third)
		p.insist(new(client.Pool), launch.OperatorFile, "pool", "heartbeat", "10s")
		p.kill(leader)
		p.restart(third, p.nodes[third].Argv[0])
		p.leader()
		p.restart(leader, p.nodes[leader].Argv[0])
		p.awaitCoordinators()
	}
}

func (p *rolling) log(name string) string { return string(must(os.ReadFile(p.nodes[name].Log))) }

// A watchedJob is checked for progress that falls, from its submission to its end.
type watchedJob struct {
	id, file string
	watching sync.WaitGroup
}

func (p *rolling) submit(job kernels.Job) *watchedJob {
	p.jobs++
	job.Seed = cmp.Or(job.Seed, fmt.Sprint(p.jobs))
	w := &watchedJob{file: must(job.Write(p.TempDir()))}
	var submitted client.Job
	p.insist(&submitted, launch.AnalystFile, "submit", w.file, "--key", job.Seed)
	w.id = submitted.ID
	p.Cleanup(w.watching.Wait)
	analyst := p.analyst // which a restore replaces
	w.watching.Go(func() {
		for last := submitted; !last.State.Ended() && wait.For(p.Context(), 50*time.Millisecond); {
			if now, err := analyst.Status(p.Context(), w.id); err == nil {
				if now.Accepted < last.Accepted {
					p.Errorf("job %s fell from %d shards to %d", w.id, last.Accepted, now.Accepted)
				}
				last = now
			}
		}
	})
	return w
}

func (p *rolling) status(w *watchedJob) (job client.Job) {
	pooltest.Eventually(p, "the pool answered", func() bool {
		var err error
		job, err = p.analyst.Status(p.Context(), w.id)
		return err == nil
	})
	return job
}

// finish waits for a job, and compares its hash with that of a local run by today's program.
func (p *rolling) finish(w *watchedJob) {
	p.Helper()
	want := jobOf(p.T, p.dir, "run", w.file).ResultHash
	pooltest.Eventually(p, "job "+w.id+" ended", func() bool { return p.status(w).State.Ended() })
	if got := p.status(w); got.State != client.Sealed || got.ResultHash != want || got.Dispute != nil {
		p.Fatalf("got %+v, want the hash %v", got, want)
	}
}

// inMidJob does something while a job runs, which must still be sealed with the right hash.
func (p *rolling) inMidJob(what string, do func()) {
	p.Helper()
	p.Log(time.Now().Format(time.TimeOnly), what)
	w := p.submit(kernels.Job{Shards: 300, Sums: kernels.MainRun, Input: make([]byte, 1<<20)})
	do()
	p.finish(w)
}
