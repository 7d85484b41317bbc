package main

import "github.com/spf13/cobra"

func newSimCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "sim",
		Short:   "Run the real rules on a simulated clock, from a seed",
		Example: "  tidelab sim pool",
	}
	cmd.AddCommand(newSimPoolCommand(), newSimTrustCommand(), newSimStretchCommand(), newSimShareCommand(), newSimChainCommand(), newSimDayCommand(), newSimSurgeCommand())
	return cmd
}
