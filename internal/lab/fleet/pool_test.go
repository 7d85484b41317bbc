package fleet_test

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestMain(m *testing.M) { pooltest.Main(m) }

// site is a real pool, and an invitation to it.
type site struct {
	*launch.Pool
	analyst, operator *client.Client
	invite            pki.Invite
}

func newSite(t *testing.T, agents int) *site {
	pool := pooltest.Start(t, launch.Options{Agents: agents})
	invite, err := fleet.Invite(t.Context(), pool.Operator)
	if err != nil {
		t.Fatal(err)
	}
	return &site{pool, pooltest.Client(t, pool.Analyst), pooltest.Client(t, pool.Operator), invite}
}

func (s *site) startFleet(t *testing.T, config fleet.Config) *fleet.Fleet {
	config.Invite = s.invite
	f, err := fleet.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Stop)
	return f
}

func writeJob(t *testing.T, job kernels.Job) string {
	path, err := job.Write(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// submit uses the command, since a client in this process would queue behind thousands of agents, and take that for the pool's silence.
func (s *site) submit(t *testing.T, path string) string {
	t.Helper()
	result := pooltest.Run(t, filepath.Join(s.Dir, launch.AnalystFile), "submit", path, "--json")
	var job client.Job
	if result.Code != 0 || json.Unmarshal([]byte(result.Stdout), &job) != nil {
		t.Fatalf("submitting gave %+v", result)
	}
	return job.ID
}

func (s *site) wantSealed(t *testing.T, id string, want contract.Hash) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), pooltest.Patience)
	defer cancel()
	var last client.Job
	job, err := s.analyst.Wait(ctx, id, func(job client.Job) { last = job })
	if err != nil {
		t.Fatalf("%v, with %d of %d shards accepted, and waiting for %q", err, last.Accepted, last.Shards, last.Waiting)
	}
	if job.State != client.Sealed || job.ResultHash != want {
		t.Fatalf("the job is %s with the hash %v, want %v: %s", job.State, job.ResultHash, want, job.Failure)
	}
}

func (s *site) workers(t *testing.T) (all []client.Worker) {
	for filter := (client.WorkerFilter{}); ; {
		page, err := s.operator.Workers(t.Context(), filter)
		if err != nil {
			t.Fatal(err)
		}
		if all, filter.After = append(all, page.Workers...), page.Next; page.Next == "" {
			return all
		}
	}
}

// hashFrom runs tidepool, and returns the result hash that it prints.
func hashFrom(t *testing.T, args ...string) contract.Hash {
	t.Helper()
	result := pooltest.Run(t, "", append(args, "--json")...)
	var job client.Job
	if err := json.Unmarshal([]byte(result.Stdout), &job); err != nil || job.State != client.Sealed {
		t.Fatalf("tidepool %v: %+v", args, result)
	}
	return job.ResultHash
}

func millis(n time.Duration) fleet.Duration { return fleet.Duration{Duration: n * time.Millisecond} }

// crowd is 2,000 agents where there are cores for them, and 400 elsewhere.
func crowd() int {
	if runtime.GOMAXPROCS(0) < 8 {
		return 400
	}
	return 2000
}

func TestOneHashFromRunReplayAndPoolsOfAnySize(t *testing.T) {
	tier.Long(t)
	path := writeJob(t, kernels.Job{Shards: 3001, Sums: 20, Top: true, Input: []byte("terrain")})
	want := hashFrom(t, "run", path)
	for name, test := range map[string]struct {
		processes int
		profile   fleet.Profile
	}{
		"3 agents": {processes: 3},
		"7 agents": {processes: 7},
		"a crowd with churn, stalls and liars": {profile: fleet.Profile{
			Agents: crowd(), Seed: 1, ShardTime: millis(100), SpeedSigma: 0.5, CostSigma: 0.5,
			LeavePerHour: 60, StallPerHour: 300, StallFor: millis(400),
			Exodus: []fleet.Exodus{{After: millis(300), Share: 0.1}},
			Liars:  []fleet.Liars{{Kind: fleet.Always, Share: 0.001}, {Kind: fleet.Flaky, Share: 0.01, Rate: 0.2}, {Kind: fleet.SameBug, Share: 0.001, Rate: 0.1}},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, test.processes)
			if test.profile.Agents > 0 {
				f := s.startFleet(t, fleet.Config{Profile: test.profile})
				defer func() {
					if r := f.Report(); r.Left == 0 || r.Stalls == 0 || len(r.Liars) == 0 {
						t.Errorf("the fleet was too well behaved: %+v", r)
					}
				}()
			}
			id, export := s.submit(t, path), filepath.Join(t.TempDir(), "export.zip")
			s.wantSealed(t, id, want)
			if result := pooltest.Run(t, filepath.Join(s.Dir, launch.AnalystFile), "export", id, "-o", export); result.Code != 0 {
				t.Fatal(result.Stderr)
			}
			if replayed := hashFrom(t, "replay", export, "--record", export+".record"); replayed != want {
				t.Errorf("the replay gives %v, want %v", replayed, want)
			}
		})
	}
}

func TestJobWaitsForAThirdOwnerAndSaysSo(t *testing.T) {
	tier.Long(t)
	s, path := newSite(t, 0), writeJob(t, kernels.Job{Shards: 50})
	id := s.submit(t, path)
	for agents := range int64(2) {
		s.startFleet(t, fleet.Config{Profile: fleet.Profile{Agents: 1, Seed: agents}})
		pooltest.Eventually(t, "the job says that it has too few owners", func() bool {
			job, err := s.analyst.Status(t.Context(), id)
			if err != nil || job.Accepted > 0 {
				t.Fatalf("with %d agents: %+v, %v", agents+1, job, err)
			}
			return strings.Contains(job.Waiting, "owner")
		})
	}
	s.startFleet(t, fleet.Config{Profile: fleet.Profile{Agents: 1, Seed: 2}})
	s.wantSealed(t, id, hashFrom(t, "run", path))
}

func TestThoseWhoLieAreCaughtAndNobodyElse(t *testing.T) {
	tier.Long(t)
	s, agents := newSite(t, 0), crowd()
	f := s.startFleet(t, fleet.Config{Profile: fleet.Profile{
		Agents: agents, Seed: 1, ShardTime: millis(50), SpeedSigma: 0.5, CostSigma: 0.5,
		Liars: []fleet.Liars{{Kind: fleet.Always, Share: 0.01}, {Kind: fleet.Flaky, Share: 0.01, Rate: 0.05}, {Kind: fleet.SameBug, Share: 0.01, Rate: 0.05}},
	}})
	path := writeJob(t, kernels.Job{Shards: 20 * uint64(agents), Sums: kernels.SmallValue})
	s.wantSealed(t, s.submit(t, path), hashFrom(t, "run", path))

	// A spare copy's lie may be sent as the job is sealed, and is judged only afterwards.
	var workers []client.Worker
	var liars []fleet.Liar
	pooltest.Eventually(t, "every wrong vote has been judged", func() bool {
		workers, liars = s.workers(t), f.Report().Liars
		liars = slices.DeleteFunc(liars, func(l fleet.Liar) bool {
			return len(workers[l.Worker-1].Verdicts) == 0 && liedOnlyInSearches(l, workers)
		})
		return !slices.ContainsFunc(liars, func(l fleet.Liar) bool { return len(workers[l.Worker-1].Verdicts) == 0 })
	})
	kinds := map[fleet.Kind]int{}
	for _, worker := range workers {
		i := slices.IndexFunc(liars, func(l fleet.Liar) bool { return l.Worker == worker.ID })
		switch marked := len(worker.Verdicts) > 0 || worker.Standing == client.Caught; {
		case i < 0 && marked:
			t.Errorf("an honest worker is marked: %+v", worker)
		case i >= 0 && !marked:
			t.Errorf("%+v is not caught: %+v", liars[i], worker)
		case i >= 0:
			kinds[liars[i].Kind]++
		}
	}
	if t.Logf("caught %v among %d", kinds, len(workers)); len(kinds) != 3 {
		t.Error("not every kind has lied")
	}
}

// liedOnlyInSearches reports whether all of a liar's wrong answers lie within blocks on which a worker was caught.
// A fault search sends parts of those to others as probes, which are no votes. A flaky machine that slips on one is not judged.
func liedOnlyInSearches(liar fleet.Liar, workers []client.Worker) bool {
	starts := slices.Clone(liar.Starts)
	for _, worker := range workers {
		for _, v := range worker.Verdicts {
			starts = slices.DeleteFunc(starts, func(start uint64) bool { return v.FirstShard <= start && start < v.FirstShard+v.Shards })
		}
	}
	return len(starts) == 0
}

func TestSameFolderAndSeedBringBackTheSameWorkers(t *testing.T) {
	tier.Long(t)
	s, profile := newSite(t, 0), filepath.Join(t.TempDir(), "fleet.toml")
	if err := os.WriteFile(profile, []byte("agents = 9\nseed = 5"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, parts := range [][]string{{"1/1"}, {"1/2", "2/2"}} {
		for _, part := range parts {
			runUntilReady(t, "fleet", "--dir", s.Dir, "--profile", profile, "--part", part)
		}
		owners := map[string]bool{}
		for _, worker := range s.workers(t) {
			owners[worker.Owner] = true
		}
		if workers := len(s.workers(t)); workers != 9 || len(owners) != 9 {
			t.Fatalf("after the parts %v there are %d workers of %d owners", parts, workers, len(owners))
		}
	}
}

func runUntilReady(t *testing.T, args ...string) {
	command := exec.CommandContext(t.Context(), pooltest.Program(t, "tidelab"), args...)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	if err = cmp.Or(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	line, _ := bufio.NewReader(output).ReadString('\n')
	if err := errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()); err != nil || !strings.HasPrefix(line, "ready") {
		t.Fatalf("tidelab printed %q, and ended with %v", line, err)
	}
}
