package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// allFlag asks a command whose commands are in groups to describe each.
const allFlag = "all"

// shortenHelp makes each command's help fit one screen, and end with an example.
func shortenHelp(root *cobra.Command) {
	if len(root.Groups()) > 0 {
		root.Flags().Bool(allFlag, false, "describe every command")
	}
	root.SetHelpFunc(func(cmd *cobra.Command, _ []string) {
		w := cmd.OutOrStdout()
		fmt.Fprintf(w, "%s\n\nUsage: %s\n", cmp.Or(cmd.Long, cmd.Short), usage(cmd))
		if cmd.HasAvailableSubCommands() {
			writeCommands(w, cmd)
		}
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		flags.AddFlagSet(cmd.LocalFlags())
		flags.AddFlagSet(cmd.InheritedFlags())
		_ = flags.MarkHidden("help") // its reader has found it
		fmt.Fprintf(w, "\nFlags:\n%s", flags.FlagUsages())
		if cmd.HasExample() {
			fmt.Fprintf(w, "\nExample:\n%s\n", cmd.Example)
		}
	})
}

func usage(cmd *cobra.Command) string {
	if cmd.HasAvailableSubCommands() {
		return cmd.CommandPath() + " COMMAND, and --help after any command"
	}
	return cmd.UseLine()
}

// writeCommands gives each group a line, or else each command.
func writeCommands(w io.Writer, cmd *cobra.Command) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	all, _ := cmd.Flags().GetBool(allFlag)
	if !all && len(cmd.Groups()) > 0 {
		fmt.Fprintln(table)
		for _, group := range cmd.Groups() {
			var names []string
			for _, child := range commandsIn(cmd, group) {
				names = append(names, child.Name())
			}
			fmt.Fprintf(table, "%s\t%s\n", group.Title, strings.Join(names, " "))
		}
		return
	}
	for _, group := range append(slices.Clone(cmd.Groups()), &cobra.Group{Title: "Commands:"}) {
		for i, child := range commandsIn(cmd, group) {
			if i == 0 {
				fmt.Fprintf(table, "\n%s\n", group.Title)
			}
			fmt.Fprintf(table, "  %s\t%s\n", child.Name(), child.Short)
		}
	}
}

func commandsIn(cmd *cobra.Command, group *cobra.Group) []*cobra.Command {
	return slices.DeleteFunc(slices.Clone(cmd.Commands()), func(child *cobra.Command) bool {
		return child.GroupID != group.ID || !child.IsAvailableCommand()
	})
}
