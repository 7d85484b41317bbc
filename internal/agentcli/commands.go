// Package agentcli has the commands of a volunteer's machine, which both the whole program and the one for desktops have.
package agentcli

import (
	"os"

	"github.com/spf13/cobra"
)

// Commands returns join, agent and leave.
func Commands() []*cobra.Command {
	if len(os.Args) > 1 {
		cobra.MousetrapHelpText = "" // Explorer also starts the agent at log-in, and that is no double click
	}
	return []*cobra.Command{newJoinCommand(), newAgentCommand(), newLeaveCommand()}
}
