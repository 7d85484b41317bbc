package wasi

import "encoding/binary"

// OutOfBounds is the failure of a kernel that names memory it does not have.
const OutOfBounds = "trapped: out-of-bounds memory access"

// at returns part of the kernel's memory.
func (s *System) at(pointer, size uint32) []byte {
	end := uint64(pointer) + uint64(size)
	if end > uint64(len(s.memory)) {
		fail(OutOfBounds)
	}
	return s.memory[pointer:end:end]
}

var le = binary.LittleEndian

func (s *System) put32(pointer, value uint32) Errno {
	le.PutUint32(s.at(pointer, 4), value)
	return success
}

// put64 stores consecutive values. Every record of WASI can be written this way.
func (s *System) put64(pointer uint32, values ...uint64) Errno {
	record := s.at(pointer, uint32(8*len(values)))
	for i, value := range values {
		le.PutUint64(record[8*i:], value)
	}
	return success
}
