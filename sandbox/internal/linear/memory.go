// Package linear provides the linear memory of one running kernel, for either engine.
//
// Mapping memory for each shard, or even changing its protection, makes all
// threads queue for one lock in the operating system. So a [Memory] keeps its
// addresses for life, and is wiped between shards with as few calls as can be.
package linear

import (
	"fmt"
	"runtime"
)

const (
	// keepBytes is how much of a memory may be wiped in place, and so stay
	// resident. The rest goes back to the operating system.
	keepBytes = 8 << 20
	// maxFencedBytes bounds the page tables that fences keep alive. A kernel
	// that uses more runs too long for the lock to matter.
	maxFencedBytes = 64 << 20
	// guardBytes lie before each memory, and always fault. They are as far as an
	// engine can miss by extending an address's sign, which both have done.
	guardBytes = 2 << 30
)

// Memory is a range of addresses. Its first bytes can be read and written, and
// touching any other faults: wasmtime checks bounds that way.
type Memory struct {
	guarded  []byte // the guard, then reserved
	reserved []byte
	size     int // accessible
	allowed  int // by the protection; from size to here, fences make the faults
	habit    habit
}

// Reserve sets aside addresses, but no memory yet.
func Reserve(bytes uint64) (*Memory, error) {
	guarded, err := reserve(int(guardBytes + bytes))
	if err != nil {
		return nil, fmt.Errorf("reserving %d MiB of addresses: %w", (guardBytes+bytes)>>20, err)
	}
	return &Memory{guarded: guarded, reserved: guarded[guardBytes:]}, nil
}

// MostMemories returns how many of a size this process can reserve, and at least one. Clusters often set ulimit -v.
func MostMemories(bytes uint64) int {
	const forGo, forEachThread = 2 << 30, 128 << 20 // the C library gives each thread a heap
	left := addressLimit() - min(addressLimit(), forGo+forEachThread*uint64(runtime.GOMAXPROCS(0)))
	return int(max(1, left/(guardBytes+bytes)))
}

// Bytes returns the accessible part. It starts at the same address for life.
func (m *Memory) Bytes() []byte { return m.reserved[:m.size] }

// Tail makes the last bytes of the range accessible, and returns them.
// The caller sees to it that the memory never grows so far.
func (m *Memory) Tail(size int) ([]byte, error) {
	tail := m.reserved[len(m.reserved)-size:]
	return tail, allow(tail)
}

// Hide makes a tail fault, until [Show]. It may lose its contents.
func Hide(tail []byte) error { return discard(tail) }

// Show undoes [Hide].
func Show(tail []byte) error { return allow(tail) }

// Grow makes the first size bytes accessible. New bytes are zero.
func (m *Memory) Grow(size int) error {
	if size > len(m.reserved) {
		return fmt.Errorf("%d bytes of memory do not fit the %d reserved", size, len(m.reserved))
	}
	if size > m.allowed {
		if err := allow(m.reserved[m.allowed:size]); err != nil {
			return fmt.Errorf("growing a memory to %d MiB: %w", size>>20, err)
		}
	}
	if fenced := min(size, m.allowed); fenced > m.size {
		if err := unfence(m.reserved[m.size:fenced]); err != nil {
			return fmt.Errorf("growing a memory to %d MiB: %w", size>>20, err)
		}
		m.habit.prepare(m.reserved[:fenced], m.size)
	}
	m.size, m.allowed = max(m.size, size), max(m.allowed, size)
	return nil
}

// Reset makes the memory all zeros, and exactly size bytes long. For a kernel
// that is small and never grows, it makes no system call. After an error here
// or in Grow, the memory can only be released.
func (m *Memory) Reset(size int) error {
	kept := min(m.size, size, keepBytes)
	clear(m.reserved[:kept])
	if err := m.shrink(kept); err != nil {
		return fmt.Errorf("giving memory back: %w", err)
	}
	return m.Grow(size)
}

// shrink frees the pages from size on, so that they are zero when they come back.
func (m *Memory) shrink(size int) error {
	if size == m.size {
		return nil
	}
	end := m.size
	m.size = size
	if canFence() && end <= maxFencedBytes {
		m.habit.observe(m.reserved[:end], size)
		return fence(m.reserved[size:end])
	}
	end, m.allowed = m.allowed, size
	return discard(m.reserved[size:end])
}

// Release gives the addresses back.
func (m *Memory) Release() {
	_ = release(m.guarded) // fails only for a range that was never reserved
	*m = Memory{}
}

// Allocate returns zeros from outside Go's heap, which [Free] gives back at once.
func Allocate(size int) ([]byte, error) {
	b, err := reserve(size)
	if err != nil {
		return nil, err
	}
	if err := allow(b); err != nil {
		Free(b)
		return nil, err
	}
	return b, nil
}

// Free takes what [Allocate] returned.
func Free(b []byte) { _ = release(b) }
