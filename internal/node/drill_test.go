package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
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

// drillOf restores a backup under new keys, on the given coordinators or a new one.
func (p *pool) drillOf(backup string, coordinators ...node.Host) *pool {
	p.t.Helper()
	if coordinators == nil {
		coordinators = must(launch.LoopbackHosts("c1"))
	}
	drill := planPool(p.t, append(coordinators, must(launch.LoopbackHosts("g1"))...), len(coordinators))
	drill.token = p.token
	drill.check(drill.replaceWith("c1", backup))
	drill.start("c1", "g1")
	var absent []string
	for _, host := range coordinators[1:] {
		if host.Name == "c3" {
			drill.start(host.Name)
		} else {
			absent = append(absent, host.Name)
		}
	}
	drill.check(drill.recover("c1", absent...))
	drill.awaitReady("c1", "g1")
	return drill
}

// The drill runs on a retired host while the pool is down. g2 was off when that host left, and g3 is new.
func TestNoGatewayOrKeeperOfThePoolFollowsADrill(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1", "g2", "g3")
	p.check(p.AddKeepers(must(launch.LoopbackHosts("k1"))))
	live := []string{"g1", "g2", "k1"}
	p.start("c1", "g1", "g2", "k1")
	p.awaitReady(live...)
	p.stop("g2")
	p.grow("c2")
	p.remove("c1")
	backup, epoch := p.backUp(), p.epoch()
	p.stop("c2", "g1", "k1")

	p.empty("c1")
	p.check(p.restore("c1", backup))
	p.start("c1")
	if err := p.recover("c1"); err == nil || !strings.Contains(err.Error(), "c2 at") {
		t.Fatalf("a restore under the pool's keys that leaves out c2: %v", err)
	}
	p.stop("c1")
	drill := p.drillOf(backup, p.Coordinators[0])
	live = append(live, "g3")
	p.start(live...)
	// One client's receipts go to both.
	receipts := filepath.Join(p.dir, "receipts")
	clientOf := func(at *pool) *client.Client {
		config := at.ClientConfig(p.token)
		config.Gateways, config.ReceiptPath = config.Gateways[:1], receipts
		return pooltest.Client(t, config)
	}
	must(clientOf(drill).AddAccount(t.Context(), client.NewAccount{Name: "hydrology"}))
	time.Sleep(time.Second)
	for _, name := range live {
		if p.isReady(name) {
			t.Errorf("%s follows the drill", name)
		}
	}

	drill.stop("g1", "c1")
	p.start("c2")
	p.awaitReady("g1")
	if pool := must(clientOf(p).Pool(t.Context())); pool.Epoch != epoch || pool.Halted != "" {
		t.Errorf("after the drill, its client finds %+v", pool)
	}
}

func TestAnEmptiedCoordinatorOfThePoolTakesNoSeatInADrill(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	backup := p.backUp()
	p.stop("c1", "c2", "c3")
	p.empty("c2")
	p.start("c2")
	p.drillOf(backup, slices.Clone(p.Coordinators)...).awaitReady("c3")
	p.says("c2", "c1 is silent, c3 is silent")
}

func TestTheSettingsAndTheDataOfAnOldDrillAreRefused(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.check(errors.Join(os.MkdirAll(p.config("c1").Data, 0o700), os.WriteFile(filepath.Join(p.config("c1").Data, "DRILL"), nil, 0o600)))
	if err := p.tryFirst(); err == nil || !strings.Contains(err.Error(), "a drill's data") {
		t.Errorf("the drill's data with the pool's settings: %v", err)
	}
	p.edit("g1", func(config *node.Config) { config.Drill = true })
	if _, err := node.LoadConfig(p.Folder("g1")); err == nil || !strings.Contains(err.Error(), "new keys") {
		t.Errorf("the drill's settings: %v", err)
	}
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
	p.check(p.recover("c2"))
	p.eventually("the gateway follows c2", func() bool { return p.coordinator("c2").Role == "leader" })
}

// Both the backup and the host are from before the pool grew, so only the other nodes know of c4.
func TestNodesThatKnowOfLaterCoordinatorsHoldBackARestoreWithoutThem(t *testing.T) {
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
	p.isHeldBackBy("c4 at " + p.Coordinators[3].Address)
	p.setUpAfresh("c2")
	p.start("c2")
	p.isHeldBackBy("--lost " + p.Coordinators[3].Address) // as the gateway knows it
	p.check(p.recover("c1", p.Coordinators[3].Address))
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
	p.stop("g1")
	p.start("c3")
	p.check(p.recover("c3"))
	p.awaitReady("c3")
	p.stop("c3")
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
	p.check(p.recover("c1"))
	p.awaitReady("c1", "g1")
}
