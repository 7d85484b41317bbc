// Tidelab tests and measures Tidepool: stand-in fleets, simulations, fault runs
// and benchmarks. All code that lies on purpose lives here.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/cli"
)

func main() { os.Exit(cli.Main(newRoot())) }

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:     "tidelab",
		Short:   "Test and measure Tidepool",
		Example: "  tidelab bench quick",
	}
	root.AddCommand(newFleetCommand())
	root.AddCommand(newBenchCommand())
	root.AddCommand(newSimCommand())
	root.AddCommand(newFaultsCommand())
	return root
}
