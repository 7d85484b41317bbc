package volunteer

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// residentBytes counts a process and its descendants.
func residentBytes(p *process.Process) (bytes uint64) {
	memory, _ := p.MemoryInfo() // it may have ended
	children, _ := p.Children()
	for _, child := range children {
		bytes += residentBytes(child)
	}
	return bytes + cmp.Or(memory, new(process.MemoryInfoStat)).RSS
}

func TestLargeOutputsKeepToTheMemoryCap(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("the race detector takes memory of its own")
	}
	const shards, outputBytes = 16, 32 << 20
	path := must(kernels.Job{Shards: shards, Sums: outputBytes / 8, Assurance: "screening"}.Write(t.TempDir()))
	if err := os.WriteFile(path, append(must(os.ReadFile(path)), "\n[limits]\nmemory = '16MiB'\n"...), 0o600); err != nil {
		t.Fatal(err)
	}
	runWithinCap(t, path, shards)
}

// No contract says how many rows a concat output has, so its first shards must ask before they copy them.
func TestTheFirstRowsOfAJobKeepToTheMemoryCap(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("the race detector takes memory of its own")
	}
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

// runWithinCap has an agent with eight cores and a cap of 512 MiB run a job.
func runWithinCap(t *testing.T, path string, shards uint64) {
	const capBytes, sandboxBytes = 512 << 20, 64 << 20
	v, home := newVillage(t, 0), Home(t.TempDir())
	must(0, home.saveSettings(Settings{LowPriority: false})) // at the lowest priority it would wait for all other tests to end
	agent := v.start(home, nil, "join", v.invite("ann").Word, "--foreground", "--busy-percent", "0", "--mains-only=false", "--cores", "8", "--memory", "512MiB")
	awaitStatus(t, home, Waiting, "")
	family := must(process.NewProcess(int32(agent.Process.Pid)))
	idle := residentBytes(family)
	must(v.analyst.Submit(t.Context(), must(jobfile.Load(path)), client.SubmitOptions{}))
	for began := time.Now(); must(home.Status()).Shards < shards; time.Sleep(20 * time.Millisecond) {
		if held := residentBytes(family); held > idle+capBytes+sandboxBytes || time.Since(began) > patience {
			t.Fatalf("it holds %d MiB, and is %+v", held>>20, must(home.Status()))
		}
	}
}
