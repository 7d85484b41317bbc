package proof

import (
	"bytes"
	"context"
	"errors"
	"os"

	"github.com/tidepool-compute/tidepool/models/flood/report"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// ExportFrom is Export for a study whose files lie where locate says, and whose jobs are in jobsDir already.
func ExportFrom(path, name string, locate func(string) string, resultsDir, jobsDir string) (rawFiles int, err error) {
	saved, savedText, err := readResults(resultsDir)
	if err != nil {
		return 0, err
	}
	loaded, err := study.LoadFrom(name, locate, study.WithYears(saved.YearsOverride))
	if err != nil {
		return 0, &LinkError{"raw files", err}
	}
	jobs := newSealedJobs(jobsDir, nil)
	results, err := jobs.rebuild(context.Background(), loaded)
	if err != nil {
		return 0, err
	}
	if err := compareFigures(report.ResultsFile, report.Files(results)[report.ResultsFile], bytes.NewReader(savedText)); err != nil {
		return 0, err
	}
	file, err := os.Create(path)
	if err != nil {
		return 0, err
	}
	return len(loaded.Sources), errors.Join(pack(file, results, jobs), file.Close())
}

// Dir returns the folder in which the jobs were unpacked.
func (s *Study) Dir() string { return s.dir }
