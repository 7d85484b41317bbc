package node_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// restoreBesideThePool restores c1 from a backup that the running pool has passed, and leaves it stopped.
func restoreBesideThePool(t *testing.T) (p *pool, backup string) {
	p = newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	backup = p.backUp()
	must(p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: "later"}))
	p.stop("c1")
	p.empty("c1")
	p.check(p.restore("c1", backup))
	return p, backup
}

func (p *pool) thirdStaysOutside() {
	const name = "c3"
	p.t.Helper()
	p.says(name, "its disk is empty")
	time.Sleep(5 * time.Second) // a restore first waits 3 s for silent peers
	if _, why := call(nil, "GET http://"+p.config(name).Monitor+node.ReadyPath); !strings.Contains(why, "its disk is empty") {
		p.t.Fatalf("%s has joined the restore, and says %q", name, why)
	}
}

func TestARestoreThatSawThePoolWorkTakesNoDisk(t *testing.T) {
	tier.Long(t)
	p, _ := restoreBesideThePool(t)
	p.start("c1")
	p.says("c1", "the pool has worked without it")
	p.eventually("doctor names it", func() bool {
		diagnosis, err := p.operator(0).Diagnose(t.Context())
		return err == nil && strings.Contains(fmt.Sprint(diagnosis.Findings), "c1 is up, but")
	})
	p.stop("c1", "c2", "c3")
	aside := p.config("c3").Data + ".aside"
	p.check(os.Rename(p.config("c3").Data, aside))
	p.start("c1", "c3")
	p.thirdStaysOutside()

	p.stop("c1", "c3")
	p.empty("c1", "c3")
	p.check(os.Rename(aside, p.config("c3").Data))
	p.start("c1", "c2", "c3")
	p.awaitReady("c1", "c2", "c3", "g1")
	if accounts := must(p.operator(0).Accounts(t.Context())).Accounts; len(accounts) != 2 {
		t.Errorf("the accounts are %v", accounts)
	}
}

func TestARestoreWaitsWhileACoordinatorRunsOnOtherData(t *testing.T) {
	tier.Long(t)
	p, _ := restoreBesideThePool(t)
	p.stop("c2", "c3")
	p.empty("c3")
	p.start("c2", "c1")
	p.says("c1", "c2 has run on other data")
	p.start("c3")
	p.thirdStaysOutside()
	p.stop("c1", "c2")
	p.start("c1")
	p.thirdStaysOutside()
	p.empty("c2")
	p.start("c2")
	p.awaitReady("c1", "c2", "c3", "g1")
}

func TestARestoreWaitsForARivalThatHasMoved(t *testing.T) {
	tier.Long(t)
	p, _ := restoreBesideThePool(t)
	p.stop("c2", "c3")
	p.empty("c3")
	p.list("c2", p.Coordinators[0], must(launch.LoopbackHosts("c2"))[0], p.Coordinators[2])
	p.start("c2", "c1")
	p.says("c1", "c2 has run on other data")
	p.start("c3")
	p.thirdStaysOutside()
}

func TestARestoreWaitsForTheSilentPeerOfARival(t *testing.T) {
	tier.Long(t)
	p, _ := restoreBesideThePool(t)
	p.stop("c2", "c3")
	p.start("c3", "c1")
	p.says("c1", "c3 has run on other data")
	p.stop("c3")
	p.empty("c3")
	p.start("c3")
	p.thirdStaysOutside()
	p.says("c1", "c2 has run on other data")
	p.empty("c2")
	p.start("c2")
	p.awaitReady("c1", "c2", "c3", "g1")
}

func TestAnEmptiedCoordinatorRejoinsThePoolBesideAnUnusedRestore(t *testing.T) {
	all := []string{"c1", "c2", "c3", "c4", "c5", "g1"}
	p := newPool(t, 5, all...)
	p.start(all...)
	p.awaitReady(all...)
	backup := p.backUp()
	p.stop("c1")
	p.empty("c1")
	p.check(p.restore("c1", backup))
	p.start("c1")
	p.says("c1", "the pool has worked without it")
	p.stop("c5")
	p.empty("c5")
	p.start("c5")
	p.awaitReady("c5")
}

func TestTwoRestoresWaitUntilOneIsGivenUp(t *testing.T) {
	tier.Long(t)
	p, backup := restoreBesideThePool(t)
	p.stop("c2", "c3")
	p.empty("c2", "c3")
	p.check(p.restore("c2", backup))
	p.start("c1", "c2")
	p.says("c1", "c2 runs on another restore")
	p.says("c2", "c1 runs on another restore")
	p.start("c3")
	p.thirdStaysOutside()
	p.stop("c1")
	p.empty("c1")
	p.start("c1")
	p.awaitReady("c1", "c2", "c3", "g1")
}

func TestARestoreGoesOnWaitingWhenItsRivalIsRestored(t *testing.T) {
	tier.Long(t)
	p, _ := restoreBesideThePool(t)
	newer := p.backUp()
	p.stop("c2", "c3")
	p.empty("c3")
	p.start("c2", "c1")
	p.says("c1", "c2 has run on other data")
	p.start("c3")
	p.stop("c2")
	p.empty("c2")
	p.check(p.restore("c2", newer))
	p.start("c2")
	p.thirdStaysOutside()
	p.stop("c1")
	p.empty("c1")
	p.start("c1")
	p.awaitReady("c1", "c2", "c3", "g1")
	if accounts := must(p.operator(0).Accounts(t.Context())).Accounts; len(accounts) != 2 {
		t.Errorf("the accounts are %v", accounts)
	}
}
