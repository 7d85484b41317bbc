package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/timeline"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// restore gives its new operator the token that the test has.
func (p *pool) restore(name, from string) error {
	_, err := node.Restore(p.config(name), []string{from}, node.RestoreOptions{OperatorToken: p.token})
	return err
}

func (p *pool) replaceWith(name, from string) error {
	_, err := node.Restore(p.config(name), []string{from}, node.RestoreOptions{ReplacePool: true, OperatorToken: p.token})
	return err
}

// reissue returns an analyst's client with a new token.
func (p *pool) reissue(name string) *client.Client {
	return pooltest.Client(p.t, p.ClientConfig(must(p.operator(0).NewToken(p.t.Context(), name)).Token))
}

func (p *pool) recover(name string, lost ...string) error {
	_, err := node.Recover(p.t.Context(), p.config(name), lost)
	return err
}

func TestAnOperatorWithoutATokenOfTheBackupGetsBackIn(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	backup := p.backUp()
	p.stop("c1")
	p.empty("c1")
	p.token = "a-new-token"
	must(node.Restore(p.config("c1"), []string{backup}, node.RestoreOptions{OperatorToken: p.token}))
	p.start("c1")
	p.check(p.recover("c1"))
	p.awaitReady("c1", "g1")
	p.eventually("the new operator has revoked the old one", func() bool {
		_, err := p.operator(0).RevokeToken(t.Context(), "operator")
		return err == nil
	})
}

func TestAnEmptiedCoordinatorRejoinsARestoredPoolInWhichAPeerHasMoved(t *testing.T) {
	tier.Long(t)
	all := []string{"c1", "c2", "c3"}
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	backup := p.backUp()
	p.stop(all...)
	p.empty(all...)
	p.check(p.restore("c1", backup))
	p.start(all...)
	p.check(p.recover("c1"))
	p.eventually("all three vote, and c3 has noted the restore", func() bool {
		noted, _ := os.ReadFile(filepath.Join(p.Folder("c3"), "members.toml"))
		votes := func(name string) bool {
			role := p.coordinator(name).Role
			return role == "leader" || role == "follower"
		}
		return strings.Contains(string(noted), fmt.Sprint(p.epoch())) && votes("c2") && votes("c3") && p.isReady("c1") && p.isReady("c2") && p.isReady("c3")
	})
	p.stop("c3", "c2")
	p.empty("c3")
	moved := must(launch.LoopbackHosts("c2"))[0]
	p.list("c2", p.Coordinators[0], moved, p.Coordinators[2])
	p.start("c2")
	p.eventually("c2 has moved", func() bool { return p.coordinator("c2").Address == moved.Address })
	p.start("c3")
	p.awaitReady("c3")
}

func TestNoRestoreDeletesDataThatWasPutBackAfterAFailedOne(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	must(p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: "hydrology"}))
	p.stop("c1")
	data, old, typo := p.config("c1").Data, filepath.Join(p.dir, "old"), filepath.Join(p.dir, "typo")
	p.check(os.Rename(data, old))
	if p.restore("c1", typo) == nil {
		t.Fatal("a missing file was restored")
	}
	mark := filepath.Join(data, "RESTORING")
	p.check(errors.Join(os.Rename(mark, filepath.Join(old, "RESTORING")), os.RemoveAll(data), os.Rename(old, data)))
	for _, err := range []error{p.tryFirst(), p.restore("c1", typo)} {
		if err == nil || !strings.Contains(err.Error(), "holds other data") {
			t.Error(err)
		}
	}
	p.check(os.Remove(mark))
	p.start("c1")
	p.eventually("the account is back", func() bool { list, _ := p.operator(0).Accounts(t.Context()); return len(list.Accounts) == 2 })
}

func TestAFailedRestoreLeavesNoObjects(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	analyst := pooltest.Client(t, p.ClientConfig(must(p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: "analyst"})).Token))
	must(analyst.Submit(t.Context(), must(jobfile.Load(must(kernels.Job{Shards: 1}.Write(t.TempDir())))), client.SubmitOptions{}))
	whole := p.backUp()
	p.stop("c1")
	p.empty("c1")
	cut, folder := whole+".cut", filepath.Join(p.config("c1").Data, "objects")
	saved := must(os.ReadFile(whole))
	p.check(os.WriteFile(cut, saved[:len(saved)-2], 0o600))
	count := func() int { return len(must(filepath.Glob(filepath.Join(folder, "*")))) }
	if err := p.restore("c1", cut); err == nil || count() > 0 {
		t.Fatalf("%v, and it has left %d objects", err, count())
	}
	plant := func() string {
		stray := filepath.Join(folder, "stray")
		p.check(errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(stray, nil, 0o600)))
		return stray
	}
	p.check(os.WriteFile(filepath.Join(p.config("c1").Data, "RESTORING"), []byte("a store."), 0o600))
	killed := plant()
	p.check(p.restore("c1", whole))
	if _, err := os.Stat(killed); err == nil || count() == 0 {
		t.Errorf("after one that was killed there are %d objects, and its own gives %v", count(), err)
	}

	p.empty("c1")
	plant()
	if err := p.restore("c1", cut); err == nil || count() == 0 {
		t.Fatalf("%v, and it has deleted what no restore wrote", err)
	}
}

func (p *pool) epoch() uint64 {
	pool, _ := p.operator(0).Pool(p.t.Context())
	return pool.Epoch
}

// restoreAlone puts a backup in the place of a pool of one coordinator, whose host has lost its note too.
func (p *pool) restoreAlone(backup, note string) {
	p.t.Helper()
	p.stop("c1")
	p.empty("c1")
	p.check(os.WriteFile(filepath.Join(p.Folder("c1"), "members.toml"), []byte(note), 0o600))
	p.check(p.restore("c1", backup))
	p.start("c1")
	p.check(p.recover("c1"))
	p.awaitReady("c1")
}

func TestARestoreSupersedesWhatAnyNodeHasSeen(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	backup := p.backUp()
	for _, known := range []struct {
		note       string
		generation uint64
	}{
		{fmt.Sprintf("restored_at = %d\n", time.Now().Add(time.Hour).Unix()), 1}, // from release 0.5.0, whose clock was ahead
		{fmt.Sprintf("epoch = %d\n", 5<<32), 6},
		{"", 7}, // only the gateway knows
	} {
		p.restoreAlone(backup, known.note)
		p.awaitReady("g1")
		if pool := must(p.operator(0).Pool(t.Context())); timeline.Generation(pool.Epoch) != known.generation || pool.Halted != "" {
			t.Fatalf("with the note %q, the pool is %+v", known.note, pool)
		}
	}
}

func TestANewEpochVoidsTheReceiptsOfARestoreThatNoServerRemembers(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	backup := p.backUp()
	restoreAfter := func(last uint64) {
		p.stop("g1")
		p.empty("g1")
		p.check(os.Remove(filepath.Join(p.Folder("g1"), "founded.v1")))
		p.restoreAlone(backup, fmt.Sprintf("epoch = %d\n", last))
		p.start("g1")
		p.awaitReady("g1")
	}
	for _, last := range []uint64{0, 9 << 32} { // of the same generation as the next restore, and of a later one
		restoreAfter(last)
		holder := p.operator(0)
		must(holder.SetHeartbeat(t.Context(), time.Second))
		restoreAfter(0)
		if must(holder.Pool(t.Context())).Halted == "" {
			t.Fatal("the receipt has not halted the pool")
		}
		must(p.operator(0).NewEpoch(t.Context()))
		if halted := must(holder.Pool(t.Context())).Halted; halted != "" {
			t.Errorf("after a new epoch: %s", halted)
		}
	}
}
