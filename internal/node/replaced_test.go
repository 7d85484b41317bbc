package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestAnEmptiedGatewayFindsAPoolWhoseFoundersAreAllReplaced(t *testing.T) {
	tier.Long(t)
	p, ctx := newPool(t, 1, "c1", "g1"), t.Context()
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	added := must(launch.LoopbackHosts("c2"))
	if err := p.Add(added, nil); err != nil {
		t.Fatal(err)
	}
	p.start("c2")
	operator := p.operator(0)
	must(operator.AddCoordinator(ctx, client.NewCoordinator{Name: "c2", Address: added[0].Address}))
	p.awaitReady("c2")
	p.eventually("the founder has left", func() bool {
		_, _ = operator.RemoveCoordinator(ctx, "c1") // its answer may be lost with its leadership
		pool, err := operator.Pool(ctx)
		return err == nil && len(pool.Coordinators) == 1
	})

	p.stop("c1", "g1")
	if err := os.RemoveAll(p.config("g1").Data); err != nil {
		t.Fatal(err)
	}
	p.start("g1")
	p.awaitReady("g1")

	p.stop("c2")
	p.eventually("the gateway says that it is the one that may be lost", func() bool {
		return strings.Contains(must(operator.Diagnose(ctx)).Findings[0].Message, "reaches none of the coordinators")
	})
}

func TestARestoredPoolHaltsTheOneThatItReplaced(t *testing.T) { replaceAndHalt(t) }

func TestARestoreThatWasGivenUpHaltsOnceItCalls(t *testing.T) {
	tier.Long(t)
	p := replaceAndHalt(t)
	p.eventually("the old pool may be chosen", func() bool {
		_, err := p.operator(0).NewEpoch(t.Context())
		return err == nil
	})
	must(p.operator(0).NewEpoch(t.Context())) // a later one forgets nothing
	p.start("c4")
	p.says("c4", "has halted")
	p.awaitReady("c2", "c3")
}

// restoreElsewhere leaves the restored pool stopped. No node could tell it of any epoch beyond the backup's.
func (p *pool) restoreElsewhere(name, backup string) {
	added := must(launch.LoopbackHosts(name))
	p.check(p.Add(added, nil))
	p.check(os.Remove(filepath.Join(p.Folder("c1"), "added.toml")))
	p.list(name, added...)
	p.check(p.replaceWith(name, backup))
	p.start(name)
	p.check(p.recover(name))
	p.awaitReady(name)
	p.stop(name)
}

// Nothing shows which of the two was chosen last, so the restore halts too, until the operator has said.
func TestARestoreHaltsItsSourceHoweverManyEpochsThatHasHad(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, epochs := range map[string]int{"as many": 1, "more": 2} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t, 1, "c1", "g1")
			p.start("c1", "g1")
			p.awaitReady("c1", "g1")
			backup := p.backUp()
			for range epochs {
				must(p.operator(0).NewEpoch(t.Context()))
			}
			p.stop("c1", "g1")
			p.restoreElsewhere("c4", backup)
			p.start("c1", "g1", "c4")
			p.awaitHalt("replaced by a restore")
			p.says("c4", "has halted")
		})
	}
}

func TestARestoreHaltsIfItsSourceWasChosenLaterWithoutHearingIt(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	backup := p.backUp()
	p.stop("c1", "g1")
	p.restoreElsewhere("c4", backup)
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	must(p.operator(0).NewEpoch(t.Context()))
	p.start("c4")
	p.says("c4", "has halted")
	p.awaitHalt("Both halt")
}

func TestARestoreGoesOnBesideTheEpochThatItHasReplaced(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	must(p.operator(0).NewEpoch(t.Context()))
	backup := p.backUp()
	p.stop("c1", "g1")
	p.restoreElsewhere("c4", backup)
	p.start("c1", "g1", "c4")
	p.awaitHalt("replaced by a restore")
	if time.Sleep(2 * time.Second); !p.isReady("c4") { // in which it has had an answer
		t.Error("the stale pool has halted its restore")
	}
}

func TestARestoreThatWasUndoneOnANewHostHalts(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	backup := p.backUp()
	p.stop("c1", "g1")
	p.restoreElsewhere("c4", backup)
	p.start("c1", "g1", "c4")
	p.awaitHalt("replaced by a restore")
	p.stop("c1", "g1", "c4")
	p.restoreElsewhere("c7", p.config("c1").Data)
	p.start("c4", "c7")
	p.says("c4", "has halted")
	p.awaitReady("c7")
}

func TestTwoRestoresOfOneGenerationBothHaltOnceTheyMeet(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	backup := p.backUp()
	p.loseAndRestore(backup)
	p.awaitReady("c1", "g1")
	p.stop("c1", "g1")
	p.restoreElsewhere("c4", backup)
	p.start("c1", "c4")
	p.says("c1", "has halted")
	p.says("c4", "has halted")
}

func TestAPoolThatAReceiptHasHaltedRemembersItsSuccessor(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	backup := p.backUp()
	p.stop("c1")
	goBack := p.snapshot("c1")
	p.start("c1")
	p.awaitReady("c1", "g1")
	p.witnessed("g1", func(operator *client.Client) { must(operator.AddAccount(t.Context(), client.NewAccount{Name: "bob"})) })
	p.stop("c1")
	goBack("c1")
	p.start("c1")
	p.goOnFromCopies()
	p.awaitHalt("rolled back")
	p.stop("c1", "g1")
	p.restoreElsewhere("c4", backup)
	p.start("c1", "g1", "c4")
	p.awaitHalt("replaced by a restore")
	p.stop("c1", "c4")
	p.refusesNewEpochOnStarting("c1")
}

// The gateway has never met the restored pool, and no node of the old one knows its address.
func replaceAndHalt(t *testing.T) *pool {
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	backup, added := p.backUp(), must(launch.LoopbackHosts("c4"))
	p.stop("c1", "c2", "c3", "g1")
	p.check(p.Add(added, nil))
	for _, name := range []string{"c2", "c3"} {
		p.check(os.Remove(filepath.Join(p.Folder(name), "added.toml")))
	}
	p.list("c4", added...)
	p.check(p.replaceWith("c4", backup))
	p.start("c4")
	p.check(p.recover("c4"))
	p.awaitReady("c4")
	// A second restore must remember what the first has given up.
	p.stop("c4")
	folder := filepath.Join(t.TempDir(), "data")
	p.check(os.Rename(p.config("c4").Data, folder))
	p.check(p.replaceWith("c4", folder))
	p.start("c4")
	p.check(p.recover("c4"))
	p.awaitReady("c4")
	p.stop("c4")
	p.start("c4", "c2", "c3", "g1")
	p.awaitHalt("replaced by a restore")
	p.eventually("the old coordinators no longer say that they are at work", func() bool { return !p.isReady("c2") && !p.isReady("c3") })
	p.awaitReadyOrHalted("c2")
	if _, err := p.operator(0).NewEpoch(t.Context()); err == nil || !strings.Contains(err.Error(), "would halt") {
		t.Errorf("a new epoch of the old pool: %v", err)
	}
	if !p.isReady("c4") {
		t.Error("the old pool has stopped the restored one")
	}

	p.stop("c2", "c3", "c4")
	p.refusesNewEpochOnStarting("c2", "c3")
	return p
}

func (p *pool) refusesNewEpochOnStarting(names ...string) {
	began := time.Now()
	p.start(names...)
	p.awaitHalt("replaced by a restore")
	if _, err := p.operator(0).NewEpoch(p.t.Context()); err == nil && time.Since(began) < 9*time.Second {
		p.t.Error("after a restart it has not listened for the restored pool")
	}
}
