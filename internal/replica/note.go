package replica

import (
	"maps"

	"github.com/tidepool-compute/tidepool/internal/replica/peers"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
)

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

// mayNote waits for a commit, since a group without one may yet fail to start, and be founded again.
// A disk in doubt may know less than was noted before, and neither a restore that is held back nor a disk from before a restore is the pool.
func (n *Node) mayNote() bool {
	if n.condemned != nil || n.state.Commit <= roster.Founding.Index || len(n.peers.Roster().Seats) == 0 || n.peers.Roster().Restored {
		return false
	}
	return n.state.Group == n.note.Group || n.cfg.Timeline().Continues(n.note.Epoch)
}

func (n *Node) keepNote() {
	if !n.mayNote() {
		return
	}
	note := Note{n.state.Group, n.peers.Roster().Addresses(), max(n.note.Epoch, n.cfg.Timeline().Epoch)}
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

// WriteLastNote passes on what has changed since the last tick. It is for a driver whose lanes have ended.
func (n *Node) WriteLastNote() {
	n.do(n.keepNote)
	n.writeNote()
}

// owesNote reports that nothing outside the folder names this group yet. Emptied now, the member could join the pool
// that a restore replaced, so it neither serves nor counts as ready.
func (n *Node) owesNote() bool {
	return n.cfg.OnNote != nil && n.writtenNote.Group != n.state.Group && n.mayNote()
}

// mayJoin keeps another pool's leader from emptying a disk that holds anything.
func (n *Node) mayJoin(p *peers.Peer) bool {
	return p.Group == n.state.Group || n.state.NeverLed() && n.whyShunned(p) == ""
}

// whyShunned says why a peer's group is not the pool, if it is not.
func (n *Node) whyShunned(p *peers.Peer) string {
	switch {
	case p.Group == 0 || p.Group == n.state.Group || p.Group == n.note.Group:
	case p.Hello.Roster.Staged():
		return "holds a restore that waits for `tidepool recover`"
	case !p.Hello.Timeline.Continues(n.note.Epoch):
		return "belongs to the pool as it was before a restore, or to another with the same keys: if that is the pool, delete members.toml here, and restart"
	}
	return ""
}
