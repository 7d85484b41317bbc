package flood

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// runWithStore runs a study in a new results folder, and returns how many shards each job that keeps floods had to solve.
func runWithStore(t *testing.T, s *study.Study, store Store) (*Results, map[string]uint64) {
	t.Helper()
	var mu sync.Mutex
	solved := map[string]uint64{}
	results, err := Run(t.Context(), s, t.TempDir(), Local{Store: store, Progress: func(job *Job, done uint64, _ string) {
		mu.Lock()
		defer mu.Unlock()
		if job.keepsWater() {
			solved[job.Label] = max(solved[job.Label], job.File.Contract.Shards-done)
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	return results, solved
}

// withOtherBuildings leaves out a site's last building, and doubles the first.
func withOtherBuildings(site brook.Site) brook.Site {
	lines := strings.Split(strings.TrimSpace(site["buildings.csv"]), "\n")
	site = maps.Clone(site)
	site["buildings.csv"] = strings.Join(append(lines[:len(lines)-1], "9999"+lines[1]), "\n")
	return site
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
	for _, site := range []brook.Site{brook.New(), brook.Leveed()} {
		store, short := Store(t.TempDir()), func(f *study.File) { f.Years = 64 }
		first, _ := runWithStore(t, load(t, site, short), store)
		site = withOtherBuildings(site).Append("study.toml", "[[scenario]]\nname = 'raised'\nraise_floors = 0.5\n")
		priced, solved := runWithStore(t, load(t, site, short), store)
		if len(solved) > 0 || priced.Scenarios[0].AverageAnnualLoss == first.Scenarios[0].AverageAnnualLoss || priced.Scenarios[1].Difference.Mean >= 0 {
			t.Errorf("%s mode solved %v, for losses of %v and then %v", first.Mode, solved, first.Scenarios[0].AverageAnnualLoss, priced.Scenarios[0].AverageAnnualLoss)
		}
		afresh, _ := runWithStore(t, load(t, site, short), "")
		sameResults(t, priced, afresh)
	}
}

func TestALongerStudySolvesOnlyItsNewYears(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	of := func(years int64) *study.Study {
		return load(t, brook.New(), func(f *study.File) { f.Mode, f.Years, f.YearsPerShard = sim.Full, years, 5 })
	}
	store := Store(t.TempDir())
	runWithStore(t, of(35), store)
	longer, solved := runWithStore(t, of(95), store)
	if !maps.Equal(solved, map[string]uint64{"baseline-floods": 12}) {
		t.Errorf("it solved %v", solved)
	}
	afresh, _ := runWithStore(t, of(95), "")
	sameResults(t, longer, afresh)
}

func TestAnotherPrecisionHasTheSameJobsOfFloods(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	within := func(share float64) *study.Study {
		return load(t, brook.New(), func(f *study.File) { f.Mode, f.Years, f.YearsPerShard, f.Precision = sim.Full, 0, 0, share })
	}
	store := Store(t.TempDir())
	fine, _ := runWithStore(t, within(0.004), store)
	coarse, solved := runWithStore(t, within(0.008), store)
	if len(solved) > 0 || coarse.Years == 256 || coarse.Years >= fine.Years {
		t.Errorf("%d years solved %v, after %d", coarse.Years, solved, fine.Years)
	}
}

func TestAStoreIsTrimmedOfItsOldestFloodsAlone(t *testing.T) {
	store, name := t.TempDir(), func(days int) string { return fmt.Sprintf("%032d", days) }
	for folder, days := range map[string]int{name(0): 0, name(2): 2, name(3): 3, name(4): 4, "the user's": 9} {
		path, used := filepath.Join(store, folder), time.Now().AddDate(0, 0, -days)
		for _, err := range []error{
			os.MkdirAll(filepath.Join(path, sim.WaterOutput), 0o755), os.WriteFile(filepath.Join(path, sim.WaterOutput, "0"), make([]byte, 100), 0o644), os.Chtimes(path, used, used),
		} {
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, step := range []struct {
		most int64
		want []string
	}{{250, []string{name(0), name(2), "the user's"}}, {0, []string{name(0), "the user's"}}} {
		Store(store).trim(step.most)
		left, _ := os.ReadDir(store)
		if !slices.EqualFunc(left, step.want, func(entry os.DirEntry, want string) bool { return entry.Name() == want }) {
			t.Errorf("%d bytes leave %v", step.most, left)
		}
	}
}

func TestAPoolSolvesFloodsOnceAndPricesThemInAGroup(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	pool := pooltest.Start(t, launch.Options{Coordinators: 1, Agents: 3})
	config, analyst := filepath.Join(pool.Dir, launch.AnalystFile), pooltest.Client(t, pool.Analyst)
	word := tidepool[struct{ Invitation string }](t, filepath.Join(pool.Dir, launch.OperatorFile), "invite", "create", "lab", "--uses", "9", "--owner-each", "--group", "insurer").Invitation
	invite, err := pki.ParseInvite(word)
	if err != nil {
		t.Fatal(err)
	}
	agents, err := fleet.Start(t.Context(), fleet.Config{Profile: fleet.Profile{Agents: 3}, Invite: invite, Salt: []byte(word)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(agents.Stop)
	site := brook.Leveed().Append("study.toml", "[pool]\npricing_group = 'insurer'\n")
	jobsOf := func(path, years string, more ...string) map[string]client.Job {
		jobs, results := map[string]client.Job{}, tidepool[Results](t, config, append([]string{"flood", "run", path, "--years", years}, more...)...)
		for _, record := range results.Jobs() {
			if jobs[record.Label], err = analyst.Status(t.Context(), record.ID); err != nil || (jobs[record.Label].Group == "insurer") != (record.Label == "baseline-years") {
				t.Fatalf("%s is %+v: %v", record.Label, jobs[record.Label], err)
			}
		}
		return jobs
	}
	path := withOtherBuildings(site).Write(t)
	first, priced, longer := jobsOf(site.Write(t), "20"), jobsOf(path, "20"), jobsOf(path, "40")
	for label, job := range first {
		if (priced[label].ID == job.ID) != (len(job.Labels) == 2) {
			t.Errorf("%s is job %s, and then %s in another folder", label, job.ID, priced[label].ID)
		}
	}
	if floods := longer["baseline-floods"]; floods.Extends != first["baseline-floods"].ID || floods.Set != longer["baseline-years"].Set {
		t.Errorf("the longer study's floods are %+v", floods)
	}
	export := filepath.Join(t.TempDir(), "study.zip")
	tidepool[any](t, config, "flood", "export", path, "-o", export)
	if verdict := tidepool[struct{ Verified string }](t, "", "flood", "verify", export); verdict.Verified != "full" {
		t.Errorf("the export gives %+v", verdict)
	}
	for label, job := range jobsOf(path, "40", "--afresh") {
		if job.ID == longer[label].ID || job.Extends != "" || job.ResultHash != longer[label].ResultHash {
			t.Errorf("afresh, %s is %+v", label, job)
		}
	}
}

func TestAPricingGroupWithdrawsTheEarlierPricing(t *testing.T) {
	tier.Long(t)
	p := startLazyPool(t)
	p.interrupt(p.job("years", 1, ""))
	kept := p.job("years", 1, "insurer")
	kept.pricingGroup, kept.studyGroup = "insurer", new("")
	if p.interrupt(kept); !slices.Equal(p.runningGroups(), []string{"insurer"}) {
		t.Errorf("jobs are running in the groups %q", p.runningGroups())
	}
}
