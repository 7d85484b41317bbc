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
	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/reduce"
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

	tabled uint64      // the rows of its table of years, if it has one
	floods uint64      // that it interpolates between, if it does
	maps   *study.Maps // that its years read, if any
	// A years job may be ofBaseline, and may go on from the years of others that it follows.
	ofBaseline bool
	follows    yearsJobs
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
	Inputs map[string]string `toml:"inputs"`
	Limits struct {
		Memory string `toml:"memory"`
	} `toml:"limits"`
	Outputs map[string]output `toml:"outputs"`

	site           *sim.Site // the one that it floods, if any
	tabled, floods uint64    // as in Job
	first          int       // the number of its first flood, for runInParts
}

type output struct {
	Type   contract.Type    `toml:"type"`
	Length int              `toml:"length"`
	Reduce contract.Reducer `toml:"reduce"`
	Keep   int              `toml:"keep,omitempty"`
}

// flowsJob solves each flood size on a site. It draws nothing, so its seed is
// fixed and its result serves a study of any seed or length. It lacks its last argument: see runInParts.
func flowsJob(site *sim.Site, ladder sim.Ladder) (jobFile, map[string][]byte) {
	outputs := rungOutputs(site)
	outputs[sim.LaterOutput] = output{Type: contract.F64, Length: len(site.Plots), Reduce: contract.Concat}
	outputs[sim.FilmOutput] = output{Type: contract.I64, Length: sim.BitWords(len(site.Plots)), Reduce: contract.Concat}
	outputs[sim.WetOutput] = output{Type: contract.I64, Length: sim.WetWords(&site.River.Terrain), Reduce: contract.Concat}
	file := jobFile{Args: []string{sim.Flows}, Seed: "none", Shards: uint64(ladder.Rungs), Outputs: outputs, site: site}
	return file, map[string][]byte{sim.LadderInput: sim.Encode(&ladder)}
}

// rungOutputs returns those that a flows job and a maps job both have.
func rungOutputs(site *sim.Site) map[string]output {
	return map[string]output{
		sim.DepthsOutput:  {Type: contract.F64, Length: 1 + len(site.Plots), Reduce: contract.Concat},
		sim.ReachedOutput: reachedOutput,
		sim.TilesOutput:   {Type: contract.F64, Length: sim.TilesLength, Reduce: contract.Concat},
		sim.ChanceOutput:  {Type: contract.F64, Length: 1, Reduce: contract.Concat},
		sim.BalanceOutput: {Type: contract.F64, Length: sim.BalanceLength, Reduce: contract.Concat},
	}
}

// runInParts runs a job's shards in as few jobs as can hold their rows. Each has the number of its first as a last argument.
func (p planner) runInParts(ctx context.Context, label string, whole jobFile, inputs map[string][]byte) ([]*Job, error) {
	count, perJob := int(whole.Shards), int(whole.Shards)
	for _, output := range whole.Outputs {
		perJob = min(perJob, contract.MaxConcatBytes/contract.ValueBytes/output.Length)
	}
	jobs := make([]*Job, (count+perJob-1)/perJob)
	group, ctx := errgroup.WithContext(ctx)
	for i := range jobs {
		file, label, first := whole, label, i*perJob
		if i > 0 {
			label += strconv.Itoa(i + 1)
		}
		file.Args, file.Shards = append(slices.Clone(whole.Args), strconv.Itoa(whole.first+first)), uint64(min(perJob, count-first))
		group.Go(func() (err error) {
			jobs[i], err = p.writeAndRun(ctx, label, file, inputs)
			return err
		})
	}
	return jobs, group.Wait()
}

// yearsJob simulates the scenario's years, but for any that it has Begun, from the outputs of its earlier jobs.
func yearsJob(s *study.Study, b basis, dir, suffix string, earlier simulation) (*Job, error) {
	scenario := b.scenario
	first, ranked := yearsJobs(earlier.Begun).years(), rankedYears(s)
	file := jobFile{
		Args: []string{s.Mode, strconv.FormatUint(s.YearsPerShard, 10)}, Seed: s.Seed, Shards: (s.Years - first) / s.YearsPerShard, tabled: ranked - min(first, ranked),
		Outputs: map[string]output{
			sim.BuildingLossOutput: sums(len(s.Buildings)),
			sim.SquaresOutput:      {Type: contract.F64, Length: 1, Reduce: contract.Sum},
			sim.WorstYearsOutput:   {Type: contract.F64, Length: sim.WorstYearsLength, Reduce: contract.Top, Keep: sim.WorstYears},
		},
	}
	inputs := map[string][]byte{sim.PeaksInput: sim.Encode(&scenario.Peaks), sim.BuildingsInput: sim.Encode(&scenario.Portfolio)}
	if s.Mode == sim.Full {
		if err := solveYears(s, b, earlier, &file, inputs); err != nil {
			return nil, err
		}
	} else {
		interpolateYears(s, b, &file, inputs)
	}
	job, err := writeJob(s, dir, scenario.Name+suffix, file, inputs)
	if err == nil {
		job.ofBaseline, job.follows, job.maps = scenario.Name == study.Baseline, earlier.Begun, scenario.Maps
	}
	return job, err
}

// interpolateYears adds what fast mode needs to a years job.
func interpolateYears(s *study.Study, b basis, file *jobFile, inputs map[string][]byte) {
	scenario, floods := b.scenario, floodsOf(b.Flows)
	if scenario.Maps != nil {
		floods = mappedFloods(scenario.Maps)
		file.Outputs[sim.MapLossOutput] = output{Type: contract.I64, Length: sim.MapDraws, Reduce: contract.Concat}
	} else {
		inputs[sim.ShallowestInput] = shallowestInput(&scenario.Site, floods)
		file.Outputs[sim.ChanceOutput] = output{Type: contract.F64, Length: 1, Reduce: contract.Concat}
	}
	file.floods = uint64(len(floods))
	inputs[sim.DepthsInput], file.Outputs[sim.BandYearsOutput] = depthsInput(floods), sums(len(floods)+1)
	file.Outputs[sim.RareOutput], file.Outputs[sim.BuildingYearsOutput] = rareOutput, sums(len(s.Buildings))
	file.Outputs[sim.YearLossOutput] = output{Type: contract.I64, Length: 1, Reduce: contract.Concat}
}

func sums(length int) output { return output{Type: contract.I64, Length: length, Reduce: contract.Sum} }

// solveYears adds what full mode needs to a years job.
func solveYears(s *study.Study, b basis, earlier simulation, file *jobFile, inputs map[string][]byte) error {
	references, site := b.references(earlier.deeper), &b.scenario.Site
	marks, err := references.marks(s, len(site.River.Terrain.Bed))
	if err != nil {
		return err
	}
	file.site, inputs[sim.MarksInput] = site, marks.Marks
	perWord, reaches := sim.CountersPerWord(s.Years), max(len(site.Draws.Reaches), 1)
	file.Args = append(file.Args, strconv.Itoa(perWord), strconv.FormatUint(yearsJobs(earlier.Begun).years(), 10))
	maps.Copy(file.Outputs, map[string]output{
		sim.BalanceOutput:        {Type: contract.F64, Length: sim.BalanceLength, Reduce: contract.Top, Keep: leastSettled},
		sim.UnrestOutput:         {Type: contract.F64, Length: sim.UnrestLength(len(site.Draws.Reaches)), Reduce: contract.Sum},
		sim.DepthWeightOutput:    sums((marks.Counters() + perWord - 1) / perWord),
		sim.SampleWeightOutput:   sums((marks.Sample().Counters() + perWord - 1) / perWord),
		sim.FloodsOutput:         sums(1),
		sim.WeightOutput:         sums(1),
		sim.BuildingWeightOutput: sums(len(s.Buildings)),
		sim.ReachWeightOutput:    sums(reaches),
		sim.ReachLossOutput:      sums(reaches),
		sim.WeightedYearsOutput:  {Type: contract.F64, Length: sim.WeightedYearLength, Reduce: contract.Concat},
		sim.WeightedFloodsOutput: {Type: contract.F64, Length: sim.WeightedFloodLength, Reduce: contract.Concat},
	})
	return nil
}

// memoryLimit is the default, or a multiple of it for a large site or other large inputs, which grow as they are read.
func memoryLimit(file jobFile, inputs map[string][]byte) uint64 {
	const growth, bytesPerPlot, runtimeBytes = 6, 256, 64 << 20
	need := uint64(runtimeBytes)
	if site := file.site; site != nil {
		flood := site.River.Terrain.FloodBytes(len(site.River.Settings.Roughness) > 0) + bytesPerPlot*uint64(len(site.Plots))
		if file.Args[0] == sim.Split {
			flood *= 4
		}
		triesReaches := (file.Args[0] == sim.Full || file.Args[0] == sim.Beyond) && len(site.Draws.Reaches) > 0
		if need += flood; site.Runoff || triesReaches {
			need += site.River.Terrain.SnapshotBytes()
		}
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
	file.Kernel, file.Inputs = "flood.wasm", map[string]string{}
	file.Limits.Memory = fmt.Sprintf("%dKiB", memoryLimit(file, inputs)>>10)
	files := map[string][]byte{file.Kernel: Kernel}
	if file.site != nil {
		inputs = maps.Clone(inputs)
		inputs[sim.SiteInput] = sim.Encode(file.site)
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
	job := &Job{Label: label, Path: filepath.Join(dir, jobFileName), tabled: file.tabled, floods: file.floods}
	job.File, err = jobfile.Load(job.Path)
	return job, err
}

// CheckRows refuses a result with other numbers of rows than its kernel writes, which the study could not go on from.
func (j *Job) CheckRows() error {
	for _, output := range j.File.Contract.Outputs {
		if output.Reduce != contract.Concat || output.Name == sim.ReachedOutput || output.Name == sim.WeightedFloodsOutput || j.File.Contract.Args[0] == sim.Grid {
			continue
		}
		if rows, want := j.Result.Outputs[output.Name].Rows(), j.rowsOf(output.Name); uint64(rows) != want {
			return fmt.Errorf("%s has %d rows, not %d", output.Name, rows, want)
		}
	}
	return j.checkWeighted()
}

// checkWeighted does the same for the rows of full mode's years, which name replicates and years.
func (j *Job) checkWeighted() error {
	years, floods := j.Result.Outputs[sim.WeightedYearsOutput], j.Result.Outputs[sim.WeightedFloodsOutput]
	if j.File.Contract.Args[0] != sim.Full {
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
		return cmp.Or(j.floods, c.Shards)
	case sim.RareOutput:
		return sim.FastRareYears
	case sim.LimitsOutput:
		return uint64(len(sim.LimitPeriods))
	case sim.RefitsOutput, sim.BeyondOutput:
		return 1 + sim.Refits
	}
	return c.Shards
}
