// Sign makes a release key, and signs the programs that agents update to. See docs/releases.md.
package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/mod/sumdb/note"

	"github.com/tidepool-compute/tidepool/internal/agent/update"
)

func main() {
	root := &cobra.Command{Use: "sign", SilenceUsage: true}
	root.AddCommand(&cobra.Command{
		Use:   "new-key FILE",
		Short: "Write a secret key, and print the public one",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, args []string) error { return newKey(args[0]) },
	}, newReleaseCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newKey(path string) error {
	secret, public, err := note.GenerateKey(rand.Reader, "tidepool")
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, secret)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	fmt.Println(public)
	return nil
}

func newReleaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release dist/programs/VERSION FOLDER",
		Short: "Write into FOLDER what the server of releases serves",
		Args:  cobra.ExactArgs(2),
	}
	percent := cmd.Flags().Int("percent", 1, "of the machines that take it")
	keyFiles := cmd.Flags().StringArray("key", nil, "the `file` of a secret key; may be repeated")
	_ = cmd.MarkFlagRequired("key")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		var secrets []string
		for _, path := range *keyFiles {
			secret, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			secrets = append(secrets, string(secret))
		}
		programs, err := readPrograms(args[0])
		if err != nil {
			return err
		}
		return update.Publish(args[1], filepath.Base(args[0]), *percent, programs, secrets...)
	}
	return cmd
}

// readPrograms returns each file of dir under its name, which is its platform.
func readPrograms(dir string) (map[string][]byte, error) {
	platforms, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	if len(platforms) == 0 {
		return nil, fmt.Errorf("%s holds no programs: build them with packaging/release", dir)
	}
	programs := map[string][]byte{}
	for _, platform := range platforms {
		if programs[platform.Name()], err = os.ReadFile(filepath.Join(dir, platform.Name())); err != nil {
			return nil, err
		}
	}
	return programs, nil
}
