package main

import (
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
)

func newOutputsCommand() *cobra.Command {
	var path, name string
	cmd := poolCommand("outputs JOB", "Show or save a job's outputs, which are provisional while it runs",
		"tidepool outputs 5f0c2a9be1d4773a -o losses.csv --name building_loss",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			format := strings.ToLower(filepath.Ext(path))
			if path != "" && format != ".csv" && format != ".json" {
				return fmt.Errorf("%s must end in .csv or .json", path)
			}
			job, err := pool.Outputs(cmd.Context(), args[0])
			if err == nil && name != "" {
				err = job.KeepOutput(name)
			}
			switch {
			case err != nil:
				return err
			case path == "":
				return printJob(cmd, job)
			case job.Outputs == nil:
				return job.NoOutputs()
			case job.State == client.Screened:
				cmd.PrintErrln("warning: these outputs are screened, not sealed")
			case job.State != client.Sealed:
				cmd.PrintErrf("warning: these outputs are provisional, and cover the first %s shards\n", count(job.ProvisionalShards))
			}
			if format == ".csv" {
				return saveJob(cmd, job, path, job.WriteCSV)
			}
			return saveJob(cmd, job, path, func(w io.Writer) error { return json.NewEncoder(w).Encode(job) })
		})
	cmd.Flags().StringVarP(&path, "output", "o", "", "write this .csv or .json file")
	cmd.Flags().StringVar(&name, "name", "", "only this output")
	return cmd
}
