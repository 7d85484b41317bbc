package main

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/launch"
)

func newUpCommand() *cobra.Command {
	var options launch.Options
	cmd := command("up --dir DIR", "Run a whole pool on this machine, or resume the one in DIR",
		"tidepool up --dir pool --agents 8 &\nTIDEPOOL_CONFIG=pool/analyst.toml tidepool submit job.toml",
		func(cmd *cobra.Command, _ []string) error {
			if options.Coordinators < 1 || options.Gateways < 1 || options.Agents < 0 {
				return errors.New("--coordinators and --gateways must be at least 1, and --agents at least 0")
			}
			// The flags' defaults are for a new pool only.
			if !cmd.Flags().Changed("coordinators") {
				options.Coordinators = 0
			}
			if !cmd.Flags().Changed("gateways") {
				options.Gateways = 0
			}
			if !cmd.Flags().Changed("agents") {
				options.Agents = launch.AsBefore
			}
			return runUp(cmd, options)
		})
	cmd.Long = "Run a whole pool on this machine, as separate processes on loopback ports, until\n" +
		"interrupted. A pool that is in DIR already resumes, with the nodes that it had."
	cmd.Args = cobra.NoArgs
	cmd.Flags().StringVar(&options.Dir, "dir", "", "the pool's folder")
	cmd.Flags().IntVar(&options.Coordinators, "coordinators", 3, "how many coordinators")
	cmd.Flags().IntVar(&options.Gateways, "gateways", 1, "how many gateways")
	cmd.Flags().IntVar(&options.Agents, "agents", 0, "how many agents, each with one core and its own owner")
	_ = cmd.MarkFlagRequired("dir")
	return cmd
}

func runUp(cmd *cobra.Command, options launch.Options) error {
	ctx, out := cmd.Context(), cmd.ErrOrStderr()
	options.OnExit = func(_ launch.Node, err error) {
		if ctx.Err() == nil {
			fmt.Fprintln(out, cli.Line(err.Error()))
		}
	}
	pool, err := launch.Start(ctx, options)
	if err != nil {
		return err
	}
	defer pool.Stop()
	fmt.Fprintf(out, "The pool is ready, with %d processes. Their logs are in %s. To use it:\n  export %s=%q\n",
		len(pool.Nodes), filepath.Join(pool.Dir, launch.LogDir), client.ConfigVariable, filepath.Join(pool.Dir, launch.AnalystFile))
	<-ctx.Done()
	return nil
}
