package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/cli"
)

// savedJob is a job, and the file that some of it was written to.
type savedJob struct {
	client.Job
	File  string `json:"file"`
	Bytes int64  `json:"bytes"`
}

func newExportCommand() *cobra.Command {
	var path string
	var disputed bool
	cmd := poolCommand("export JOB", "Write the one file from which a regulator can replay a sealed job",
		"tidepool export 5f0c2a9be1d4773a -o study.zip",
		func(cmd *cobra.Command, pool *client.Client, args []string) error {
			job, err := pool.Status(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			// A stopped export leaves this file, and the same command goes on from it.
			partial := atomicfile.Beside(path, "."+job.ID+".part")
			rest := func(had io.Reader, w io.Writer) error {
				return pool.ResumeExport(cmd.Context(), job.ID, disputed, had, w)
			}
			size, err := atomicfile.Resume(path, partial, 0o644, rest)
			if errors.Is(err, client.ErrChanged) && os.Remove(partial) == nil {
				size, err = atomicfile.Resume(path, partial, 0o644, rest)
			}
			if err != nil {
				return err
			}
			if job.Dispute != nil {
				cmd.PrintErrln("warning:", faultOf(job))
			}
			return printSaved(cmd, job, path, size)
		})
	cmd.Flags().StringVarP(&path, "output", "o", "", "the file to write")
	cmd.Flags().BoolVar(&disputed, "disputed", false, "export it even if it is disputed, which the file does not show")
	cobra.CheckErr(cmd.MarkFlagRequired("output"))
	return cmd
}

func saveJob(cmd *cobra.Command, job client.Job, path string, write func(io.Writer) error) error {
	size, err := atomicfile.Stream(path, 0o644, write)
	if err != nil {
		return err
	}
	return printSaved(cmd, job, path, size)
}

func printSaved(cmd *cobra.Command, job client.Job, path string, size int64) error {
	job.Outputs = nil
	return cli.Print(cmd, savedJob{job, path, size}, func(w io.Writer) {
		fmt.Fprintf(w, "wrote %s (%s)\n", path, humanize.IBytes(uint64(size)))
		if job.State == client.Sealed {
			writeField(w, "result hash", job.ResultHash.String())
		}
	})
}
