package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/tomltext"
)

// list puts other coordinators in a node's settings.
func (p *pool) list(name string, coordinators ...node.Host) {
	config := p.config(name)
	config.Coordinators = map[string]string{}
	for _, host := range coordinators {
		if config.Coordinators[host.Name] = host.Address; host.Name == name {
			config.Coordinator.Listen = host.Address
		}
	}
	p.check(tomltext.WriteFile(filepath.Join(p.Folder(name), node.ConfigFile), config, 0o600))
}

func (p *pool) backUp() (path string) {
	file := must(os.CreateTemp(p.dir, "backup"))
	p.check(errors.Join(p.operator(0).Backup(p.t.Context(), file), file.Close()))
	return file.Name()
}

func TestAnEmptyCoordinatorOfADrillTakesNoSeatInTheRealPool(t *testing.T) {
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

func TestNoGatewayOrKeeperFollowsADrillOnARetiredHostUntilItsSettingsSaySo(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.check(p.AddKeepers(must(launch.LoopbackHosts("k1"))))
	p.start("c1", "g1", "k1")
	p.awaitReady("c1", "g1", "k1")
	p.grow("c2")
	p.remove("c1")
	for _, name := range []string{"g1", "k1"} {
		p.eventually(name+" knows that c1 has left", func() bool {
			noted, _ := os.ReadFile(filepath.Join(p.Folder(name), "coordinators.v1"))
			return strings.TrimSpace(string(noted)) == p.Coordinators[1].Address
		})
	}
	p.check(os.RemoveAll(p.config("c1").Data))
	p.check(node.Restore(p.config("c1"), p.backUp()))
	p.start("c1")
	p.awaitReady("c1")

	epoch := must(p.operator(0).Pool(t.Context())).Epoch
	p.check(p.Add(nil, must(launch.LoopbackHosts("g2"))))
	p.start("g2")
	p.awaitReady("g2")
	if got := must(p.operator(1).Pool(t.Context())).Epoch; got != epoch {
		t.Fatal("a new gateway follows the drill")
	}

	p.stop("c2", "g1", "k1")
	p.start("g1", "k1")
	p.eventually("the gateway gives its reason", func() bool {
		return strings.Contains(must(p.operator(0).Diagnose(t.Context())).Findings[0].Message, "if it is the pool")
	})
	if p.isReady("k1") {
		t.Error("the keeper follows the drill")
	}
	p.stop("g1", "k1")
	for _, name := range []string{"g1", "k1"} {
		p.list(name, p.Coordinators[0], must(launch.LoopbackHosts("c5"))[0])
	}
	p.start("g1", "k1")
	p.awaitReady("g1", "k1")
}

func TestARestoredPoolDoesNotWaitForFormerCoordinators(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	p.grow("c2")
	backup := p.backUp()
	p.stop("c1", "c2")
	data, restored := p.config("c1").Data, filepath.Join(p.dir, "restored")
	p.check(os.RemoveAll(data))
	p.check(node.Restore(p.config("c1"), backup))
	// The guide's chown makes copies of the files too.
	p.check(errors.Join(os.Rename(data, restored), os.CopyFS(data, os.DirFS(restored))))
	p.start("c1")
	p.awaitReady("c1", "g1")
}
