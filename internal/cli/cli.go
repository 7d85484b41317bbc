// Package cli holds what every command shares: one way to print a result, one
// way to report an error, and a progress bar.
//
// Results go to standard output, as text or as exactly one JSON object.
// Everything else goes to standard error.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
)

const jsonFlag = "json"

// Main runs root with the process's arguments until it ends or is interrupted,
// and returns the exit code.
func Main(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root.SilenceErrors, root.SilenceUsage = true, true
	root.PersistentFlags().Bool(jsonFlag, false, "print one JSON object on standard output")

	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintf(root.ErrOrStderr(), "%s: %s\n", root.Name(), Lines(err.Error()))
	// A misspelt flag stops parsing early, so look at the arguments too.
	wantsJSON := WantsJSON(root) || slices.Contains(os.Args[1:], "--"+jsonFlag)
	if wantsJSON && !errors.As(err, new(printedError)) {
		_ = json.NewEncoder(root.OutOrStdout()).Encode(map[string]string{"error": err.Error()})
	}
	return 1
}

// WantsJSON reports whether the user passed --json.
func WantsJSON(cmd *cobra.Command) bool {
	flag := cmd.Root().PersistentFlags().Lookup(jsonFlag)
	return flag != nil && flag.Value.String() == "true"
}

// Print writes a command's result: as JSON if the user asked for it, and
// otherwise by calling text.
func Print(cmd *cobra.Command, result any, text func(io.Writer)) error {
	if WantsJSON(cmd) {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
	}
	text(cmd.OutOrStdout())
	return nil
}

// AfterResult marks an error that follows a printed result, such as a failed
// job. The command exits non-zero without printing a second JSON object.
func AfterResult(err error) error { return printedError{err} }

type printedError struct{ error }

func (e printedError) Unwrap() error { return e.error }
