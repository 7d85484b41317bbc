package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/reduce"
)

func newRunCommand() *cobra.Command {
	var local localFlags
	var exportPath string
	cmd := command("run JOB.toml", "Compute a job on this machine's cores", "tidepool run job.toml\ntidepool run job.toml --export job.zip",
		func(cmd *cobra.Command, args []string) error {
			job, err := loader(cmd).Load(args[0])
			if err != nil {
				return err
			}
			root, err := runLocally(cmd, &local, job, exportPath)
			result, err := localJob(job, job.Contract, root, err)
			if err != nil {
				return err
			}
			return printJob(cmd, withTrace(cmd, job, result))
		})
	cmd.Long = "Run computes a job with no pool, and gives the result hash that any pool would."
	local.register(cmd)
	local.registerFiles(cmd)
	cmd.Flags().StringVarP(&exportPath, "export", "o", "", "also write an export, marked as unsigned, to this `file`")
	return cmd
}

func runLocally(cmd *cobra.Command, local *localFlags, job *jobfile.Job, exportPath string) (root *reduce.Value, err error) {
	runner, err := local.load(jobSource{contract: job.Contract, file: job})
	if err != nil {
		return nil, err
	}
	defer runner.Close()
	defer func() {
		if err == nil && runner.AllSame() {
			warnOfSameness(cmd, "shards")
		}
	}()
	if job.Contract.KeepsFiles() && local.files == "" {
		cmd.PrintErrln("note: the job's files are only hashed: add --files FOLDER to save them")
	}
	defer showProgress(cmd, runner, 0, job.Contract.Shards).Close()
	if exportPath == "" {
		root, err = runner.Job(cmd.Context())
		return root, cmp.Or(err, job.Local.CheckUnchanged())
	}
	if err := checkNotRead(job, exportPath); err != nil {
		return nil, err
	}
	// The path is tried first, so that a bad one does not cost a whole run. That leaves no draft, which might lie in an input's folder.
	if _, err := atomicfile.Stream(exportPath, 0o644, func(io.Writer) error { return errOnlyTried }); !errors.Is(err, errOnlyTried) {
		return nil, err
	}
	sources, closeSources, err := openSourceExports(cmd, job)
	defer closeSources()
	if err != nil {
		return nil, err
	}
	if err := bundle.CheckListing(job.Source(sources)); err != nil {
		return nil, err
	}
	values, root, err := runner.Kept(cmd.Context())
	if err = cmp.Or(err, job.Local.CheckUnchanged()); err != nil {
		return nil, err
	}
	_, err = atomicfile.Stream(exportPath, 0o644, func(w io.Writer) error { return writeLocalExport(w, job, sources, values) })
	return root, err
}

var errOnlyTried = errors.New("the path was only tried")

func writeLocalExport(w io.Writer, job *jobfile.Job, sources map[string]*bundle.Export, values [][]byte) error {
	seal, err := bundle.SealOf(job.Contract, contract.HashOf(job.Submitted), values)
	if err != nil {
		return err
	}
	seal.Job, seal.Name, seal.Assurance, seal.SealedAt = client.LocalID, job.Name, "none", time.Now()
	source := job.Source(sources)
	if err := seal.NameSources(source); err != nil {
		return err
	}
	source.ReadsTwice = true
	source.Signed, source.Subtree = bundle.Sign(nil, seal), func(i int, _ reduce.Block) ([]byte, error) { return values[i], nil }
	return bundle.Write(w, source)
}

// openSourceExports returns, for each kept input, the export of the job that made its files.
func openSourceExports(cmd *cobra.Command, job *jobfile.Job) (byInput map[string]*bundle.Export, closeAll func(), err error) {
	byInput = map[string]*bundle.Export{}
	byContract := map[contract.Hash]*bundle.Export{}
	var closers []func()
	closeAll = func() {
		for _, done := range closers {
			done()
		}
	}
	for _, input := range job.Contract.Inputs {
		if input.Kind == contract.Kept && byContract[input.Source.Contract] == nil {
			export, done, err := openSourceExport(cmd, job.InputResults[input.Name])
			if err != nil {
				return nil, closeAll, fmt.Errorf("input %q: the export must hold the job that made its files: %w", input.Name, err)
			}
			byContract[input.Source.Contract], closers = export, append(closers, done)
		}
		byInput[input.Name] = byContract[input.Source.Contract]
	}
	return byInput, closeAll, nil
}

func openSourceExport(cmd *cobra.Command, result jobfile.Result) (_ *bundle.Export, done func(), _ error) {
	if result.Job == "" {
		export, err := bundle.Open(result.Export, nil)
		return export, func() { export.Close() }, err
	}
	pool, err := connect()
	if err != nil {
		return nil, nil, err
	}
	defer pool.Close()
	return downloadExport(func(w io.Writer) error { return pool.Export(cmd.Context(), result.Job, w) })
}

// localJob describes how a run of c on this machine ended. It returns err only if that is not the job's own fault.
func localJob(file *jobfile.Job, c *contract.Contract, root *reduce.Value, err error) (client.Job, error) {
	job := client.Job{ID: client.LocalID, Name: file.Name, State: client.Failed, Shards: c.Shards, ContractHash: c.Hash()}
	failure, failed := errors.AsType[*compute.Failure](err)
	timeout, timedOut := errors.AsType[*compute.Timeout](err)
	excess, tooMany := errors.AsType[*reduce.TooManyFailures](err)
	switch {
	case err == nil:
		job = client.Computed(file.Name, c, root)
		job.Columns = file.Columns
	case failed:
		job.FailedShard, job.Failure, job.Log = &failure.Shard, failure.Reason, string(failure.Log)
	case timedOut:
		job.FailedShard, job.Failure, job.Log = &timeout.Shard, timeout.Reason(), string(timeout.Log)
	case tooMany:
		job.FailedShard, job.Failure = &excess.Shard, excess.Error()
	case isJobsFault(err):
		job.Failure = err.Error()
	default:
		return client.Job{}, err
	}
	if job.FailedShard != nil {
		job.Accepted, job.Screened, job.Runs = *job.FailedShard, *job.FailedShard, *job.FailedShard+1
	}
	return job, nil
}

func isJobsFault(err error) bool {
	return errors.As(err, new(*compute.Failure)) || errors.As(err, new(*compute.Timeout)) || errors.Is(err, reduce.ErrOverflow)
}
