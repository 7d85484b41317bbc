package main

import (
	"context"
	"io"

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

var command = cli.Command

// poolCommand is [cli.Command] for one that talks to a pool.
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

func show[T any](cmd *cobra.Command, text func(io.Writer, T)) func(T, error) error {
	return cli.Show(cmd, text)
}
