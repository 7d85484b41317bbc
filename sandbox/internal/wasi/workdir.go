package wasi

import (
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
)

// With a working folder, all of a shard's folders hang from one root, in which it starts. The root
// has a copy of each input. A copy shares its input's bytes and entries until the shard needs its own.

const (
	// MaxNewNames bounds how many more names a working folder has than at the start.
	MaxNewNames = 1 << 14
	// copyInodes is added to an input's inode for its copy. It is above all others that a shard starts with.
	copyInodes = 1 << 41
	// rootAlias is where Go starts in version 3. It keeps only relative paths from the fault that [revisedPreopens] ends.
	rootAlias = "/.workdir"
)

// revisedPreopens name descriptors 3 to 6 from version 4 on. Go compares an absolute path with these as plain
// prefixes, and would take /inflow for a file of "/in". With these names it uses only "/". C's library drops a leading
// "/" or ".", and takes the last of equals, so it uses only the others. A descriptor thus tells which library is calling.
var revisedPreopens = [...]string{"in", "out", "/", "."}

func (s *System) startWorkdir() {
	folder := func(name string, writable bool) *node {
		s.inodes++
		return &node{name: name, kind: directory, inode: s.inodes, writable: writable}
	}
	root, dev, null, tmp, in := folder("", true), folder("dev", false), folder("null", false), folder("tmp", true), *s.in.root
	null.kind, null.parent, dev.entries = characterDevice, dev, []*node{null}
	in.entries = slices.Clone(in.entries)
	root.entries = []*node{dev, &in, s.out, tmp}
	for _, entry := range root.entries {
		entry.parent, entry.isFixed = root, entry != tmp
	}
	root.parent, root.entries = root, append(root.entries, in.entries...)
	slices.SortFunc(root.entries, func(a, b *node) int { return strings.Compare(a.name, b.name) })
	s.root, s.descriptors[3].node = root, &in
	s.descriptors = append(s.descriptors, descriptor{node: root, preopened: "/"}, descriptor{node: root, preopened: rootAlias})
	if s.contract.RevisedSandbox {
		root.mayBeCurrent = true
		for i, name := range revisedPreopens {
			s.descriptors[3+i].preopened = name
		}
	}
}

// child returns a folder's entry as this shard's own node, or nil.
func (s *System) child(folder *node, name string) *node {
	var entry *node
	switch index, found := folder.find(name); {
	case name == ".":
		return folder
	case name == "..":
		return folder.parent
	case found && folder.entries[index].parent != nil:
		return folder.entries[index]
	case found:
		entry = new(*s.asSeen(folder.entries[index]))
		folder.entries[index] = entry
	default:
		if entry = s.keptFile(folder, name); entry == nil {
			return nil
		}
	}
	entry.inode = s.inodeIn(folder, entry)
	entry.parent, entry.entries, entry.holders = folder, slices.Clone(entry.entries), 1
	entry.writable, entry.isBorrowed = folder.writable && entry.keptFiles == 0, entry.kind == regularFile
	return entry
}

// inodeIn returns the inode of a folder's entry. A kept file's follows its folder's already.
func (s *System) inodeIn(folder, entry *node) uint64 {
	if entry.parent == nil && folder.keptFiles == 0 && (folder == s.root || folder.inode >= copyInodes) {
		return entry.inode + copyInodes
	}
	return entry.inode
}

// takeBytes gives the copy of an input its own first bytes, which then count against the limit.
func (s *System) takeBytes(file *node, size uint64) {
	if !file.isBorrowed {
		return
	}
	original := *file
	file.isBorrowed, file.data, file.extent = false, content{}, extent{}
	s.resize(file, size)
	for at := uint64(0); at < size; {
		at += uint64(s.readAt(&original, file.data.from(at), at))
	}
}

func (s *System) attach(n, folder *node, name string) {
	if s.newNames++; s.newNames > MaxNewNames {
		fail("passed the limit of %d new files and folders", MaxNewNames)
	}
	index, _ := folder.find(name)
	n.name, n.parent, n.isDetached, folder.entries = strings.Clone(name), folder, false, slices.Insert(folder.entries, index, n)
	n.hold()
}

func (s *System) detach(n *node) {
	index, _ := n.parent.find(n.name)
	n.isDetached, n.parent.entries = true, slices.Delete(n.parent.entries, index, index+1)
	s.newNames--
	s.release(n)
}

// freeBlocks gives the memory of all files in and below a folder back.
func (n *node) freeBlocks() {
	for _, entry := range n.entries {
		if entry.writable {
			entry.data.keepInBlocks(0)
			entry.freeBlocks()
		}
	}
}

// listWorkdir is fdReaddir with "." and "..". It goes on after the last name that it gave, so a kernel may remove files as it lists them.
func (s *System) listWorkdir(d *descriptor, a *Args) Errno {
	const dots = 2
	buffer, folder, cookie := s.at(a.u32(1), a.u32(2)), d.node, a[3]
	next := max(cookie, dots) - dots
	if cookie > dots && cookie == d.position && folder.keptFiles == 0 {
		index, found := folder.find(d.lastListed)
		if next = uint64(index); found {
			next++
		}
	}
	var listing []byte
	for ; len(listing) < len(buffer); cookie++ {
		var entry node
		if cookie < dots {
			entry = node{name: ".."[:cookie+1], kind: directory}
			entry.inode = s.child(folder, entry.name).inode
		} else if found := folder.entry(next); found != nil {
			entry, next = node{name: found.name, kind: found.kind, inode: s.inodeIn(folder, found)}, next+1
		} else {
			break
		}
		if listing = entry.appendRecord(listing, cookie+1); len(listing) <= len(buffer) {
			d.position, d.lastListed = cookie+1, entry.name
		}
	}
	return s.put32(a.u32(4), uint32(copy(buffer, listing)))
}

func (s *System) fdRenumber(from *descriptor, a *Args) Errno {
	to := s.descriptor(a.u32(1))
	if to == nil {
		return errBadFD
	} else if to != from {
		s.release(to.node)
		*to, *from = *from, descriptor{}
	}
	return success
}

func (s *System) fdAllocate(d *descriptor, a *Args) Errno {
	if !d.writable {
		return errBadFD
	}
	const tooMany = contract.MaxScratchBytes + 1 // which keeps the sum from wrapping
	s.resize(d.node, max(d.node.size(), min(a[1], tooMany)+min(a[2], tooMany)))
	return success
}

// setTimes keeps no time. It refuses flags that ask for both a given time and the present.
func setTimes(flags uint32) Errno {
	if flags&3 == 3 || flags&12 == 12 {
		return errInvalid
	}
	return success
}
