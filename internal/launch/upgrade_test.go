//go:build unix

package launch_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func inForce(rules int) string { return fmt.Sprintf("version %d is in force", rules) }

func TestAPoolOfARecentReleaseIsUpgradedInMidJob(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it builds earlier releases")
	}
	t.Parallel()
	for _, release := range pooltest.RecentReleases {
		t.Run(release.Name, func(t *testing.T) {
			t.Parallel()
			upgradeInMidJob(t, release)
		})
	}
}

func upgradeInMidJob(t *testing.T, release pooltest.Release) {
	old, today := pooltest.Released(t, release), pooltest.Program(t, "tidepool")
	p := startRolling(t, old)
	first := kernels.Job{Seed: "first", Shards: 100, Sums: kernels.MainRun, Top: true, Input: []byte("terrain")}
	sealed := p.submit(first)
	p.finish(sealed)
	screened := p.submit(kernels.Job{Shards: 100, Assurance: "screening"})
	pooltest.Eventually(t, "a job was screened", func() bool { return p.status(screened).State == client.Screened })
	// This one lasts through the whole upgrade, because it is paused for most of it.
	long := p.submit(kernels.Job{Shards: 4000, Sums: kernels.MainRun, Top: true, Input: make([]byte, 4<<20)})
	p.runALittle(long)
	maps := p.submit(mapJob(300))
	p.runALittle(maps)
	backup := filepath.Join(t.TempDir(), "backup")
	p.insist(new(any), launch.OperatorFile, "backup", backup)
	before := p.workers()

	// One agent is never upgraded, and neither is one gateway.
	for _, name := range []string{"a1", "a2", "a3", "g1"} {
		p.inMidJob("upgrading "+name, func() { p.restart(name, today) })
	}
	p.makeLeader("c3")
	p.inMidJob("upgrading c1 onto an empty disk, so that it takes an old leader's snapshot", func() { p.empty("c1", today) })
	p.inMidJob("killing the leader", func() { p.makeLeader("c1") })
	p.awaitFinding("rules", "upgrade or start c2, c3")
	p.cli = today
	keeping := kernels.Job{Shards: 60, FileBytes: 20_000}
	p.finish(p.submit(keeping))
	p.runALittle(long)
	p.runALittle(maps)
	var shorter client.Job
	p.insist(&shorter, launch.AnalystFile, "stop", p.submit(kernels.Job{Seed: "stopped", Shards: 100_000}).id, "--shards", "20")
	p.finish(&watchedJob{id: shorter.ID, file: must(kernels.Job{Seed: "stopped", Shards: 20}.Write(t.TempDir()))})
	p.inMidJob("emptying old c3, so that it takes a new leader's snapshot", func() { p.empty("c3", old) })
	p.inMidJob("upgrading c2 while c3 is frozen", func() {
		_ = syscall.Kill(p.nodes["c3"].PID, syscall.SIGSTOP)
		p.restart("c2", today)
		p.awaitFinding("rules", "upgrade or start c3")
		_ = syscall.Kill(p.nodes["c3"].PID, syscall.SIGCONT)
	})
	p.awaitCoordinators()
	p.awaitFinding("rules", inForce(release.Rules))

	if job := p.status(long); job.State != client.Paused || job.Accepted == job.Shards {
		t.Fatalf("the long job has not lasted: %+v", job)
	}
	p.insist(new(client.Job), launch.AnalystFile, "job", "resume", long.id)
	p.insist(new(client.Job), launch.AnalystFile, "job", "resume", maps.id)
	p.restart("c3", today)
	p.restart("a1", today)
	p.awaitFinding("rules", inForce(schema.Version))
	t.Logf("the long job had %d shards when the rules rose", p.status(long).Accepted)
	p.restart(p.leader(), today)
	p.finish(long)
	p.finish(maps)
	p.awaitCoordinators()

	p.insist(new(client.Job), launch.AnalystFile, "seal", screened.id)
	p.finish(screened)
	var extended client.Job
	p.insist(&extended, launch.AnalystFile, "job", "extend", sealed.id, "--shards", "150", "--key", "longer")
	first.Shards = 150
	p.finish(&watchedJob{id: extended.ID, file: must(first.Write(t.TempDir()))})
	for _, w := range []*watchedJob{sealed, long} {
		export := filepath.Join(t.TempDir(), "export.zip")
		exported := jobOf(t, p.dir, "export", w.id, "-o", export)
		if replayed := jobOf(t, p.dir, "replay", export, "--record", export+".record"); replayed.ResultHash != exported.ResultHash {
			t.Errorf("job %s has the hash %v, and replays to %v", w.id, exported.ResultHash, replayed.ResultHash)
		}
	}
	kept := func(was, is client.Worker) bool {
		return is.ID == was.ID && is.Owner == was.Owner && is.Joined.Equal(was.Joined) && is.ConfirmedShards > was.ConfirmedShards && len(is.Verdicts) == 0
	}
	if after := p.workers(); len(before) != 4 || !slices.EqualFunc(before, after, kept) {
		t.Errorf("the workers went from %+v to %+v", before, after)
	}
	// c2 and c3 counted by the release's code for longer than c1, so this shows that today's code counts by the release's rules alike.
	if state := p.finding("state"); state.Severity != client.Fine {
		t.Fatalf("doctor says %+v", state)
	}
	for _, name := range []string{"c1", "c2", "c3"} {
		if strings.Contains(p.log(name), "its state differs") {
			t.Errorf("the state of %s differed", name)
		}
	}

	p.finish(p.submit(keeping))

	p.inMidJob("going back to the release, which must refuse", func() {
		p.restart("c2", old)
		p.awaitEnd("c2")
		p.restart("c2", today)
	})
	p.awaitCoordinators()

	p.restore(backup, today)
	p.insist(new(client.Job), launch.AnalystFile, "job", "resume", maps.id)
	p.finish(maps)
}

// restore loses every coordinator's disk, and starts them again from a backup.
func (p *rolling) restore(backup, program string) {
	names := []string{"c1", "c2", "c3"}
	for _, name := range names {
		p.kill(name)
		if err := os.RemoveAll(p.nodes[name].Data); err != nil {
			p.Fatal(err)
		}
	}
	var restored struct{ Token string }
	p.insist(&restored, launch.OperatorFile, "restore", backup, "--config", filepath.Join(p.dir, launch.ConfigDir, "c1"))
	operator := must(client.LoadConfig(filepath.Join(p.dir, launch.OperatorFile)))
	operator.Token = restored.Token
	must(0, operator.Save(filepath.Join(p.dir, launch.OperatorFile)))
	for _, name := range names {
		p.restart(name, program)
	}
	p.insist(new(any), launch.OperatorFile, "recover", "--config", filepath.Join(p.dir, launch.ConfigDir, "c1"))
	p.awaitCoordinators()
	p.insist(new(any), launch.OperatorFile, "account", "reissue", p.dir)
	p.loadAnalyst()
}

func (p *rolling) runALittle(w *watchedJob) {
	had := p.status(w).Accepted
	p.insist(new(client.Job), launch.AnalystFile, "job", "resume", w.id)
	pooltest.Eventually(p, "the job went on", func() bool { return p.status(w).Accepted > had })
	p.insist(new(client.Job), launch.AnalystFile, "job", "pause", w.id)
}

func (p *rolling) empty(name, program string) {
	p.kill(name)
	if err := os.RemoveAll(p.nodes[name].Data); err != nil {
		p.Fatal(err)
	}
	p.restart(name, program)
	p.awaitCoordinators()
}

func (p *rolling) workers() []client.Worker {
	var page client.WorkerPage
	p.insist(&page, launch.OperatorFile, "worker", "list")
	return page.Workers
}

func TestALeaderWithOtherRulesIsFoundAndAnswersNoMore(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it builds the product with a fault")
	}
	t.Parallel()
	today := pooltest.Program(t, "tidepool")
	planted := pooltest.Planted(t, plantedBugs, trustsTooSoon)
	p := startRolling(t, today)
	p.awaitFinding("rules", inForce(schema.Version))
	p.restart("c1", planted)
	p.awaitCoordinators()
	p.makeLeader("c1")

	// The rules part ways at each worker's first votes, and at no later ones.
	// So c1 is a voter again once it is rebuilt, and could be handed the lead.
	began := time.Now()
	pooltest.Eventually(t, "the difference was found", func() bool {
		p.inMidJob("counting votes by two sets of rules", func() {})
		return strings.Contains(p.log("c1"), "serves no more clients")
	})
	p.awaitFinding("state", "the state of c1 differed")
	t.Logf("found %v after the first submission", time.Since(began))
	for range 4 {
		leader := p.leader()
		if leader == "c1" {
			t.Fatal("it has answered")
		}
		p.insist(new(client.Pool), launch.OperatorFile, "pool", "drain", leader)
	}

	p.restart("c1", today)
	p.awaitCoordinators()
	p.inMidJob("with the same rules again", func() {})
}
