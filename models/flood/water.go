package flood

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// No job that solves floods has a building in its contract. It keeps their wet cells as files, so that it serves any
// buildings. The study reads the few floods that come before the years itself. See journal/flood-solve-once.md.

// WaterFile is in the folder of a job whose floods the study reads, and has what [Job.SetWater] takes.
const WaterFile = "water.bin"

var waterOutput = output{Reduce: contract.Files, MaxSize: strconv.Itoa(contract.MaxFileBytes>>20) + "MiB"}

func solvedWaterOutput(site *sim.Site, years uint64) output {
	most := sim.MostSolvedBytes(len(site.River.Terrain.Bed), len(site.Draws.Reaches), years)
	return output{Reduce: contract.Files, MaxSize: fmt.Sprintf("%.0fKiB", math.Ceil(min(most, contract.MaxFileBytes)/1024))}
}

// keptFloods is what a Runner tells a job of its files.
type keptFloods struct {
	water          *keptWater
	keptIn, stored string // their folder on this machine, and the job's in a Store
}

// keptWater is the files of a job whose floods the study reads.
type keptWater struct {
	files  [][]byte
	sizes  []float64
	depths sync.Map // of func() []standing, by the first of some plots
}

// plotDepths is the water at some plots in one flood. Both rows start with its size.
type plotDepths struct{ atEnd, later []float64 }

func (j *Job) keepsWater() bool { return j.File.Contract.OutputIndex(sim.WaterOutput) >= 0 }

// keptOutput returns the name of the one whose files the job keeps, or nothing. A years job's parts go the same way as floods.
func (j *Job) keptOutput() string {
	for _, output := range j.File.Contract.Outputs {
		if output.Reduce == contract.Files {
			return output.Name
		}
	}
	return ""
}

// NeedsWater reports whether the study reads the job's files. A [Runner] must then call [Job.SetWater] or [Job.KeptIn], once it has set the result.
func (j *Job) NeedsWater() bool { return j.keptOutput() != "" && !j.onlyForJobs }

// SetWater takes each shard's file after its size, and checks them against the job's result.
func (j *Job) SetWater(packed []byte) error {
	var files [][]byte
	d := contract.Decoder{Rest: packed}
	for len(d.Rest) > 0 && !d.Short && uint64(len(files)) < j.File.Contract.Shards {
		files = append(files, []byte(d.Text()))
	}
	if d.Short || len(d.Rest) > 0 {
		return errOtherWater
	}
	return j.setFiles(files)
}

var errOtherWater = errors.New("these are not the floods that the job kept")

func (j *Job) setFiles(files [][]byte) error {
	digests := make([]contract.Digest, len(files))
	for shard, file := range files {
		digests[shard] = contract.DigestOf(file)
	}
	if want, _ := j.Result.Outputs[j.keptOutput()].Digest(); uint64(len(files)) != j.File.Contract.Shards || contract.JoinAll(digests) != want {
		return errOtherWater
	}
	j.water = &keptWater{files: files}
	for _, file := range files {
		if flood, err := j.firstFloodIn(file); err == nil { // or else CheckRows finds too few
			j.water.sizes = append(j.water.sizes, flood.Size)
		}
	}
	return nil
}

// KeptIn says that a folder on this machine has any files of the job's, as OUTPUT/SHARD.
func (j *Job) KeptIn(folder string) (err error) {
	if j.keptIn = filepath.Join(folder, j.keptOutput()); !j.NeedsWater() {
		return nil
	}
	files := make([][]byte, j.File.Contract.Shards)
	for shard := range files {
		if files[shard], err = os.ReadFile(filepath.Join(j.keptIn, strconv.Itoa(shard))); err != nil {
			return err
		}
	}
	return j.setFiles(files)
}

// saveWater writes the WaterFile, which an export needs.
func (j *Job) saveWater() error {
	if j.water == nil {
		return forget(j.note(WaterFile)) // of an earlier run
	}
	var packed contract.Encoder
	for _, file := range j.water.files {
		packed.Text(string(file))
	}
	return os.WriteFile(j.note(WaterFile), packed, 0o644)
}

// kept returns a shard's flood.
func (j *Job) kept(shard int) sim.Kept {
	flood, _ := sim.ReadKept(j.water.files[shard]) // CheckRows has passed it
	return flood
}

// standingAt returns each shard's water at some plots. Callers share it.
func (j *Job) standingAt(plots []sim.Plot) []plotDepths {
	read := sync.OnceValue(func() []plotDepths {
		floods := make([]plotDepths, len(j.water.files))
		for shard := range floods {
			flood := j.kept(shard)
			row := func(water *sim.WetCells) []float64 {
				depths := make([]float64, 1+len(plots))
				depths[0] = flood.Size
				water.ReadDepths(plots, depths[1:])
				return depths
			}
			atEnd := row(flood.AtEnd)
			if floods[shard] = (plotDepths{atEnd, atEnd}); flood.Later != flood.AtEnd {
				floods[shard].later = row(flood.Later)
			}
		}
		return floods
	})
	if len(plots) == 0 {
		return read()
	}
	type slice struct {
		first  *sim.Plot
		length int
	}
	shared, _ := j.water.depths.LoadOrStore(slice{&plots[0], len(plots)}, read)
	return shared.(func() []plotDepths)()
}

// depthsAt returns the water above some plots' ground, at the end of each shard's flood.
func (j *Job) depthsAt(plots []sim.Plot) (rows [][]float64) {
	for _, flood := range j.standingAt(plots) {
		rows = append(rows, flood.atEnd[1:])
	}
	return rows
}

// keptInput is how a job file names an earlier job's files.
type keptInput struct {
	Job    string `toml:"job,omitempty"`
	Export string `toml:"export,omitempty" comment:"Make these in that folder, with: tidepool run job.toml --files kept -o floods.zip"`
	Files  string `toml:"files,omitempty"`
	Output string `toml:"output"`
}

// asInput returns the files of a job that has run, as a later one names them and as it reads them.
func (j *Job) asInput() (keptInput, *inputs.Content) {
	named := keptInput{Job: j.Result.ID, Output: sim.WaterOutput}
	if named.Job == client.LocalID {
		named = keptInput{Export: fmt.Sprintf("../%s/floods.zip", j.Label), Files: fmt.Sprintf("../%s/kept", j.Label), Output: sim.WaterOutput}
	}
	all, _ := j.Result.Outputs[sim.WaterOutput].Digest()
	terms, folder := j.File.Contract, inputs.KeptFolder(j.keptIn) // which only a run on this machine reads
	return named, inputs.NewKept(inputs.KeptInput(terms, sim.WaterOutput, all), inputs.Kept{Listing: inputs.NewTree(terms.Shards, folder.Digests).Listing, Read: folder.Read})
}

// stem names the floods of a job, however many shards it has. A shard's outputs do not depend on that number.
func (j *Job) stem() string {
	terms := *j.File.Contract
	terms.Shards = 1
	return terms.Hash().String()[:32]
}
