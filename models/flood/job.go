package flood

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/pelletier/go-toml/v2"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	kept "github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/reduce"
)

const (
	jobsFolder, jobFileName = "jobs", "job.toml"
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

	tabled uint64      // the rows of its table of years, if it has one
	rungs  uint64      // that it interpolates between, if it does
	maps   *study.Maps // that its years read, if any
	// A years job may be ofBaseline, and may go on from the years of others that it follows.
	ofBaseline bool
	follows    yearsJobs
	// floods is the job whose files it prices, if any, and marks are those by which it counts its own years' depths.
	floods *Job
	marks  spacedMarks

	// cost is that of one of its floods, in floods on the study's own cells.
	cost   float64
	plots  []sim.Plot    // at which the study reads its floods
	levees []study.Levee // likewise
	water  []standing    // of each shard

	// worked is the shards that a pool's runs so far amount to at least. It runs ahead of those that are done, which wait for all their votes.
	worked float64
	// firstYears is set in the jobs that solve the baseline's years.
	firstYears *firstYears
	// interimFiles, if it is not nil, wants to read the first shards' files now and then while the job runs.
	interimFiles func(read func(shard uint64) ([]byte, error))
	// interim, if it is not nil, wants the outputs of the first shards now and then while the job runs.
	interim func(outputs reduce.Outputs, shards uint64)
}

// jobFile is the TOML that package jobfile reads.
type jobFile struct {
	Name   string   `toml:"name"`
	Kernel string   `toml:"kernel"`
	Args   []string `toml:"args"`
	Seed   string   `toml:"seed"`
	Shards uint64   `toml:"shards"`
	study.PoolUse
	Inputs map[string]any `toml:"inputs"`
	Limits struct {
		Memory string `toml:"memory"`
	} `toml:"limits"`
	Outputs map[string]output `toml:"outputs"`

	site          *sim.Site     // the one that it floods, if any
	levees        []study.Levee // whose water the study reads
	tabled, rungs uint64        // as in Job
	floods        *Job          // likewise
	first         int           // the number of its first flood, for runInParts
}

type output struct {
	Type    contract.Type    `toml:"type,omitempty"`
	Length  int              `toml:"length,omitempty"`
	Reduce  contract.Reducer `toml:"reduce"`
	Keep    int              `toml:"keep,omitempty"`
	MaxSize string           `toml:"max_size,omitempty"`
}

// flowsJob solves each flood size on a site. It draws nothing, so its seed is
// fixed and its result serves a study of any seed or length. It lacks its last argument: see runInParts.
func flowsJob(site *sim.Site, ladder sim.Ladder) (jobFile, map[string][]byte) {
	outputs := rungOutputs(site)
	outputs[sim.WetOutput] = output{Type: contract.I64, Length: sim.WetWords(&site.River.Terrain), Reduce: contract.Concat}
	file := jobFile{Args: []string{sim.Flows}, Seed: "none", Shards: uint64(ladder.Rungs), Outputs: outputs, site: site}
	return file, map[string][]byte{sim.LadderInput: sim.Encode(&ladder)}
}

var tilesOutput = output{Type: contract.F64, Length: sim.TilesLength, Reduce: contract.Concat}

// rungOutputs returns those that a flows job and a maps job both have.
func rungOutputs(site *sim.Site) map[string]output {
	return map[string]output{
		sim.WaterOutput:   waterOutput(len(site.River.Terrain.Bed), 0, 1),
		sim.ReachedOutput: reachedOutput,
		sim.TilesOutput:   tilesOutput,
		sim.ChanceOutput:  {Type: contract.F64, Length: 1, Reduce: contract.Concat},
		sim.BalanceOutput: {Type: contract.F64, Length: sim.BalanceLength, Reduce: contract.Concat},
	}
}

// runInParts runs a job's shards in as few jobs as can hold their rows. Each has the number of its first as a last argument.
func (p planner) runInParts(ctx context.Context, label string, whole jobFile, inputs map[string][]byte) ([]*Job, error) {
	count, perJob := int(whole.Shards), int(whole.Shards)
	for _, output := range whole.Outputs {
		perJob = min(perJob, contract.MaxConcatBytes/contract.ValueBytes/max(output.Length, 1))
	}
	return atOnce(ctx, (count+perJob-1)/perJob, func(ctx context.Context, i int) (*Job, error) {
		file, label, first := whole, label, i*perJob
		if i > 0 {
			label += strconv.Itoa(i + 1)
		}
		file.Args, file.Shards = append(slices.Clone(whole.Args), strconv.Itoa(whole.first+first)), uint64(min(perJob, count-first))
		return p.writeAndRun(ctx, label, file, inputs)
	})
}

// memoryLimit is the default, or a multiple of it for a large site or other large inputs, which grow as they are read.
func memoryLimit(file jobFile, inputs map[string][]byte) uint64 {
	const growth, runtimeBytes = 6, 64 << 20
	need, task := uint64(runtimeBytes), file.Args[0]
	if site := file.site; site != nil {
		terrain, reaches := &site.River.Terrain, uint64(len(site.Draws.Reaches))
		flood := terrain.FloodBytes(len(site.River.Settings.Roughness) > 0) + sim.KeptBytes(terrain)
		if task == sim.Split {
			flood *= 4
		}
		triesReaches := (task == sim.Full || task == sim.Solve || task == sim.Beyond) && reaches > 0
		if need += flood; site.Runoff || triesReaches {
			need += terrain.SnapshotBytes()
		}
		if task == sim.Solve { // whose file is copied as it grows
			years, _ := strconv.ParseUint(file.Args[1], 10, 64)
			need += 3 * min(years*(1+reaches)*uint64(len(terrain.Bed))/2, contract.MaxFileBytes)
		}
	}
	if file.floods != nil { // whose files take no more to read than they did to make
		need += file.floods.File.Contract.MemoryBytes - 2*runtimeBytes
	}
	for name, data := range inputs {
		if need += uint64(len(data)); name != sim.MarksInput { // which is read in place
			need += growth * uint64(len(data))
		}
	}
	return min((need/contract.DefaultMemoryBytes+1)*contract.DefaultMemoryBytes, contract.MaxMemoryBytes)
}

// writeJob completes the job file, writes the folder and reads it back.
func writeJob(s *study.Study, dir, label string, file jobFile, inputs map[string][]byte) (*Job, error) {
	file.Name, file.PoolUse = fmt.Sprintf("%.*s: %s", maxNameRunes, s.Name, label), s.Pool
	file.Kernel, file.Inputs = "flood.wasm", map[string]any{}
	file.Limits.Memory = fmt.Sprintf("%dKiB", memoryLimit(file, inputs)>>10)
	files := map[string][]byte{file.Kernel: Kernel}
	job := &Job{Label: label, tabled: file.tabled, rungs: file.rungs, floods: file.floods, levees: file.levees}
	if file.site != nil {
		inputs, job.plots = maps.Clone(inputs), file.site.Plots
		inputs[sim.SiteInput], job.cost = sim.Encode(file.site), costOf(s, file)
	}
	var loader jobfile.Loader
	if file.floods != nil {
		named, content := file.floods.asInput()
		file.Inputs[sim.FloodsInput], loader.AtHand = named, map[string]*kept.Content{sim.FloodsInput: content}
	}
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
	job.Path = filepath.Join(dir, jobFileName)
	job.File, err = loader.Load(job.Path)
	return job, err
}

// CheckRows refuses a result with other numbers of rows than its kernel writes, which the study could not go on from.
func (j *Job) CheckRows() error {
	for _, output := range j.File.Contract.Outputs {
		if output.Reduce != contract.Concat || output.Name == sim.ReachedOutput || output.Name == sim.WeightedFloodsOutput || j.task() == sim.Grid {
			continue
		}
		if rows, want := j.Result.Outputs[output.Name].Rows(), j.rowsOf(output.Name); uint64(rows) != want {
			return fmt.Errorf("%s has %d rows, not %d", output.Name, rows, want)
		}
	}
	if j.NeedsWater() && uint64(len(j.water)) != j.File.Contract.Shards {
		return fmt.Errorf("%s lacks a flood for each shard", sim.WaterOutput)
	}
	return j.checkWeighted()
}

// checkWeighted does the same for the rows of full mode's years, which name replicates and years.
func (j *Job) checkWeighted() error {
	years, floods := j.Result.Outputs[sim.WeightedYearsOutput], j.Result.Outputs[sim.WeightedFloodsOutput]
	if j.task() != sim.Full && j.task() != sim.Price {
		return nil
	}
	if floods.Rows() < years.Rows() {
		return fmt.Errorf("%s has %d rows, for %d years", sim.WeightedFloodsOutput, floods.Rows(), years.Rows())
	}
	for row := range years.Rows() {
		if replicate := years.Float(row, sim.YearReplicate); !(replicate >= 0 && replicate < chance.Replicates) {
			return fmt.Errorf("%s has the replicate %v", sim.WeightedYearsOutput, replicate)
		}
	}
	first := float64(j.number(3))
	for row := range floods.Rows() {
		if year := floods.Float(row, sim.FloodYear); !(year >= first && year < first+float64(years.Rows())) || row == 0 && year != first {
			return fmt.Errorf("%s has the year %v", sim.WeightedFloodsOutput, year)
		}
	}
	return nil
}

// number returns one of the job's arguments.
func (j *Job) number(argument int) uint64 {
	value, _ := strconv.ParseUint(j.File.Contract.Args[argument], 10, 64) // the study wrote it
	return value
}

// years returns how many a years job simulates.
func (j *Job) years() uint64 { return j.File.Contract.Shards * j.number(1) }

func (j *Job) rowsOf(output string) uint64 {
	c := j.File.Contract
	switch output {
	case sim.YearLossOutput, sim.WeightedYearsOutput:
		return j.tabled
	case sim.ChanceOutput, sim.MapLossOutput:
		return cmp.Or(j.rungs, c.Shards)
	case sim.RareOutput:
		return sim.FastRareYears
	case sim.LimitsOutput:
		return uint64(len(sim.LimitPeriods))
	case sim.RefitsOutput, sim.BeyondOutput:
		return 1 + sim.Refits
	case sim.MissesOutput:
		return sim.Refits
	}
	return c.Shards
}

// costOf returns a job's, which must have a site.
func costOf(s *study.Study, file jobFile) float64 {
	finer := float64(file.site.River.Terrain.Columns) / float64((s.Frame.Columns+s.Subgrid-1)/s.Subgrid)
	if file.Args[0] == sim.Split {
		finer *= 2
	}
	return costOnCells(finer)
}

func (j *Job) isOnFinerCells() bool { return j.cost > 1.5 }
