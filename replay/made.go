package replay

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/tidepool-compute/tidepool/compute"
	"github.com/tidepool-compute/tidepool/contract"
)

// Made holds the files that this process has made by replaying some jobs, so that replaying their readers does not run those shards
// again. It keeps them in a temporary folder, up to spillBytes. What it lacks, or finds damaged, is made again.
type Made struct {
	folder string
	bytes  atomic.Uint64
}

// NewMade returns an empty one, which the caller closes.
func NewMade() (*Made, error) {
	folder, err := os.MkdirTemp("", "tidepool-replay-")
	return &Made{folder: folder}, err
}

// Close deletes the files.
func (m *Made) Close() error { return os.RemoveAll(m.folder) }

func (m *Made) path(job contract.Hash, output int, shard uint64) string {
	return filepath.Join(m.folder, fmt.Sprint(job, "-", output, "-", shard))
}

// Keep returns what a runner of a contract gives its files to.
func (m *Made) Keep(c *contract.Contract) compute.KeepFunc {
	job := c.Hash()
	return func(output string, shard uint64, file []byte) error {
		if m.bytes.Add(uint64(len(file))+leastFileBytes) <= spillBytes {
			writeSpilled(m.path(job, c.OutputIndex(output), shard), packSpilled([][]byte{file}))
		}
		return nil
	}
}

// files is like [compute.ShardFiles], but returns nil unless it has all.
func (m *Made) files(c *contract.Contract, shard uint64) [][]byte {
	if m == nil {
		return nil
	}
	files, job := make([][]byte, len(c.Outputs)), c.Hash()
	for i, output := range c.Outputs {
		if output.Reduce != contract.Files {
			continue
		}
		kept := unspill(m.path(job, i, shard), 1)
		if kept == nil {
			return nil
		}
		files[i] = kept[0]
	}
	return files
}
