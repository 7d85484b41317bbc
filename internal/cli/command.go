package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
)

// Command makes a command from its usage line, in which each word after the name is
// an argument. The last may be left out if it is in brackets, and may repeat if it ends with "...".
func Command(use, short, example string, run func(cmd *cobra.Command, args []string) error) *cobra.Command {
	most := len(strings.Fields(use)) - 1
	return &cobra.Command{
		Use: use, Short: short, Example: "  " + strings.ReplaceAll(example, "\n", "\n  "), RunE: run,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) < most-strings.Count(use, "[") || len(args) > most && !strings.HasSuffix(use, "...") {
				return fmt.Errorf("wrong number of arguments; usage: %s", cmd.UseLine())
			}
			return nil
		},
	}
}

// Show returns what prints the results of a call, or passes on its error.
func Show[T any](cmd *cobra.Command, text func(io.Writer, T)) func(T, error) error {
	return func(result T, err error) error {
		if err != nil {
			return err
		}
		return Print(cmd, result, func(w io.Writer) { text(w, result) })
	}
}
