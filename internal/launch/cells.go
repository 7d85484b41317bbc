package launch

import (
	"github.com/spf13/pflag"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
)

// AddCellFlags is for every command that starts a pool on this machine.
func AddCellFlags(flags *pflag.FlagSet, policy *coordinator.CellPolicy) {
	flags.IntVar(&policy.PerCoordinator, "cells-each", 0, "the most cells for each coordinator (default: half its cores, up to 4)")
	flags.IntVar(&policy.LeastMachines, "cell-machines", 0, "the fewest machines that get a cell of their own (default 2500)")
	flags.BoolVar(&policy.LeaderOnly, "cells-on-leader", false, "keep every cell on the leading coordinator")
}
