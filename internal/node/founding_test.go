package node_test

import (
	"context"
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
)

func (p *pool) check(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

// grow adds running coordinators.
func (p *pool) grow(names ...string) {
	added := must(launch.LoopbackHosts(names...))
	p.check(p.Add(added, nil))
	p.start(names...)
	for _, host := range added {
		seat := client.NewCoordinator{Name: host.Name, Address: host.Address}
		must(p.operator(0).AddCoordinator(p.t.Context(), seat))
		p.awaitReady(host.Name)
		must(p.operator(0).AddCoordinator(p.t.Context(), seat)) // this waits for the change that is under way
		must(p.operator(0).Diagnose(p.t.Context()))             // and this for all to have heard of it
	}
}

// tryFirst starts c1, and stops it again at once.
func (p *pool) tryFirst() error {
	stopped, stop := context.WithCancel(p.t.Context())
	stop()
	return node.Run(stopped, p.config("c1"), p.log)
}

// says waits until a node is not ready, for a reason with those words.
func (p *pool) says(name, words string) {
	p.t.Helper()
	p.eventually(name+" says "+words, func() bool {
		_, why := call(nil, "GET http://"+p.config(name).Monitor+node.ReadyPath)
		return strings.Contains(why, words)
	})
}

// Either file is enough: the first on the host itself, and the second on one that is set up afresh from the operator's copy.
func TestTheEmptiedFounderOfAGrownPoolWaitsAndRejoins(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, lost := range []string{"added.toml", "members.toml"} {
		t.Run("without "+lost, func(t *testing.T) {
			p := newPool(t, 1, "c1", "g1")
			p.start("c1", "g1")
			p.awaitReady("c1", "g1")
			p.grow("c2", "c3")
			must(p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: "hydrology"}))
			p.stop("c1", "c2", "c3")
			p.check(errors.Join(os.RemoveAll(p.config("c1").Data), os.RemoveAll(filepath.Join(p.Folder("c1"), lost))))
			p.start("c1")
			if time.Sleep(1500 * time.Millisecond); p.isReady("c1") {
				t.Fatal("it founded a second pool")
			}
			p.start("c2", "c3")
			p.awaitReady("c1", "g1")
			if accounts := must(p.operator(0).Accounts(t.Context())).Accounts; len(accounts) != 2 {
				t.Errorf("the accounts are %v", accounts)
			}
		})
	}
}

// It waits without any sign of the growth. Either file makes `recover` ask the later hosts too.
func TestACopyFromBeforeThePoolGrewDoesNotLeadAlone(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for sign, lost := range map[string][]string{"members.toml": {"added.toml"}, "added.toml": {"members.toml"}, "none": {"added.toml", "members.toml", "tally.v1"}} {
		t.Run(sign, func(t *testing.T) {
			p := newPool(t, 1, "c1", "g1")
			p.start("c1", "g1")
			p.awaitReady("c1", "g1")
			p.stop("c1")
			data, early := p.config("c1").Data, filepath.Join(p.dir, "early")
			p.check(os.CopyFS(early, os.DirFS(data)))
			p.start("c1")
			p.awaitReady("c1", "g1")
			p.grow("c2", "c3")
			p.stop("c1", "c2", "c3")
			p.check(errors.Join(os.RemoveAll(data), os.Rename(early, data)))
			for _, file := range lost {
				p.check(os.RemoveAll(filepath.Join(p.Folder("c1"), file)))
			}
			p.start("c1")
			if sign != "none" {
				if err := p.recover("c1"); err == nil || !strings.Contains(err.Error(), "c2 at") || !strings.Contains(err.Error(), "c3 at") {
					t.Fatalf("recover does not ask for the later hosts: %v", err)
				}
			}
			if time.Sleep(4 * time.Second); p.isReady("c1") {
				t.Fatal("it leads alone")
			}
			p.start("c2", "c3")
			p.awaitReady("c1", "c2", "c3", "g1")
		})
	}
}

func TestTheDamagedFounderOfAGrownPoolRejoins(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	p.grow("c2", "c3")
	p.stop("c1")
	p.check(errors.Join(os.RemoveAll(filepath.Join(p.config("c1").Data, "log")), os.RemoveAll(filepath.Join(p.Folder("c1"), "added.toml"))))
	p.start("c1")
	p.awaitReady("c1")
}

func TestACoordinatorThatWasAddedBeforeTheFirstStartStopsNothing(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.check(p.Add(must(launch.LoopbackHosts("c2")), nil))
	p.start("c1", "c2", "g1")
	p.awaitReady("c1", "g1")
}

func TestGatewaysAndKeepersRefuseASecondPoolUntilItIsRestored(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.check(p.AddKeepers(must(launch.LoopbackHosts("k1"))))
	p.start("c1", "g1", "k1")
	p.awaitReady("c1", "g1", "k1")
	p.stop("c1", "g1", "k1")
	survivor := filepath.Join(p.dir, "survivor")
	p.check(errors.Join(os.Rename(p.config("c1").Data, survivor), os.RemoveAll(filepath.Join(p.Folder("c1"), "members.toml"))))
	goBack := p.snapshot("g1")
	p.check(errors.Join(os.RemoveAll(p.config("g1").Data), os.Remove(filepath.Join(p.Folder("g1"), "founded.v1"))))
	p.start("c1", "g1")
	p.eventually("the operator has founded a second pool", func() bool { _, err := p.operator(0).Found(t.Context()); return err == nil })
	p.stop("g1")
	goBack("g1")

	p.start("g1", "k1")
	p.eventually("the gateway gives its reason", func() bool {
		return strings.Contains(must(p.operator(0).Diagnose(t.Context())).Findings[0].Message, "second, empty pool")
	})
	if p.isReady("g1") || p.isReady("k1") {
		t.Error("the second pool is served")
	}

	p.stop("c1")
	p.check(os.RemoveAll(p.config("c1").Data))
	p.check(p.restore("c1", survivor))
	p.start("c1")
	p.check(p.recover("c1"))
	p.awaitReady("c1", "g1", "k1")
}

// setUpAfresh stops a pool, and returns its hosts to how `init` left them.
func (p *pool) setUpAfresh(names ...string) {
	for _, name := range names {
		p.stop(name)
		p.empty(name)
		for _, note := range []string{"members.toml", "added.toml", "tally.v1", "founded.v1", "coordinators.v1"} {
			p.check(os.RemoveAll(filepath.Join(p.Folder(name), note)))
		}
	}
}

// command makes a request as the program does, with the files beside the operator's config.
func (p *pool) command() error {
	config := must(client.LoadConfig(filepath.Join(p.dir, node.OperatorFile)))
	_, err := pooltest.Client(p.t, config).Pool(p.t.Context())
	return err
}

func TestAFounderThatIsSetUpAfreshFoundsNoSecondPool(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	p.grow("c2", "c3")
	must(p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: "hydrology"}))
	p.stop("c2", "c3")
	p.setUpAfresh("c1", "g1")
	p.start("c1", "g1")
	if err := p.command(); !errors.Is(err, client.ErrUnavailable) || p.isReady("c1") {
		t.Fatalf("the operator's command gives %v", err)
	}
	p.start("c2", "c3")
	p.awaitReady("c1", "g1")
	if accounts := must(p.operator(0).Accounts(t.Context())).Accounts; len(accounts) != 2 {
		t.Errorf("the accounts are %v", accounts)
	}
}

// The permit comes from a copy of the operator's folder, and g1 passes it on.
func TestAPermitFoundsNothingIfAnyNodeKnowsOfAPool(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, knowing := range []string{"c1", "g1", "g2", "k1"} {
		t.Run(knowing, func(t *testing.T) {
			all := []string{"c1", "g1", "g2", "k1"}
			p := newPool(t, 1, all[:3]...)
			p.check(p.AddKeepers(must(launch.LoopbackHosts("k1"))))
			p.start(all...)
			p.awaitReady(all...)
			permit := filepath.Join(p.dir, node.OperatorFile+".permit")
			isSpent := func() bool { _, err := os.Stat(permit); return errors.Is(err, os.ErrNotExist) }
			p.eventually("the permit is spent", isSpent)
			p.stop(all...)
			p.setUpAfresh(slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name == knowing })...)
			p.empty(knowing)
			p.check(os.WriteFile(permit, []byte("a copy"), 0o600))
			p.start(all...)
			time.Sleep(2 * time.Second) // for all to have called c1
			if err := p.command(); err == nil || p.isReady("c1") || !isSpent() {
				t.Errorf("the command gives %v, and the permit is spent: %v", err, isSpent())
			}
		})
	}
}

func TestOnlyTheFirstOperatorFoundsThePool(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	must(p.operator(0).Me(t.Context()))
	p.eventually("the permit is spent", func() bool { _, err := os.Stat(filepath.Join(p.dir, node.OperatorFile+".permit")); return err != nil })
	p.setUpAfresh("c1", "g1")
	p.start("c1", "g1")
	p.says("c1", "tidepool pool found")
	if _, err := pooltest.Client(t, p.ClientConfig("a-guess")).Found(t.Context()); err == nil || p.isReady("c1") {
		t.Fatalf("a stranger gets %v", err)
	}
	p.eventually("the operator has founded it", func() bool { _, err := p.operator(0).Found(t.Context()); return err == nil })
}

func TestNoCoordinatorStartsWhereItCanKeepNoNotes(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.check(os.Mkdir(filepath.Join(p.Folder("c1"), "tally.v1"), 0o700)) // which even root cannot write
	if err := p.tryFirst(); err == nil || !strings.Contains(err.Error(), "settings' folder") {
		t.Error(err)
	}
}

func TestNoCoordinatorStartsAfterAFailedRestore(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	junk := filepath.Join(p.dir, "junk")
	p.check(os.WriteFile(junk, []byte("no backup"), 0o600))
	for _, from := range []string{junk, filepath.Join(p.dir, "missing"), p.dir} {
		p.check(os.RemoveAll(p.config("c1").Data))
		if p.restore("c1", from) == nil {
			t.Fatalf("%s was restored", from)
		}
		if _, err := os.Stat(filepath.Join(p.config("c1").Data, "RESTORING")); err != nil {
			t.Errorf("after %s: %v", from, err)
		}
	}
}

func TestEmptiedFoundersWaitForARestoreOnAnAddedCoordinator(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 2, "c1", "c2", "g1")
	p.start("c1", "c2", "g1")
	p.awaitReady("c1", "c2", "g1")
	p.grow("c3")
	p.stop("c1", "c2", "c3")
	survivor := filepath.Join(p.dir, "survivor")
	p.check(errors.Join(os.Rename(p.config("c3").Data, survivor), os.RemoveAll(p.config("c1").Data), os.RemoveAll(p.config("c2").Data)))
	p.check(p.restore("c3", survivor))
	p.start("c1", "c2")
	p.says("c1", "It founds no new pool")
	p.stop("c1", "c2")
	p.start("c3")
	p.says("c3", "restored from a backup")
	p.start("c1", "c2")
	p.check(p.recover("c3"))
	p.awaitReady("c1", "c2", "c3", "g1")
}

func TestGatewaysAndKeepersRefuseThePoolThatARestoreReplaced(t *testing.T) {
	refuseTheReplacedPool(t, false)
}

func TestAGatewaysReceiptHaltsThePoolThatARestoreReplaced(t *testing.T) {
	refuseTheReplacedPool(t, true)
}

func refuseTheReplacedPool(t *testing.T, changedSince bool) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.check(p.AddKeepers(must(launch.LoopbackHosts("k1"))))
	p.start("c1", "g1", "k1")
	p.awaitReady("c1", "g1", "k1")
	p.stop("c1", "g1", "k1")
	data, old := p.config("c1").Data, filepath.Join(p.dir, "old")
	p.check(os.Rename(data, old))
	p.check(p.restore("c1", old))
	p.start("c1", "g1", "k1")
	p.check(p.recover("c1"))
	p.awaitReady("c1", "g1", "k1")
	if changedSince {
		p.witnessed("g1", func(operator *client.Client) { must(operator.AddAccount(t.Context(), client.NewAccount{Name: "bob"})) })
	}

	p.stop("c1", "g1", "k1")
	p.check(errors.Join(os.RemoveAll(data), os.Rename(old, data)))
	p.start("c1", "g1", "k1")
	p.awaitReadyOrHalted("c1")
	if changedSince {
		p.eventually("the gateway's receipt has halted the old pool", func() bool {
			_, reason := call(nil, "GET http://"+p.config("c1").Monitor+node.ReadyPath)
			return strings.Contains(reason, node.ErrHalted.Error())
		})
	}
	p.eventually("the gateway gives its reason", func() bool {
		return strings.Contains(must(p.operator(0).Diagnose(t.Context())).Findings[0].Message, "before a restore")
	})
	if p.isReady("g1") || p.isReady("k1") {
		t.Error("the old pool is served")
	}

	p.stop("c1")
	p.check(os.Rename(data, old))
	p.check(p.restore("c1", old))
	p.start("c1")
	p.check(p.recover("c1"))
	p.awaitReady("c1", "g1", "k1")
}

func TestNewKeysFromInitStartANewPoolBesideTheOldNotes(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	p.eventually("c1 has noted its pool", func() bool {
		_, err := os.Stat(filepath.Join(p.Folder("c1"), "members.toml"))
		return err == nil
	})
	p.stop("c1", "g1")

	old := p.Plan
	p.Plan = must(node.NewPlan(filepath.Join(t.TempDir(), "plan"), old.Coordinators, old.Gateways))
	p.foundSoon()
	for host, note := range map[string]string{"c1": "members.toml", "g1": "founded.v1"} {
		p.check(errors.Join(os.RemoveAll(p.config(host).Data), os.Rename(filepath.Join(old.Folder(host), note), filepath.Join(p.Folder(host), note))))
	}
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
}

func TestAPoolThatGoesOnFromCopiesGivesOutNoIDAgain(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	knowsOfLoss := func() bool {
		_, err := p.operator(0).Worker(t.Context(), 1)
		return strings.Contains(err.Error(), "by its key")
	}
	if knowsOfLoss() {
		t.Fatal("a new pool numbers its workers by their keys")
	}
	p.stop("c1")
	data, copied := p.config("c1").Data, filepath.Join(p.dir, "copied")
	p.check(errors.Join(os.CopyFS(copied, os.DirFS(data)), os.RemoveAll(data), os.Rename(copied, data)))
	p.start("c1")
	p.check(p.recover("c1"))
	p.eventually("it numbers new workers by their keys", knowsOfLoss)
}

func TestAMemberWithItsOwnDiskKnowsThatTheRestAreCopies(t *testing.T) {
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	p.stop("c2", "c3", "c1")
	for _, name := range []string{"c2", "c3"} {
		data, copied := p.config(name).Data, filepath.Join(p.dir, "copied")
		p.check(errors.Join(os.CopyFS(copied, os.DirFS(data)), os.RemoveAll(data), os.Rename(copied, data)))
	}
	p.start("c1", "c2", "c3")
	p.check(p.recover("c2"))
	p.eventually("it numbers new workers by their keys", func() bool {
		_, err := p.operator(0).Worker(t.Context(), 1)
		return strings.Contains(err.Error(), "by its key")
	})
}
