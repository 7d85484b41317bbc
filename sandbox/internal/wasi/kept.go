package wasi

import (
	"strconv"

	"github.com/tidepool-compute/tidepool/inputs"
)

// The folder of a kept input may have a billion files, so their nodes are made only as a shard asks for them.

// An OpenFunc returns where one of a kept input's files lies in that input.
type OpenFunc func(input int, file uint64) (inputs.Chunk, error)

// keptFile returns the file with a name, or nil.
func (s *System) keptFile(folder *node, name string) *node {
	file, err := strconv.ParseUint(name, 10, 64)
	if err != nil || file >= folder.keptFiles || strconv.FormatUint(file, 10) != name {
		return nil
	}
	chunk, err := s.OpenKept(folder.input, file)
	abandonIf(err)
	found := folder.keptEntry(file)
	found.extent = extent{folder.input, chunk.Offset, chunk.Size}
	return found
}

func (n *node) keptEntry(file uint64) *node {
	return &node{name: strconv.FormatUint(file, 10), kind: regularFile, inode: n.inode + 1 + file}
}

// entry returns what a listing needs of a folder's i'th entry, or nil after the last.
func (n *node) entry(i uint64) *node {
	switch {
	case i < n.keptFiles:
		return n.keptEntry(inByteOrder(i, n.keptFiles))
	case i < uint64(len(n.entries)):
		return n.entries[i]
	}
	return nil
}

// inByteOrder returns the i'th of the numbers below count, when they are sorted as decimal text.
func inByteOrder(i, count uint64) uint64 {
	if i == 0 {
		return 0
	}
	prefix := uint64(1)
	for i--; i > 0; {
		withPrefix := uint64(0)
		for low, high := prefix, prefix+1; low < count; low, high = 10*low, 10*high {
			withPrefix += min(high, count) - low
		}
		if withPrefix <= i {
			prefix, i = prefix+1, i-withPrefix
		} else {
			prefix, i = 10*prefix, i-1
		}
	}
	return prefix
}
