package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/cli"
	"github.com/tidepool-compute/tidepool/internal/syspath"
)

// saveKeptFiles writes each as folder/NAME/INDEX. It fetches none that is there already, so it goes on after an interruption.
func saveKeptFiles(cmd *cobra.Command, job client.Job, folder string) error {
	if job.State != client.Sealed && job.State != client.Screened {
		return cmp.Or(job.Err(), fmt.Errorf("job %s has no result yet: `tidepool wait %[1]s` waits for it", job.ID))
	}
	var names []string
	var size uint64
	for _, name := range slices.Sorted(maps.Keys(job.Outputs)) {
		if digest, isKept := job.Outputs[name].Digest(); isKept && filepath.IsLocal(name) {
			names, size = append(names, name), size+digest.Size
		}
	}
	if names == nil {
		return fmt.Errorf(`job %s has no such files: only an output with reduce = "files" keeps them`, job.ID)
	}
	if err := fetchKeptFiles(cmd, job, names, folder); err != nil {
		return err
	}
	if job.State == client.Screened {
		cmd.PrintErrln("warning: these files are screened, not sealed")
	}
	job.Outputs = nil
	return cli.Print(cmd, savedJob{job, folder, int64(size)}, func(w io.Writer) {
		fmt.Fprintf(w, "wrote %s files into %s (%s), each checked against its hash\n", count((job.Shards-uint64(len(job.FailedShards)))*uint64(len(names))), folder, humanize.IBytes(size))
		if job.State == client.Sealed {
			writeField(w, "result hash", job.ResultHash.String())
		}
	})
}

func fetchKeptFiles(cmd *cobra.Command, job client.Job, names []string, folder string) error {
	folder = syspath.Clean(folder)
	for _, name := range names {
		if err := compute.PrepareFolder(folder, name, job.Shards); err != nil {
			return err
		}
		for _, shard := range job.FailedShards {
			if err := compute.DropFrom(folder)(name, shard); err != nil {
				return err
			}
		}
	}
	pool, err := connect()
	if err != nil {
		return err
	}
	defer pool.Close()
	bar, keep := cli.NewProgress(cmd.ErrOrStderr(), "files"), compute.KeepIn(folder)
	defer bar.Close()
	var done atomic.Uint64
	advance := func() { bar.Set(done.Add(1), job.Shards*uint64(len(names)), "") }
	for _, name := range names {
		files, err := pool.KeptFiles(cmd.Context(), job, name)
		if err != nil {
			return err
		}
		lacks := func(shard uint64) bool {
			_, hasFailed := slices.BinarySearch(job.FailedShards, shard)
			has := hasFailed || hasDigest(filepath.Join(folder, name, strconv.FormatUint(shard, 10)), files.Digests[shard])
			if has {
				advance()
			}
			return !has
		}
		err = files.Each(cmd.Context(), lacks, func(shard uint64, file []byte) error {
			defer advance()
			return keep(name, shard, file)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func hasDigest(path string, want contract.Digest) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || uint64(info.Size()) != want.Size {
		return false
	}
	file, err := os.ReadFile(path)
	return err == nil && contract.DigestOf(file) == want
}
