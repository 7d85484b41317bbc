package api_test

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func (p testPool) withRole(role string) (node launch.Node) {
	pooltest.Eventually(p.t, "a coordinator had the role", func() bool {
		state, _ := p.operator.Pool(p.t.Context())
		at := slices.IndexFunc(state.Coordinators, func(c client.Coordinator) bool { return c.Role == role && c.Reachable })
		if at >= 0 {
			node = p.Nodes[slices.IndexFunc(p.Nodes, func(n launch.Node) bool { return n.Name == state.Coordinators[at].Name })]
		}
		return at >= 0
	})
	return node
}

func kill(t *testing.T, node launch.Node) {
	if err := must(os.FindProcess(node.PID)).Kill(); err != nil {
		t.Fatal(err)
	}
}

// waitInBackground runs the wait command, and returns what collects its job.
func (u user) waitInBackground(id string) func() client.Job {
	done := make(chan pooltest.Result, 1)
	go func() { done <- pooltest.Run(u.t, u.path, "wait", id, "--json") }()
	return func() client.Job { return decode[client.Job](u.t, (<-done).Stdout) }
}

func TestAJobSealsAfterItsLeaderIsKilledAndItsProgressNeverFalls(t *testing.T) {
	tier.Long(t)
	p := startPool(t, launch.Options{Gateways: 2})
	p.join(paced(8, 20*time.Millisecond), "")
	path := writeJob(t, kernels.Job{Shards: 800, Top: true})
	job, leader := p.analyst.job("submit", path), p.withRole("leader")
	waited := p.analyst.waitInBackground(job.ID)

	var seen, killedAt uint64
	p.analyst.await(job.ID, func(now client.Job) bool {
		if now.ID == "" {
			return false // refused, which is allowed
		}
		if now.Accepted < seen {
			t.Errorf("progress fell from %d to %d", seen, now.Accepted)
		}
		if seen = now.Accepted; seen >= 100 && killedAt == 0 {
			kill(t, leader)
			killedAt = seen
		}
		return now.State.Ended()
	})
	if sealed := waited(); killedAt == job.Shards || sealed.ResultHash != p.analyst.job("run", path).ResultHash {
		t.Errorf("the leader died at %d shards, and wait gave %+v", killedAt, sealed)
	}
	contains(t, pooltest.Run(t, p.operator.path, "doctor").Stdout, "does not hear from "+leader.Name)
}

func TestWithoutAMajoritySubmitAndStatusRefuseAndWaitWaits(t *testing.T) {
	tier.Long(t)
	p := startPool(t, launch.Options{})
	path := writeJob(t, kernels.Job{Shards: 20})
	job := p.analyst.job("submit", path)
	waited := p.analyst.waitInBackground(job.ID)
	first := p.withRole("follower")
	kill(t, first)
	var second launch.Node
	pooltest.Eventually(t, "another follower was found", func() bool { second = p.withRole("follower"); return second.Name != first.Name })
	kill(t, second)

	// The old leader still runs, and must not answer from its own state.
	p.analyst.refused("the pool is unavailable", "status", job.ID)
	p.analyst.refused("the pool is unavailable", "submit", path, "--key", "retry")
	pooltest.Restart(t, first)
	p.withRole("leader")
	p.join(paced(3, 0), "")
	if sealed := waited(); sealed.State != client.Sealed {
		t.Errorf("wait gave %+v", sealed)
	}
	p.analyst.run("submit", path, "--key", "retry")
	if list := must(p.analyst.Jobs(t.Context(), client.JobFilter{})); len(list.Jobs) != 2 {
		t.Errorf("got %+v", list.Jobs)
	}
}

// snapshot returns what rolls a folder back as a virtual machine's snapshot
// would: in place, so that nothing on the disk shows it.
func snapshot(t *testing.T, dir string) (rollBack func()) {
	each := func(visit func(path string) error) {
		err := filepath.WalkDir(dir, func(path string, entry os.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return visit(path)
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	files := map[string]string{}
	each(func(path string) error {
		files[path] = string(must(os.ReadFile(path)))
		return nil
	})
	return func() {
		each(func(path string) error {
			if text, kept := files[path]; !kept {
				return os.Remove(path)
			} else if text == string(must(os.ReadFile(path))) {
				delete(files, path)
			}
			return nil
		})
		for path, text := range files {
			writeFile(t, path, text)
		}
	}
}

// forgetAtServers leaves clients as the only ones who know of later writes. With its tally a coordinator would wait for `recover --lost`.
func (p testPool) forgetAtServers() {
	err := filepath.WalkDir(p.Dir, func(path string, entry os.DirEntry, err error) error {
		if err == nil && (entry.Name() == "founded.v1" || entry.Name() == "tally.v1") {
			return os.Remove(path)
		}
		return err
	})
	if err != nil {
		p.t.Fatal(err)
	}
}

func TestAReceiptHaltsAPoolThatWasRolledBack(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	options, path := launch.Options{Dir: p.Dir}, writeJob(t, kernels.Job{Shards: 4})
	kept := p.analyst.job("submit", path)
	p.Stop()
	rollBack := snapshot(t, p.Nodes[0].Data)
	p = resumePool(t, options)
	lost := p.analyst.job("submit", path)
	p.Stop()
	rollBack()
	p.forgetAtServers()
	p = resumePool(t, options)

	// This client has no receipt, and cannot tell. The command has kept one.
	must(p.analyst.Jobs(t.Context(), client.JobFilter{}))
	p.analyst.refused("receipt for job "+lost.ID, "status", kept.ID)
	if _, err := p.analyst.Status(t.Context(), kept.ID); !errors.As(err, new(*client.Error)) {
		t.Errorf("the halt does not hold for everyone: %v", err)
	}
	p.analyst.refused("the pool has halted", "submit", path)
	if doctor := pooltest.Run(t, p.operator.path, "doctor"); doctor.Code == 0 {
		t.Errorf("doctor is content:\n%s", doctor.Stdout)
	}

	p.operator.run("pool", "new-epoch")
	p.analyst.refused("there is no job", "status", lost.ID)
	p.analyst.run("status", kept.ID)
	contains(t, p.operator.run("audit-log"), "halted the pool", "raised the epoch")
}

func TestReceiptsCoverRevocationsAndOutliveNewKeys(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	options := launch.Options{Dir: p.Dir}
	p.operator.run("account", "add", "leaver")
	p.Stop()
	rollBack := snapshot(t, p.Nodes[0].Data)
	p = resumePool(t, options)
	p.operator.run("account", "revoke", "leaver")
	p.Stop()
	rollBack()
	p.forgetAtServers()
	p.operator.run("replace-keys", filepath.Join(p.Dir, launch.ConfigDir))
	p = resumePool(t, options)
	contains(t, p.operator.run("pool", "status"), "HALTED", "which the audit log lacks")
}

// Otherwise a pool that was rolled back within a second could log another change that passes for the one on a receipt.
func TestNoChangeIsDatedInTheSecondThatThePoolStartedAgain(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.operator.run("pool", "status")
	for _, name := range []string{"first", "second", "third"} {
		p.Stop()
		started := time.Now().Truncate(time.Second).Add(time.Second)
		time.Sleep(time.Until(started))
		p = resumePool(t, launch.Options{Dir: p.Dir})
		p.operator.run("account", "add", name)
		if log := p.operator.run("audit-log"); regexp.MustCompile(started.UTC().Format(time.RFC3339) + ".*" + name).MatchString(log) {
			t.Fatalf("it started at %v, and has:\n%s", started.UTC(), log)
		}
	}
}

func TestDoctorGivesNoAllClearJustAfterACoordinatorHasDied(t *testing.T) {
	p := startPool(t, launch.Options{})
	allClear := func() bool {
		return slices.ContainsFunc(must(p.operator.Diagnose(t.Context())).Findings, func(f client.Finding) bool { return strings.Contains(f.Message, "all 3 are up") })
	}
	pooltest.Eventually(t, "all were up", allClear)
	if kill(t, p.withRole("follower")); allClear() {
		t.Error("an operator would now stop a second")
	}
}
