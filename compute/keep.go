package compute

import (
	"os"
	"path/filepath"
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
		if err := os.WriteFile(draft, file, 0o644); err != nil {
			_ = os.Remove(draft)
			return err
		}
		return os.Rename(draft, filepath.Join(folder, name))
	}
}

func (r *Runner) keep(shard uint64, files [][]byte) error {
	for i, output := range r.Contract.Outputs {
		if output.Reduce != contract.Files {
			continue
		}
		if err := r.Keep(output.Name, shard, files[i]); err != nil {
			return err
		}
	}
	return nil
}
