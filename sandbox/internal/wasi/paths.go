package wasi

import (
	"cmp"
	"strings"
)

// These are the calls on paths in a job with a working folder. They work as on Linux.

// maxLongPathBytes is Linux's limit. maxPathBytes then bounds each name.
const maxLongPathBytes = 4095

// A place is where a path leads: a name in a folder, and its node if it has one.
type place struct {
	folder, node *node
	name         string
	endsInSlash  bool
}

func (p place) isDots() bool { return p.name == "." || p.name == ".." }

func (s *System) walk(from *node, pointer, size uint32) (p place, _ Errno) {
	raw := s.at(pointer, size)
	if len(raw) > maxLongPathBytes {
		return p, errTooLong
	}
	path := string(raw)
	if path == "" || strings.Contains(path, "\x00") {
		return p, errNoEntry
	} else if path[0] == '/' {
		from = s.root
	}
	p = place{from, from, ".", strings.HasSuffix(path, "/")}
	for name := range strings.SplitSeq(path, "/") {
		switch {
		case name == "":
		case p.node == nil:
			return p, errNoEntry
		case p.node.kind != directory:
			return p, errNotDir
		case len(name) > maxPathBytes:
			return p, errTooLong
		default:
			p.folder, p.node, p.name = p.node, s.child(p.node, name), name
		}
	}
	if p.endsInSlash && p.node != nil && p.node.kind != directory {
		return p, errNotDir
	}
	return p, success
}

// walkTo is walk for a path that must be there.
func (s *System) walkTo(from *node, pointer, size uint32) (place, Errno) {
	p, errno := s.walk(from, pointer, size)
	if errno == success && p.node == nil {
		errno = errNoEntry
	}
	return p, errno
}

func (s *System) createAt(p place, k kind) (*node, Errno) {
	if !p.folder.writable {
		return nil, errReadOnly
	} else if p.folder.isDetached {
		return nil, errNoEntry
	}
	n := new(node)
	if p.folder == s.out && k == regularFile {
		n = s.nodeFor(p.name)
	}
	s.inodes++
	n.kind, n.inode, n.writable = k, s.inodes, true
	s.attach(n, p.folder, p.name)
	return n, success
}

func (s *System) openPath(folder *descriptor, a *Args) Errno {
	flags, rights := a.u32(4), a[5]
	p, errno := s.walk(folder.node, a.u32(2), a.u32(3))
	n, changes := p.node, rights&rightWrite != 0 || flags&openTruncate != 0
	// C's library turns an empty name into its current folder. Models try one to see whether they were given an optional file.
	mayBeEmpty := folder.preopened == "/" && a.u32(3) == 1 && p.name == "." && !p.endsInSlash
	if s.contract.RevisedSandbox {
		isFromC := folder.preopened != "" && folder.preopened != "/"
		mayBeEmpty = isFromC && n != nil && n.mayBeCurrent && !p.endsInSlash
	}
	switch {
	case errno != success:
		return errno
	case mayBeEmpty && flags&openFolder == 0, n == nil && (flags&openCreate == 0 || flags&openFolder != 0):
		return errNoEntry
	case n == nil && p.endsInSlash:
		return errIsDir
	case n == nil:
		if n, errno = s.createAt(p, regularFile); errno != success {
			return errno
		}
	case flags&openCreate != 0 && flags&openExclusive != 0:
		return errExists
	case n.kind == directory && (changes || flags&openCreate != 0):
		return errIsDir
	case n.kind == directory:
		return s.put32(a.u32(8), s.open(descriptor{node: n}))
	case flags&openFolder != 0:
		return errNotDir
	case n.kind == characterDevice || !changes:
	case !n.writable:
		return errReadOnly
	case flags&openTruncate != 0:
		s.takeBytes(n, 0)
		s.resize(n, 0)
	default:
		s.takeBytes(n, n.size())
	}
	return s.openFile(n, a)
}

func (s *System) statPath(folder *descriptor, a *Args) Errno {
	p, errno := s.walkTo(folder.node, a.u32(2), a.u32(3))
	if errno != success {
		return errno
	}
	p.node.mayBeCurrent = p.node.kind == directory
	return s.putFilestat(a.u32(4), p.node)
}

func (s *System) setPathTimes(folder *descriptor, a *Args) Errno {
	_, errno := s.walkTo(folder.node, a.u32(2), a.u32(3))
	return cmp.Or(errno, setTimes(a.u32(6)))
}

// readLink says that nothing is a link, which realpath needs to hear.
func (s *System) readLink(folder *descriptor, a *Args) Errno {
	_, errno := s.walkTo(folder.node, a.u32(1), a.u32(2))
	return cmp.Or(errno, errInvalid)
}

func (s *System) makeFolder(folder *descriptor, a *Args) Errno {
	p, errno := s.walk(folder.node, a.u32(1), a.u32(2))
	if errno != success || p.node != nil {
		return cmp.Or(errno, errExists)
	}
	_, errno = s.createAt(p, directory)
	return errno
}

func (s *System) removeFolder(folder *descriptor, a *Args) Errno {
	p, errno := s.walkTo(folder.node, a.u32(1), a.u32(2))
	switch {
	case errno != success:
		return errno
	case p.name == ".":
		return errInvalid
	case p.name == "..":
		return errNotEmpty
	case p.node.kind != directory:
		return errNotDir
	case !p.folder.writable:
		return errReadOnly
	case p.node.isFixed:
		return errBusy
	case p.node.entry(0) != nil:
		return errNotEmpty
	}
	s.detach(p.node)
	return success
}

func (s *System) removeFile(folder *descriptor, a *Args) Errno {
	p, errno := s.walkTo(folder.node, a.u32(1), a.u32(2))
	switch {
	case errno != success:
		return errno
	case p.node.kind == directory:
		return errIsDir
	case !p.folder.writable:
		return errReadOnly
	}
	s.detach(p.node)
	return success
}

func (s *System) rename(folder *descriptor, a *Args) Errno {
	target := s.descriptor(a.u32(3))
	if target == nil {
		return errBadFD
	} else if target.node.kind != directory {
		return errNotDir
	}
	from, errno := s.walkTo(folder.node, a.u32(1), a.u32(2))
	if errno != success {
		return errno
	}
	to, errno := s.walk(target.node, a.u32(4), a.u32(5))
	if errno == success {
		errno = checkMove(from, to)
	}
	if errno != success || from.node == to.node {
		return errno
	}
	if to.node != nil {
		s.detach(to.node)
	}
	if to.folder == s.out { // an output is read after the shard has ended, when its inputs no longer are
		s.takeBytes(from.node, from.node.size())
	}
	from.node.hold()
	s.detach(from.node)
	s.attach(from.node, to.folder, to.name)
	s.release(from.node)
	return success
}

func checkMove(from, to place) Errno {
	isFolder := from.node.kind == directory
	switch {
	case from.isDots() || to.isDots() || from.node.isFixed || to.node != nil && to.node.isFixed:
		return errBusy
	case !from.folder.writable || !to.folder.writable:
		return errReadOnly
	case to.folder.isDetached:
		return errNoEntry
	case !isFolder && to.endsInSlash:
		return errNotDir
	case to.folder.isWithin(from.node):
		return errInvalid
	case to.node == nil || to.node == from.node:
		return success
	case from.folder.isWithin(to.node):
		return errNotEmpty
	case isFolder && to.node.kind != directory:
		return errNotDir
	case !isFolder && to.node.kind == directory:
		return errIsDir
	case to.node.entry(0) != nil:
		return errNotEmpty
	}
	return success
}

func (n *node) isWithin(folder *node) bool {
	for n != folder && n.parent != n {
		n = n.parent
	}
	return n == folder
}
