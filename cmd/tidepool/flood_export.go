package main

import (
	"cmp"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/models/flood/proof"
	"github.com/tidepool-compute/tidepool/models/flood/study/rawfile"
)

func newFloodExportCommand() *cobra.Command {
	var path, dir string
	cmd := poolCommand("export STUDY.toml", "Write the one file from which a regulator can check a study that a pool ran",
		"tidepool flood export muncie/study.toml -o muncie.zip",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			var e proof.Exported
			size, err := atomicfile.Stream(path, 0o644, func(w io.Writer) (err error) {
				e, err = proof.Export(cmd.Context(), w, args[0], cmp.Or(dir, usualResultsDir(args[0])), pool.Export)
				return err
			})
			if err != nil {
				return err
			}
			check := cli.Line(rawfile.ShellQuote(path))
			if e.ManyKeys {
				check += " --pool-keys keys.toml\nThe pool replaced its keys during the study, so send the operator's keys.toml too."
			}
			return cli.Printf(cmd, map[string]any{"file": path, "bytes": size, "method": e.Method, "jobs": e.Jobs, "needs_pool_keys": e.ManyKeys},
				"wrote %s (%s), with %d raw files and %d jobs; anyone can check it with: tidepool flood verify %s\n",
				cli.Line(path), humanize.IBytes(uint64(size)), e.RawFiles, len(e.Jobs), check)
		})
	cmd.Flags().StringVarP(&path, "output", "o", "", "the file to write")
	cmd.Flags().StringVar(&dir, "results", "", "the `folder` that flood run wrote (default: STUDY-results)")
	cobra.CheckErr(cmd.MarkFlagRequired("output"))
	return cmd
}
