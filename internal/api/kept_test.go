package api_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	chromium "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestKeptFilesAreForTheJobsReadersAndCountAgainstItsQuota(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	job := p.analyst.finish(kernels.Job{Shards: 30, FileBytes: 50_000})
	files, folder := must(p.analyst.KeptFiles(t.Context(), job, kernels.FileOutput)), t.TempDir()
	contains(t, p.analyst.run("outputs", job.ID, "--files", folder), "wrote 30 files")
	seventh := filepath.Join(folder, kernels.FileOutput, "7")
	if err := os.WriteFile(seventh, make([]byte, files.Digests[7].Size), 0o600); err != nil {
		t.Fatal(err)
	}
	p.analyst.run("outputs", job.ID, "--files", folder)
	path := "/jobs/" + job.ID + "/kept/"
	for _, file := range [][]byte{must(os.ReadFile(seventh)), must(files.Read(t.Context(), 7)), []byte(p.analyst.send("GET", path+"file/7", "").body)} {
		if contract.DigestOf(file) != files.Digests[7] {
			t.Errorf("got %d bytes that are not the file", len(file))
		}
	}
	for rest, want := range map[string]int{"file/30": 404, "file/-1": 404, "sums/0": 404, "file?first=3&last=2": 400, "file/digests?last=x": 404} {
		if got := p.analyst.send("GET", path+rest, ""); got.StatusCode != want {
			t.Errorf("%s: got %d, %s", rest, got.StatusCode, got.body)
		}
	}

	other := p.addAccount("other")
	if got := other.send("GET", path+"file/7", ""); got.StatusCode != http.StatusNotFound {
		t.Errorf("another analyst got %d", got.StatusCode)
	}
	p.operator.run("account", "quota", "other", "2MiB")
	other.refused("quota", "submit", writeJob(t, kernels.Job{Shards: 100, FileBytes: 50_000}))
	unannounced := other.submit(kernels.Job{Shards: 1_000_000, FileBytes: 50_000})
	other.refused("no result yet", "outputs", unannounced.ID, "--files", folder)
	other.await(unannounced.ID, func(job client.Job) bool { return strings.Contains(job.Waiting, "quota") })
}

func TestKeptFilesInABrowser(t *testing.T) {
	tier.Long(t)
	p, b := startPool(t, smallPool(3)), openBrowser(t)
	job := p.analyst.finish(kernels.Job{Shards: 1200, FileBytes: 2000})
	url, _ := serve(t, p.analyst.Client)
	b.do(chromedp.Navigate(url + "/#job=" + job.ID))
	b.signIn(p.Analyst.Token)
	b.shows("1,200 files", "MiB")
	b.submit("download", "1200")
	b.shows("no shard")

	folder := t.TempDir()
	must(chromedp.Call(b.ctx, chromium.SetDownloadBehavior, chromium.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: folder}))
	b.submit("download", "1,100")
	want := must(p.analyst.KeptFiles(t.Context(), job, kernels.FileOutput)).Digests[1100]
	pooltest.Eventually(t, "the browser saved the file", func() bool {
		file, _ := os.ReadFile(filepath.Join(folder, job.ID+"-sealed-file-1100.bin"))
		return contract.DigestOf(file) == want
	})
	b.shows("1,200 files")
}
