package node_test

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator/backup"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/mockbucket"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func (p *stockedPool) wantContents(s stock, but ...string) {
	p.t.Helper()
	for name, id := range p.ids {
		if got, err := p.contentOf(id); !slices.Contains(but, name) && (err != nil || got != s.contents[id]) {
			p.t.Errorf("the job %q is not as it was: %v", name, err)
		}
	}
}

func TestABackupOfTheLastReleaseIsRestoredWhole(t *testing.T) {
	const job, export = "752a491633b560f7", "bdb223ba3df415b4ccaf93e16ef28e10d602b10637bdd57223ea69b633839420"
	t.Parallel()
	p := &stockedPool{pool: planPool(t, must(launch.LoopbackHosts("c1", "g1")), 1)}
	must(node.Restore(p.config("c1"), []string{"testdata/0.6.0.backup"}, node.RestoreOptions{OperatorToken: p.token, ReplacePool: true}))
	p.resume()
	if got, err := p.contentOf(job); err != nil || got != export {
		t.Errorf("its sealed job's export has the hash %s: %v", got, err)
	}
}

func TestARestoreNamesWhoeverLacksAnObjectAndFindsMovedFiles(t *testing.T) {
	tier.Long(t)
	p := newStockedPool(t, onDisks)
	p.addJobsOfEachKind()
	earlier := p.backUp()
	if bytes.Contains(must(os.ReadFile(earlier)), []byte("interim\n")) {
		t.Error("a restore may leave out objects of jobs that have ended")
	}
	p.deleteAndTrim()
	s := p.takeStock()
	var named []string
	for _, users := range p.learnUsers(s, "").users {
		named = append(named, strings.Join(p.named(backup.Restored{Jobs: users}), ", "))
	}
	for name := range p.ids {
		if name != "failed" && !slices.Contains(named, name) { // which has its values in the store
			t.Errorf("no object counts as that of %q alone: %q", name, named)
		}
	}

	p.check(os.RemoveAll(filepath.Join(s.folder, "objects")))
	if restored := must(p.salvage(s.folder, earlier)); len(restored.Losses) > 0 {
		t.Errorf("beside a backup from before the deletion: %q", restored.Losses)
	}
	p.resume()
	p.wantContents(s)
}

// storedJobs returns a folder whose store has four sealed jobs, and whose log does not.
func storedJobs(t *testing.T) (*stockedPool, stock) {
	p := newStockedPool(t, onDisks)
	for _, name := range []string{"a", "b", "c", "d"} {
		p.finish(name, kernels.Job{Shards: 30, Sums: 1000})
	}
	must(p.salvage(p.takeStock().backup))
	p.resume()
	return p, p.takeStock()
}

// flip changes a bit in the largest of some files, at a share of its length.
func (p *pool) flip(pattern string, share float64) {
	path := slices.MaxFunc(must(filepath.Glob(pattern)), func(a, b string) int { return int(must(os.Stat(a)).Size() - must(os.Stat(b)).Size()) })
	data := must(os.ReadFile(path))
	data[int(share*float64(len(data)))] ^= 1
	p.check(os.WriteFile(path, data, 0o600))
}

func TestAFlawedStoreCostsOnlyTheJobThatItTouches(t *testing.T) {
	tier.Long(t)
	p, s := storedJobs(t)
	twin := filepath.Join(t.TempDir(), "twin")
	p.check(os.CopyFS(twin, os.DirFS(s.folder)))
	p.removeSpares(s.folder)
	p.flip(filepath.Join(s.folder, "store-*", "*.blob"), 0.1)
	p.removeSpares(twin)
	p.flip(filepath.Join(twin, "store-*", "*.blob"), 0.6)
	if restored := must(p.salvage(s.folder, twin)); len(restored.Losses) > 0 {
		t.Errorf("from two stores with other flaws: %q", restored.Losses)
	}
	if named := p.named(must(p.salvage(s.folder))); !slices.Equal(named, []string{"a"}) {
		t.Errorf("a restore from the folder names %q", named)
	}

	p.empty("c1")
	p.check(os.Rename(s.folder, p.config("c1").Data))
	p.start("c1", "g1")
	p.awaitReady("c1", "g1")
	var saved bytes.Buffer
	if err := p.operator(0).Backup(t.Context(), &saved); !errors.Is(err, client.ErrLostObjects) {
		t.Fatalf("the backup ended with %v", err)
	}
	p.stop("g1", "c1")
	p.check(os.WriteFile(s.backup, saved.Bytes(), 0o600))
	if named := p.named(must(p.salvage(s.backup))); !slices.Equal(named, []string{"a"}) {
		t.Errorf("a restore from its backup names %q", named)
	}
	p.resume()
	p.wantContents(s, "a")
}

func TestASoundStoreOutlivesItsLog(t *testing.T) {
	tier.Long(t)
	p, s := storedJobs(t)
	newest := slices.Max(must(filepath.Glob(filepath.Join(s.folder, "log", "*.log"))))
	p.flip(newest, 0)
	if restored := must(p.salvage(s.folder)); len(restored.Losses) > 0 {
		t.Errorf("with a bad bit in the log's header: %q", restored.Losses)
	}
	p.check(os.Truncate(newest, 100))
	if restored := must(p.salvage(s.folder)); len(restored.Losses) != 1 || !strings.Contains(restored.Losses[0], "may have had later changes") {
		t.Errorf("with a log that is cut short: %q", restored.Losses)
	}
	p.resume()
	p.wantContents(s)
}

func TestABackupKnowsOneThatHasChangesWhichItLacks(t *testing.T) {
	tier.Long(t)
	p := newStockedPool(t, onDisks)
	first := p.backUp()
	p.finish("sealed", kernels.Job{Shards: 1})
	s := p.takeStock()
	for from, want := range map[string]bool{first: true, s.backup: false, s.folder: false} {
		must(p.salvage(from))
		p.resume()
		for range 40 { // so that it is the longer history
			must(p.operator(0).SetQuota(t.Context(), "analyst", 1<<30))
		}
		var head backup.Head
		must(io.Copy(&head, bytes.NewReader(must(os.ReadFile(p.backUp())))))
		if head.MayLack(first) || head.MayLack(s.backup) != want {
			t.Errorf("after a restore from %s, it may lack the first backup's changes: %v, and the second's: %v", from, head.MayLack(first), head.MayLack(s.backup))
		}
		p.stop("g1", "c1")
	}
}

// The store comes from the first backup, so the second election is in the log alone.
func TestARestoredPoolContinuesTheReignsOfItsLog(t *testing.T) {
	tier.Long(t)
	p := newStockedPool(t, onDisks)
	first := p.backUp()
	p.stop("c1")
	p.start("c1")
	p.awaitReady("c1", "g1")
	s := p.takeStock()
	p.check(os.RemoveAll(must(filepath.Glob(filepath.Join(s.folder, "store-*")))[0]))
	must(p.salvage(first, s.folder))
	p.resume()
	later := p.takeStock()
	if restored := must(p.salvage(s.backup, later.folder)); len(restored.Losses) > 0 || restored.From != later.folder {
		t.Errorf("%+v", restored)
	}
}

func poolWithABucket(t *testing.T) (*stockedPool, *mockbucket.Bucket) {
	bucket := mockbucket.Start(t)
	return newStockedPool(t, func(config *node.Config) {
		config.Coordinator.Bucket = &objects.BucketConfig{URL: bucket.URL, AccessKey: "a", SecretKey: "s"}
	}), bucket
}

func keysWith(bucket *mockbucket.Bucket, data []byte) []string {
	files := bucket.Files()
	maps.DeleteFunc(files, func(_, file string) bool { return !strings.Contains(file, string(data)) })
	return slices.Collect(maps.Keys(files))
}

func TestARestoreCountsOnlySoundCopiesInABucket(t *testing.T) {
	tier.Long(t)
	p, bucket := poolWithABucket(t)
	p.finish("sound", kernels.Job{Shards: 1})
	p.finish("damaged", kernels.Job{Shards: 1, Input: noise(1000, 1)})
	s, key := p.takeStock(), keysWith(bucket, noise(1000, 1))[0]
	sound := bucket.Files()[key]
	bucket.Put(key, strings.Repeat("x", len(sound)))
	if named := p.named(must(p.salvage(s.folder))); !slices.Equal(named, []string{"damaged"}) {
		t.Errorf("it names %q", named)
	}

	bucket.Put("99999999999/"+filepath.Base(key), sound) // which is listed last
	if restored := must(p.salvage(s.folder)); len(restored.Losses) > 0 {
		t.Errorf("with a sound copy in another folder: %q", restored.Losses)
	}
	p.resume()
	p.wantContents(s)
}

func TestAnObjectOutlivesItsHeadingInABackup(t *testing.T) {
	t.Parallel()
	p := &stockedPool{pool: planPool(t, must(launch.LoopbackHosts("c1", "g1")), 1)}
	sound, path := must(os.ReadFile("testdata/0.6.0.backup")), filepath.Join(t.TempDir(), "backup")
	headings := regexp.MustCompile(`-[0-9a-f]{64}-`).FindAllIndex(sound, -1)
	for _, heading := range headings {
		spoilt := bytes.Clone(sound)
		spoilt[heading[0]+9] ^= 1
		p.check(os.WriteFile(path, spoilt, 0o600))
		if restored := must(p.salvage(path)); len(restored.Losses) > 0 {
			t.Errorf("with a bad bit at %d: %q", heading[0], restored.Losses)
		}
	}
	if len(headings) < 5 {
		t.Errorf("the backup has only %d objects", len(headings))
	}
}

func TestARestoredPoolsLogContinuesTheBackupThatItCameFrom(t *testing.T) {
	tier.Long(t)
	p := newStockedPool(t, onDisks)
	p.finish("before", kernels.Job{Shards: 1})
	first := p.backUp()
	p.stop("g1", "c1")
	must(p.salvage(first))
	p.resume()
	p.finish("since", kernels.Job{Shards: 2})
	s := p.takeStock()
	p.check(os.RemoveAll(must(filepath.Glob(filepath.Join(s.folder, "store-*")))[0]))
	if restored := must(p.salvage(s.folder, first)); len(restored.Losses) > 0 {
		t.Errorf("%q", restored.Losses)
	}
	p.resume()
	p.wantContents(s)
}

func TestAPoolThatWasRestoredWithoutSomeValuesReplacesNoBackupThatHasThem(t *testing.T) {
	tier.Long(t)
	p, s := storedJobs(t)
	p.removeSpares(s.folder)
	p.flip(filepath.Join(s.folder, "store-*", "*.blob"), 0.1)
	must(p.salvage(s.folder))
	p.resume()
	var head backup.Head
	since := p.backUp()
	must(io.Copy(&head, bytes.NewReader(must(os.ReadFile(p.backUp())))))
	if !head.MayLack(s.backup) || head.MayLack(since) {
		t.Errorf("it may lack what the earlier backup has: %v, and what its own has: %v", head.MayLack(s.backup), head.MayLack(since))
	}
}

func TestARestoreDoesNotNameAJobWhoseFilesWereOnlyMoved(t *testing.T) {
	tier.Long(t)
	p, bucket := poolWithABucket(t)
	p.finishTiles("trial", 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	p.finishTiles("final", 2, 3, 4, 5, 6, 7, 8, 9, 10) // too many to be sent again
	s := p.takeStock()
	p.check(os.CopyFS(p.config("c1").Data, os.DirFS(s.folder)))
	p.start("c1", "g1")
	p.goOnFromCopies()
	p.awaitReady("c1", "g1")
	p.check(p.analyst.Delete(t.Context(), p.ids["trial"]))
	p.eventually("the trial's own tiles are gone", func() bool { return len(keysWith(bucket, noise(64, 1))) == 0 })
	p.stop("g1", "c1")
	if named := p.named(must(p.salvage(s.folder))); !slices.Equal(named, []string{"trial"}) {
		t.Errorf("it names %q", named)
	}
	p.resume()
	p.eventually("the other is whole", func() bool {
		content, _ := p.contentOf(p.ids["final"])
		return content == s.contents[p.ids["final"]]
	})
}

// removeSpares makes a folder like one of release 0.6.0, so that damage to its store is not mended.
func (p *stockedPool) removeSpares(folder string) {
	for _, spare := range must(filepath.Glob(filepath.Join(folder, "store-*", "spare-*"))) {
		p.check(os.Remove(spare))
	}
}
