package replica

import "maps"

// A Note is what a member keeps of its group outside its folder. It leads a member whose disk was emptied back to the same pool.
type Note struct {
	Group uint64
	// Members are addresses, by name.
	Members map[string]string
	// Epoch is the latest that the member has been in.
	Epoch uint64
}

func (a Note) equal(b Note) bool {
	return a.Group == b.Group && a.Epoch == b.Epoch && maps.Equal(a.Members, b.Members)
}

// mayNote waits for a commit, since a group without one may yet prove stillborn, and be founded again.
// A disk in doubt may know less than was noted before, and neither a restore that is held back nor a disk from before a restore is the pool.
func (n *Node) mayNote() bool {
	if n.condemned != nil || n.state.Commit <= founding.Index || len(n.newest.Seats) == 0 || n.newest.Restored {
		return false
	}
	return n.state.Group == n.note.Group || n.cfg.Timeline().Continues(n.note.Epoch)
}

func (n *Node) keepNote() {
	if !n.mayNote() {
		return
	}
	note := Note{n.state.Group, n.newest.addresses(), max(n.note.Epoch, n.cfg.Timeline().Epoch)}
	if note.equal(n.note) {
		return
	}
	if n.note = note; n.cfg.OnNote != nil {
		n.addChore(func() error { n.writeNote(); return nil })
	}
}

// writeNote belongs to the chore lane, while that runs.
func (n *Node) writeNote() {
	n.mu.Lock()
	note, written := n.note, n.writtenNote
	n.mu.Unlock()
	if n.cfg.OnNote != nil && !note.equal(written) {
		n.cfg.OnNote(note)
		n.do(func() { n.writtenNote = note })
	}
}

// writeLastNote passes on what has changed since the last tick, once the lanes have ended.
func (n *Node) writeLastNote() {
	n.do(n.keepNote)
	n.writeNote()
}

// owesNote reports that nothing outside the folder names this group and its epoch yet. Emptied now, the member
// could join the pool that a restore replaced, so it neither starts to serve nor counts as ready.
func (n *Node) owesNote() bool {
	outdated := n.writtenNote.Group != n.state.Group || n.writtenNote.Epoch < n.cfg.Timeline().Epoch
	return n.cfg.OnNote != nil && outdated && n.mayNote()
}

// mayJoin keeps another pool's leader from emptying a disk that holds anything.
func (n *Node) mayJoin(p *peer) bool {
	return p.group == n.state.Group || n.state.neverLed() && n.whyShunned(p) == ""
}

// whyShunned says why a peer's group is not the pool, if it is not.
func (n *Node) whyShunned(p *peer) string {
	switch {
	case p.group == 0 || p.group == n.state.Group || p.group == n.note.Group:
	case p.hello.Roster.staged():
		return "holds a restore that waits for `tidepool recover`"
	case !p.hello.Timeline.Continues(n.note.Epoch):
		return "belongs to the pool as it was before a restore, or to another with the same keys: if that is the pool, delete members.toml here, and restart"
	}
	return ""
}
