package flood

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// solvedBy runs a study, and returns the labels of the jobs that had to solve floods.
func solvedBy(t *testing.T, s *study.Study, dir string) (*Results, []string) {
	t.Helper()
	var mu sync.Mutex
	solved := map[string]bool{}
	results := run(t, s, dir, func(job *Job, _ uint64, _ string) {
		mu.Lock()
		defer mu.Unlock()
		if task := job.task(); task != sim.Fast && task != sim.Price {
			solved[job.Label] = true
		}
	})
	return results, slices.Sorted(maps.Keys(solved))
}

// withOtherBuildings leaves out a site's last building, doubles the first, and adds a scenario that raises them all.
func withOtherBuildings(site brook.Site) brook.Site {
	lines := strings.Split(strings.TrimSpace(site["buildings.csv"]), "\n")
	site = maps.Clone(site)
	site["buildings.csv"] = strings.Join(append(lines[:len(lines)-1], "9999"+lines[1]), "\n")
	return site.Append("study.toml", "\n[[scenario]]\nname = 'raised'\nraise_floors = 0.5\n")
}

func sameResults(t *testing.T, a, b *Results) {
	t.Helper()
	first, _ := json.Marshal(a)
	if second, _ := json.Marshal(b); !bytes.Equal(first, second) {
		t.Errorf("kept floods give a loss of %v, and new ones %v, or other hashes", a.Scenarios[0].AverageAnnualLoss, b.Scenarios[0].AverageAnnualLoss)
	}
}

func TestOtherBuildingsSolveNoFloodAgain(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	walled := brook.New().Replace("study.toml", "[flows]", "[flows]\nsizes = 6").Append("study.toml", scenarios)
	for _, site := range []brook.Site{walled, brook.Leveed()} {
		dir, short := t.TempDir(), func(f *study.File) { f.Years = 64 }
		first, _ := solvedBy(t, load(t, site, short), dir)
		site = withOtherBuildings(site)
		priced, solved := solvedBy(t, load(t, site, short), dir)
		raised := priced.Scenarios[len(priced.Scenarios)-1]
		if len(solved) > 0 || priced.Scenarios[0].AverageAnnualLoss == first.Scenarios[0].AverageAnnualLoss || raised.Difference.Mean >= 0 {
			t.Errorf("%s mode solved %v, for losses of %v and then %v", first.Mode, solved, first.Scenarios[0].AverageAnnualLoss, priced.Scenarios[0].AverageAnnualLoss)
		}
		sameResults(t, priced, run(t, load(t, site, short), t.TempDir(), nil))
	}
}

func TestAnotherPrecisionHasTheSameJobsOfFloods(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	within := func(share float64) *study.Study {
		return load(t, brook.New(), func(f *study.File) { f.Mode, f.Years, f.YearsPerShard, f.Precision = sim.Full, 0, 0, share })
	}
	dir := t.TempDir()
	fine, _ := solvedBy(t, within(0.004), dir)
	if coarse, solved := solvedBy(t, within(0.008), dir); len(solved) > 0 || coarse.Years == 256 || coarse.Years >= fine.Years {
		t.Errorf("%d years solved %v, after %d", coarse.Years, solved, fine.Years)
	}
}

func TestKeptFloodsThatAreDamagedOrLostAreSolvedAgain(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s, dir := load(t, brook.Leveed(), func(f *study.File) { f.Years = 20 }), t.TempDir()
	first := run(t, s, dir, nil)
	file := func(label string) string {
		return filepath.Join(dir, jobsFolder, label, keptFolder, sim.WaterOutput, "1")
	}
	for _, err := range []error{os.Remove(file("baseline-maps")), os.WriteFile(file("split"), nil, 0o644), os.Truncate(file("baseline-floods"), 30)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	again, solved := solvedBy(t, s, dir)
	if !slices.Equal(solved, []string{"baseline-floods", "baseline-maps", "split"}) {
		t.Errorf("it solved %v", solved)
	}
	sameResults(t, first, again)
}

func TestAPoolSolvesAStudysFloodsOnceAndKeepsThemForItsExport(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	pool := pooltest.Start(t, launch.Options{Coordinators: 1, Agents: 3})
	config, site := filepath.Join(pool.Dir, launch.AnalystFile), brook.Leveed()
	type printed struct {
		Results
		Set string
	}
	runOn := func(path string) printed { return tidepool[printed](t, config, "flood", "run", path, "--years", "20") }
	path := site.Write(t)
	first, copied := runOn(path), runOn(site.Write(t))
	for _, name := range []string{"study.toml", "buildings.csv"} {
		if err := os.Rename(filepath.Join(filepath.Dir(withOtherBuildings(site).Write(t)), name), filepath.Join(filepath.Dir(path), name)); err != nil {
			t.Fatal(err)
		}
	}
	priced := runOn(path)
	for _, job := range priced.Jobs() {
		isOld := slices.ContainsFunc(first.Jobs(), func(old JobRecord) bool { return old.ID == job.ID })
		if isOld == strings.HasSuffix(job.Label, yearsSuffix) {
			t.Errorf("%s is from the first run: %v", job.Label, isOld)
		}
	}
	sameJobs := func(a, b JobRecord) bool { return a.ResultHash == b.ResultHash }
	if local := tidepool[Results](t, "", "flood", "run", path, "--years", "20", "--local", "-o", t.TempDir()); !slices.EqualFunc(local.Jobs(), priced.Jobs(), sameJobs) {
		t.Errorf("the pool has %+v, and a fresh run %+v", priced.Jobs(), local.Jobs())
	}
	tidepool[client.Job](t, config, "job", "delete", copied.Set)
	tidepool[client.Job](t, config, "job", "delete", priced.Set, "--runs", "earlier")
	export := filepath.Join(t.TempDir(), "study.zip")
	tidepool[any](t, config, "flood", "export", path, "-o", export)
	if verdict := tidepool[struct{ Verified string }](t, "", "flood", "verify", export); verdict.Verified != "full" {
		t.Errorf("the export gives %+v", verdict)
	}
}
