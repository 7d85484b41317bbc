package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func (p *pool) restore(name, from string) error {
	return node.Restore(p.config(name), from, node.RestoreOptions{})
}

func (p *pool) replaceWith(name, from string) error {
	return node.Restore(p.config(name), from, node.RestoreOptions{ReplacePool: true})
}

func TestAnOperatorWithoutATokenOfTheBackupGetsBackIn(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	backup := p.backUp()
	p.stop("c1")
	p.empty("c1")
	p.token = "a-new-token"
	p.check(node.Restore(p.config("c1"), backup, node.RestoreOptions{OperatorToken: p.token}))
	p.start("c1")
	p.awaitReady("c1", "g1")
	p.eventually("the new operator has revoked the old one", func() bool {
		_, err := p.operator(0).RevokeToken(t.Context(), "operator")
		return err == nil
	})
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
	p.check(os.WriteFile(cut, saved[:len(saved)-1], 0o600))
	count := func() int { return len(must(filepath.Glob(filepath.Join(folder, "*")))) }
	if err := p.restore("c1", cut); err == nil || count() > 0 {
		t.Fatalf("%v, and it has left %d objects", err, count())
	}
	plant := func() string {
		stray := filepath.Join(folder, "stray")
		p.check(errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(stray, nil, 0o600)))
		return stray
	}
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
