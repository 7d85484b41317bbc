package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/jobfile"
)

type outputsCommand struct {
	path, folder, files, name, columnsPath string
	quantiles                              []float64
	pin                                    poolKeyFlag
}

func newOutputsCommand() *cobra.Command {
	var o outputsCommand
	cmd := command("outputs JOB|EXPORT", "Show or save the outputs of a job, which are provisional while it runs, or of an export",
		"tidepool outputs 5f0c2a9be1d4773a --tables results\ntidepool outputs study.zip -o losses.csv --name building_loss", o.run)
	flags := cmd.Flags()
	flags.StringVar(&o.folder, "tables", "", "write each output as a table, NAME.csv, into this `folder`")
	flags.StringVar(&o.files, "files", "", "write each kept file, NAME/INDEX, into this `folder`")
	flags.StringVarP(&o.path, "output", "o", "", "write this .json `file`, or .csv with a line for each value")
	flags.StringVar(&o.name, "name", "", "only this output")
	flags.StringVar(&o.columnsPath, "columns", "", "name an export's columns as this job `file` does")
	quantilesFlag(cmd, &o.quantiles)
	o.pin.register(cmd)
	cmd.MarkFlagsMutuallyExclusive("tables", "output", "files")
	return cmd
}

func (o *outputsCommand) run(cmd *cobra.Command, args []string) error {
	format := strings.ToLower(filepath.Ext(o.path))
	if o.path != "" && format != ".csv" && format != ".json" {
		return fmt.Errorf("%s must end in .csv or .json", o.path)
	}
	if o.files != "" && namesFile(args[0]) {
		return errors.New("an export has only the hash of its kept files: `tidepool replay EXPORT --files FOLDER` makes them again")
	}
	job, err := o.read(cmd, args[0])
	if err == nil && o.name != "" {
		err = job.KeepOutput(o.name)
	}
	if job.Missing() != "" && o.files+o.path+o.folder != "" {
		cmd.PrintErrln("warning: shards are missing:", job.Missing())
	}
	switch {
	case err != nil:
		return err
	case o.files != "":
		return cmp.Or(saveKeptFiles(cmd, job, o.files), cli.AfterResult(faultOf(job)))
	case o.path == "" && o.folder == "":
		return printJob(cmd, job)
	case job.Outputs == nil:
		return job.NoOutputs()
	case job.State == client.Screened:
		cmd.PrintErrln("warning: these outputs are screened, not sealed")
	case job.ProvisionalShards > 0:
		cmd.PrintErrf("warning: these outputs are provisional, and cover the first %s shards\n", count(job.ProvisionalShards))
	}
	for _, name := range slices.Sorted(maps.Keys(job.Outputs)) {
		if _, isFiles := job.Outputs[name].Digest(); isFiles && format != ".json" {
			cmd.PrintErrf("note: %s is left out, since it is kept as files: --files FOLDER saves those of a sealed or screened job\n", name)
			delete(job.Outputs, name)
		}
	}
	switch {
	case o.folder != "":
		err = saveTables(cmd, job, o.folder, o.quantiles)
	case format == ".csv":
		err = saveJob(cmd, job, o.path, job.WriteCSV)
	default:
		err = saveJob(cmd, job, o.path, job.WriteJSON)
	}
	return cmp.Or(err, cli.AfterResult(faultOf(job))) // so that no script goes on with a failed job's part, or a disputed result
}

func (o *outputsCommand) read(cmd *cobra.Command, word string) (client.Job, error) {
	if namesFile(word) {
		return o.readExport(cmd, word)
	}
	if o.columnsPath != "" || cmd.Flags().Changed("pool-key") || cmd.Flags().Changed("pool-keys") {
		return client.Job{}, errors.New("--columns, --pool-key and --pool-keys are for an export")
	}
	pool, err := connect()
	if err != nil {
		return client.Job{}, err
	}
	defer pool.Close()
	return pool.PartialOutputs(cmd.Context(), word)
}

func (o *outputsCommand) readExport(cmd *cobra.Command, path string) (job client.Job, err error) {
	export, err := o.pin.open(path)
	if err != nil {
		return job, err
	}
	defer export.Close()
	job = jobOf(export, 0)
	if o.columnsPath != "" {
		if job.Columns, err = jobfile.LoadColumns(o.columnsPath, export.Contract); err != nil {
			return job, err
		}
	}
	cmd.PrintErrln("these outputs are as the export has them: `tidepool replay` computes them again")
	return job, nil
}

// namesFile tells a file's path from a job's id.
func namesFile(word string) bool {
	info, err := os.Stat(word)
	return strings.ContainsAny(word, `./\`) || err == nil && !info.IsDir()
}
