package proof

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/exporttest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/replay"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// notary stands in for a pool: it computes each job here, and signs it under its label.
type notary struct {
	t         *testing.T
	jobs      sync.Map // of exporttest.Job, by label and by the hash of its contract
	water     sync.Map // of the folder of its files, by label
	liesAbout string   // a job whose shards it runs with another seed
}

func (n *notary) Run(ctx context.Context, job *flood.Job) error {
	f := job.File
	ran := *f
	if ran.Contract = new(*f.Contract); job.Label == n.liesAbout {
		ran.Contract.Seed += "!"
	}
	runner, err := ran.Runner(sandbox.DefaultEngine)
	if err != nil {
		return err
	}
	defer runner.Close()
	runner.Keep = compute.KeepIn(job.KeptIn())
	values, root, err := runner.Kept(ctx)
	if err != nil {
		return err
	}
	sealed := exporttest.Job{Contract: f.Contract, Submitted: f.Submitted, Admitted: f.Admitted, Inputs: map[string][]byte{}, Values: values}
	for i, input := range f.Contract.Inputs {
		if input.Kind != contract.Kept {
			sealed.Inputs[input.Name], err = os.ReadFile(f.InputPaths[input.Name])
		} else {
			source, _ := n.jobs.Load(input.Source.Contract)
			files := exporttest.Kept{By: source.(exporttest.Job)}
			files.Digests, err = f.Local.Set().Digests(ctx, i, 0, input.Source.Shards)
			sealed.Kept = map[string]exporttest.Kept{input.Name: files}
		}
		if err != nil {
			return err
		}
	}
	n.jobs.Store(job.Label, sealed)
	n.jobs.Store(f.Contract.Hash(), sealed)
	n.jobs.Store(idOf(job.Label), sealed)
	n.water.Store(job.Label, inputs.KeptFolder(filepath.Join(job.KeptIn(), sim.WaterOutput)))
	job.Result = client.Computed(f.Name, f.Contract, root)
	job.Result.ID = idOf(job.Label)
	return job.ReadKept(ctx)
}

// idOf returns a label as it is, unless a later job file has to name that job.
func idOf(label string) string {
	if strings.Contains(label, "floods") {
		return contract.HashOf([]byte(label)).String()[:16]
	}
	return label
}

func (n *notary) fetchWater(_ context.Context, job client.Job) (files [][]byte, err error) {
	folder, _ := n.water.Load(job.ID)
	files = make([][]byte, job.Shards)
	for shard := uint64(0); shard < job.Shards && err == nil; shard++ {
		files[shard], err = os.ReadFile(folder.(inputs.KeptFolder).Path(shard))
	}
	return files, err
}

func (n *notary) job(label string) exporttest.Job {
	job, _ := n.jobs.Load(label)
	return job.(exporttest.Job)
}

func (n *notary) sign(label string, job exporttest.Job, key ed25519.PrivateKey) []byte {
	seal, source := job.Seal(n.t), job.Source(n.t, key)
	seal.Job = idOf(label)
	source.Signed = bundle.Sign(key, seal)
	var file bytes.Buffer
	if err := bundle.Write(&file, source); err != nil {
		n.t.Error(err)
	}
	return file.Bytes()
}

func (n *notary) fetch(_ context.Context, label string, w io.Writer) error {
	_, err := w.Write(n.sign(label, n.job(label), exporttest.Key))
	return err
}

// sealed is a study that the notary has run.
type sealed struct {
	*notary
	path, results string
}

func seal(t *testing.T, site brook.Site, years int64) sealed {
	return (&notary{t: t}).seal(site, years)
}

func (n *notary) seal(site brook.Site, years int64) sealed {
	s := sealed{n, site.Write(n.t), n.t.TempDir()}
	s.run(years)
	return s
}

func (s sealed) run(years int64) {
	t := s.t
	loaded, err := study.Load(s.path, study.WithYears(years))
	if err != nil {
		t.Fatal(err)
	}
	results, err := flood.Run(t.Context(), loaded, s.results, s.notary)
	if err == nil {
		err = report.Write(s.results, results)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (s sealed) export() ([]byte, error) {
	var file bytes.Buffer
	_, err := Export(s.t.Context(), &file, s.path, s.results, s.fetch, s.fetchWater)
	return file.Bytes(), err
}

func saved(t *testing.T, file []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "study.zip")
	if err := os.WriteFile(path, file, 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

// verify opens an export and, if asked, replays its jobs.
func verify(t *testing.T, file []byte, replayed bool) (*flood.Results, error) {
	t.Helper()
	opened, err := Open(t.Context(), saved(t, file), nil)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	for _, job := range opened.Results.Jobs() {
		if !replayed {
			break
		}
		runner, err := replay.Load(opened.Job(job.Label), sandbox.DefaultEngine)
		if err != nil {
			return nil, err
		}
		err = replay.Check(t.Context(), runner, opened.Job(job.Label).Subtrees, nil)
		if runner.Close(); err != nil {
			return nil, err
		}
	}
	return opened.Results, nil
}

func smallStudy() brook.Site {
	return brook.New().Replace("study.toml", "log_sd", "sizes = 4\nlog_sd").Replace("study.toml", "years = 2000", "years = 9999")
}

func TestEveryChangeNamesItsLink(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s := seal(t, smallStudy(), 1000)
	file, err := s.export()
	if err != nil {
		t.Fatal(err)
	}
	if results, err := verify(t, file, true); err != nil || !results.Sealed || results.Years != 1000 {
		t.Fatalf("%+v, %v", results, err)
	}
	parts := exporttest.Unpack(t, file)
	expect := func(link string, changed exporttest.Entries) {
		t.Helper()
		_, err := verify(t, changed.Pack(t, zip.Store), false)
		if found, ok := errors.AsType[*LinkError](err); !ok || !strings.HasPrefix(found.Link, link) {
			t.Errorf("got %v, want a broken link %q", err, link)
		}
	}
	for _, part := range parts {
		link := "figures in " + part.Name
		if name, ok := strings.CutPrefix(part.Name, filesFolder); ok {
			link = "raw file " + name
		} else if name, ok := strings.CutPrefix(part.Name, jobsFolder); ok {
			link = "job " + strings.TrimSuffix(name, ".zip")
			if label, isWater := strings.CutSuffix(name, ".water"); isWater {
				link = "floods of job " + label
			}
		} else if part.Name == manifestPart {
			continue
		}
		expect(link, parts.Flip(part.Name, len(part.Data)/2))
	}

	// A careful forger mends the manifest too.
	edited := func(name, old, with string) exporttest.Entries {
		before := parts.Get(name)
		after := bytes.Replace(before, []byte(old), []byte(with), 1)
		mended := strings.Replace(string(parts.Get(manifestPart)), contract.HashOf(before).String(), contract.HashOf(after).String(), 1)
		return parts.With(manifestPart, []byte(mended)).With(name, after)
	}
	const years = "baseline-years"
	resigned := func(key ed25519.PrivateKey, change func(*exporttest.Job)) exporttest.Entries {
		job := s.job(years)
		job.Contract = new(*job.Contract)
		change(&job)
		return parts.With(jobPart(years), s.sign(years, job, key))
	}
	otherDepths := func(job *exporttest.Job) {
		job.Inputs, job.Contract.Inputs = maps.Clone(job.Inputs), slices.Clone(job.Contract.Inputs)
		job.Inputs[sim.DepthsInput] = append([]byte{1}, job.Inputs[sim.DepthsInput][1:]...)
		at := slices.IndexFunc(job.Contract.Inputs, func(i contract.Input) bool { return i.Name == sim.DepthsInput })
		job.Contract.Inputs[at].Hash = contract.HashOf(job.Inputs[sim.DepthsInput])
	}
	for link, changed := range map[string]exporttest.Entries{
		"input site of job baseline-flows":      edited("files/terrain.asc", "104.2", "104.3"),
		"input buildings of job baseline-years": edited("files/buildings.csv", "50000", "60000"),
		"contract of job baseline-years":        edited("files/study.toml", "seed = 7", "seed = 8"),
		"contract of job":                       edited(manifestPart, `"years": 1000`, `"years": 2000`),
		"figures in report.html":                edited("files/study.toml", "seed", "currency = 'EUR'\nseed"),
		"raw files":                             edited("files/study.toml", `"curves.csv"`, "'"+filepath.Join(filepath.Dir(s.path), "curves.csv")+"'"),
		manifestPart:                            edited(manifestPart, `"method": 6`, `"method": 7`),
		"input depths of job baseline-years":    resigned(exporttest.Key, otherDepths),
		"kernel of job baseline-years":          resigned(exporttest.Key, func(job *exporttest.Job) { job.Submitted = job.Admitted }),
		"job baseline-years":                    resigned(nil, func(*exporttest.Job) {}),
		"job baseline-y":                        resigned(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32)), func(*exporttest.Job) {}),
		"job baseline-extra":                    parts.Without(jobPart("baseline-extra")),
		"floods of job baseline-extra":          parts.Without(waterOf(jobPart("baseline-extra"))),
		"floods of job baseline-years":          parts.With(waterOf(jobPart(years)), parts.Get(waterOf(jobPart("baseline-extra")))),
		"job spare":                             parts.With(jobPart("spare"), parts.Get(jobPart(years))),
		"figures in results.json":               parts.Without(report.ResultsFile),
		`"summary.html"`:                        parts.With("summary.html", []byte("No risk")),
	} {
		expect(link, changed)
	}
}

func TestOutputsThatAPoolForgedFailOnlyTheirReplay(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	file, err := (&notary{t: t, liesAbout: "baseline-years"}).seal(brook.Mapped("depth"), 0).export()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := verify(t, file, true); !errors.As(err, new(*replay.Mismatch)) {
		t.Errorf("got %v", err)
	}
}

func TestAStudyThatChangedSinceItsRunIsNotExported(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s := seal(t, smallStudy(), 100)
	path := filepath.Join(filepath.Dir(s.path), "buildings.csv")
	if err := os.WriteFile(path, []byte(brook.New().Replace("buildings.csv", "50000", "60000")["buildings.csv"]), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := s.export(); err == nil || !strings.Contains(err.Error(), "run it again") {
		t.Errorf("got %v", err)
	}
}

func TestFilesFromOutsideTheFolderStayInsideTheArchive(t *testing.T) {
	var m manifest
	for _, c := range [][2]string{
		{`data\dem.tif`, "files/data/dem.tif"}, {"./data/DEM.tif", "files/elsewhere/1-DEM.tif"},
		{"../dem.tif", "files/elsewhere/2-dem.tif"}, {"/srv/dem.tif", "files/elsewhere/3-dem.tif"}, {`C:\dem.tif`, "files/elsewhere/4-dem.tif"},
	} {
		if m.Files = append(m.Files, rawFile{Part: m.partFor(c[0])}); m.Files[len(m.Files)-1].Part != c[1] {
			t.Errorf("%s went to %s", c[0], m.Files[len(m.Files)-1].Part)
		}
	}
}

func TestTheFitOfASubgridIsChecked(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	site := brook.Fine(11).Replace("study.toml", "duration_hours = 3", "duration_hours = 2\nsubgrid = 3").Replace("study.toml", "log_skew = -0.3", "log_skew = -0.3\nsizes = 6")
	file, err := seal(t, site, 0).export()
	if err != nil {
		t.Fatal(err)
	}
	if results, err := verify(t, file, false); err != nil || results.Cells.Subgrid.Size == 1 || results.Jobs()[0].Label != "pilot1" {
		t.Errorf("got %+v, %v", results.Cells, err)
	}
}

func TestAStudyAcrossNewKeysVerifiesIfEachIsVouchedFor(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s, newKey := seal(t, smallStudy(), 100), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	var file bytes.Buffer
	exported, err := Export(t.Context(), &file, s.path, s.results, func(ctx context.Context, label string, w io.Writer) error {
		if label != "baseline-years" {
			return s.fetch(ctx, label, w)
		}
		_, err := w.Write(s.sign(label, s.job(label), newKey))
		return err
	}, s.fetchWater)
	if err != nil || !exported.ManyKeys {
		t.Fatalf("%+v, %v", exported, err)
	}
	if _, err := verify(t, file.Bytes(), false); err == nil || !strings.Contains(err.Error(), "--pool-keys") {
		t.Errorf("with no keys: %v", err)
	}
	for _, verdictOnNew := range []error{nil, errors.New("it is not the pool's")} {
		opened, err := OpenAcrossKeys(t.Context(), saved(t, file.Bytes()), func(seal bundle.Seal) error {
			return map[bool]error{true: verdictOnNew}[bytes.Equal(seal.PoolKey, newKey[32:])]
		})
		if !errors.Is(err, verdictOnNew) {
			t.Errorf("got %v, want %v", err, verdictOnNew)
		} else if err == nil {
			_ = opened.Close()
		}
	}
}

func TestAStudyFileWithALatin1NameVerifies(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s := sealed{&notary{t: t}, brook.Mapped("depth").Write(t), t.TempDir()}
	latin1 := filepath.Join(filepath.Dir(s.path), "M\xfcnster.toml")
	if err := os.Rename(s.path, latin1); err != nil {
		t.Skip("this file system has no such names:", err)
	}
	s.path = latin1
	s.run(0)
	file, err := s.export()
	if err == nil {
		_, err = verify(t, file, false)
	}
	if err != nil {
		t.Error(err)
	}
}

// editor changes a file when the export's first bytes are written.
type editor struct {
	once sync.Once
	edit func()
}

func (e *editor) Write(p []byte) (int, error) {
	e.once.Do(e.edit)
	return len(p), nil
}

func TestARawFileThatChangesDuringAnExportIsNamed(t *testing.T) {
	t.Parallel()
	s := seal(t, brook.Mapped("depth"), 0)
	w := &editor{edit: func() { _ = os.WriteFile(filepath.Join(filepath.Dir(s.path), "buildings.csv"), []byte("id\n"), 0o644) }}
	if _, err := Export(t.Context(), w, s.path, s.results, s.fetch, s.fetchWater); err == nil || !strings.Contains(err.Error(), "buildings.csv changed while") {
		t.Error(err)
	}
}
