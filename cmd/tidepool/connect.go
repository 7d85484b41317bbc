package main

import (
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

// poolCommand makes a command from its usage line, in which each word after
// the name is an argument. The last may repeat if it ends with "...".
func poolCommand(use, short, example string, action poolAction) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Example: "  " + strings.ReplaceAll(example, "\n", "\n  "),
		Args: func(cmd *cobra.Command, args []string) error {
			want := len(strings.Fields(use)) - 1
			if len(args) < want || len(args) > want && !strings.HasSuffix(use, "...") {
				return fmt.Errorf("wrong number of arguments; usage: %s", cmd.UseLine())
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			pool, err := connect()
			if err != nil {
				return err
			}
			defer pool.Close()
			return action(cmd, pool, args)
		},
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
