package api_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestAFailedJobCannotBeStoppedOnUnsharedFiles(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.join(fleet.Profile{Agents: 4}, "")
	u, other, folder := p.analyst, p.addAccount("other"), t.TempDir()
	source := u.job("submit", writeRelay(t, 5, 10), "--wait")
	u.run("job", "share", source.ID, "other")

	// This kernel reads /in/fl/1, and fails at the shard that its second argument names.
	kernel := bytes.ReplaceAll(must(os.ReadFile("../../scenarios/harness/kernels/wide.wasm")), []byte("data"), []byte("fl/1"))
	text := fmt.Appendf(nil, `kernel = "reader.wasm"
seed = 1
shards = 30
args = ["4", "10"]
inputs.fl = { job = %q, output = "made" }
outputs.each = { reduce = "files" }
outputs.loss = { type = "f64", length = 1, reduce = "max" }
outputs.sums = { type = "i64", length = 4, reduce = "max" }
outputs.wide = { type = "i64", length = 4, reduce = "max" }
`, source.ID)
	must(0, os.WriteFile(filepath.Join(folder, "reader.wasm"), kernel, 0o600))
	must(0, os.WriteFile(filepath.Join(folder, "job.toml"), text, 0o600))
	failed := must(other.Wait(t.Context(), other.job("submit", filepath.Join(folder, "job.toml")).ID, nil))
	if failed.KeptShards != 10 {
		t.Fatalf("the reader is %+v", failed)
	}

	u.run("job", "unshare", source.ID, "other")
	other.refused("no longer shared", "stop", failed.ID)
	u.run("job", "share", source.ID, "other")
	other.run("stop", failed.ID)
}

func TestAWaitingJobAdvisesNoSealThatWouldBeRefused(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.join(fleet.Profile{Agents: 4}, "")
	u, other := p.analyst, p.addAccount("other")
	files := u.job("submit", writeRelay(t, 5, 10), "--wait")
	u.run("job", "share", files.ID, "other")
	screened := other.job("submit", writeRelay(t, 4, 2, filesOf(files), "assurance = 'screening'"), "--wait")
	waiter := other.job("submit", writeRelay(t, 3, 2, filesOf(screened)))
	waitsFor := func() string { return must(other.Status(t.Context(), waiter.ID)).Waiting }
	pooltest.Eventually(t, "it lacked only its source's seal", func() bool { return strings.Contains(waitsFor(), "`tidepool seal`") })

	u.run("job", "unshare", files.ID, "other")
	other.refused("no longer shared", "seal", screened.ID)
	if why := waitsFor(); strings.Contains(why, "`tidepool seal`") || !strings.Contains(why, "no longer shared") {
		t.Errorf("it waits since %s", why)
	}
}
