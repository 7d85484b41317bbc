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
	requireCommands(root)
	shortenHelp(root)

	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintf(root.ErrOrStderr(), "%s: %s\n", root.Name(), Lines(err.Error()))
	// A misspelt flag stops parsing early, so look at the arguments too.
	wantsJSON := WantsJSON(root) || slices.Contains(os.Args, "--"+jsonFlag) || slices.Contains(os.Args, "--"+jsonFlag+"=true")
	if wantsJSON && !errors.As(err, new(printedError)) {
		_ = json.NewEncoder(root.OutOrStdout()).Encode(map[string]string{"error": err.Error()})
	}
	return 1
}

// requireCommands makes each command that only groups others refuse a word that
// is none of them. Left alone, cobra would print its help and succeed.
func requireCommands(cmd *cobra.Command) {
	for _, child := range cmd.Commands() {
		requireCommands(child)
	}
	if cmd.Runnable() {
		return
	}
	if cmd.HasParent() { // cobra does check the root's arguments, and suggests a spelling
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if WantsJSON(cmd) {
			return fmt.Errorf("%s needs a command: see `%s --help`", cmd.Name(), cmd.CommandPath())
		}
		return cmd.Help()
	}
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

// Printf is [Print] for a result whose text is one sentence or two.
func Printf(cmd *cobra.Command, result any, format string, args ...any) error {
	return Print(cmd, result, func(w io.Writer) { fmt.Fprintf(w, format, args...) })
}

// AfterResult marks an error that follows a printed result, such as a failed
// job. The command exits non-zero without printing a second JSON object. Nil stays nil.
func AfterResult(err error) error {
	if err == nil {
		return nil
	}
	return printedError{err}
}

type printedError struct{ error }

func (e printedError) Unwrap() error { return e.error }
