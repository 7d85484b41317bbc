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
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/ziplayout"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/proof/frozen"
	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Study is an export in which every link holds but one, which only running shards can
// check: that each job's outputs follow from its inputs.
type Study struct {
	Method int
	// ResultsJSON is the results as that method writes them. Of an earlier method's, Results has the fields that remain.
	ResultsJSON json.RawMessage
	Results     *flood.Results
	RawFiles    int
	// Figures are the names of the files that were rebuilt.
	Figures []string

	dir  string
	jobs *sealedJobs
}

// Job returns the export of one of Results.Jobs.
func (s *Study) Job(label string) *bundle.Export { return s.jobs.opened[label] }

// Close deletes what Open unpacked.
func (s *Study) Close() error {
	s.jobs.close()
	return os.RemoveAll(s.dir)
}

// Open rebuilds a study's export from its raw files, or returns a *LinkError for the first
// link that fails. One key must have signed all jobs: pinned, unless that is nil.
func Open(ctx context.Context, path string, pinned bundle.PublicKey) (*Study, error) {
	return open(ctx, path, pinned, func(s *Study) error { return s.jobs.checkOneKey(s.Results.Jobs()) })
}

// OpenAcrossKeys is Open for a pool that may have replaced its key between two jobs. vouch must accept each job's seal.
func OpenAcrossKeys(ctx context.Context, path string, vouch func(bundle.Seal) error) (*Study, error) {
	return open(ctx, path, nil, func(s *Study) error {
		for _, job := range s.Results.Jobs() {
			if err := vouch(s.Job(job.Label).Seal); err != nil {
				return &LinkError{"job " + job.Label, err}
			}
		}
		return nil
	})
}

func open(ctx context.Context, path string, pinned bundle.PublicKey, checkKeys func(*Study) error) (*Study, error) {
	a, err := openArchive(path)
	if err != nil {
		return nil, err
	}
	defer a.Close()
	dir, err := os.MkdirTemp("", "tidepool-verify-")
	if err != nil {
		return nil, err
	}
	s := &Study{dir: dir, jobs: newSealedJobs(dir, pinned)}
	if err = s.rebuild(ctx, a, path); err == nil {
		err = checkKeys(s)
	}
	if err != nil {
		_ = s.Close() // the broken link matters more
		return nil, err
	}
	return s, nil
}

func (s *Study) rebuild(ctx context.Context, a *archive, path string) error {
	m, err := a.manifest()
	if err != nil {
		return &LinkError{manifestPart, err}
	}
	s.Method = m.Method
	if s.Method < flood.Method {
		return s.rebuildByFrozenMethod(ctx, path)
	}
	return s.rebuildByThisMethod(ctx, a, m)
}

func (s *Study) rebuildByFrozenMethod(ctx context.Context, path string) error {
	verdict, err := frozen.Methods[s.Method-1].Rebuild(ctx, path, s.dir)
	if err != nil {
		return err
	}
	if verdict.Link != "" {
		return &LinkError{verdict.Link, errors.New(verdict.Problem)}
	}
	s.ResultsJSON, s.RawFiles, s.Figures = verdict.Results, verdict.RawFiles, verdict.Figures
	if err := json.Unmarshal(s.ResultsJSON, &s.Results); err != nil {
		return err
	}
	s.jobs.dir = verdict.Jobs // so that the shards which are run again are of the very files that it checked
	return s.jobs.openAll(s.Results.Jobs())
}

func (s *Study) rebuildByThisMethod(ctx context.Context, a *archive, m manifest) error {
	loaded, err := s.load(a, m)
	if err != nil {
		return err
	}
	s.RawFiles = len(loaded.Sources)
	var labels []string
	for _, name := range slices.Sorted(maps.Keys(a.unused)) {
		if label := strings.TrimSuffix(path.Base(name), ".zip"); name == jobPart(label) && filepath.IsLocal(label) && !strings.ContainsAny(label, `\:`) {
			if err := a.unpack(name, s.jobs.path(label), io.Discard); err != nil {
				return &LinkError{"job " + label, err}
			}
			if err := a.unpackWater(label, s.jobs); err != nil {
				return &LinkError{"floods of job " + label, err}
			}
			labels = append(labels, label)
		}
	}
	if s.Results, err = s.jobs.rebuild(ctx, loaded); err != nil {
		return err
	}
	for _, label := range labels {
		if s.Job(label) == nil {
			return broken("job "+label, "the study has no such job")
		}
	}
	if s.ResultsJSON, err = json.Marshal(s.Results); err != nil {
		return err
	}
	return s.checkFigures(a)
}

// load reads the study from the export's raw files, and from no others.
func (s *Study) load(a *archive, m manifest) (*study.Study, error) {
	paths := map[string]string{}
	for i, file := range m.Files {
		hash := sha256.New()
		paths[file.Name] = filepath.Join(s.dir, "raw-"+strconv.Itoa(i))
		if err := a.unpack(file.Part, paths[file.Name], hash); err != nil {
			return nil, &LinkError{"raw file " + file.Name, err}
		}
		if contract.Hash(hash.Sum(nil)) != file.Hash {
			return nil, broken("raw file "+file.Name, "it was changed: its hash is not the one in %s", manifestPart)
		}
	}
	loaded, err := study.LoadFrom(m.Files[0].Name, func(name string) string { return paths[name] }, study.WithYears(m.Years))
	if err != nil {
		return nil, &LinkError{"raw files", err}
	}
	if len(loaded.Sources) != len(m.Files) {
		return nil, broken(manifestPart, "it lists %d raw files, but the study reads %d", len(m.Files), len(loaded.Sources))
	}
	if !slices.EqualFunc(loaded.Sources, m.Files, func(read study.Source, listed rawFile) bool { return read.Name == listed.Name }) {
		return nil, broken(manifestPart, "it lists the raw files in another order than the study reads them")
	}
	return loaded, nil
}

func (s *Study) checkFigures(a *archive) error {
	files := report.Files(s.Results)
	s.Figures = slices.Sorted(maps.Keys(files))
	for _, name := range s.Figures {
		part, err := a.take(name)
		if err != nil {
			return &LinkError{"figures in " + name, err}
		}
		err = compareFigures(name, files[name], part)
		if _ = part.Close(); err != nil {
			return err
		}
	}
	for name := range a.unused {
		return broken(strconv.Quote(name), "it is no part of a study's export, so nothing vouches for it")
	}
	return nil
}

// archive hands out each part of a ZIP file once.
type archive struct {
	*zip.ReadCloser
	unused map[string]*zip.File
	room   uint64 // left for unpacking
}

func openArchive(path string) (*archive, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	reader, err := zip.OpenReader(path)
	if err != nil {
		return nil, fmt.Errorf("%s is truncated, or is not a study's export: %w", path, err)
	}
	if err := checkLayout(path, info.Size(), &reader.Reader); err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	a := &archive{reader, map[string]*zip.File{}, freeBytes + maxInflation*uint64(info.Size())}
	for _, file := range reader.File {
		if a.unused[file.Name] != nil {
			return nil, errors.Join(broken(strconv.Quote(file.Name), "it appears twice"), reader.Close())
		}
		if !strings.HasSuffix(file.Name, "/") || file.UncompressedSize64 > 0 { // tools add an entry for a folder
			a.unused[file.Name] = file
		}
	}
	return a, nil
}

// checkLayout makes sure that a person who unpacks the export gets the parts that are checked here.
func checkLayout(path string, size int64, reader *zip.Reader) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if entry, err := ziplayout.Check(io.NewSectionReader(file, 0, size), reader); entry != nil {
		return broken(strconv.Quote(entry.Name), "it %v", err)
	} else if err != nil {
		return fmt.Errorf("%s %w", path, err)
	}
	return nil
}

func (a *archive) take(name string) (io.ReadCloser, error) {
	file := a.unused[name]
	if file == nil {
		return nil, errors.New("it is missing")
	}
	delete(a.unused, name)
	return file.Open()
}

// unpack copies a part to a path of the caller's choice. The ZIP reader never yields more than a part declares.
func (a *archive) unpack(name, to string, also io.Writer) error {
	if file := a.unused[name]; file != nil {
		if file.UncompressedSize64 > a.room {
			return fmt.Errorf("it is a compression bomb: it would unpack to %d bytes", file.UncompressedSize64)
		}
		a.room -= file.UncompressedSize64
	}
	part, err := a.take(name)
	if err != nil {
		return err
	}
	defer part.Close()
	file, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.MultiWriter(file, also), part)
	return errors.Join(err, file.Close())
}

func (a *archive) manifest() (m manifest, err error) {
	part, err := a.take(manifestPart)
	if err != nil {
		return m, fmt.Errorf("%w, so this is not a study's export; for one job's, use tidepool replay", err)
	}
	defer part.Close()
	text, err := io.ReadAll(io.LimitReader(part, maxManifestBytes))
	if err != nil {
		return m, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(&m); {
	case m.Method > flood.Method:
		return m, laterMethod(m.Method)
	case err != nil:
		return m, err
	case m.Method < 1 || len(m.Files) == 0 || decoder.More():
		return m, errors.New("it must hold one object, with a method and a study file")
	}
	return m, m.checkParts()
}
