package node_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/node"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func (p *pool) doctorSays(words string) {
	p.t.Helper()
	p.eventually("doctor says "+words, func() bool {
		diagnosis, _ := p.operator(0).Diagnose(p.t.Context())
		return slices.ContainsFunc(diagnosis.Findings, func(f client.Finding) bool { return strings.Contains(f.Message, words) })
	})
}

func TestASlipInTheBucketsPrefixCostsNothing(t *testing.T) {
	tier.Long(t)
	p, bucket := poolWithABucket(t)
	job := kernels.Job{Shards: 1, Input: noise(1000, 1)}
	id := p.finish("sealed", job)
	want := must(p.contentOf(id))
	restartWith := func(prefix string) {
		p.stop("c1")
		p.edit("c1", func(config *node.Config) { config.Coordinator.Bucket.URL = bucket.URL + prefix })
		p.start("c1")
	}
	restartWith("slip")
	p.doctorSays("lacks objects")
	ctx, stop := context.WithTimeout(t.Context(), time.Second)
	defer stop()
	if _, err := p.analyst.Submit(ctx, must(jobfile.Load(must(job.Write(t.TempDir())))), client.SubmitOptions{}); err == nil {
		t.Fatal("a job's files were confirmed in the wrong folder")
	}
	p.doctorSays("correct the url")
	restartWith("")
	p.doctorSays("all bulk data is in")
	if got, err := p.contentOf(id); err != nil || got != want {
		t.Errorf("the sealed job is not as it was: %v", err)
	}

	restartWith("meant")
	p.doctorSays("correct the url")
	must(p.operator(0).NewEpoch(t.Context()))
	p.doctorSays("lacks objects")
	p.finish("later", job)
}

func TestARestoreLeavesNoSecondCopyInTheBucket(t *testing.T) {
	tier.Long(t)
	p, bucket := poolWithABucket(t)
	p.finish("sealed", kernels.Job{Shards: 1, Input: noise(1000, 1)})
	s, junk := p.takeStock(), filepath.Join(t.TempDir(), "junk")
	bucket.Clear()
	p.check(os.WriteFile(junk, nil, 0o600))
	if _, err := node.Restore(p.config("c1"), []string{s.backup, junk}, node.RestoreOptions{}); err == nil || len(bucket.Files()) > 0 {
		t.Errorf("a restore that ended with %v has left %d objects", err, len(bucket.Files()))
	}
	must(p.salvage(s.backup))
	p.resume()
	p.eventually("the input is in the pool's folder alone", func() bool {
		keys := keysWith(bucket, noise(1000, 1))
		return len(keys) == 1 && strings.HasPrefix(keys[0], fmt.Sprint(must(p.operator(0).Pool(t.Context())).Epoch))
	})
	p.wantContents(s)
}

func TestABucketCannotPassOneJobsFileForAnothers(t *testing.T) {
	tier.Long(t)
	p, bucket := poolWithABucket(t)
	var paths, crates []string
	for _, job := range []kernels.Job{{Name: "own", Shards: 1, FileBytes: 1000}, {Name: "other", Shards: 1, FileBytes: 5000}} {
		path := "/jobs/" + p.finish(job.Name, job) + "/kept/" + kernels.FileOutput
		_, digest := p.get(path + "/digests")
		paths, crates = append(paths, path), append(crates, keysWith(bucket, []byte(digest))[0])
	}
	bucket.Put(crates[0], bucket.Files()[crates[1]])
	for _, part := range []string{"/digests", "/0"} {
		own, _ := p.get(paths[0] + part)
		if other, _ := p.get(paths[1] + part); own == http.StatusOK || other != http.StatusOK {
			t.Errorf("%s gets status %d from the wrong crate, and %d from the right one", part, own, other)
		}
	}
}
