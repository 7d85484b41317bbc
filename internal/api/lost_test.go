package api_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/objects"
)

func TestFilesThatThePoolHasLostAreUploadedAgain(t *testing.T) {
	p, job := startPool(t, smallPool(3)), kernels.Job{Shards: 1, Input: noise(5<<20, 1)}
	first := p.analyst.finish(job)
	var want, got bytes.Buffer
	must(0, p.analyst.Export(t.Context(), first.ID, &want))
	p.Stop()
	must(0, os.RemoveAll(filepath.Join(p.Nodes[0].Data, objects.FolderName)))
	p = resumePool(t, launch.Options{Dir: p.Dir, Agents: 3})
	pooltest.Eventually(t, "doctor named the loss", func() bool {
		return strings.Contains(pooltest.Run(t, p.operator.path, "doctor").Stdout, "finds no copy")
	})

	if second := p.addAccount("colleague").finish(job); second.ResultHash != first.ResultHash {
		t.Errorf("the job gave %v, and then %v", first.ResultHash, second.ResultHash)
	}
	if err := p.analyst.Export(t.Context(), first.ID, &got); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Errorf("the first job's export differs, or %v", err)
	}
	p.analyst.finish(job)
}
