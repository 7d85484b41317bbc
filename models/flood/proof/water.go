package proof

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood"
)

// A job's export has only the hash of the floods that it kept. The study reads some of those to make its
// later jobs, so its export has them too. Otherwise not even a sample could be checked without solving them all.

// waterOf turns the name of a job's export into that of its floods.
func waterOf(export string) string { return strings.TrimSuffix(export, ".zip") + ".water" }

// findWater gives a job that has its sealed result any floods that the study reads.
func (s *sealedJobs) findWater(job *flood.Job) error {
	packed, err := os.ReadFile(waterOf(s.path(job.Label)))
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && !job.NeedsWater():
		return nil
	case missing:
		err = errors.New("they are missing")
	case !job.NeedsWater():
		err = errors.New("the study reads none, so nothing vouches for them")
	case err == nil:
		err = job.SetWater(packed)
	}
	if err != nil {
		return &LinkError{"floods of job " + job.Label, err}
	}
	return nil
}

// copyWater takes the floods that a run left in its results folder.
func (s *sealedJobs) copyWater(resultsDir string, jobs []flood.JobRecord) error {
	for _, job := range jobs {
		packed, err := os.ReadFile(filepath.Join(resultsDir, filepath.Dir(filepath.FromSlash(job.JobFile)), flood.WaterFile))
		if err == nil {
			err = os.WriteFile(waterOf(s.path(filepath.Base(job.Label))), packed, 0o644)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (p *packer) addWater(label string, jobs *sealedJobs) error {
	if err := p.addFile(waterOf(jobPart(label)), waterOf(jobs.path(label)), io.Discard); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (a *archive) unpackWater(label string, jobs *sealedJobs) error {
	if name := waterOf(jobPart(label)); a.unused[name] != nil {
		return a.unpack(name, waterOf(jobs.path(label)), io.Discard)
	}
	return nil
}
