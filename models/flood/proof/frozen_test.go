package proof

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/proof/frozen"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

var (
	freeze  = flag.Bool("freeze", false, "write the exports of the newest method, as its release is made")
	large   = flag.Bool("large", false, "also export a study that takes 7 GB")
	onArm64 = flag.Bool("arm64", false, "also rebuild the frozen exports on an emulated arm64")
)

// frozenStudies is a ZIP of exports. Each job holds the kernel twice, which only a compressor with a long memory sees.
const frozenStudies = "testdata/method-%d.zip.zst"

func frozenExports(t *testing.T, method int) exporttest.Entries {
	t.Helper()
	return unpacked(t, fmt.Sprintf(frozenStudies, method))
}

func unpacked(t *testing.T, path string) exporttest.Entries {
	t.Helper()
	packed, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	decoder, _ := zstd.NewReader(nil)
	defer decoder.Close()
	all, err := decoder.DecodeAll(packed, nil)
	if err != nil {
		t.Fatal(err)
	}
	return exporttest.Unpack(t, all)
}

// releasedMethods counts those whose exports are kept. The newest one's are written when it is released, since until then it may change.
func releasedMethods() int {
	if _, err := os.Stat(fmt.Sprintf(frozenStudies, flood.Method)); err != nil {
		return flood.Method - 1
	}
	return flood.Method
}

func TestEveryEarlierMethodIsFrozen(t *testing.T) {
	if len(frozen.Methods) != flood.Method-1 {
		t.Errorf("%d methods are frozen before method %d", len(frozen.Methods), flood.Method)
	}
}

func TestFrozenExportsVerify(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	if *freeze {
		freezeExports(t)
	}
	for method := 1; method <= releasedMethods(); method++ {
		t.Run(fmt.Sprint("method ", method), func(t *testing.T) {
			t.Parallel()
			for _, export := range frozenExports(t, method) {
				t.Run(export.Name, func(t *testing.T) {
					t.Parallel()
					if _, err := verify(t, export.Data, os.Getenv("SKIP_SHARDS") == ""); err != nil {
						t.Errorf("%v\nRegulators hold files like this one, so a change needs a new method.", err)
					}
				})
			}
		})
	}
}

// Release 0.3.0 itself made this on a pool. Its buildings are a GeoPackage, and its duration cuts off its hydrograph.
func TestAnExportOfAStudyThatIsNowRefusedVerifies(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	export := unpacked(t, "testdata/method-1-pool.zip.zst").Get("now-refused.zip")
	if results, err := verify(t, export, true); err != nil || results.Scenarios[0].AverageAnnualLoss == 0 {
		t.Errorf("%+v, %v", results, err)
	}
	site := brook.Site{}
	for _, part := range exporttest.Unpack(t, export) {
		if name, ok := strings.CutPrefix(part.Name, filesFolder); ok {
			site[name] = string(part.Data)
		}
	}
	if _, err := study.Load(site.Write(t), nil); err == nil {
		t.Error("its study is still accepted")
	}
}

func studyAndResultsOf(parts exporttest.Entries) brook.Site {
	site := brook.Site{}
	for _, part := range parts {
		if name, ok := strings.CutPrefix(part.Name, filesFolder); ok || part.Name == report.ResultsFile {
			site[name] = string(part.Data)
		}
	}
	return site
}

// exportAgain exports a study whose pool has the jobs of an earlier export.
func exportAgain(t *testing.T, w io.Writer, site brook.Site, parts exporttest.Entries) (Exported, error) {
	path := site.WriteAsItIs(t)
	results, _, err := readResults(filepath.Dir(path))
	if err != nil {
		t.Fatal(err)
	}
	return Export(t.Context(), w, path, filepath.Dir(path), func(_ context.Context, id string, w io.Writer) error {
		at := slices.IndexFunc(results.Jobs(), func(job flood.JobRecord) bool { return job.ID == id })
		_, err := w.Write(parts.Get(jobPart(results.Jobs()[at].Label)))
		return err
	}, nil)
}

func TestAStudyThatAnEarlierReleaseRanIsExportedByItsMethod(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for method, export := range map[int][]byte{
		1: unpacked(t, "testdata/method-1-pool.zip.zst").Get("now-refused.zip"),
		2: frozenExports(t, 2).Get("maps.zip"),
		3: frozenExports(t, 3).Get("coast.zip"),
		4: frozenExports(t, 4).Get("pool.zip"), // which the release's own program made on a pool
		5: frozenExports(t, 5).Get("pool.zip"), // likewise
	} {
		parts := exporttest.Unpack(t, export)
		site := studyAndResultsOf(parts)
		var file bytes.Buffer
		exportSite := func() (Exported, error) { return exportAgain(t, &file, site, parts) }
		if exported, err := exportSite(); err != nil || exported.Method != method {
			t.Fatalf("method %d: %+v, %v", method, exported, err)
		}
		if !bytes.Equal(exporttest.Unpack(t, file.Bytes()).Pack(t, zip.Store), parts.Pack(t, zip.Store)) {
			t.Errorf("method %d: it is not what the release wrote", method)
		}
		site.Replace("study.toml", "seed = ", "seed = 1")
		if _, err := exportSite(); err == nil || !strings.Contains(err.Error(), "run it again") {
			t.Errorf("method %d, with another seed: %v", method, err)
		}
	}
}

// Empty lines make a terrain's text as long as that of 130 million cells, which release 0.4.0 took, and change no result.
func TestAStudyOfOver4GiBIsExported(t *testing.T) {
	if !*large {
		t.Skip("it needs -large; package frozen tests such addresses on small studies")
	}
	parts := exporttest.Unpack(t, frozenExports(t, 2).Get("coast.zip"))
	site := studyAndResultsOf(parts).Append("terrain.asc", strings.Repeat(strings.Repeat(" ", 998)+"\r\n", 1_070_000))
	if _, err := exportAgain(t, io.Discard, site, parts); err != nil {
		t.Error(err)
	}
}

func TestAChangedExportOfMethod1NamesItsLink(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	parts := exporttest.Unpack(t, frozenExports(t, 1).Get("coast.zip"))
	for link, changed := range map[string]exporttest.Entries{
		"raw file terrain.asc":   parts.Flip("files/terrain.asc", 200),
		"figures in report.html": parts.Flip("report.html", 200),
		"job baseline-years":     parts.Without(jobPart("baseline-years")),
	} {
		_, err := verify(t, changed.Pack(t, zip.Store), false)
		if found, ok := errors.AsType[*LinkError](err); !ok || found.Link != link {
			t.Errorf("got %v, want a broken link %q", err, link)
		}
	}
	_, err := Open(t.Context(), saved(t, parts.Pack(t, zip.Store)), make(bundle.PublicKey, 32))
	if found, ok := errors.AsType[*LinkError](err); !ok || !strings.HasPrefix(found.Link, "job ") {
		t.Errorf("with another pool's key: %v", err)
	}
}

func TestAnExportWhoseRawFilesChangedPlacesIsRefused(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const a, b = "files/10.tif", "files/100.tif"
	for method := 1; method <= releasedMethods(); method++ {
		parts := exporttest.Unpack(t, frozenExports(t, method).Get("maps.zip"))
		swapped := parts.With(a, parts.Get(b)).With(b, parts.Get(a)).With(manifestPart, []byte(strings.NewReplacer(a, b, b, a).Replace(string(parts.Get(manifestPart)))))
		if _, err := verify(t, swapped.Pack(t, zip.Store), false); !strings.Contains(fmt.Sprint(err), "which belongs in") {
			t.Errorf("method %d: %v", method, err)
		}
	}
}

func TestFrozenExportsVerifyOnArm64(t *testing.T) {
	qemu, err := exec.LookPath("qemu-aarch64-static")
	if !*onArm64 || err != nil {
		t.Skip("it needs -arm64 and qemu-user-static")
	}
	// The sandbox's own tests compare shards on arm64. These are all the other links.
	test := exec.Command("go", "test", "-tags=long", "-count=1", "-timeout=30m", "-v", "-exec", qemu, "-run", "^TestFrozenExportsVerify$")
	test.Env = append(os.Environ(), "GOARCH=arm64", "CGO_ENABLED=0", "SKIP_SHARDS=1")
	if said, err := test.CombinedOutput(); err != nil || !bytes.Contains(said, []byte("--- PASS")) {
		t.Errorf("%v: %s", err, said)
	}
}

// onEarth puts the brook in Web Mercator at 40° north, with GeoTIFFs for grids and GeoJSON in degrees for buildings.
func onEarth(t *testing.T, site brook.Site, grids ...string) brook.Site {
	const west, south = -9_500_000, 4_866_000
	system, _ := crs.Lookup(3857)
	for _, name := range grids {
		g, err := grid.Parse(name, []byte(site[name]))
		if err != nil {
			t.Fatal(err)
		}
		var tiff strings.Builder
		g.West, g.South = west, south
		_ = g.Field().WriteTIFF(&tiff, system) // a builder takes anything
		site[strings.Replace(name, "asc", "tif", 1)] = tiff.String()
	}
	toDegrees, _ := system.To(crs.WGS84)
	var features []any
	for _, line := range strings.Split(strings.TrimSpace(site["buildings.csv"]), "\n")[1:] {
		var x, y float64
		cells := strings.Split(line, ",")
		_, _ = fmt.Sscan(cells[1]+" "+cells[2], &x, &y)
		x, y = toDegrees(west+x, south+y)
		features = append(features, map[string]any{
			"geometry":   map[string]any{"type": "Point", "coordinates": []float64{x, y}},
			"properties": map[string]string{"id": "b" + cells[0], "occtype": cells[4], "found_ht": cells[5], "val_struct": cells[6], "val_cont": cells[7]},
		})
	}
	text, _ := json.Marshal(map[string]any{"features": features})
	site["study.toml"] = strings.NewReplacer(".asc", ".tif", "buildings.csv", "b.geojson",
		"from = 400\nto = 500", fmt.Sprintf("from = %d\nto = %d", south+400, south+500)).Replace(site["study.toml"])
	return site.Append("b.geojson", string(text))
}

// A sample is a small study of one kind.
type sample struct {
	name  string
	site  brook.Site
	years int64
}

func samples(t *testing.T) []sample {
	const scenario = "[[scenario]]\nname = 'stilts'\nraise_floors = 0.5\n"
	river := onEarth(t, brook.New(), "terrain.asc").Replace("study.toml", "log_mean = 2.2\nlog_sd = 0.25\nlog_skew = -0.3", "peaks = 'peaks.csv'\nsizes = 6")
	river.Append("peaks.csv", "peak_va,peak_cd\n40000,3\n3500,\n3900,2\n1600,\n7100,\n5600,\n5300,\n12400,\n5400,\n7700,\n4200,\n5900,\n")
	return []sample{
		{"river.zip", river.Append("study.toml", scenario), 0},
		{"maps.zip", onEarth(t, brook.Mapped("level"), "terrain.asc", "10.asc", "100.asc").Replace("study.toml", "years = 2000", "precision = 0.002"), 0},
		{"coast.zip", brook.Coast().Replace("study.toml", "[hydraulics]", "[hydraulics]\nsubgrid = 2").Append("study.toml", "sizes = 4\nextra_sizes = 0\n[[scenario]]\nname = 'higher'\nsea_rise = 0.3\n"), 0},
		{"evidence.zip", brook.New().Replace("study.toml", `file = "terrain.asc"`, "tiles = [{ file = 'terrain.asc' }]\nsurvey = 'marks.csv'").Replace("study.toml", "[flows]", "[flows]\nsizes = 4").
			Append("study.toml", "[[observed]]\nsize = 1\npoints = 'marks.csv'\n").Append("marks.csv", "x,y,ground_m,observed_m\n850,850,103.4,101.3\n").Append("buildings.csv", "barge,850,450,,HOME,0,1,1\n"), 0},
		{"levees.zip", brook.Leveed(), 100},
		{"estuary.zip", brook.Estuary(), 100},
	}
}

func TestEachKindOfStudyExportsAndVerifiesByTheNewestMethod(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, sample := range samples(t) {
		file, err := seal(t, sample.site, sample.years).export()
		if err != nil {
			t.Fatalf("%s: %v", sample.name, err)
		}
		if results, err := verify(t, file, false); err != nil || results.Method != flood.Method {
			t.Errorf("%s: %+v, %v", sample.name, results, err)
		}
	}
}

func freezeExports(t *testing.T) {
	var all exporttest.Entries
	for _, sample := range samples(t) {
		file, err := seal(t, sample.site, sample.years).export()
		if err != nil {
			t.Fatal(err)
		}
		all = all.With(sample.name, exporttest.Unpack(t, file).Pack(t, zip.Store))
	}
	pack := exec.Command("zstd", "-19", "--long=27", "-f", "-o", fmt.Sprintf(frozenStudies, flood.Method))
	pack.Stdin = bytes.NewReader(all.Pack(t, zip.Store))
	if said, err := pack.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}

// exportWithLargerPages exports release 0.7.0's study, as if a later pool had sealed one of its jobs.
func exportWithLargerPages(t *testing.T) error {
	const label = "split"
	parts := exporttest.Unpack(t, frozenExports(t, 5).Get("pool.zip"))
	earlier, err := bundle.Open(saved(t, parts.Get(jobPart(label))), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer earlier.Close()
	files := exporttest.Unpack(t, parts.Get(jobPart(label)))
	job := exporttest.Job{Contract: earlier.Contract, Submitted: files.Get("kernel-submitted.wasm"), Admitted: files.Get("kernel.wasm"), Inputs: map[string][]byte{}}
	for _, input := range job.Contract.Inputs {
		job.Inputs[input.Name] = files.Get("inputs/" + input.Name)
	}
	if err := earlier.EachSubtree(func(_ int, value []byte) error { job.Values = append(job.Values, bytes.Clone(value)); return nil }); err != nil {
		t.Fatal(err)
	}
	parts = parts.With(jobPart(label), (&notary{t: t}).sign(earlier.Seal.Job, job.At(t, 1), exporttest.Key))
	_, err = exportAgain(t, io.Discard, studyAndResultsOf(parts), parts)
	return err
}

func TestAnEarlierStudyWithLaterSealsIsNotSaidToHaveChanged(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	if err := exportWithLargerPages(t); !errors.Is(err, errLaterSeal) {
		t.Errorf("got %v", err)
	}
}
