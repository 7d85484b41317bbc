//go:build knownbugs && linux

package volunteer

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// No contract says how many rows a concat output has, so its copies are booked only once one shard has ended.
func TestKnownBug_first_rows_pass_the_memory_cap(t *testing.T) {
	const job = `kernel = %q
args = ["wide", "4000000"]
seed = 1
shards = 8
assurance = "screening"
inputs.salt = "job.toml"
limits.memory = "16MiB"
outputs.x = { type = "f64", length = 1, reduce = "concat" }
`
	path := filepath.Join(t.TempDir(), "job.toml")
	if err := os.WriteFile(path, fmt.Appendf(nil, job, must(filepath.Abs("../../../docs/vectors/kernel/kernel.wasm"))), 0o600); err != nil {
		t.Fatal(err)
	}
	runWithinCap(t, path, 8)
}
