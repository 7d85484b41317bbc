package compute

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/tidepool-compute/tidepool/contract"
)

// A KeepFunc is given a shard's file for an output with [contract.Files]. It copies what it keeps.
// Calls come from many goroutines, in no order.
type KeepFunc func(output string, shard uint64, file []byte) error

// KeepIn returns a function that writes each file as dir/OUTPUT/SHARD. A file appears whole or not
// at all. It is not synced, which would cost more than most shards: its readers check its hash.
func KeepIn(dir string) KeepFunc {
	return func(output string, shard uint64, file []byte) error {
		folder, name := filepath.Join(dir, output), strconv.FormatUint(shard, 10)
		if err := os.MkdirAll(folder, 0o755); err != nil {
			return err
		}
		draft := filepath.Join(folder, "."+name+"."+strconv.Itoa(os.Getpid()))
		for {
			if err := os.WriteFile(draft, file, 0o644); err != nil {
				_ = os.Remove(draft)
				return err
			}
			// The draft is gone if another part of a replay has just prepared the same folder.
			if err := os.Rename(draft, filepath.Join(folder, name)); !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
	}
}

// DropFrom returns a function for [Runner.Drop], so that no earlier job's file in dir passes for a failed shard's.
func DropFrom(dir string) func(output string, shard uint64) error {
	return func(output string, shard uint64) error {
		if err := os.Remove(filepath.Join(dir, output, strconv.FormatUint(shard, 10))); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		return nil
	}
}

var draftName = regexp.MustCompile(`^\.\d+\.\d+$`)

// ShardOfFile returns the shard whose file [KeepIn] gives a name, if there is one.
func ShardOfFile(name string) (shard uint64, ok bool) {
	shard, err := strconv.ParseUint(name, 10, 64)
	return shard, err == nil && strconv.FormatUint(shard, 10) == name
}

// PrepareFolder sees to it that nothing else passes for an output's files, once [KeepIn] has written them.
// It removes the drafts that a killed command left. It refuses a folder with a longer job's files, which may be their only copy.
func PrepareFolder(dir, output string, shards uint64) error {
	folder := filepath.Join(dir, output)
	entries, err := os.ReadDir(folder)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if shard, ok := ShardOfFile(entry.Name()); ok && shard >= shards {
			return fmt.Errorf("%q has another job's files, such as %d, where this job's end at %d: remove that folder, or choose another", folder, shard, shards-1)
		}
		if draftName.MatchString(entry.Name()) {
			_ = os.Remove(filepath.Join(folder, entry.Name())) // its writer may still be at work, and then renames it
		}
	}
	return err
}

// eachKept visits the outputs whose files the runner keeps.
func (r *Runner) eachKept(visit func(place int, name string) error) error {
	for place, output := range r.Contract.Outputs {
		if r.Keep == nil || output.Reduce != contract.Files {
			continue
		}
		if err := visit(place, output.Name); err != nil {
			return err
		}
	}
	return nil
}

func (r *Runner) drop(output string, shard uint64) error {
	if r.Drop == nil {
		return nil
	}
	return r.Drop(output, shard)
}
