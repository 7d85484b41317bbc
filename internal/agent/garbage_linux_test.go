package agent

import (
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
)

func heapHeld() (bytes uint64) {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.HeapSys - stats.HeapReleased
}

func heldByChildren() (bytes uint64) {
	children, _ := (&process.Process{Pid: int32(os.Getpid())}).Children()
	for _, child := range children {
		if memory, err := child.MemoryInfo(); err == nil {
			bytes += memory.RSS
		}
	}
	return bytes
}

// The collector is off, as it might as well be in an agent that gets no spare processor time.
func TestTheCopiesOfALargeOutputDoNotOutlastTheirShard(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector takes memory of its own")
	}
	const outputBytes = 64 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	small, source := jobWithInput(1)
	k := openKernels(t, t.TempDir(), 1<<30)
	wantRightResult(t, k, small, source)
	debug.FreeOSMemory()
	own, ofACell := heapHeld(), heldByChildren()

	if _, err := runOn(t, k, kernels.Job{Shards: 4, Sums: outputBytes / 8}, source); err != nil {
		t.Fatal(err)
	}
	// An idle cell is closed after programLinger, and Go collects by itself after two minutes.
	for began := time.Now(); heldByChildren() > 2*ofACell+outputBytes/2; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > programLinger-5*time.Second {
			t.Fatalf("two cells hold %d MiB, and one held %d", heldByChildren()>>20, ofACell>>20)
		}
	}
	if _, err := runOn(t, k, small, source); err != nil || heapHeld() > own+outputBytes/2 {
		t.Errorf("after the next shard (%v) the heap holds %d MiB, and it held %d", err, heapHeld()>>20, own>>20)
	}
}
