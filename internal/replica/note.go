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

// keepNote waits for a commit, since a group without one may yet prove stillborn, and be founded again.
// A disk in doubt may know less than was noted before, and neither a restore that is held back nor a disk from before a restore is the pool.
func (n *Node) keepNote() {
	if n.condemned != nil || n.state.Commit <= founding.Index || len(n.newest.Seats) == 0 || n.newest.Restored {
		return
	}
	line := n.cfg.Timeline()
	if n.state.Group != n.note.Group && !line.Continues(n.note.Epoch) {
		return
	}
	note := Note{n.state.Group, n.newest.addresses(), max(n.note.Epoch, line.Epoch)}
	if note.Group == n.note.Group && note.Epoch == n.note.Epoch && maps.Equal(note.Members, n.note.Members) {
		return
	}
	if n.note = note; n.cfg.OnNote != nil {
		n.addChore(func() error { n.cfg.OnNote(note); return nil })
	}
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
