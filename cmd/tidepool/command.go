package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

// connect returns a client of the pool that the environment names.
func connect() (*client.Client, error) {
	config, err := client.LoadConfig("")
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// A poolAction is the body of a command that talks to a pool.
type poolAction func(cmd *cobra.Command, pool *client.Client, args []string) error

// command makes a command from its usage line, in which each word after the name is
// an argument. The last may be left out if it is in brackets, and may repeat if it ends with "...".
func command(use, short, example string, run func(cmd *cobra.Command, args []string) error) *cobra.Command {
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

// poolCommand is [command] for one that talks to a pool.
func poolCommand(use, short, example string, action poolAction) *cobra.Command {
	return command(use, short, example, func(cmd *cobra.Command, args []string) error {
		pool, err := connect()
		if err != nil {
			return err
		}
		defer pool.Close()
		return action(cmd, pool, args)
	})
}

// ask is the action that prints what one of the client's methods returns.
func ask[T any](method func(*client.Client, context.Context) (T, error), text func(io.Writer, T)) poolAction {
	return func(cmd *cobra.Command, pool *client.Client, _ []string) error {
		return show(cmd, text)(method(pool, cmd.Context()))
	}
}

// askAbout is [ask] for a method that takes the command's argument.
func askAbout[T any](method func(*client.Client, context.Context, string) (T, error), text func(io.Writer, T)) poolAction {
	return func(cmd *cobra.Command, pool *client.Client, args []string) error {
		return show(cmd, text)(method(pool, cmd.Context(), args[0]))
	}
}

// parentCommand groups commands under one word.
func parentCommand(name, short string, children ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{Use: name, Short: short, Example: children[0].Example}
	parent.AddCommand(children...)
	return parent
}

// show returns what prints the results of a client's call, or passes on its error.
func show[T any](cmd *cobra.Command, text func(io.Writer, T)) func(T, error) error {
	return func(result T, err error) error {
		if err != nil {
			return err
		}
		return cli.Print(cmd, result, func(w io.Writer) { text(w, result) })
	}
}
