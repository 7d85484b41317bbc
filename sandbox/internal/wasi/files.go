package wasi

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
)

// A kind is a file type, as WASI numbers them.
type kind uint8

const (
	characterDevice kind = 2
	directory       kind = 3
	regularFile     kind = 4
)

// The inodes of the two folders. The inputs follow, and then each new file.
const inInode, outInode = 1, 2

// maxPathBytes is what real file systems allow for a name.
const maxPathBytes = 255

// A node is a file or a folder. Only /in and a working folder have folders inside them.
type node struct {
	name     string
	kind     kind
	inode    uint64
	writable bool    // /out and its files; other nodes outlive the shard, and never change
	data     content // of a file in /out
	extent           // of a file in /in
	entries  []*node // of a folder, sorted by name
	holders  int     // of a writable file: its name and its descriptors
	// keptFiles counts those of a kept input's folder, which has no entries.
	keptFiles  uint64
	isTemplate bool

	// These are for a working folder. A node with no parent is still the one of /in that all shards share.
	parent              *node
	isBorrowed          bool // it is a copy that still has its input's bytes
	isFixed, isDetached bool
	// mayBeCurrent marks a folder whose status the kernel has asked for, which is all that chdir does.
	mayBeCurrent bool
}

// console is standard input, output and error.
var console = &node{kind: characterDevice}

func (n *node) size() uint64 { return n.data.size() + n.length }

func (n *node) find(name string) (index int, found bool) {
	return slices.BinarySearchFunc(n.entries, name, func(entry *node, name string) int {
		return strings.Compare(entry.name, name)
	})
}

func (n *node) hold() {
	if n.writable {
		n.holders++
	}
}

// release frees a file's bytes once it has neither a name nor a descriptor.
func (s *System) release(n *node) {
	if n.writable {
		if n.holders--; n.holders == 0 && !n.isBorrowed {
			s.resize(n, 0)
		}
	}
}

func (s *System) resize(file *node, size uint64) {
	old := file.data.size()
	if limit := s.contract.WritableBytes(); size > limit-(s.outBytes-old) {
		if s.root != nil {
			fail("passed the limit of %d bytes of scratch space", limit)
		}
		fail("passed the limit of %d MiB in /out", MaxOutBytes>>20)
	}
	s.outBytes += size - old
	if size < old {
		file.data.shrink(size)
		return
	}
	s.askForRoom()
	abandonIf(file.data.grow(size))
}

func (s *System) askForRoom() {
	if held := s.outBytes + s.filledBytes; held > s.roomBytes && s.Room != nil {
		s.roomBytes = (held + RoomStepBytes - 1) / RoomStepBytes * RoomStepBytes
		abandonIf(s.Room(min(s.roomBytes, s.contract.WritableBytes())))
	}
}

// nodeFor returns an unused node for a new file of /out.
func (s *System) nodeFor(name string) *node {
	i := s.contract.OutputIndex(name)
	if i < 0 || s.outputs[i].inode != 0 {
		return new(node)
	}
	s.outputs[i].data.headBytes = contract.ValueBytes * s.contract.Outputs[i].Width()
	return &s.outputs[i]
}

func (s *System) create(name string) *node {
	file := s.nodeFor(name)
	s.inodes++
	file.kind, file.inode, file.writable = regularFile, s.inodes, true
	s.link(file, name)
	return file
}

func (s *System) link(file *node, name string) {
	if len(s.out.entries) == MaxOutFiles {
		fail("passed the limit of %d files in /out", MaxOutFiles)
	}
	file.name = name
	index, _ := s.out.find(name)
	s.out.entries = slices.Insert(s.out.entries, index, file)
	file.hold()
}

func (s *System) unlink(file *node) {
	index, _ := s.out.find(file.name)
	s.out.entries = slices.Delete(s.out.entries, index, index+1)
	s.release(file)
}

// resolve looks a path up in a folder. For a name that is well formed but
// absent, it returns the name and no node.
func (s *System) resolve(folder *node, pointer, size uint32) (found *node, name string, errno Errno) {
	path := s.at(pointer, size)
	if len(path) > maxPathBytes {
		return nil, "", errTooLong
	}
	for {
		first, rest, nested := bytes.Cut(path, []byte("/"))
		if !nested {
			break
		}
		if path = rest; string(first) != "." {
			index, ok := folder.find(string(first))
			if !ok || folder.entries[index].kind != directory {
				return nil, "", errNoEntry
			}
			folder = folder.entries[index]
		}
	}
	switch name = string(path); {
	case name == "" || name == ".":
		return folder, name, success
	case name == ".." || strings.Contains(name, "\x00"):
		return nil, "", errNoEntry
	}
	if index, ok := folder.find(name); ok {
		found = s.asSeen(folder.entries[index])
	} else if folder.keptFiles > 0 {
		found = s.keptFile(folder, name)
	}
	return found, name, success
}

// existing is resolve for a path that must be there.
func (s *System) existing(folder *node, pointer, size uint32) (*node, Errno) {
	found, _, errno := s.resolve(folder, pointer, size)
	if errno == success && found == nil {
		errno = errNoEntry
	}
	return found, errno
}

// The flags of path_open.
const openCreate, openFolder, openExclusive, openTruncate = 1, 2, 4, 8

func (s *System) pathOpen(folder *descriptor, a *Args) Errno {
	flags, rights := a.u32(4), a[5]
	n, name, errno := s.resolve(folder.node, a.u32(2), a.u32(3))
	isFolder := n != nil && n.kind == directory
	changes := rights&rightWrite != 0 || flags&openTruncate != 0
	switch {
	case errno != success:
		return errno
	case n == nil && (flags&openCreate == 0 || flags&openFolder != 0):
		return errNoEntry
	case n != nil && flags&openCreate != 0 && flags&openExclusive != 0:
		return errExists
	case isFolder && changes && flags&openFolder == 0:
		return errIsDir
	case isFolder:
		return s.put32(a.u32(8), s.open(descriptor{node: n}))
	case flags&openFolder != 0:
		return errNotDir
	case !folder.node.writable && (n == nil || changes):
		return errReadOnly
	case n == nil:
		n = s.create(name)
	case flags&openTruncate != 0:
		s.resize(n, 0)
	}
	return s.openFile(n, a)
}

// openFile ends a path_open.
func (s *System) openFile(n *node, a *Args) Errno {
	d := descriptor{node: n, readable: a[5]&rightRead != 0, writable: a[5]&rightWrite != 0, appends: a[7]&flagAppend != 0}
	return s.put32(a.u32(8), s.open(d))
}

func (s *System) pathFilestatGet(folder *descriptor, a *Args) Errno {
	n, errno := s.existing(folder.node, a.u32(2), a.u32(3))
	if errno != success {
		return errno
	}
	return s.putFilestat(a.u32(4), n)
}

// removable is existing for a file that is about to lose its name.
func (s *System) removable(folder *node, pointer, size uint32) (*node, Errno) {
	n, errno := s.existing(folder, pointer, size)
	switch {
	case errno != success:
		return nil, errno
	case n.kind == directory:
		return nil, errIsDir
	case !n.writable:
		return nil, errReadOnly
	}
	return n, success
}

func (s *System) pathUnlinkFile(folder *descriptor, a *Args) Errno {
	file, errno := s.removable(folder.node, a.u32(1), a.u32(2))
	if errno == success {
		s.unlink(file)
	}
	return errno
}

func (s *System) pathRename(folder *descriptor, a *Args) Errno {
	file, errno := s.removable(folder.node, a.u32(1), a.u32(2))
	if errno != success {
		return errno
	}
	if to := s.descriptor(a.u32(3)); to == nil || to.node != s.out {
		return errReadOnly
	}
	replaced, name, errno := s.resolve(s.out, a.u32(4), a.u32(5))
	switch {
	case errno != success || replaced == file:
		return errno
	case replaced == s.out:
		return errIsDir
	case replaced != nil:
		s.unlink(replaced)
	}
	file.hold()
	s.unlink(file)
	s.link(file, name)
	s.release(file)
	return success
}

// fdReaddir lists files from the cookie'th on, and may cut the last one short.
func (s *System) fdReaddir(folder *descriptor, a *Args) Errno {
	buffer := s.at(a.u32(1), a.u32(2))
	var listing []byte
	for i := a[3]; len(listing) < len(buffer); i++ {
		entry := folder.node.entry(i)
		if entry == nil {
			break
		}
		listing = entry.appendRecord(listing, i+1)
	}
	return s.put32(a.u32(4), uint32(copy(buffer, listing)))
}

func (n *node) appendRecord(listing []byte, nextCookie uint64) []byte {
	listing = le.AppendUint64(le.AppendUint64(listing, nextCookie), n.inode)
	listing = le.AppendUint32(le.AppendUint32(listing, uint32(len(n.name))), uint32(n.kind))
	return append(listing, n.name...)
}
