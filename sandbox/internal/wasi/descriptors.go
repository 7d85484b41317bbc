package wasi

import (
	"math"

	"github.com/tidepool-compute/tidepool/contract"
)

// A descriptor is an open file, folder or standard stream. A closed one has no node.
type descriptor struct {
	node               *node
	readable, writable bool
	appends, isStdout  bool
	preopened          string // its name, if it is
	position           uint64
	lastListed         string // of a folder, whose position is then the cookie after that
}

// Flags and rights, as WASI numbers them.
const (
	flagAppend = 1 << 0

	rightRead  = 1 << 1
	rightSeek  = 1 << 2
	rightTell  = 1 << 5
	rightWrite = 1 << 6
	// fileOnlyRights also has those to allocate, and to set a size.
	fileOnlyRights = rightSeek | rightTell | rightWrite | 1<<8 | 1<<22
	allRights      = 1<<30 - 1
)

func (s *System) descriptor(fd uint32) *descriptor {
	if fd >= uint32(len(s.descriptors)) || s.descriptors[fd].node == nil {
		return nil
	}
	return &s.descriptors[fd]
}

// open gives d the lowest free number.
func (s *System) open(d descriptor) uint32 {
	fd := uint32(0)
	for s.descriptor(fd) != nil {
		fd++
	}
	if fd == MaxDescriptors {
		fail("passed the limit of %d open files", MaxDescriptors)
	}
	if int(fd) == len(s.descriptors) {
		s.descriptors = append(s.descriptors, descriptor{})
	}
	s.descriptors[fd] = d
	d.node.hold()
	return fd
}

func (s *System) fdClose(d *descriptor, _ *Args) Errno {
	s.release(d.node)
	*d = descriptor{}
	return success
}

func (s *System) fdFdstatGet(d *descriptor, a *Args) Errno {
	kindAndFlags, rights := uint64(d.node.kind), uint64(allRights)
	if d.appends {
		kindAndFlags |= flagAppend << 16
	}
	if d.node.kind != directory && !d.readable {
		rights &^= rightRead
	}
	if d.node.kind != directory && !d.writable {
		rights &^= rightWrite
	}
	if d.node.kind == directory && s.root != nil {
		rights &^= fileOnlyRights // so that it can be opened again with its own
	}
	if d.node == console {
		// This makes it a terminal to C, which then flushes each line, so that
		// a log is whole even after a trap.
		rights &^= rightSeek | rightTell
	}
	return s.put64(a.u32(1), kindAndFlags, rights, allRights)
}

func (s *System) fdFdstatSetFlags(d *descriptor, a *Args) Errno {
	d.appends = a[1]&flagAppend != 0
	return success
}

func (s *System) fdFilestatGet(d *descriptor, a *Args) Errno { return s.putFilestat(a.u32(1), d.node) }

func (s *System) putFilestat(pointer uint32, n *node) Errno {
	const device, links, timestamp = 0, 1, 0
	return s.put64(pointer, device, n.inode, uint64(n.kind), links, n.size(), timestamp, timestamp, timestamp)
}

func (s *System) fdPrestatGet(d *descriptor, a *Args) Errno {
	if d.preopened == "" {
		return errBadFD
	}
	return s.put64(a.u32(1), uint64(len(d.preopened))<<32)
}

func (s *System) fdPrestatDirName(d *descriptor, a *Args) Errno {
	if d.preopened == "" {
		return errBadFD
	}
	if a.u32(2) < uint32(len(d.preopened)) && s.root != nil {
		return errTooLong
	}
	copy(s.at(a.u32(1), a.u32(2)), d.preopened)
	return success
}

// transfer calls move on each buffer of a read or write in turn, and stores the
// number of bytes moved at result.
func (s *System) transfer(allowed bool, a *Args, result uint32, move func(buffer []byte) int) Errno {
	const vectorBytes = 8
	if !allowed {
		return errBadFD
	}
	if a.u32(2) > MaxVectors {
		return errInvalid
	}
	// Find all buffers first, since a read may overwrite their list.
	buffers, room := make([][]byte, 0, 4), uint64(0)
	for vectors := s.at(a.u32(1), a.u32(2)*vectorBytes); len(vectors) > 0; vectors = vectors[vectorBytes:] {
		buffer := s.at(le.Uint32(vectors), le.Uint32(vectors[4:]))
		buffers, room = append(buffers, buffer), room+uint64(len(buffer))
	}
	if room > math.MaxUint32 {
		return errInvalid
	}
	moved := 0
	for _, buffer := range buffers {
		if len(buffer) > 0 {
			moved += move(buffer)
		}
	}
	return s.put32(result, uint32(moved))
}

func (s *System) fdRead(d *descriptor, a *Args) Errno {
	if d.node.kind == directory {
		return errIsDir
	}
	return s.read(d, &d.position, a, a.u32(3))
}

func (s *System) fdPread(d *descriptor, a *Args) Errno {
	position := a[3]
	return s.read(d, &position, a, a.u32(4))
}

func (s *System) read(d *descriptor, position *uint64, a *Args, result uint32) Errno {
	return s.transfer(d.readable, a, result, func(buffer []byte) int {
		n := s.readAt(d.node, buffer, *position)
		*position += uint64(n)
		return n
	})
}

func (s *System) fdWrite(d *descriptor, a *Args) Errno {
	return s.transfer(d.writable, a, a.u32(3), func(buffer []byte) int {
		if d.node == console {
			s.appendLog(buffer)
		}
		if d.isStdout && s.printed != nil {
			s.write(s.printed, new(s.printed.size()), buffer)
		}
		if d.node.kind == characterDevice {
			return len(buffer)
		}
		if d.appends {
			d.position = d.node.size()
		}
		return s.write(d.node, &d.position, buffer)
	})
}

func (s *System) fdPwrite(d *descriptor, a *Args) Errno {
	position := a[3]
	return s.transfer(d.writable, a, a.u32(4), func(buffer []byte) int { return s.write(d.node, &position, buffer) })
}

func (s *System) write(file *node, position *uint64, buffer []byte) int {
	// The min keeps the sum from wrapping, and resize refuses it all the same.
	end := min(*position, contract.MaxScratchBytes) + uint64(len(buffer))
	s.resize(file, max(end, file.size()))
	file.data.writeAt(buffer, *position)
	*position = end
	return len(buffer)
}

func (s *System) fdSeek(d *descriptor, a *Args) Errno {
	origins := [...]uint64{0, d.position, d.node.size()}
	if a.u32(2) >= uint32(len(origins)) {
		return errInvalid
	}
	position := origins[a.u32(2)] + a[1]
	if position > math.MaxInt64 {
		return errInvalid
	}
	d.position = position
	return s.put64(a.u32(3), position)
}

func (s *System) fdTell(d *descriptor, a *Args) Errno { return s.put64(a.u32(1), d.position) }

func (s *System) fdFilestatSetSize(d *descriptor, a *Args) Errno {
	if !d.writable {
		return errBadFD
	}
	s.resize(d.node, a[1])
	return success
}
