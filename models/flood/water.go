package flood

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path"
	"path/filepath"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// No job that solves floods has a building in its contract. It keeps their wet cells as files, and so serves any buildings.
// The study reads the few floods that come before the years itself. See journal/flood-solve-once.md.

// waterOutput is that of a job on so many cells, each of whose shards solves some years with some reaches.
func waterOutput(cells, reaches int, years uint64) output {
	most := min(sim.MostSolvedBytes(cells, reaches, years), contract.MaxFileBytes)
	return output{Reduce: contract.Files, MaxSize: fmt.Sprintf("%.0fKiB", math.Ceil(most/1024))}
}

// A standing is one flood's water at some plots.
type standing struct {
	depths []float64 // the flow, then the water above each one's ground
	later  []float64 // that water, had the flood gone on
	filmed []bool    // whether the site's film holds at each one that is wet
	// overCrests has that for each of the job's levees.
	overCrests []float64
}

func (s standing) flow() float64 { return s.depths[0] }

func standingAt(plots []sim.Plot, flood sim.Kept) standing {
	s := standing{depths: make([]float64, 1+len(plots)), filmed: make([]bool, len(plots))}
	s.depths[0], s.later = flood.Size, s.depths[1:]
	flood.AtEnd.ReadDepths(plots, s.depths[1:])
	for i, depth := range s.depths[1:] {
		s.filmed[i] = depth > 0 && flood.AtEnd.FilmAt(plots[i].Cell) > damage.WetDepth
	}
	if flood.Later != flood.AtEnd {
		s.later = flood.Later.Depths(plots)
	}
	return s
}

func (j *Job) task() string { return j.File.Contract.Args[0] }

func (j *Job) keepsWater() bool { return j.File.Contract.OutputIndex(sim.WaterOutput) >= 0 }

// NeedsWater reports whether the study reads the job's files itself. A [Runner] must then call [Job.SetWater], once it has set the result.
func (j *Job) NeedsWater() bool { return j.keepsWater() && j.task() != sim.Solve }

var errOtherWater = errors.New("these are not the floods that the job kept")

// SetWater takes each shard's file, and checks them against the job's result.
func (j *Job) SetWater(files [][]byte) error {
	digests := make([]contract.Digest, len(files))
	for shard, file := range files {
		digests[shard] = contract.DigestOf(file)
	}
	if !j.kept(digests) {
		return errOtherWater
	}
	j.water = nil
	for _, file := range files {
		if flood, err := sim.ReadKept(file); err == nil { // or else CheckRows finds too few
			water := standingAt(j.plots, flood)
			water.overCrests = overCrests(j.levees, flood.AtEnd)
			j.water = append(j.water, water)
		}
	}
	return nil
}

// kept reports whether the job's result is of the files with some digests.
func (j *Job) kept(digests []contract.Digest) bool {
	want, _ := j.Result.Outputs[sim.WaterOutput].Digest()
	return uint64(len(digests)) == j.File.Contract.Shards && contract.JoinAll(digests) == want
}

// keptFolder, in a job's own, has its files after a run on this machine.
const keptFolder = "kept"

// KeptIn is where a [Runner] that computes the job on this machine writes its files, as [compute.KeepIn] does.
func (j *Job) KeptIn() string { return j.note(keptFolder) }

func (j *Job) waterFolder() inputs.KeptFolder {
	return inputs.KeptFolder(filepath.Join(j.KeptIn(), sim.WaterOutput))
}

// ReadKept is for such a runner, once it has set the result. It checks any files, and sets those that the study reads.
func (j *Job) ReadKept(ctx context.Context) (err error) {
	if !j.keepsWater() {
		return nil
	}
	if !j.NeedsWater() {
		digests, err := j.waterFolder().Digests(ctx, 0, j.File.Contract.Shards)
		if err == nil && !j.kept(digests) {
			return errOtherWater
		}
		return err
	}
	files := make([][]byte, j.File.Contract.Shards)
	for shard := range files {
		if files[shard], err = j.readKeptFile(uint64(shard)); err != nil {
			return err
		}
	}
	return j.SetWater(files)
}

func (j *Job) readKeptFile(shard uint64) ([]byte, error) {
	return os.ReadFile(j.waterFolder().Path(shard))
}

// FetchWater returns each shard's file of a pool's job, which must have its outputs.
func FetchWater(ctx context.Context, pool *client.Client, job client.Job) ([][]byte, error) {
	kept, err := pool.KeptFiles(ctx, job, sim.WaterOutput)
	if err != nil {
		return nil, err
	}
	files := make([][]byte, len(kept.Digests))
	return files, kept.Each(ctx, nil, func(shard uint64, file []byte) error { files[shard] = file; return nil })
}

// keptInput is how a job file names an earlier job's files.
type keptInput struct {
	Job    string `toml:"job,omitempty"`
	Export string `toml:"export,omitempty" comment:"Make this in that folder, with: tidepool run job.toml --files kept -o floods.zip"`
	Files  string `toml:"files,omitempty"`
	Output string `toml:"output"`
}

// asInput returns the files of a job that has run, as a later one names them and as it reads them.
func (j *Job) asInput() (keptInput, *inputs.Content) {
	named := keptInput{Job: j.Result.ID, Output: sim.WaterOutput}
	if named.Job == client.LocalID {
		named = keptInput{Export: path.Join("..", j.Label, "floods.zip"), Files: path.Join("..", j.Label, keptFolder), Output: sim.WaterOutput}
	}
	all, _ := j.Result.Outputs[sim.WaterOutput].Digest()
	terms, folder := j.File.Contract, j.waterFolder() // which only a run on this machine reads
	return named, inputs.NewKept(inputs.KeptInput(terms, sim.WaterOutput, all), inputs.Kept{Listing: inputs.NewTree(terms.Shards, folder.Digests).Listing, Read: folder.Read})
}
