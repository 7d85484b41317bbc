//go:build unix

package launch_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// addKeeper does what an operator would.
func (p *rolling) addKeeper(name, program string) {
	host, plan := must(launch.LoopbackHosts(name))[0], filepath.Join(p.dir, launch.ConfigDir)
	p.insist(new(any), launch.OperatorFile, "add-host", plan, "--keeper", name+"="+host.Address)
	config := filepath.Join(plan, name, node.ConfigFile)
	settings := regexp.MustCompile(`(?m)^monitor = .*$`).ReplaceAll(must(os.ReadFile(config)), []byte("monitor = ''"))
	if err := os.WriteFile(config, settings, 0o600); err != nil {
		p.Fatal(err)
	}
	p.nodes[name] = &launch.Node{
		Name: name, Log: filepath.Join(p.dir, launch.LogDir, name+".log"),
		Argv: []string{"", "keeper", "--config", filepath.Join(plan, name), "--data", p.TempDir()},
	}
	p.restart(name, program)
}

func (p *rolling) awaitKeepers(names ...string) {
	p.Helper()
	p.await("the keepers were "+strings.Join(names, ", "), func() bool {
		var pool client.Pool
		return p.run(&pool, launch.OperatorFile, "pool", "status") && slices.Equal(pool.Keepers, names)
	})
}

func TestAddedKeepersShareTheWorkAndMayFailInAnyWay(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it builds the product with a fault")
	}
	t.Parallel()
	today := pooltest.Program(t, "tidepool")
	p := startRolling(t, today)
	p.addKeeper("k1", today)
	p.addKeeper("k2", today)
	p.addKeeper("k3", pooltest.Planted(t, plantedBugs, addsWrongly))
	p.awaitKeepers("k1", "k2", "k3")
	p.finish(p.submit(mapJob(200)))
	p.awaitFinding("arithmetic", "k3 was overruled")
	p.insist(new(client.Pool), launch.OperatorFile, "pool", "revoke-gateway", "k3")
	p.awaitKeepers("k1", "k2")

	job := p.submit(mapJob(200))
	pooltest.Eventually(t, "the job began", func() bool { return p.status(job).Accepted > 0 })
	_ = syscall.Kill(p.nodes["k1"].PID, syscall.SIGSTOP)
	p.restart("k2", today)
	p.restart("g1", today)
	p.restart(p.leader(), today)
	p.finish(job)
	p.awaitKeepers("k2")
}
