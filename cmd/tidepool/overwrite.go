package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// A command never writes over a file that its job reads, whatever names the two go by.

// checkNotRead refuses to write to a path that is one of the job's own files. A nil job has none.
func checkNotRead(job *jobfile.Job, path string) error {
	written, err := os.Stat(path)
	if job == nil || err != nil {
		return nil // there is nothing to lose, and the writer reports a bad path
	}
	for read := range job.Paths {
		if isFile(read, written) {
			return errWouldReplace(path, read)
		}
	}
	return nil
}

// checkNoneRead is checkNotRead for all the files that the job would keep in dir.
func checkNoneRead(job *jobfile.Job, dir string) error {
	for _, output := range job.Contract.Outputs {
		folder, err := os.Stat(filepath.Join(dir, output.Name))
		if err != nil || output.Reduce != contract.Files {
			continue
		}
		isReplaced := func(path string) bool {
			shard, isKept := compute.ShardOfFile(filepath.Base(path))
			return isKept && shard < job.Contract.Shards && isFile(filepath.Dir(path), folder)
		}
		for read := range job.Paths {
			if target, _ := filepath.EvalSymlinks(read); isReplaced(read) || isReplaced(target) {
				return errWouldReplace(dir, read)
			}
		}
	}
	return nil
}

func isFile(path string, file os.FileInfo) bool {
	info, err := os.Stat(path)
	return err == nil && os.SameFile(info, file)
}

func errWouldReplace(written, read string) error {
	return fmt.Errorf("writing to %q would replace %q, which the job reads: choose another place", written, read)
}
