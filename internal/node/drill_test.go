package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

func (p *pool) edit(name string, change func(*node.Config)) {
	config := p.config(name)
	change(config)
	p.check(tomltext.WriteFile(filepath.Join(p.Folder(name), node.ConfigFile), config, 0o600))
}

// list puts other coordinators in a node's settings.
func (p *pool) list(name string, coordinators ...node.Host) {
	p.edit(name, func(config *node.Config) {
		config.Coordinators = map[string]string{}
		for _, host := range coordinators {
			if config.Coordinators[host.Name] = host.Address; host.Name == name {
				config.Coordinator.Listen = host.Address
			}
		}
	})
}

func (p *pool) setDrill(drill bool, names ...string) {
	for _, name := range names {
		p.edit(name, func(config *node.Config) { config.Drill = drill })
	}
}

func (p *pool) empty(names ...string) {
	for _, name := range names {
		p.check(os.RemoveAll(p.config(name).Data))
	}
}

func (p *pool) gatewaySays(words string) {
	p.t.Helper()
	p.eventually("the gateway says "+words, func() bool {
		return strings.Contains(must(p.operator(0).Diagnose(p.t.Context())).Findings[0].Message, words)
	})
}

func (p *pool) backUp() (path string) {
	file := must(os.CreateTemp(p.dir, "backup"))
	p.check(errors.Join(p.operator(0).Backup(p.t.Context(), file), file.Close()))
	return file.Name()
}

func TestAnEmptyCoordinatorOfADrillTakesNoSeatInTheRealPool(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	p.grow("c2", "c3")
	p.stop("c1")
	p.eventually("c1 is missed", func() bool { c := p.coordinator("c1"); return c.Name != "" && c.Rules == 0 })
	p.check(os.RemoveAll(p.config("c1").Data))
	drill := must(launch.LoopbackHosts("c1", "c9"))
	p.list("c1", drill...)
	p.start("c1")
	p.says("c1", "c3 has not called")
	if time.Sleep(2 * time.Second); p.isReady("c1") || p.coordinator("c1").Address == drill[0].Address {
		t.Fatal("it has joined the real pool")
	}

	must(p.operator(0).AddCoordinator(t.Context(), client.NewCoordinator{Name: "c1", Address: drill[0].Address}))
	p.awaitReady("c1")
}

// The drill runs on a retired host while the pool is down. g2 was off when that host left, and g3 is new.
func TestNoGatewayOrKeeperOfThePoolFollowsADrill(t *testing.T) {
	p := newPool(t, 1, "c1", "g1", "g2", "g3", "drill")
	p.check(p.AddKeepers(must(launch.LoopbackHosts("k1", "drill-keeper"))))
	live := []string{"g1", "g2", "k1"}
	p.start("c1", "g1", "g2", "k1")
	p.awaitReady(live...)
	p.stop("g2")
	p.grow("c2")
	p.remove("c1")
	backup, epoch := p.backUp(), must(p.operator(0).Pool(t.Context())).Epoch
	p.stop("c2", "g1", "k1")

	p.empty("c1")
	if err := p.restore("c1", backup); err == nil || !strings.Contains(err.Error(), "c2 at") {
		t.Fatalf("a restore that says neither drill nor pool: %v", err)
	}
	p.setDrill(true, "c1", "drill", "drill-keeper")
	p.check(p.restore("c1", backup))
	p.start("c1")
	p.awaitReady("c1")
	live = append(live, "g3")
	p.start(live...)
	p.start("drill", "drill-keeper")
	p.awaitReady("drill", "drill-keeper")
	config := p.ClientConfig(p.token)
	config.Gateways = []string{p.Gateways[3].Address, p.Gateways[0].Address}
	both := pooltest.Client(t, config)
	must(both.AddAccount(t.Context(), client.NewAccount{Name: "hydrology"}))
	for _, name := range live {
		if p.isReady(name) {
			t.Errorf("%s follows the drill", name)
		}
	}

	p.stop("drill", "c1")
	p.start("c2")
	p.awaitReady("g1")
	if pool := must(both.Pool(t.Context())); pool.Epoch != epoch || pool.Halted != "" {
		t.Errorf("after the drill, its client finds %+v", pool)
	}
	p.setDrill(false, "c1")
	if err := p.tryFirst(); err == nil || !strings.Contains(err.Error(), "a drill's data") {
		t.Errorf("the drill's data with the pool's settings: %v", err)
	}
}

func TestAnEmptiedCoordinatorOfThePoolTakesNoSeatInADrill(t *testing.T) {
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	backup := p.backUp()
	p.stop("c1", "c2", "c3")
	p.setDrill(true, "c1", "c3")
	if err := p.tryFirst(); err == nil || !strings.Contains(err.Error(), "the pool's data") {
		t.Errorf("the pool's data with a drill's settings: %v", err)
	}
	p.empty("c1", "c2", "c3")
	p.check(p.restore("c1", backup))
	p.start("c2", "c1", "c3")
	p.awaitReady("c1", "c3")
	p.says("c2", "c1 is silent, c3 is silent")
}

func TestGatewaysFollowARestoreOnNewHostsThatTheyListedWhileThePoolRan(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	backup, added := p.backUp(), must(launch.LoopbackHosts("c2"))
	p.check(p.Add(added, nil))
	p.list("c2", added...)
	p.list("g1", added...)
	p.stop("g1")
	p.start("g1")
	p.gatewaySays("reaches none of the coordinators")
	p.stop("c1")
	p.check(p.replaceWith("c2", backup))
	p.start("c2")
	p.eventually("the gateway follows c2", func() bool { return p.coordinator("c2").Role == "leader" })
}

// Both the backup and the host are from before the pool grew, so the restore takes itself for the pool's own.
func TestNodesThatKnowOfLaterCoordinatorsShunARestoreWithoutThem(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	backup := p.backUp()
	p.stop("c1", "c3")
	goBack := p.snapshot("c1", "c3")
	p.start("c1", "c3")
	p.awaitReady("c1", "c3", "g1")
	p.grow("c4")
	for name, file := range map[string]string{"g1": "coordinators.v1", "c2": "members.toml"} {
		p.eventually(name+" has noted c4", func() bool {
			noted, _ := os.ReadFile(filepath.Join(p.Folder(name), file))
			return strings.Contains(string(noted), p.Coordinators[3].Address)
		})
	}
	p.stop("c1", "c2", "c3", "c4")
	goBack("c1", "c3")
	p.empty("c1", "c2", "c3")
	p.check(p.restore("c1", backup))
	p.start("c1", "c2", "c3")
	p.says("c2", "restored copy without c4")
	p.gatewaySays("leaves out coordinators")

	p.stop("c1", "c2", "c3")
	p.empty("c1", "c2", "c3")
	p.check(p.replaceWith("c1", backup))
	p.start("c1", "c2", "c3")
	p.awaitReady("c1", "c2", "c3", "g1")
}

func TestAnEmptiedCoordinatorDoesNotJoinThePoolThatARestoreReplaced(t *testing.T) {
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	backup := p.backUp()
	p.stop("c1", "c2", "c3")
	p.empty("c3")
	p.list("c3", p.Coordinators[2])
	p.check(p.replaceWith("c3", backup))
	p.empty("c3")
	p.start("c1", "c2", "c3")
	p.awaitReady("c1", "c2")
	p.says("c3", "before a restore")
}

func TestARestoredPoolDoesNotWaitForFormerCoordinators(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	p.grow("c2")
	backup := p.backUp()
	p.stop("c1", "c2")
	data, restored := p.config("c1").Data, filepath.Join(p.dir, "restored")
	p.check(os.RemoveAll(data))
	p.check(p.replaceWith("c1", backup))
	// The guide's chown makes copies of the files too.
	p.check(errors.Join(os.Rename(data, restored), os.CopyFS(data, os.DirFS(restored))))
	p.start("c1")
	p.awaitReady("c1", "g1")
}
