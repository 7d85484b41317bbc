package api

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (c crowd) do(commands ...*schema.Command) {
	for _, command := range commands {
		c.doEach(1, func(int) *schema.Command { return command })
	}
}

func (c crowd) openStudy(id uint64, labels ...string) {
	set := &schema.Set{Id: id, Analyst: "analyst", Key: fmt.Sprint(id), Settings: &schema.Settings{Labels: labels}}
	c.do(&schema.Command{Op: &schema.Command_OpenSet{OpenSet: &schema.OpenSet{Set: set}}})
}

func (c crowd) addTo(set uint64) uint64 {
	id, hash := coordinator.NewID(), contract.HashOf([]byte("analyst"))
	terms := contract.Contract{Kernel: hash, Shards: 2, MemoryBytes: 1 << 30, Outputs: []contract.Output{{Name: "x", Type: contract.I64, Length: 1, Reduce: contract.Sum}}}
	order := &schema.Order{Id: id, Analyst: "analyst", Contract: terms.Encode(), SubmittedKernel: hash[:], Set: set, Place: fmt.Sprint(id)}
	c.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	return id
}

func fetch[T any](c crowd, path string) (answer T) {
	if err := json.Unmarshal(c.get("analyst", path), &answer); err != nil {
		c.Fatal(err)
	}
	return answer
}

// listAll returns the ids of all rows, and calls between after each page.
func (c crowd) listAll(limit int, between func()) (rows []string) {
	for page := (client.JobPage{}); len(rows) == 0 || page.Next != ""; between() {
		page = fetch[client.JobPage](c, fmt.Sprintf("/jobs?sets=true&limit=%d&after=%s", limit, page.Next))
		if len(page.Jobs) == 0 {
			break
		}
		for _, row := range page.Jobs {
			rows = append(rows, row.ID)
		}
	}
	return rows
}

func TestPagesHaveOneRowForEachSetThoughItsJobsComeAndGo(t *testing.T) {
	t.Parallel()
	const sets, firstSet = 8, 100
	c, random := newCrowd(t, 0, 0, 0), rand.New(rand.NewPCG(1, 2))
	var jobs [sets][]uint64
	for set := range uint64(sets) {
		c.openStudy(firstSet + set)
		jobs[set] = []uint64{c.addTo(firstSet + set)}
		c.addTo(0)
	}
	change := func() {
		switch set, move := random.Uint64N(sets), random.IntN(5); {
		case move == 0:
			c.openStudy(firstSet + set)
		case move <= 2 && len(jobs[set]) > 0:
			at := random.IntN(len(jobs[set]))
			c.do(&schema.Command{Op: &schema.Command_Cancel{Cancel: jobs[set][at]}}, &schema.Command{Op: &schema.Command_Delete{Delete: jobs[set][at]}})
			jobs[set] = slices.Delete(jobs[set], at, at+1)
		default:
			jobs[set] = append(jobs[set], c.addTo(firstSet+set))
		}
	}
	for round := range 12 {
		rows := c.listAll(1+round%3, func() { change(); change() })
		if slices.Sort(rows); len(rows) != 2*sets || len(slices.Compact(slices.Clone(rows))) != len(rows) {
			t.Fatalf("round %d: the pages of %d sets and as many jobs have %v", round, sets, rows)
		}
	}
}

func TestSetsWithNoJobAreListedAndLimited(t *testing.T) {
	t.Parallel()
	const firstSet = 100
	c := newCrowd(t, 0, 0, 0)
	c.doEach(maxEmptySets, func(i int) *schema.Command {
		return &schema.Command{Op: &schema.Command_OpenSet{OpenSet: &schema.OpenSet{Set: &schema.Set{Id: uint64(firstSet + i), Analyst: "analyst", Key: fmt.Sprint(firstSet + i)}}}}
	})
	if rows := c.listAll(300, func() {}); len(rows) != maxEmptySets {
		t.Errorf("the list has %d rows", len(rows))
	}
	opens := func(key string, want int) {
		t.Helper()
		if got := c.send(t.Context(), "analyst", http.MethodPost, "/sets", fmt.Sprintf(`{"kind": "study", "key": %q}`, key)); got != want {
			t.Errorf("opening %q gives %d, want %d", key, got, want)
		}
	}
	opens("one too many", http.StatusConflict)
	opens(fmt.Sprint(firstSet), http.StatusOK)
	c.addTo(firstSet)
	opens("in place of one that has a job", http.StatusOK)
	c.do(&schema.Command{Op: &schema.Command_Delete{Delete: firstSet + 1}})
	c.send(t.Context(), "operator", http.MethodPatch, "/accounts/analyst", `{"quota_bytes": 10000}`)
	opens("beyond the quota", http.StatusInsufficientStorage)
	for change, want := range map[string]int{`{"add_labels": ["more"]}`: http.StatusInsufficientStorage, `{"paused": true}`: http.StatusOK} {
		if got := c.send(t.Context(), "analyst", http.MethodPatch, "/jobs/"+ledger.JobName(firstSet+2), change); got != want {
			t.Errorf("beyond the quota, %s gives %d, want %d", change, got, want)
		}
	}
}

func TestAStudyThatIsRunAgainComesFirstAndIsNeverSkippedInSilence(t *testing.T) {
	t.Parallel()
	const study = 100
	c := newCrowd(t, 0, 0, 0)
	c.openStudy(study)
	c.addTo(0)
	first := fetch[client.JobPage](c, "/jobs?sets=true&limit=1")
	for range 101 {
		c.openStudy(study)
	}
	if status := c.send(t.Context(), "analyst", http.MethodGet, "/jobs?sets=true&after="+first.Next, ""); status != http.StatusConflict {
		t.Errorf("a list that has lost the study's place gives %d", status)
	}
	if rows := c.listAll(1, func() {}); len(rows) != 2 || rows[0] != ledger.JobName(study) {
		t.Errorf("a new list has %v", rows)
	}
}

func FuzzBookmarks(f *testing.F) {
	key, made := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), bookmark{ledger.Position{Index: 6, Set: 7}, 8, 9}
	text := made.text(key)
	if read, ok := parseBookmark(key, text); !ok || read != made || strings.Contains(text, "AAAAAA") {
		f.Errorf("%q reads as %+v, or shows its numbers", text, read)
	}
	f.Add(text)
	f.Fuzz(func(t *testing.T, text string) {
		if read, ok := parseBookmark(key, text); ok && read != made {
			t.Errorf("%q passes for %+v", text, read)
		}
	})
}

// One command that makes many jobs pushes their serials ahead of the log.
func TestANewStudyComesFirstAfterASweepsStop(t *testing.T) {
	t.Parallel()
	const sweep, study = 100, 101
	c := newCrowd(t, 0, 0, 0)
	c.do(&schema.Command{Op: &schema.Command_OpenSet{OpenSet: &schema.OpenSet{Set: &schema.Set{Id: sweep, Analyst: "analyst", Key: "s", Kind: schema.SetKind_SET_KIND_SWEEP}}}})
	for range 20 {
		c.addTo(sweep)
	}
	c.do(&schema.Command{Op: &schema.Command_StopSet{StopSet: &schema.StopSet{Set: sweep, Seed: 1, Shards: 1}}})
	c.addTo(0)
	c.openStudy(study)
	if rows := c.listAll(1, func() {}); len(rows) != 3 || rows[0] != ledger.JobName(study) {
		t.Errorf("the list has %v", rows)
	}
}

func TestASetsLabelFindsItsJobs(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 0, 0, 1)
	c.openStudy(100, "coast")
	job := ledger.JobName(c.addTo(100))
	if found := fetch[client.JobPage](c, "/jobs?label=coast").Jobs; len(found) != 1 || found[0].ID != job {
		t.Errorf("the label finds %+v", found)
	}
}

func TestAnEarlierRunsReportShowsOnlyIfTheLatestGaveNoResult(t *testing.T) {
	t.Parallel()
	const study = 100
	c, path := newCrowd(t, 0, 0, 1), "/jobs/"+ledger.JobName(study)
	c.openStudy(study)
	c.addTo(study)
	if status := c.send(t.Context(), "analyst", http.MethodPut, path+"/report", "<title>The river</title>"); status != http.StatusOK {
		t.Fatalf("attaching the report gives %d", status)
	}
	c.openStudy(study)
	whileRunning := fetch[client.Job](c, path).HasReport
	c.do(&schema.Command{Op: &schema.Command_Cancel{Cancel: study}})
	if onceCancelled := fetch[client.Job](c, path).HasReport; whileRunning || !onceCancelled {
		t.Errorf("the rerun had a report: %v; once cancelled: %v", whileRunning, onceCancelled)
	}
	isMarked := func() (inTheJob, onThePage bool) {
		job := fetch[client.Job](c, path)
		var page strings.Builder
		if err := writeFramed(&page, job, strings.NewReader("")); err != nil {
			t.Fatal(err)
		}
		return job.EarlierReport, strings.Contains(page.String(), "from an earlier run")
	}
	if inTheJob, onThePage := isMarked(); !inTheJob || !onThePage {
		t.Errorf("that it is an earlier run's is in the job: %v, and on the page: %v", inTheJob, onThePage)
	}
	c.openStudy(study)
	c.addTo(study)
	c.send(t.Context(), "analyst", http.MethodPut, path+"/report", "<title>The river again</title>")
	if inTheJob, onThePage := isMarked(); inTheJob || onThePage {
		t.Error("the latest run's own report is called an earlier one's")
	}
}

func TestAReportThatIsMeantToBePrivateIsNeverShared(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 0, 0, 1)
	const public = "<title>The river</title>"
	c.send(t.Context(), "analyst", http.MethodPut, "/jobs/1/report", public)
	for query, want := range map[string]int{"private=True": 200, "private=1": 200, "private=yes": 400, "private": 400, "Private=true": 400} {
		status := c.send(t.Context(), "analyst", http.MethodPut, "/jobs/1/report?"+query, "<title>Confidential</title>")
		_ = c.node.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
			if shared := contract.Hash(l.Job(1).Report()) != contract.HashOf([]byte(public)); status != want || shared {
				t.Errorf("%s gives %d, and the report is shared: %v", query, status, shared)
			}
			return nil
		})
	}
}

func TestAJobThatIsNewerThanTheFirstPageBringsNoSetBack(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 0, 0, 0)
	c.openStudy(100)
	c.openStudy(101)
	if rows := c.listAll(1, func() { c.addTo(0) }); len(rows) != 2 || rows[0] == rows[1] {
		t.Errorf("the pages of two sets have %v", rows)
	}
}

func TestAJobIsFoldedOnlyIntoASetThatHasARowInItsList(t *testing.T) {
	t.Parallel()
	const study, old = 100, 101
	c, kernel := newCrowd(t, 0, 0, 1), contract.HashOf([]byte("analyst"))
	open := func(set uint64, analyst string, jobs ...uint64) {
		wanted := &schema.Set{Id: set, Analyst: analyst, Key: "river"}
		c.do(&schema.Command{Op: &schema.Command_OpenSet{OpenSet: &schema.OpenSet{Set: wanted, Jobs: jobs}}})
	}
	newer := ledger.JobName(c.addTo(0))
	if rows := c.listAll(1, sync.OnceFunc(func() { open(99, "analyst", 1) })); !slices.Equal(rows, []string{newer, ledger.JobName(1)}) {
		t.Errorf("the older of two jobs has joined a new set, and the pages have %v", rows)
	}

	terms := contract.Contract{Kernel: kernel, Shards: 2, MemoryBytes: 1 << 30, Outputs: []contract.Output{{Name: "x", Type: contract.I64, Length: 1, Reduce: contract.Sum}}}
	order := &schema.Order{Id: old, Analyst: "colleague", Contract: terms.Encode(), SubmittedKernel: kernel[:]}
	c.do(&schema.Command{Op: &schema.Command_PutAccount{PutAccount: &schema.Account{Name: "colleague", TokenHash: make([]byte, len(kernel))}}},
		&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order, Settings: &schema.Settings{SharedWith: []string{"analyst"}}}}})
	c.addTo(0)
	open(study, "colleague", old)
	share := &schema.Configure{Job: study, Fields: []string{"shared_with"}, Settings: &schema.Settings{SharedWith: []string{"analyst"}}, Share: []string{"analyst"}}
	shareOnce := sync.OnceFunc(func() { c.do(&schema.Command{Op: &schema.Command_Configure{Configure: share}}) })
	for _, stands := range []uint64{old, study} {
		if rows := c.listAll(1, shareOnce); len(rows) != 4 || !slices.Contains(rows, ledger.JobName(stands)) {
			t.Errorf("the study of a shared job was shared too, and the pages have %v, not %s and three others", rows, ledger.JobName(stands))
		}
	}
}
