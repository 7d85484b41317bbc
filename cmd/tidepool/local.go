package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/syspath"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/replay"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// compileLimits leave room above a pool's, so that whatever its agents could compile replays here.
var compileLimits = sandbox.Limits{MemoryBytes: 1280 << 20, Processor: time.Hour}

var unconfinedNote sync.Once

func init() {
	compute.Confinement = &compute.Children{
		Budget:     sandbox.NewBudget(func() sandbox.Limits { return compileLimits }),
		Unconfined: func(why error) { unconfinedNote.Do(func() { fmt.Fprintln(os.Stderr, "warning:", why) }) },
	}
}

// localFlags say how this machine runs shards. None of them changes an answer.
type localFlags struct {
	engine  string
	cores   uint16
	timeout time.Duration
	files   string
	// mayChoose says that the user has named no engine, and hasChosen that engineForExport has settled on one.
	mayChoose, hasChosen bool
}

// engineForExport turns a stranger's kernel into machine code only where the system confines that, or the user has asked for it.
func (f *localFlags) engineForExport() sandbox.Engine {
	if f.hasChosen {
		return sandbox.Engine(f.engine)
	}
	f.hasChosen = true
	if why := sandbox.WhyUnconfined(context.Background()); why != nil && f.mayChoose {
		f.engine = string(sandbox.Interpreter)
		unconfinedNote.Do(func() {
			fmt.Fprintf(os.Stderr, "warning: no process can be confined here (%v), so the export runs on the interpreter, which can take 200 times as long. If you trust it, give --engine %s\n", why, sandbox.Wazero)
		})
	} else if why != nil {
		f.engine = string(sandbox.Engine(f.engine).IfUnconfined())
	}
	return sandbox.Engine(f.engine)
}

func (f *localFlags) registerFiles(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.files, "files", "", "write each file that the job keeps to this `folder`, as NAME/INDEX")
}

func (f *localFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.engine, "engine", string(sandbox.DefaultEngine), fmt.Sprintf("WebAssembly engine, one of %v", sandbox.AllEngines()))
	cmd.Flags().Uint16Var(&f.cores, "cores", 0, "shards to run at once (default: one on each core)")
	cmd.Flags().DurationVar(&f.timeout, "timeout", 0, "limit on a shard's running time (default: the job file's, or none)")
	cmd.Flags().Func("compile-memory", "limit on the memory `size` that compiling the kernel may take (default 1.25GiB)", func(text string) (err error) {
		compileLimits.MemoryBytes, err = humanize.ParseBytes(text)
		return err
	})
	cmd.PreRunE = func(*cobra.Command, []string) error {
		f.mayChoose = !cmd.Flags().Changed("engine")
		f.files = syspath.Clean(f.files)
		if !slices.Contains(sandbox.AllEngines(), sandbox.Engine(f.engine)) {
			return fmt.Errorf("there is no engine %q: choose from %v", f.engine, sandbox.AllEngines())
		}
		if f.timeout < 0 {
			return errors.New("--timeout must be positive")
		}
		return nil
	}
}

// prepareFiles checks the folder for --files, before any shard has run.
func (f *localFlags) prepareFiles(source jobSource) (err error) {
	switch {
	case f.files == "":
		return nil
	case !source.contract.KeepsFiles():
		return errors.New(`--files needs a job that has an output with reduce = "files"`)
	case source.file != nil:
		err = checkNoneRead(source.file, f.files)
	}
	for _, output := range source.contract.Outputs {
		if err == nil && output.Reduce == contract.Files {
			err = compute.PrepareFolder(f.files, output.Name, source.contract.Shards)
		}
	}
	return err
}

// load compiles a job file's kernel, or an export's.
func (f *localFlags) load(source jobSource) (runner *compute.Runner, err error) {
	if err := f.prepareFiles(source); err != nil {
		return nil, err
	}
	switch {
	case source.export != nil:
		runner, err = replay.Load(source.export, f.engineForExport())
	case source.onPool != nil:
		runner, err = source.onPool.load(sandbox.Engine(f.engine), source.contract)
	default:
		runner, err = source.file.Runner(sandbox.Engine(f.engine))
	}
	if errors.Is(err, sandbox.ErrOutOfMemory) {
		return nil, fmt.Errorf("%w: raise --compile-memory, or try another --engine", err)
	}
	if err == nil {
		runner.Cores, runner.Timeout = int(f.cores), cmp.Or(f.timeout, runner.Timeout)
		if f.files != "" {
			runner.Keep, runner.Drop = compute.KeepIn(f.files), compute.DropFrom(f.files)
		}
	}
	return runner, err
}

// recompute checks subtrees of an export under a progress bar, which starts with the shards that were done before.
func (f *localFlags) recompute(cmd *cobra.Command, export *bundle.Export, subtrees []bundle.Subtree, before uint64, record *replay.Record) error {
	runner, err := f.load(jobSource{contract: export.Contract, export: export})
	if err != nil {
		return err
	}
	defer runner.Close()
	defer showProgress(cmd, runner, before, before+replay.Shards(subtrees)).Close()
	return replay.Check(cmd.Context(), runner, subtrees, record)
}

// recomputeTogether checks shares of several exports under one progress bar, and says which one failed.
func (f *localFlags) recomputeTogether(cmd *cobra.Command, shares []replay.Share) (failed int, err error) {
	bar := cli.NewProgress(cmd.ErrOrStderr(), cmd.Name())
	defer bar.Close()
	var forecast replay.Forecast
	bar.Forecast = func() string { return describeTimeLeft(forecast.Left, forecast.AtLeast) }
	return replay.Together{
		Load: func(export *bundle.Export) (*compute.Runner, error) {
			return f.load(jobSource{contract: export.Contract, export: export})
		},
		Cores: int(f.cores),
		Progress: func(done, total uint64, now replay.Forecast) {
			forecast = now
			bar.Set(done, total, "")
		},
	}.Check(cmd.Context(), shares)
}

func showProgress(cmd *cobra.Command, runner *compute.Runner, before, total uint64) *cli.Progress {
	bar := cli.NewProgress(cmd.ErrOrStderr(), cmd.Name())
	bar.Set(before, total, "")
	runner.Progress = func(shards uint64) { bar.Set(before+shards, total, "") }
	return bar
}

// A jobSource is a job file, an export, or a job of a pool.
type jobSource struct {
	contract *contract.Contract
	file     *jobfile.Job
	export   *bundle.Export
	onPool   *poolJob
}

// loader reads job files, and goes to the pool only for one that names a job as an input.
// That client lasts as long as the command, whose shards may read the job's files.
func loader(cmd *cobra.Command) jobfile.Loader {
	dial := sync.OnceValues(connect)
	return jobfile.Loader{
		Fetch: func(job string) (*contract.Contract, *reduce.Value, error) {
			pool, err := dial()
			if err != nil {
				return nil, nil, fmt.Errorf("job %s must be fetched from its pool: %w", job, err)
			}
			return pool.Result(cmd.Context(), job)
		},
		FetchKept: func(job string, input contract.Input) inputs.Kept {
			pool, _ := dial() // which Fetch has done
			return pool.KeptOutput(job, input)
		},
	}
}

func openJobSource(cmd *cobra.Command, path string, pin poolKeyFlag) (jobSource, error) {
	if strings.EqualFold(filepath.Ext(path), ".toml") {
		file, err := loader(cmd).Load(path)
		if err != nil {
			return jobSource{}, err
		}
		return jobSource{contract: file.Contract, file: file}, nil
	}
	export, err := pin.open(path)
	if err != nil {
		return jobSource{}, err
	}
	return jobSource{contract: export.Contract, export: export}, nil
}

func (s jobSource) close() {
	if s.export != nil {
		s.export.Close()
	}
	if s.onPool != nil {
		s.onPool.pool.Close()
	}
}
