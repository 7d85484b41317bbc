package api_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/mockbucket"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// writeTiles returns a job that reads a folder with those of some tiles whose numbers are a multiple of every.
func writeTiles(t *testing.T, tiles, size, every int) string {
	dir, files := t.TempDir(), map[string][]byte{
		"tree.wasm": must(os.ReadFile("../../docs/vectors/kernel/tree-stack-first.wasm")),
		"job.toml":  []byte("kernel = 'tree.wasm'\nseed = 1\nshards = 1\ninputs.tiles = 'tiles'\noutputs.x = { type = 'i64', length = 1, reduce = 'concat' }"),
	}
	for i := 0; i < tiles; i += every {
		files[fmt.Sprintf("tiles/%03d", i)] = noise(size, byte(i))
	}
	must(0, os.Mkdir(filepath.Join(dir, "tiles"), 0o700))
	for name, data := range files {
		must(0, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	return filepath.Join(dir, "job.toml")
}

func (p testPool) hasInObjects(data []byte) (found bool) {
	for _, n := range p.Nodes {
		_ = filepath.WalkDir(filepath.Join(n.Data, "objects"), func(path string, _ fs.DirEntry, _ error) error {
			object, _ := os.ReadFile(path)
			found = found || bytes.Contains(object, data)
			return nil
		})
	}
	return found
}

func TestADeletedJobsFileGoesFromAPackThatAnotherJobNeeds(t *testing.T) {
	tier.Long(t)
	const size = 1 << 20
	p := startPool(t, launch.Options{Agents: 3})
	first := p.analyst.job("submit", writeTiles(t, 4, size, 1), "--wait")
	second := p.analyst.job("submit", writeTiles(t, 4, size, 3), "--wait")
	export, own := must(os.ReadFile(p.analyst.export(second.ID))), noise(size, 1)[:64]
	if !p.hasInObjects(own) {
		t.Fatal("the file was never stored")
	}
	p.analyst.run("job", "delete", first.ID)
	pooltest.Eventually(t, "the file left the quota and the disks", func() bool { return p.storedBytes() < 3*size && !p.hasInObjects(own) })
	if !bytes.Equal(export, must(os.ReadFile(p.analyst.export(second.ID)))) {
		t.Error("the other job's export has changed")
	}
	longer := must(p.analyst.Extend(t.Context(), second.ID, client.Extension{Shards: 2}))
	p.analyst.run("wait", longer.ID)
	p.analyst.run("job", "delete", longer.ID)
	p.analyst.run("job", "delete", second.ID)
	if left := p.storedBytes(); left > 0 {
		t.Errorf("%d bytes are left", left)
	}
}

func TestJobsAreAcceptedWhileTheirPacksAreTrimmed(t *testing.T) {
	tier.Long(t)
	const tiles, size = 96, 512 << 10
	p := startPool(t, smallPool(0))
	first, half := p.analyst.job("submit", writeTiles(t, tiles, size, 1)), must(jobfile.Load(writeTiles(t, tiles, size, 2)))
	must(p.analyst.Submit(t.Context(), half, client.SubmitOptions{}))
	question := must(json.Marshal(client.ChunkList{Chunks: inputs.HashesOf(half.Local.Indexes[0].Chunks)}))
	_, err := p.analyst.Cancel(t.Context(), first.ID)
	must(0, errors.Join(err, p.analyst.Delete(t.Context(), first.ID)))
	pooltest.Eventually(t, "the other half has gone", func() bool {
		if answer := p.analyst.send(http.MethodPost, "/blobs/missing", string(question)); len(decode[client.ChunkList](t, answer.body).Chunks) > 0 {
			t.Fatalf("an upload is told %s", answer.body)
		}
		job := must(p.analyst.Submit(t.Context(), half, client.SubmitOptions{OnUpload: func(uint64, uint64) { t.Error("a file was sent again") }}))
		must(p.analyst.Cancel(t.Context(), job.ID))
		return p.storedBytes() < (tiles/2+1)*size
	})
}

func startPoolWithABucket(t *testing.T) (testPool, *mockbucket.Bucket) {
	bucket, p := mockbucket.Start(t), startPool(t, smallPool(3))
	p.Stop()
	path := filepath.Join(p.Dir, launch.ConfigDir, "c1", node.ConfigFile)
	must(0, os.WriteFile(path, fmt.Appendf(must(os.ReadFile(path)), "\n[coordinator.bucket]\nurl = %q\naccess_key = 'a'\nsecret_key = 's'\n", bucket.URL), 0o600))
	return resumePool(t, launch.Options{Dir: p.Dir, Agents: 3}), bucket
}

func hasInBucket(bucket *mockbucket.Bucket, data []byte) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(bucket.Files())), func(file string) bool { return strings.Contains(file, string(data[:64])) })
}

func TestADeletedJobsFileGoesFromABucketThatWasDownUntilAfterARestart(t *testing.T) {
	tier.Long(t)
	const size = 1 << 20
	p, bucket := startPoolWithABucket(t)
	job, own := p.analyst.job("submit", writeTiles(t, 1, size, 1), "--wait").ID, noise(size, 0)
	var denied atomic.Bool
	bucket.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodDelete {
			w.WriteHeader(http.StatusForbidden)
			denied.Store(denied.Load() || strings.Contains(bucket.Files()[strings.TrimPrefix(r.URL.Path, "/floods/")], string(own[:64])))
		}
		return r.Method == http.MethodDelete
	})
	must(0, p.analyst.Delete(t.Context(), job))
	pooltest.Eventually(t, "the pool tried to delete the file", denied.Load)
	time.Sleep(11 * time.Second) // until the store is flushed, so that no start applies the deletion again
	p.Stop()
	bucket.SetFault(nil)
	resumePool(t, launch.Options{Dir: p.Dir})
	pooltest.Eventually(t, "the file left the bucket", func() bool { return !hasInBucket(bucket, own) })
}

// The pack is trimmed twice. A pool that is restored from a data folder from before that must find the inputs of the job that nobody deleted.
func TestADeletedJobsFileGoesFromABucketAndAnOlderFolderLosesNoOthers(t *testing.T) {
	tier.Long(t)
	const size = 1 << 20
	p, bucket := startPoolWithABucket(t)
	var jobs []string
	for _, every := range []int{1, 2, 4} {
		jobs = append(jobs, p.analyst.job("submit", writeTiles(t, 6, size, every), "--wait").ID)
	}
	var want, got bytes.Buffer
	must(0, p.analyst.Export(t.Context(), jobs[2], &want))
	p.Stop()
	older := filepath.Join(t.TempDir(), "older")
	must(0, os.CopyFS(older, os.DirFS(p.Nodes[0].Data)))

	p = resumePool(t, launch.Options{Dir: p.Dir})
	for i, job := range jobs[:2] {
		own := noise(size, byte(i+1))
		if !hasInBucket(bucket, own) {
			t.Fatal("the file has gone before its job")
		}
		must(0, p.analyst.Delete(t.Context(), job))
		pooltest.Eventually(t, "the file left the bucket", func() bool { return !hasInBucket(bucket, own) })
	}
	if stored := p.storedBytes(); stored >= 3*size {
		t.Errorf("the quota counts %d bytes", stored)
	}
	p.Stop()

	must(0, os.RemoveAll(p.Nodes[0].Data))
	restore := []string{"restore", older, "--config", filepath.Join(p.Dir, launch.ConfigDir, p.Nodes[0].Name)}
	for _, deleted := range jobs[:2] { // the folder has them, and the bucket no longer has their files
		p.operator.refused(deleted, restore...)
	}
	p.operator.run(append(restore, "--accept-loss")...)
	p = resumePool(t, launch.Options{Dir: p.Dir})
	pooltest.Eventually(t, "the last job was exported as before", func() bool {
		got.Reset()
		return p.analyst.Export(t.Context(), jobs[2], &got) == nil && bytes.Equal(got.Bytes(), want.Bytes())
	})
	must(0, errors.Join(p.analyst.Delete(t.Context(), jobs[0]), p.analyst.Delete(t.Context(), jobs[1])))
	must(0, p.operator.Backup(t.Context(), io.Discard)) // which lacks nothing
}

// A pool that is restored from an older data folder knows only the first copy.
func TestAFileThatIsUploadedAgainKeepsItsFirstCopyInABucket(t *testing.T) {
	tier.Long(t)
	p, bucket := startPoolWithABucket(t)
	job := kernels.Job{Shards: 1, Input: noise(1000, 1)}
	copies := func() (keys []string) {
		for key, file := range bucket.Files() {
			if file == string(job.Input) {
				keys = append(keys, key)
			}
		}
		return keys
	}
	p.analyst.finish(job)
	first := copies()
	pooltest.Eventually(t, "it was stored under a later stamp", func() bool {
		p.analyst.send(http.MethodPut, "/blobs/"+contract.HashOf(job.Input).String(), string(job.Input))
		return len(copies()) > 1
	})
	job.Shards = 2
	must(0, p.analyst.Delete(t.Context(), p.analyst.finish(job).ID))
	pooltest.Eventually(t, "one copy was left", func() bool { return len(copies()) == 1 })
	if left := copies(); !slices.Equal(left, first) {
		t.Errorf("the bucket has %v, and had %v", left, first)
	}
}
