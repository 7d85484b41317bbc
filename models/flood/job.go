package flood

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strconv"

	"github.com/pelletier/go-toml/v2"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

const (
	jobsFolder, jobFileName = "jobs", "job.toml"
	// leastSettled is how many of its floods a job in full mode reports.
	leastSettled = 10
	// maxNameRunes leaves room in a job's name for its scenario.
	maxNameRunes = 120
)

// Job is one of a study's jobs: a plain folder that `tidepool run` or
// `tidepool submit` would take.
type Job struct {
	Label  string // such as "baseline-years"; also the folder's name
	Path   string // of the job file
	File   *jobfile.Job
	Result client.Job // set by a Runner
}

// jobFile is the TOML that package jobfile reads.
type jobFile struct {
	Name   string   `toml:"name"`
	Kernel string   `toml:"kernel"`
	Args   []string `toml:"args"`
	Seed   string   `toml:"seed"`
	Shards uint64   `toml:"shards"`
	study.PoolUse
	Inputs map[string]string `toml:"inputs"`
	Limits struct {
		Memory string `toml:"memory"`
	} `toml:"limits"`
	Outputs map[string]output `toml:"outputs"`
}

type output struct {
	Type   contract.Type    `toml:"type"`
	Length int              `toml:"length"`
	Reduce contract.Reducer `toml:"reduce"`
	Keep   int              `toml:"keep,omitempty"`
}

// flowsJob solves each flood size on the scenario's terrain. It draws nothing,
// so its seed is fixed and its result serves a study of any seed or length.
func flowsJob(s *study.Study, dir string, scenario *study.Scenario, suffix string, ladder sim.Ladder) (*Job, error) {
	file := jobFile{Args: []string{sim.Flows}, Seed: "none", Shards: uint64(ladder.Rungs), Outputs: map[string]output{
		sim.DepthsOutput:  {Type: contract.F64, Length: 1 + len(s.Buildings), Reduce: contract.Concat},
		sim.WetOutput:     {Type: contract.I64, Length: sim.WetWords(len(scenario.Site.River.Terrain.Bed)), Reduce: contract.Concat},
		sim.TilesOutput:   {Type: contract.F64, Length: sim.TilesLength, Reduce: contract.Concat},
		sim.BalanceOutput: {Type: contract.F64, Length: sim.BalanceLength, Reduce: contract.Concat},
	}}
	inputs := map[string][]byte{sim.SiteInput: sim.Encode(&scenario.Site), sim.LadderInput: sim.Encode(&ladder)}
	return writeJob(s, dir, scenario.Name+suffix, file, inputs)
}

// yearsJob simulates the scenario's years, from the outputs of its earlier jobs.
func yearsJob(s *study.Study, scenario *study.Scenario, dir, suffix string, earlier *ScenarioJobs) (*Job, error) {
	file := jobFile{
		Args: []string{s.Mode, strconv.FormatUint(s.YearsPerShard, 10)}, Seed: s.Seed, Shards: s.Years / s.YearsPerShard,
		Outputs: map[string]output{
			sim.BuildingLossOutput:  sums(len(s.Buildings)),
			sim.BuildingYearsOutput: sums(len(s.Buildings)),
			sim.YearLossOutput:      {Type: contract.I64, Length: 1, Reduce: contract.Concat},
			sim.SquaresOutput:       {Type: contract.F64, Length: 1, Reduce: contract.Sum},
			sim.WorstYearsOutput:    {Type: contract.F64, Length: sim.WorstYearsLength, Reduce: contract.Top, Keep: sim.WorstYears},
		},
	}
	inputs := map[string][]byte{sim.PeaksInput: sim.Encode(&scenario.Peaks), sim.BuildingsInput: sim.Encode(&scenario.Portfolio)}
	if s.Mode == sim.Full {
		if err := solveYears(s, scenario, earlier, &file, inputs); err != nil {
			return nil, err
		}
		return writeJob(s, dir, scenario.Name+suffix, file, inputs)
	}
	floods := floodsOf(earlier.Flows)
	if scenario.Maps != nil {
		floods = mappedFloods(scenario.Maps)
	}
	inputs[sim.DepthsInput], file.Outputs[sim.BandYearsOutput] = depthsInput(floods), sums(len(floods)+1)
	return writeJob(s, dir, scenario.Name+suffix, file, inputs)
}

func sums(length int) output { return output{Type: contract.I64, Length: length, Reduce: contract.Sum} }

// solveYears adds what full mode needs to a years job.
func solveYears(s *study.Study, scenario *study.Scenario, earlier *ScenarioJobs, file *jobFile, inputs map[string][]byte) error {
	references, peaks, site := readReferences(earlier.Maps), scenario.Peaks, &scenario.Site
	marks, err := references.marks(s, len(site.River.Terrain.Bed))
	if err != nil {
		return err
	}
	peaks.Harmless = references.sizes[:sim.Harmless(&site.Draws, references.harmful)]
	inputs[sim.SiteInput], inputs[sim.PeaksInput], inputs[sim.MarksInput] = sim.Encode(site), sim.Encode(&peaks), marks
	inputs[sim.ControlInput] = nil
	if earlier.Control != nil {
		inputs[sim.ControlInput], _ = earlier.Control.Result.Outputs[sim.ControlOutput].File() // only a sum can pass 64 bits
	}
	perWord, reaches := sim.CountersPerWord(s.Years), max(len(site.Draws.Reaches), 1)
	file.Args = append(file.Args, strconv.Itoa(perWord))
	maps.Copy(file.Outputs, map[string]output{
		sim.BalanceOutput:    {Type: contract.F64, Length: sim.BalanceLength, Reduce: contract.Top, Keep: leastSettled},
		sim.BandYearsOutput:  sums(sim.HarmlessBands),
		sim.DepthYearsOutput: sums((len(marks)/2 + perWord - 1) / perWord),
		sim.FloodsOutput:     sums(1),
		sim.ReachYearsOutput: sums(reaches),
		sim.ReachLossOutput:  sums(reaches),
		sim.YearDrawsOutput:  {Type: contract.I64, Length: sim.YearDrawsLength, Reduce: contract.Concat},
	})
	return nil
}

// memoryLimit is the default, or a multiple of it for large inputs. A byte of
// terrain becomes up to ten in the solver, and other inputs grow less.
func memoryLimit(inputs map[string][]byte) uint64 {
	const growth, runtimeBytes = 14, 64 << 20
	need := uint64(runtimeBytes)
	for _, data := range inputs {
		need += growth * uint64(len(data))
	}
	return min((need/contract.DefaultMemoryBytes+1)*contract.DefaultMemoryBytes, contract.MaxMemoryBytes)
}

// writeJob completes the job file, writes the folder and reads it back.
func writeJob(s *study.Study, dir, label string, file jobFile, inputs map[string][]byte) (*Job, error) {
	file.Name, file.PoolUse = fmt.Sprintf("%.*s: %s", maxNameRunes, s.Name, label), s.Pool
	file.Kernel, file.Inputs = "flood.wasm", map[string]string{}
	file.Limits.Memory = fmt.Sprintf("%dKiB", memoryLimit(inputs)>>10)
	files := map[string][]byte{file.Kernel: Kernel}
	for name, data := range inputs {
		file.Inputs[name], files[name+".bin"] = name+".bin", data
	}
	var err error
	if files[jobFileName], err = toml.Marshal(file); err != nil {
		return nil, err
	}
	dir = filepath.Join(dir, jobsFolder, label)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	for name, data := range files {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o644); err != nil {
			return nil, err
		}
	}
	job := &Job{Label: label, Path: filepath.Join(dir, jobFileName)}
	job.File, err = jobfile.Load(job.Path)
	return job, err
}
