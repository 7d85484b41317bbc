package proof

import (
	"archive/zip"
	"bytes"
	"errors"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestARegionsExportVouchesForEveryTown(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	s := sealed{&notary{t: t}, brook.Mapped("depth").WriteRegion(t, "seed = 1\nyears = 100\ncorrelation = 0.5", "a", "b"), t.TempDir()}
	name, locate := study.Files(s.path)
	loaded, err := loadSubject(name, locate, 200)
	if err != nil {
		t.Fatal(err)
	}
	results, err := flood.RegionRun{Region: loaded.region, Whole: loaded.Study, Dir: s.results, Runner: s.notary, Keep: func(study.Town, *flood.Results) error { return nil }}.Run(t.Context())
	if err == nil {
		err = report.Write(s.results, results)
	}
	file, notExported := s.export()
	if err := errors.Join(err, notExported); err != nil {
		t.Fatal(err)
	}
	if results, err := verify(t, file, false); err != nil || results.Years != 200 || len(results.Region.Towns) != 2 {
		t.Fatalf("%+v, %v", results, err)
	}
	parts := exporttest.Unpack(t, file)
	for want, changed := range map[string]exporttest.Entries{
		"raw file region.toml":                           parts.With("files/region.toml", bytes.Replace(parts.Get("files/region.toml"), []byte("0.5"), []byte("0.1"), 1)),
		"contract of job b.baseline-years":               parts.With("jobs/b.baseline-years.zip", parts.Get("jobs/a.baseline-years.zip")),
		"figures in towns/b/scenarios/baseline/palt.csv": parts.With("towns/b/scenarios/baseline/palt.csv", parts.Get("towns/a/scenarios/baseline/palt.csv")),
		`"towns/c/report.html"`:                          parts.With("towns/c/report.html", parts.Get("towns/a/report.html")),
	} {
		_, err := verify(t, changed.Pack(t, zip.Store), false)
		if link, ok := errors.AsType[*LinkError](err); !ok || link.Link != want {
			t.Errorf("got %v, want the link %s", err, want)
		}
	}
}
