// Tidepool runs seeded simulations on untrusted machines, and seals one result
// that anyone can reproduce.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/agentcli"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

func main() { os.Exit(cli.Main(newRoot())) }

func newRoot() *cobra.Command {
	cobra.EnableCommandSorting = false // they are added in the order of use
	root := &cobra.Command{
		Use:     "tidepool",
		Short:   "Run simulations on untrusted machines, and seal a result that anyone can replay",
		Example: "  tidepool demo",
		Version: agent.Version(),
	}
	addGroup(root, "Analysts", newEstimateCommand(), newSubmitCommand(), newStatusCommand(), newWaitCommand(), newOutputsCommand(),
		newStopCommand(), newSealCommand(), newExportCommand(), newCheckSealCommand(), newStartChecksCommand(), newJobCommand(), newSweepCommand(), newWebCommand(), newCACommand())

	addGroup(root, "Flood studies", newDemoCommand(), newFloodCommand())

	addGroup(root, "Without a pool", newRunCommand(), newReplayCommand(), newAuditCommand(), newInspectCommand(), newShardCommand(), newRetryCommand())

	addGroup(root, "Volunteers", append(agentcli.Commands(), newOfficeCommand())...)

	addGroup(root, "Hosting a pool", newUpCommand(), newInitCommand(), newAddHostCommand(), newCoordinatorCommand(), newGatewayCommand(), newKeeperCommand(),
		newRestoreCommand(), newRecoverCommand(), newReplaceKeysCommand())

	addGroup(root, "Managing one", newDoctorCommand(), newAccountCommand(), newInviteCommand(), newWorkerCommand(), newFleetCommand(),
		newPoolCommand(), newUpholdCommand(), newBackupCommand(), newAuditLogCommand())

	addGroup(root, "Your shell")
	root.SetCompletionCommandGroupID("Your shell")
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
