package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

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

// parentCommand groups commands under one word, and refuses a word that is none of them.
func parentCommand(name, short string, children ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Short: short, Example: children[0].Example, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cli.WantsJSON(cmd) {
				return fmt.Errorf("%s needs a command: see `%s --help`", name, cmd.CommandPath())
			}
			return cmd.Help()
		},
	}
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

// writeRows writes a table with aligned columns.
func writeRows[T any](w io.Writer, header string, items []T, cells func(T) []any) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.ReplaceAll(header, " ", "\t"))
	for _, item := range items {
		var row []string
		for _, cell := range cells(item) {
			row = append(row, cli.Line(fmt.Sprint(cell)))
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	table.Flush()
}

func when(t time.Time) string {
	if t.IsZero() {
		return "never"
	}
	return t.Local().Format("2006-01-02 15:04")
}

// saveFile writes a file whole or not at all, and returns its size.
func saveFile(path string, mode os.FileMode, write func(io.Writer) error) (int64, error) {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return 0, fmt.Errorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	defer os.Remove(file.Name())
	defer file.Close()
	buffered := bufio.NewWriter(file)
	if err := write(buffered); err != nil {
		return 0, err
	}
	if err := errors.Join(buffered.Flush(), file.Chmod(mode), file.Sync()); err != nil {
		return 0, err
	}
	size, err := file.Seek(0, io.SeekCurrent)
	if err := errors.Join(err, file.Close()); err != nil {
		return 0, err
	}
	return size, os.Rename(file.Name(), path)
}
