package heap

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestAllowanceFollowsTheHeap(t *testing.T) {
	const bytes, percent = 16 << 20, 50
	t.Setenv("GOGC", "")
	Allow(Allowance{LeastBytes: bytes, LeastPercent: percent})
	awaitPercent(t, func(got uint64) bool { return got == 100*bytes/smallestHeap })
	large := make([]byte, 4*bytes)
	awaitPercent(t, func(got uint64) bool { return got == percent })
	runtime.KeepAlive(large)
	awaitPercent(t, func(got uint64) bool { return got > percent })
}

func TestAMiddlingHeapMayGrowMost(t *testing.T) {
	a := Allowance{LeastBytes: 256 << 20, MostBytes: 1 << 30, LeastPercent: 40}
	for liveMiB, want := range map[uint64]int{32: 800, 64: 400, 256: 400, 512: 200, 1024: 100, 4096: 40} {
		if got := a.percentOf(liveMiB<<20, liveMiB<<20); got != want {
			t.Errorf("%d MiB may grow by %d%%, not %d%%", liveMiB, got, want)
		}
	}
	if got := a.percentOf(512<<20, 32<<20); got != 50 {
		t.Errorf("a heap with few pointers may grow by %d%%", got)
	}
}

func awaitPercent(t *testing.T, wanted func(uint64) bool) {
	t.Helper()
	sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); runtime.GC() {
		if metrics.Read(sample); wanted(sample[0].Value.Uint64()) {
			return
		}
	}
	t.Fatalf("the percentage stays at %d", sample[0].Value.Uint64())
}
