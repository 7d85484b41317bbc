package linear

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"testing"
)

func faults(m *Memory, at int) (faulted bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { faulted = recover() != nil }()
	m.guarded[guardBytes+at] = 1
	return false
}

func TestNoMemoryLiesJustBeforeAnother(t *testing.T) {
	const size = 1 << 16
	for range 4 {
		m, err := Reserve(size)
		if err == nil {
			err = m.Grow(size)
		}
		if err != nil {
			t.Fatal(err)
		}
		defer m.Release()
		for _, at := range []int{-1, -size, -1 << 31} {
			if !faults(m, at) {
				t.Errorf("the byte at %d can be written", at)
			}
		}
	}
}

func TestOnlyZerosAndNothingBeyondTheSize(t *testing.T) {
	const page = 1 << 16
	sizes := []int{0, page, 3 * page, keepBytes, keepBytes + page, maxFencedBytes + page}
	detected := canFence
	defer func() { canFence = detected }()
	for _, fences := range []bool{false, detected()} {
		t.Run(fmt.Sprint("fences ", fences), func(t *testing.T) {
			canFence = func() bool { return fences }
			m, err := Reserve(2 * maxFencedBytes)
			if err != nil {
				t.Fatal(err)
			}
			defer m.Release()
			random := rand.New(rand.NewPCG(1, 2))
			for step := range 200 {
				size, dirty := sizes[random.IntN(len(sizes))], 0
				if random.IntN(2) == 0 {
					err = m.Reset(size)
				} else {
					dirty = len(m.Bytes())
					size, err = max(size, dirty), m.Grow(size)
				}
				if err != nil || len(m.Bytes()) != size || !faults(m, size) || !faults(m, size+keepBytes) {
					t.Fatalf("step %d: %d bytes are accessible, or more, and not %d (%v)", step, len(m.Bytes()), size, err)
				}
				for at := dirty + page - 1; at < size; at += page {
					if m.Bytes()[at]++; m.Bytes()[at] != 1 {
						t.Fatalf("step %d: byte %d was not zero", step, at)
					}
				}
			}
		})
	}
}
