package report_test

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

func TestAResultsFolderHoldsOneRunAndTheAnalystsOwnFiles(t *testing.T) {
	tier.Long(t)
	dir := t.TempDir()
	runInto := func(site brook.Site) []string {
		s, err := study.Load(site.Write(t), nil)
		if err != nil {
			t.Fatal(err)
		}
		results, err := flood.Run(t.Context(), s, dir, flood.Local{})
		if err != nil || report.Write(dir, results) != nil {
			t.Fatal(err)
		}
		return slices.Collect(maps.Keys(report.Files(results)))
	}
	const scenarios = "[[scenario]]\nname = 'stilts'\nraise_floors = 1\n[[scenario]]\nname = 'piles'\nraise_floors = 2\n"
	runInto(brook.Mapped("depth").Replace("study.toml", "100 =", "1000 =").Replace("study.toml", "unit = 'm'", "unit = 'm'\ncrs = 'EPSG:3395'").Append("study.toml", scenarios))
	own := []string{"scenarios/baseline/depth_75.tif", "scenarios/baseline/depth_100.qml", "scenarios/stilts/notes.txt", "scenarios/baseline-old/palt.csv"}
	for _, name := range append(own, "scenarios/baseline/depth_100.tif.ovr", "scenarios/baseline/depth_500.tif.aux.xml") {
		if path := filepath.Join(dir, name); errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, nil, 0o644)) != nil {
			t.Fatal(name)
		}
	}
	want := slices.Concat(own, runInto(brook.Mapped("depth")))
	got, _ := fs.Glob(os.DirFS(dir), "scenarios/*/*")
	got = append(got, report.PageFile, report.ResultsFile)
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("got %v, want %v", got, want)
	}
	if _, err := os.Stat(filepath.Join(dir, "scenarios/piles")); err == nil {
		t.Error("a dropped scenario keeps its folder")
	}
}

func TestResultsReplaceNoneOfTheStudysOwnFiles(t *testing.T) {
	tier.Long(t)
	for _, name := range []string{"scenarios/baseline/buildings.csv", "scenarios/before/buildings.csv"} {
		path := brook.Mapped("depth").Replace("study.toml", "buildings.csv", name).Write(t)
		dir := filepath.Dir(path)
		input, earlier := filepath.Join(dir, name), filepath.Join(dir, "jobs/before-years")
		if err := errors.Join(os.MkdirAll(filepath.Dir(input), 0o755), os.Rename(filepath.Join(dir, "buildings.csv"), input),
			os.MkdirAll(earlier, 0o755), os.WriteFile(filepath.Join(earlier, "job.toml"), nil, 0o644)); err != nil {
			t.Fatal(err)
		}
		before, _ := os.ReadFile(input)
		s, err := study.Load(path, nil)
		if err != nil {
			t.Fatal(err)
		}
		results, err := flood.Run(t.Context(), s, t.TempDir(), flood.Local{})
		if err != nil {
			t.Fatal(err)
		}
		err = report.Write(dir, results)
		if after, _ := os.ReadFile(input); err == nil || !slices.Equal(before, after) {
			t.Errorf("%s had %d bytes, and has %d: %v", name, len(before), len(after), err)
		}
	}
}
