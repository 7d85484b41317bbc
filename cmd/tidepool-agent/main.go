// Tidepool-agent is tidepool with only the commands of a volunteer's machine. Packages for desktops install it under the name tidepool.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/agentcli"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

func main() {
	root := &cobra.Command{
		Use:     "tidepool",
		Short:   "Lend this machine's spare time to a pool. This build has only the agent.",
		Example: "  tidepool join INVITATION",
		Version: agent.Version(),
	}
	root.AddCommand(agentcli.Commands()...)
	os.Exit(cli.Main(root))
}
