// Package proof writes a study's export, and checks one.
//
//	raw files ─ inputs ─ jobs ─ outputs ─ further inputs … ─ figures
//
// A job's own export shows that its outputs follow from its inputs. The other links are
// checked by running the study again from the raw files, with a runner that computes
// nothing: it compares each job that the study makes with the sealed one, and hands
// back the sealed outputs. What comes out must be the export's figures, byte for byte.
// docs/spec-flood.md defines the file.
package proof

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// A LinkError says which link of the chain is broken.
type LinkError struct {
	Link string // such as "raw file terrain.asc", or "figures in report.html"
	Err  error
}

func (e *LinkError) Error() string { return e.Link + ": " + e.Err.Error() }

func (e *LinkError) Unwrap() error { return e.Err }

func broken(link, format string, args ...any) error {
	return &LinkError{link, fmt.Errorf(format, args...)}
}

// sealedJobs is a flood.Runner that finds each job among exports.
type sealedJobs struct {
	dir    string // holds LABEL.zip for each
	pinned bundle.PublicKey
	// fetchWater is nil if the folder has the floods too.
	fetchWater FetchWater

	mu     sync.Mutex
	opened map[string]*bundle.Export
	failed map[string]error
}

func newSealedJobs(dir string, pinned bundle.PublicKey) *sealedJobs {
	return &sealedJobs{dir: dir, pinned: pinned, opened: map[string]*bundle.Export{}, failed: map[string]error{}}
}

func (s *sealedJobs) path(label string) string { return filepath.Join(s.dir, label+".zip") }

func (s *sealedJobs) close() {
	for _, export := range s.opened {
		_ = export.Close() // it was only read
	}
}

// rebuild runs the study on the sealed outputs.
func (s *sealedJobs) rebuild(ctx context.Context, loaded *study.Study) (results *flood.Results, err error) {
	// The figures rely on what the kernel's outputs are like, and no shard has yet shown these to be the kernel's.
	defer func() {
		if cause := recover(); cause != nil {
			err = broken("the jobs' outputs", "the flood kernel writes none like them (%v)", cause)
		}
	}()
	results, err = flood.Run(ctx, loaded, filepath.Join(s.dir, "rebuilt"), s)
	if len(s.failed) > 0 { // jobs run side by side, and an export must always give the same message
		return nil, s.failed[slices.Min(slices.Collect(maps.Keys(s.failed)))]
	} else if err != nil {
		return nil, &LinkError{"the jobs' outputs", err}
	}
	return results, nil
}

func (s *sealedJobs) open(label string) (*bundle.Export, error) {
	s.mu.Lock()
	export := s.opened[label]
	if s.mu.Unlock(); export != nil {
		return export, nil
	}
	export, err := bundle.Open(s.path(label), s.pinned)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, broken("job "+label, "it is missing")
	} else if err != nil {
		return nil, &LinkError{"job " + label, err}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.opened[label] = export
	return export, nil
}

func (s *sealedJobs) openAll(jobs []flood.JobRecord) error {
	for _, job := range jobs {
		if _, err := s.open(job.Label); err != nil {
			return err
		}
	}
	return nil
}

// checkOneKey takes jobs that are open.
func (s *sealedJobs) checkOneKey(jobs []flood.JobRecord) error {
	for _, job := range jobs {
		if first := jobs[0].Label; !bytes.Equal(s.opened[job.Label].Seal.PoolKey, s.opened[first].Seal.PoolKey) {
			return broken("job "+job.Label, "another key signed it than signed %s; if the pool replaced its keys in between, give its keys.toml with --pool-keys", first)
		}
	}
	return nil
}

// Run implements flood.Runner.
func (s *sealedJobs) Run(ctx context.Context, job *flood.Job) error {
	err := s.find(ctx, job)
	if err != nil && !errors.Is(err, context.Canceled) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.failed[job.Label] = err
	}
	return err
}

// find gives a job its sealed result.
func (s *sealedJobs) find(ctx context.Context, job *flood.Job) error {
	export, err := s.open(job.Label)
	if err != nil {
		return err
	}
	if err := compare(job, export); err != nil {
		return err
	}
	job.File.Contract = export.Contract // which differs at most in its kernel
	job.Result = client.Computed(export.Seal.Name, export.Contract, export.Root)
	job.Result.ID = export.Seal.Job
	if err := s.saveWater(ctx, job); err != nil {
		return err
	}
	if err := s.findWater(job); err != nil {
		return err
	}
	if err := job.CheckRows(); err != nil {
		return broken("outputs of job "+job.Label, "%v", err)
	}
	return nil
}

// compare checks that a sealed job is the one that the study makes.
func compare(job *flood.Job, export *bundle.Export) error {
	sealed, rebuilt := export.Contract, *job.File.Contract
	if export.Seal.PoolKey == nil {
		return broken("job "+job.Label, "no pool signed it")
	}
	if kernel := export.Seal.Submitted; kernel != contract.HashOf(flood.Kernel) {
		return broken("kernel of job "+job.Label, "%v is not the flood kernel of method %d", kernel, flood.Method)
	}
	for _, input := range rebuilt.Inputs {
		if !slices.Contains(sealed.Inputs, input) {
			return broken(fmt.Sprintf("input %s of job %s", input.Name, job.Label), "the sealed job did not read what %s give", originOf(input.Name))
		}
	}
	if rebuilt.Kernel = sealed.Kernel; rebuilt.Hash() != sealed.Hash() {
		return broken("contract of job "+job.Label, "the study gives the seed %q, %d shards and the arguments %q, with its own outputs; the sealed job has %q, %d and %q",
			rebuilt.Seed, rebuilt.Shards, strings.Join(rebuilt.Args, " "), sealed.Seed, sealed.Shards, strings.Join(sealed.Args, " "))
	}
	return nil
}

func originOf(input string) string {
	if origin, ok := map[string]string{
		"site":      "the study file and the terrain",
		"plots":     "the terrain and the buildings' places",
		"floods":    "the years' solved floods",
		"buildings": "the tables of buildings, curves and occupancy",
		"depths":    "the floods' outputs, or the flood maps,",
		"ladder":    "the study's flows and the floods before it",
		"marks":     "the reference floods' outputs",
		"peaks":     "the study's flows and gauge record",
	}[input]; ok {
		return origin
	}
	return "the raw files"
}
