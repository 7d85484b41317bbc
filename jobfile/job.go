// Package jobfile turns an analyst's description of a job into a checked
// contract, with the kernel and inputs that it names. [Load] reads a TOML file,
// and [New] takes the same from Go. docs/job-file.md lists the keys.
package jobfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/sandbox"
)

const (
	// DefaultAssurance gives a sealed result at the least cost.
	DefaultAssurance = "standard"
	// DefaultTimeout lets a shard of several hours end on a slow laptop, so it stops only one that never ends.
	DefaultTimeout = 24 * time.Hour
	// MaxLabelRunes keeps a name or a group to a line of a table.
	MaxLabelRunes = 200
)

// Spec describes a job. Zero values take their defaults.
type Spec struct {
	Name      string
	Assurance string
	Timeout   time.Duration
	Group     string
	Vouched   bool

	// Kernel is the WebAssembly module, as its compiler wrote it.
	Kernel      []byte
	Args        []string
	Seed        string
	Shards      uint64
	MemoryBytes uint64
	// Workdir starts each shard in a writable folder that shows its inputs, and ScratchBytes then bounds what it writes.
	Workdir      bool
	ScratchBytes uint64
	// ShardClocks says whether each shard's clock starts at a second of its own. With nil, it does if the kernel asks the time,
	// and such a kernel in Go is refused.
	ShardClocks *bool
	// MayFail is how many shards may fail, and Stdout the file in /out that also gets what a shard prints.
	MayFail uint64
	Stdout  string
	// OnlyShards, if set, makes it a job of just those of the Shards.
	OnlyShards []uint64
	// Each input is either in memory, or a file or folder at a path, or an earlier result.
	Inputs       map[string][]byte
	InputPaths   map[string]string
	InputResults map[string]Result
	// Table is the text of a CSV file. Shard i gets row i, whose cells take the place of each {COLUMN} in Args and
	// in Templates, which are further inputs. Shards is then by default the number of rows.
	Table     []byte
	Templates map[string][]byte
	// Cases is the number of rows that the table must have below its header.
	Cases uint64
	// TextColumns names those of the table that the model reads as text. Every other cell that it gets must be a plain number.
	TextColumns []string
	// Fetch is needed for results that are named by their jobs.
	Fetch Fetch
	// FetchKept is needed only to read such a job's files on this machine.
	FetchKept FetchKept
	// WholeInputs cuts no file into chunks, as in a version 1 contract. It is off because each machine must then
	// fetch all of every input. Turn it on to get an old job's hashes again. See journal/inputs-in-chunks.md.
	WholeInputs bool
	// Outputs may come in any order.
	Outputs []contract.Output
	// Columns names the columns of some outputs.
	Columns map[string][]string

	// casesKey is what a job file calls Cases, if its sweep has several tables.
	casesKey string
	atHand   map[string]*inputs.Content // as in a [Loader]
}

// Job is all that is needed to run or submit a job.
type Job struct {
	// These six are no part of the contract.
	Name      string
	Assurance string
	Timeout   time.Duration
	Group     string // keeps the job to a named group of machines
	// Vouched asks for a vouched machine's vote on every block, so that no conspiracy of volunteers can spoil the job.
	// It is off because those few machines then set the pace. Turn it on where that risk matters more than the wait.
	// See journal/vouched-machines.md.
	Vouched bool
	Columns map[string][]string

	Contract            *contract.Contract
	Submitted, Admitted []byte
	// IsReplay marks a job that is taken from an export, and so must run even if a new one with its kernel would be refused.
	IsReplay bool
	// InputPaths has only the inputs that are files or folders. Local reads any.
	InputPaths map[string]string
	Local      *inputs.Local
	// InputResults has the inputs that are earlier results.
	InputResults map[string]Result
	// SealedAs has the job that each of their exports names, and Sources those that were fetched from a pool.
	SealedAs map[string]string
	Sources  []Source

	// loadedFrom has the paths of the job file, and of its kernel, table and templates.
	loadedFrom []string
}

// ErrScratchNeedsWorkdir refuses a limit that would have no effect.
var ErrScratchNeedsWorkdir = errors.New("limits.scratch needs workdir = true")

// New checks a spec, hashes its inputs and admits its kernel.
func New(spec Spec) (*Job, error) {
	if spec.ScratchBytes > 0 && !spec.Workdir {
		return nil, ErrScratchNeedsWorkdir
	}
	spec, table, err := spec.withTable()
	if err != nil {
		return nil, fmt.Errorf("table: %w", err)
	}
	if len(spec.OnlyShards) > 0 {
		if last := slices.Max(spec.OnlyShards); last >= spec.Shards {
			return nil, fmt.Errorf("only_shards has %d, but the job has only %d shards, which count from 0", last, spec.Shards)
		}
		spec.OnlyShards = slices.Compact(slices.Sorted(slices.Values(spec.OnlyShards)))
		spec.Shards = uint64(len(spec.OnlyShards))
	}
	job := &Job{
		Name:         spec.Name,
		Assurance:    cmp.Or(spec.Assurance, DefaultAssurance),
		Timeout:      cmp.Or(spec.Timeout, DefaultTimeout),
		Group:        spec.Group,
		Vouched:      spec.Vouched,
		Columns:      spec.Columns,
		Submitted:    spec.Kernel,
		InputPaths:   spec.InputPaths,
		InputResults: maps.Clone(spec.InputResults),
		SealedAs:     map[string]string{},
		Contract:     spec.Outline(),
	}
	job.Contract.Table = table
	if err := spec.chooseClocks(job.Contract); err != nil {
		return nil, err
	}
	// The outline is checked first, since hashing and admission can take seconds.
	describeInputs := func() error { return job.describeInputs(spec) }
	checkColumns := func() error { return CheckColumns(job.Contract, job.Columns) }
	for _, step := range []func() error{job.checkLabels, job.Contract.Validate, checkColumns, describeInputs, job.admit, job.Contract.Validate} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return job, nil
}

// Runner compiles the job for this machine, with its timeout. The caller closes it.
func (j *Job) Runner(engine sandbox.Engine) (*compute.Runner, error) {
	runner, err := compute.Load(engine, j.Contract, j.Admitted, j.Local.Set())
	if err != nil {
		return nil, err
	}
	runner.Timeout = j.Timeout
	return runner, nil
}

// Outline returns the contract without its hashes, sizes and table.
func (s Spec) Outline() *contract.Contract {
	memory := cmp.Or(s.MemoryBytes, contract.DefaultMemoryBytes)
	if memory > contract.PageBytes {
		memory -= memory % contract.PageBytes
	}
	c := &contract.Contract{Args: s.Args, Seed: s.Seed, Shards: s.Shards, MemoryBytes: memory, MayFail: s.MayFail, Stdout: s.Stdout, OnlyShards: s.OnlyShards}
	if s.Workdir {
		c.ScratchBytes = cmp.Or(s.ScratchBytes, contract.MaxOutBytes)
	}
	// Only a job that the revision changes asks for it. The others keep their hashes, and run on older agents.
	if c.RevisedSandbox = s.Workdir; c.NeedsVersion5() && (s.ShardClocks == nil || *s.ShardClocks) {
		c.UseShardClocks()
	}
	c.Outputs = slices.SortedFunc(slices.Values(s.Outputs), func(a, b contract.Output) int { return cmp.Compare(a.Name, b.Name) })
	for i, output := range c.Outputs {
		if output.Reduce == contract.Files {
			c.Outputs[i].MaxBytes = cmp.Or(output.MaxBytes, contract.DefaultFileBytes)
		}
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(s.Inputs)), maps.Keys(s.InputPaths))
	names = slices.AppendSeq(names, maps.Keys(s.InputResults))
	names = slices.AppendSeq(names, maps.Keys(s.Templates))
	slices.Sort(names)
	for _, name := range names {
		_, isTemplate := s.Templates[name]
		c.Inputs = append(c.Inputs, contract.Input{Name: name, Template: isTemplate})
	}
	return c
}

// ErrClocksNotChosen refuses a kernel in Go that may seed from the clock. Either default would harm some jobs.
var ErrClocksNotChosen = errors.New("the kernel uses time.Now, so add shard_clocks = true to the job file, above its tables. " +
	"If the time reaches no random number and no output, shard_clocks = false is right too, and keeps the hashes of earlier releases")

// chooseClocks leaves other jobs their hashes, and their older agents. See journal/shard-clocks.md.
func (s Spec) chooseClocks(c *contract.Contract) error {
	isNeeded := s.ShardClocks == nil && !c.ShardClocks && sandbox.AsksTheTime(s.Kernel)
	if isNeeded && sandbox.IsInGo(s.Kernel) {
		return ErrClocksNotChosen
	}
	if isNeeded || s.ShardClocks != nil && *s.ShardClocks {
		c.UseShardClocks()
	}
	return nil
}

func (j *Job) checkLabels() error {
	if !slices.Contains([]string{"screening", "paired", "standard", "strict"}, j.Assurance) {
		return fmt.Errorf(`assurance is %.40q, but must be "screening", "paired", "standard" or "strict"`, j.Assurance)
	}
	if j.Timeout < 0 {
		return fmt.Errorf("timeout is %v, but must be positive", j.Timeout)
	}
	return cmp.Or(CheckLabel("name", j.Name), CheckLabel("group", j.Group))
}

// CheckLabel refuses a name, or other text that people choose, that is not one short line.
func CheckLabel(key, text string) error {
	if !utf8.ValidString(text) || utf8.RuneCountInString(text) > MaxLabelRunes || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("%s must be one line of at most %d characters, without control characters", key, MaxLabelRunes)
	}
	return nil
}

// lastKernel remembers one admission. A kernel in Go takes nearly half a second, and a
// program that makes many jobs, as a flood study does, gives them all the same.
var lastKernel struct {
	sync.Mutex
	submitted contract.Hash
	admitted  func() ([]byte, error)
}

func (j *Job) admit() error {
	submitted, hash := j.Submitted, contract.HashOf(j.Submitted)
	lastKernel.Lock()
	if lastKernel.submitted != hash {
		lastKernel.submitted, lastKernel.admitted = hash, sync.OnceValues(func() ([]byte, error) { return sandbox.AdmitNew(submitted) })
	}
	admitted := lastKernel.admitted
	lastKernel.Unlock()

	module, err := admitted()
	j.Admitted, j.Contract.Kernel = slices.Clone(module), contract.HashOf(module)
	return err
}
