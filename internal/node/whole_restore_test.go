package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator/backup"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func TestARestoreIsWholeOrNamesTheJobsThatItLacks(t *testing.T) {
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	copyOfData := func(name string, without ...string) string {
		folder := filepath.Join(p.dir, name)
		p.check(os.CopyFS(folder, os.DirFS(p.config("c1").Data)))
		for _, pattern := range without {
			for _, path := range must(filepath.Glob(filepath.Join(folder, pattern))) {
				p.check(os.RemoveAll(path))
			}
		}
		return folder
	}
	early := p.backUp()
	analyst := pooltest.Client(t, p.ClientConfig(must(p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: "analyst"})).Token))
	job := must(analyst.Submit(t.Context(), must(jobfile.Load(must(kernels.Job{Shards: 1}.Write(t.TempDir())))), client.SubmitOptions{}))
	p.stop("c1")
	noObjects, noStore, noLog, rotten := copyOfData("a", "objects"), copyOfData("b", "store-*"), copyOfData("c", "log"), copyOfData("d")
	for _, path := range must(filepath.Glob(filepath.Join(rotten, "objects", "*"))) {
		data := must(os.ReadFile(path))
		data[0] ^= 1
		p.check(os.WriteFile(path, data, 0o600))
	}

	restore := func(options node.RestoreOptions, from ...string) (backup.Restored, error) {
		p.empty("c1")
		options.OperatorToken = p.token
		return node.Restore(p.config("c1"), from, options)
	}
	for _, from := range [][]string{{noObjects}, {rotten}, {early, noObjects, rotten}} {
		if _, err := restore(node.RestoreOptions{}, from...); !errors.Is(err, backup.ErrNotWhole) || !strings.Contains(err.Error(), job.ID) {
			t.Errorf("from %v: %v", from, err)
		}
	}
	if got, err := restore(node.RestoreOptions{AcceptLoss: true}, noObjects); err != nil || !slices.Equal(got.Jobs, []backup.Job{{ID: job.ID, Analyst: "analyst"}}) {
		t.Errorf("with the loss accepted: %+v, %v", got, err)
	}
	// Nothing shows that the log which is gone went no further than that of another copy of the same folder.
	if got, err := restore(node.RestoreOptions{}, noLog, noObjects); !errors.Is(err, backup.ErrNotWhole) || len(got.Jobs) > 0 || len(got.Losses) != 1 || got.From != noObjects {
		t.Errorf("beside a folder without its log: %+v, %v", got, err)
	}
	hasObjects := func() bool { return len(must(filepath.Glob(filepath.Join(p.config("c1").Data, "objects", "*")))) > 0 }
	if got, err := restore(node.RestoreOptions{AcceptLoss: true}, noLog, noObjects); err != nil || len(got.Jobs) > 0 || !hasObjects() {
		t.Errorf("with that loss accepted: %+v, %v", got, err)
	}
	// In the last, the job is only in the log of a folder that has lost its store.
	for _, from := range [][]string{{rotten, noStore}, {early, noStore}} {
		if got, err := restore(node.RestoreOptions{}, from...); err != nil || len(got.Losses) > 0 || got.From == early {
			t.Fatalf("from %v: %+v, %v", from, got, err)
		}
		if !hasObjects() {
			t.Errorf("from %v it has no objects", from)
		}
	}
	p.start("c1")
	p.check(p.recover("c1"))
	p.awaitReady("c1", "g1")
	analyst = p.reissue("analyst")
	p.eventually("the job is back", func() bool { _, err := analyst.Status(t.Context(), job.ID); return err == nil })
}

func TestARestoreTakesTheNewestLedgerAcrossAnEarlierRestore(t *testing.T) {
	tier.Long(t)
	p := newPool(t, 1, "c1", "g1")
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	keep := func(path, name string) string {
		p.check(os.Rename(path, filepath.Join(p.dir, name)))
		return filepath.Join(p.dir, name)
	}
	workAndStop := func(name string) string {
		p.eventually("an account is added", func() bool {
			_, err := p.operator(0).AddAccount(t.Context(), client.NewAccount{Name: name})
			return err == nil
		})
		p.stop("c1")
		return keep(p.config("c1").Data, name)
	}
	early := keep(p.backUp(), "early")
	replaced := workAndStop("replaced")
	p.check(p.restore("c1", early))
	unused := keep(p.config("c1").Data, "unused")
	p.check(p.restore("c1", early))
	p.start("c1")
	p.check(p.recover("c1"))
	newest := workAndStop("newest")

	for _, c := range []struct {
		from        []string
		taken, lost string
	}{
		{[]string{early, newest}, newest, ""},
		{[]string{newest, early}, newest, ""},
		{[]string{early, replaced}, replaced, ""},
		{[]string{replaced, unused}, replaced, ""},
		{[]string{unused, replaced}, unused, replaced},
		{[]string{replaced, newest}, replaced, newest},
		{[]string{newest, replaced}, newest, replaced},
		{[]string{early, replaced, newest}, newest, replaced},
	} {
		p.empty("c1")
		got, err := node.Restore(p.config("c1"), c.from, node.RestoreOptions{})
		if got.From != c.taken || (err == nil) != (c.lost == "") || err != nil && !strings.Contains(err.Error(), c.lost+" has") {
			t.Errorf("from %v: %+v, %v", c.from, got, err)
		}
	}
}
