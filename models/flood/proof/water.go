package proof

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood"
)

// A job's export has only the hash of the floods that it kept. The study reads some of those to make its
// later jobs, so its export has them too. Otherwise not even a sample could be checked without solving them all.

// FetchWater returns each shard's file of a sealed job.
type FetchWater func(ctx context.Context, job client.Job) ([][]byte, error)

// WaterFrom returns that of a pool.
func WaterFrom(pool *client.Client) FetchWater {
	return func(ctx context.Context, job client.Job) ([][]byte, error) { return flood.FetchWater(ctx, pool, job) }
}

// waterOf turns the name of a job's export into that of its floods, in which each shard's file follows its size.
func waterOf(export string) string { return strings.TrimSuffix(export, ".zip") + ".water" }

// saveWater fetches any floods that the study reads of a job.
func (s *sealedJobs) saveWater(ctx context.Context, job *flood.Job) error {
	if s.fetchWater == nil || !job.NeedsWater() {
		return nil
	}
	files, err := s.fetchWater(ctx, job.Result)
	if err != nil {
		return &unfetched{fmt.Errorf("%s: %w", job.Label, err)}
	}
	var packed contract.Encoder
	for _, file := range files {
		packed.Text(string(file))
	}
	return os.WriteFile(waterOf(s.path(job.Label)), packed, 0o644)
}

// unfetched is a failure of the pool, and not of a link.
type unfetched struct{ error }

func (u *unfetched) Unwrap() error { return u.error }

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
		err = setWater(job, packed)
	}
	if err != nil {
		return &LinkError{"floods of job " + job.Label, err}
	}
	return nil
}

func setWater(job *flood.Job, packed []byte) error {
	var files [][]byte
	d := contract.Decoder{Rest: packed}
	for !d.Short && uint64(len(files)) < job.File.Contract.Shards {
		files = append(files, []byte(d.Text()))
	}
	if d.Short || len(d.Rest) > 0 {
		return errors.New("they are not one file for each shard")
	}
	return job.SetWater(files)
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
