// Package linear provides the linear memory of one running kernel, for either engine.
//
// Mapping and unmapping memory for each shard would serialise all threads on the
// operating system's lock. So a [Memory] keeps its address range for life, and
// is wiped between shards.
package linear

import "fmt"

// keepBytes is how much of a memory is wiped in place and so stays resident.
// The rest goes back to the operating system, which bounds an idle memory.
const keepBytes = 8 << 20

// Memory is a range of addresses. Its first Size bytes can be read and
// written, and touching any other faults: wasmtime checks bounds that way.
type Memory struct {
	reserved []byte
	size     int
}

// Reserve sets aside addresses, but no memory yet.
func Reserve(bytes uint64) (*Memory, error) {
	reserved, err := reserve(int(bytes))
	if err != nil {
		return nil, fmt.Errorf("reserving %d MiB of addresses: %w", bytes>>20, err)
	}
	return &Memory{reserved: reserved}, nil
}

// Bytes returns the accessible part. It starts at the same address for life.
func (m *Memory) Bytes() []byte { return m.reserved[:m.size] }

// Grow makes the first size bytes accessible. New bytes are zero.
func (m *Memory) Grow(size int) error {
	if size <= m.size {
		return nil
	}
	if size > len(m.reserved) {
		return fmt.Errorf("%d bytes of memory do not fit the %d reserved", size, len(m.reserved))
	}
	if err := allow(m.reserved[m.size:size]); err != nil {
		return fmt.Errorf("growing a memory to %d MiB: %w", size>>20, err)
	}
	m.size = size
	return nil
}

// Reset makes the memory all zeros, and exactly size bytes long. For a kernel
// that stays small and never grows, it makes no system call. After an error the
// memory can only be released.
func (m *Memory) Reset(size int) error {
	kept := min(m.size, keepBytes)
	clear(m.reserved[:kept])
	if m.size > kept {
		if err := discard(m.reserved[kept:m.size]); err != nil {
			return fmt.Errorf("giving memory back: %w", err)
		}
		m.size = kept
	}
	if m.size > size {
		if err := forbid(m.reserved[size:m.size]); err != nil {
			return fmt.Errorf("shrinking a memory: %w", err)
		}
		m.size = size
	}
	return m.Grow(size)
}

// Release gives the addresses back.
func (m *Memory) Release() {
	_ = release(m.reserved) // fails only for a range that was never reserved
	*m = Memory{}
}
