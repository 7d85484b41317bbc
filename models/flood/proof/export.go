package proof

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/proof/frozen"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// downloads at once hide the round trips of a study's many small jobs.
const downloads = 4

// Fetch writes a sealed job's export, as a pool's client does.
type Fetch func(ctx context.Context, job string, w io.Writer) error

// Exported says what an export holds.
type Exported struct {
	Method, RawFiles int
	Jobs             []flood.JobRecord
	// ManyKeys is set if the pool replaced its key between two jobs. Only its list of keys then verifies the export.
	ManyKeys bool
}

var errLaterSeal = errors.New("an earlier release ran this study on a later pool, whose seals its method cannot read; run it again with this release, then export it")

// Export writes the export of the study at studyPath, whose run on a pool left its results in resultsDir.
// It rebuilds every link first, by the method of the release that ran it, so what it writes will verify.
func Export(ctx context.Context, w io.Writer, studyPath, resultsDir string, fetch Fetch, fetchWater FetchWater) (Exported, error) {
	saved, savedText, err := readResults(resultsDir)
	if err != nil {
		return Exported{}, err
	}
	dir, err := os.MkdirTemp("", "tidepool-export-")
	if err != nil {
		return Exported{}, err
	}
	defer os.RemoveAll(dir)
	jobs, e := newSealedJobs(dir, nil), Exported{Method: flood.Method, Jobs: saved.Jobs()}
	defer jobs.close()
	if err := jobs.download(ctx, e.Jobs, fetch); err != nil {
		return Exported{}, err
	}
	if err := jobs.openAll(e.Jobs); err != nil {
		return Exported{}, err
	}
	e.ManyKeys = jobs.checkOneKey(e.Jobs) != nil

	if method, ok := frozenMethodOf(saved.Method, jobs.opened[e.Jobs[0].Label].Seal.Submitted); ok {
		if slices.ContainsFunc(e.Jobs, func(job flood.JobRecord) bool { return jobs.opened[job.Label].Seal.LeastLevel > 0 }) {
			return Exported{}, errLaterSeal
		}
		name, locate := study.Files(studyPath)
		verdict, err := method.Export(ctx, w, name, locate, resultsDir, dir)
		if verdict.Link != "" {
			err = changed(&LinkError{verdict.Link, errors.New(verdict.Problem)})
		}
		e.Method, e.RawFiles = method.Number, verdict.RawFiles
		return e, err
	}
	name, locate := study.Files(studyPath)
	raw := watchedFiles{}
	loaded, err := study.LoadFrom(name, func(name string) string { return raw.watch(locate(name)) }, study.WithYears(saved.YearsOverride))
	if err != nil {
		return Exported{}, err
	}
	jobs.fetchWater = fetchWater
	results, err := jobs.rebuild(ctx, loaded)
	if failure, ok := errors.AsType[*unfetched](err); ok {
		return Exported{}, failure.error
	}
	if err == nil {
		err = compareFigures(report.ResultsFile, report.Files(results)[report.ResultsFile], bytes.NewReader(savedText))
	}
	if err != nil {
		return Exported{}, changed(err)
	}
	e.RawFiles = len(loaded.Sources)
	if err := pack(w, results, jobs); err != nil {
		return Exported{}, err
	}
	return e, raw.checkUnchanged()
}

// watchedFiles has each raw file as it was before the study read it. An export reads it once more, to pack it.
type watchedFiles map[string]os.FileInfo

func (files watchedFiles) watch(path string) string {
	if info, err := os.Stat(path); err == nil && files[path] == nil {
		files[path] = info
	}
	return path
}

func (files watchedFiles) checkUnchanged() error {
	for path, before := range files {
		if now, err := os.Stat(path); err != nil || !os.SameFile(before, now) || now.Size() != before.Size() || !now.ModTime().Equal(before.ModTime()) {
			return fmt.Errorf("%s changed while it was being exported, so the export would not verify; export it again", path)
		}
	}
	return nil
}

func laterMethod(method int) error {
	return fmt.Errorf("method %d needs a later release of Tidepool: this one knows methods up to %d", method, flood.Method)
}

func changed(why error) error {
	return fmt.Errorf("the study or its results have changed since it was run; run it again, then export it (%w)", why)
}

// frozenMethodOf finds an earlier release's study's method. Results name theirs only from method 4 on. Before that, each had its own kernel.
func frozenMethodOf(named int, kernel contract.Hash) (frozen.Method, bool) {
	for _, method := range frozen.Methods {
		if named == method.Number || named == 0 && kernel.String() == method.Kernel {
			return method, true
		}
	}
	return frozen.Method{}, false
}

func readResults(dir string) (results *flood.Results, text []byte, err error) {
	path := filepath.Join(dir, report.ResultsFile)
	if text, err = os.ReadFile(path); errors.Is(err, os.ErrNotExist) {
		return nil, nil, fmt.Errorf("there is no %s; run the study on a pool first, or name its folder with --results", path)
	}
	if results = new(flood.Results); err == nil {
		err = json.Unmarshal(text, results)
	}
	if results.Method > flood.Method {
		err = laterMethod(results.Method)
	} else if err == nil && len(results.Jobs()) == 0 {
		err = errors.New("it lists no jobs")
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	if caveat := report.Caveat(results); caveat != "" {
		return nil, nil, fmt.Errorf("only a study that a pool has sealed can be exported. %s", caveat)
	}
	return results, text, nil
}

func (s *sealedJobs) download(ctx context.Context, jobs []flood.JobRecord, fetch Fetch) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(downloads)
	for _, job := range jobs {
		group.Go(func() error {
			file, err := os.Create(s.path(filepath.Base(job.Label)))
			if err == nil {
				err = errors.Join(fetch(ctx, job.ID, file), file.Close())
			}
			if err != nil {
				return fmt.Errorf("%s: %w", job.Label, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// packer writes an archive's parts.
type packer struct {
	*zip.Writer
	compressed int64
}

func pack(w io.Writer, results *flood.Results, jobs *sealedJobs) (err error) {
	p, m := packer{Writer: zip.NewWriter(w)}, manifest{Method: flood.Method, Years: results.YearsOverride}
	for _, source := range results.Study.Sources {
		file := rawFile{Name: source.Name, Part: m.partFor(source.Name)}
		hash := sha256.New()
		if err := p.addFile(file.Part, source.Path, hash); err != nil {
			return err
		}
		hash.Sum(file.Hash[:0])
		m.Files = append(m.Files, file)
	}
	for _, job := range results.Jobs() {
		if err := p.addFile(jobPart(job.Label), jobs.path(job.Label), io.Discard); err != nil {
			return err
		}
		if err := p.addWater(job.Label, jobs); err != nil {
			return err
		}
	}
	texts := report.Files(results)
	texts[manifestPart] = m.write
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		if err := p.add(name, zip.Deflate, texts[name]); err != nil {
			return err
		}
	}
	return p.Close()
}

func (p *packer) add(name string, method uint16, write func(io.Writer) error) error {
	// ZIP's first day, so that a study always gives the same file.
	part, err := p.CreateHeader(&zip.FileHeader{Name: name, Method: method, Modified: time.Date(1980, 1, 1, 0, 0, 0, 0, time.UTC)})
	if err != nil {
		return err
	}
	return write(part)
}

func (p *packer) addFile(name, path string, also io.Writer) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	method := zip.Store
	if p.compressed+info.Size() <= freeBytes {
		method, p.compressed = zip.Deflate, p.compressed+info.Size()
	}
	return p.add(name, method, func(w io.Writer) error {
		_, err := io.Copy(io.MultiWriter(w, also), file)
		return err
	})
}
