package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
	time.Sleep(5 * time.Second)
	if _, why := call(nil, "GET http://"+p.config(name).Monitor+node.ReadyPath); !strings.Contains(why, "its disk is empty") {
		p.t.Fatalf("%s has joined the restore, and says %q", name, why)
	}
}

func (p *pool) isHeldBackBy(words string) {
	p.t.Helper()
	if err := p.recover("c1"); err == nil || !strings.Contains(err.Error(), words) {
		p.t.Fatalf("recover gives %v, and should say %q", err, words)
	}
}

func (p *pool) hasTheLaterAccount() {
	p.t.Helper()
	if accounts := must(p.operator(0).Accounts(p.t.Context())).Accounts; !slices.ContainsFunc(accounts, func(a client.Account) bool { return a.Name == "later" }) {
		p.t.Errorf("the accounts are %v", accounts)
	}
}

// c2 has the pool's data, and is down. In the second case the restore has heard c3 before that was emptied.
func TestARestoreThatHasHeardNoSoundDiskTakesNoEmptyOne(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, third := range []string{"empty", "damaged"} {
		t.Run(third, func(t *testing.T) {
			p, _ := restoreBesideThePool(t)
			p.stop("c2", "c3")
			p.start("c1")
			if third == "damaged" {
				p.check(os.RemoveAll(filepath.Join(p.config("c3").Data, "log")))
				p.start("c3")
				p.isHeldBackBy("damaged")
				p.stop("c3")
			}
			p.empty("c3")
			p.start("c3")
			p.thirdStaysOutside()
			p.isHeldBackBy("--lost c2")

			p.stop("c1")
			p.empty("c1")
			survivor := p.config("c2").Data + ".aside"
			p.check(os.Rename(p.config("c2").Data, survivor))
			p.check(p.restore("c1", survivor))
			p.start("c1", "c2")
			p.check(p.recover("c1"))
			p.awaitReady("c1", "c2", "c3", "g1")
			p.hasTheLaterAccount()
		})
	}
}

func TestARestoreThatSawThePoolWorkTakesNoDisk(t *testing.T) {
	tier.Long(t)
	p, _ := restoreBesideThePool(t)
	p.start("c1")
	p.says("c1", "If the pool has gone on without this restore")
	p.awaitReady("g1")
	if err := p.recover("c1", "c2", "c3"); err == nil || !strings.Contains(err.Error(), "at work") {
		t.Fatalf("beside a pool that works: %v", err)
	}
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
	p.hasTheLaterAccount()
}

func TestARestoreWaitsWhileACoordinatorRunsOnOtherData(t *testing.T) {
	tier.Long(t)
	p, _ := restoreBesideThePool(t)
	p.stop("c2", "c3")
	p.empty("c3")
	p.start("c2", "c1")
	p.says("c1", "c2 has other data")
	p.start("c3")
	p.thirdStaysOutside()
	p.isHeldBackBy("holds a pool's data")
	p.stop("c1", "c2")
	p.start("c1")
	p.thirdStaysOutside()
	p.empty("c2")
	p.start("c2")
	p.check(p.recover("c1"))
	p.awaitReady("c1", "c2", "c3", "g1")
}

func TestARestoreWaitsForARivalThatHasMoved(t *testing.T) {
	tier.Long(t)
	p, _ := restoreBesideThePool(t)
	p.stop("c2", "c3")
	p.empty("c3")
	p.list("c2", p.Coordinators[0], must(launch.LoopbackHosts("c2"))[0], p.Coordinators[2])
	p.start("c2", "c1")
	p.says("c1", "c2 has other data")
	p.start("c3")
	p.thirdStaysOutside()
	p.isHeldBackBy("c2 at")
}

func TestARestoreWaitsForTheSilentPeerOfARival(t *testing.T) {
	tier.Long(t)
	p, _ := restoreBesideThePool(t)
	p.stop("c2", "c3")
	p.start("c3", "c1")
	p.says("c1", "c3 has other data")
	p.stop("c3")
	p.empty("c3")
	p.start("c3")
	p.thirdStaysOutside()
	p.isHeldBackBy("--lost c2")
	p.empty("c2")
	p.start("c2")
	p.check(p.recover("c1"))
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
	p.says("c1", "If the pool has gone on without this restore")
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
	p.says("c1", "c2 holds an unconfirmed restore")
	p.says("c2", "c1 holds an unconfirmed restore")
	p.start("c3")
	p.thirdStaysOutside()
	p.isHeldBackBy("holds a restore")
	p.stop("c1")
	p.empty("c1")
	p.start("c1")
	p.check(p.recover("c2"))
	p.awaitReady("c1", "c2", "c3", "g1")
}

func TestARestoreGoesOnWaitingWhenItsRivalIsRestored(t *testing.T) {
	tier.Long(t)
	p, _ := restoreBesideThePool(t)
	newer := p.backUp()
	p.stop("c2", "c3")
	p.empty("c3")
	p.start("c2", "c1")
	p.says("c1", "c2 has other data")
	p.start("c3")
	p.stop("c2")
	p.empty("c2")
	p.check(p.restore("c2", newer))
	p.start("c2")
	p.thirdStaysOutside()
	p.stop("c1")
	p.empty("c1")
	p.start("c1")
	p.check(p.recover("c2"))
	p.awaitReady("c1", "c2", "c3", "g1")
	p.hasTheLaterAccount()
}

// The operator gave up c2 and c3 while they were silent, and left the restore alone when they came back.
func TestAConfirmedRestoreThatNeverBeganWaitsAgainOnceThePoolIsBack(t *testing.T) {
	tier.Long(t)
	p, _ := restoreBesideThePool(t)
	p.stop("c2", "c3")
	p.start("c1")
	p.check(p.recover("c1", "c2", "c3"))
	p.start("c2", "c3")
	p.awaitReady("c2", "c3", "g1")
	p.says("c1", "c2 has other data")
	p.stop("c3")
	aside := p.config("c3").Data + ".aside"
	p.check(os.Rename(p.config("c3").Data, aside))
	p.start("c3")
	p.thirdStaysOutside()
	p.isHeldBackBy("--lost c2")

	p.stop("c1", "c3")
	p.empty("c1", "c3")
	p.check(os.Rename(aside, p.config("c3").Data))
	p.start("c1", "c3")
	p.awaitReady("c1", "c2", "c3", "g1")
	p.hasTheLaterAccount()
}

// The backup is from before the pool grew, and the host that had c1 and the gateway is set up afresh.
func TestRecoverAsksCoordinatorsThatCallOrThatOnlyThePlanNames(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	backup := p.backUp()
	p.grow("c2", "c3")
	added := filepath.Join(p.Folder("c1"), "added.toml")
	planned := must(os.ReadFile(added))
	p.setUpAfresh("c1", "g1")
	p.check(p.restore("c1", backup))
	p.start("c1")
	p.awaitReady("c2", "c3")
	if err := p.recover("c1"); err == nil || !strings.Contains(err.Error(), "c2 at") && !strings.Contains(err.Error(), "c3 at") {
		t.Fatalf("beside two that call: %v", err)
	}
	p.stop("c1", "c2", "c3")
	p.check(os.WriteFile(added, planned, 0o600))
	p.start("c1")
	p.isHeldBackBy("--lost c2,c3")
}
