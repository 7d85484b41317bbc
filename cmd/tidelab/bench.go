package main

import "github.com/spf13/cobra"

func newBenchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "bench",
		Short:   "Measure the pool and its parts",
		Example: "  tidelab bench quick",
	}
	return cmd
}
