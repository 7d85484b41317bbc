package replica

import (
	"encoding/binary"
	"io"
)

// A data folder that is put back in place, as by a snapshot of its device, shows no sign of that in
// itself. So a member also counts its promises outside the folder. Each count is written after the log's
// sync, and is not synced itself: one that a power cut loses accuses nobody.

// A TallyFile holds that count. It must not lie in the data folder.
type TallyFile interface {
	io.ReaderAt
	io.WriterAt
}

// A tally is stored as little-endian u64, in the order of its fields.
type tally struct {
	Group, AdmittedAt, ID, Boots, Writes uint64
	// Writing is the count that the log is about to store. A member that is killed then may have either, and has acknowledged only Writes.
	Writing uint64
}

func tallyOf(s state) tally { return tally{s.Group, s.AdmittedAt, s.ID, s.Boots, s.Writes, s.Writes} }

// endsAt reports that the state is the last one that was tallied.
func (t tally) endsAt(s state) bool {
	return t.Group == s.Group && t.AdmittedAt == s.AdmittedAt && t.ID == s.ID && t.Boots == s.Boots &&
		(s.Writes == t.Writes || s.Writes == max(t.Writes, t.Writing))
}

// The file's parts start at these offsets. One that is missing reads as zeros.
const (
	latestAt, writingAt = 0, 40
	// leftAt has how far the member had come when its folder last went back in time.
	leftAt = 48
	// haltedAt has one byte, which says whether the machine was halted when it last ran.
	haltedAt = 96
)

func (n *Node) readTally(offset int64, part any) {
	if n.cfg.Tally != nil {
		_ = binary.Read(io.NewSectionReader(n.cfg.Tally, offset, int64(binary.Size(part))), binary.LittleEndian, part)
	}
}

func (n *Node) writeTally(offset int64, part any) {
	if n.cfg.Tally != nil {
		// A full disk under the settings is no reason to stop, and leaves a count that is too low.
		_, _ = n.cfg.Tally.WriteAt(appendWords(nil, part), offset)
	}
}

// checkTally reports that the member has come further than the state that its log has now.
//
// It also finds out whether this is the very folder that an earlier copy once replaced, and whether that copy ended in a halt.
// Such a folder has returned: it lacks nothing of its own history, and the other one is dead.
func (n *Node) checkTally() (behind bool) {
	var latest, left tally
	n.readTally(latestAt, &latest)
	n.readTally(leftAt, &left)
	n.readTally(haltedAt, &n.talliedHalt)
	s := n.state
	if s.Group == 0 || latest.Group != s.Group {
		return false
	}
	behind = latest.AdmittedAt > s.AdmittedAt || latest.ID == s.ID && (latest.Boots > s.Boots || latest.Writes > s.Writes)
	if n.returned = n.talliedHalt && left.endsAt(s); behind && !n.returned {
		n.writeTally(leftAt, latest)
	}
	return behind
}

// keepTally takes a state that is durable, before any peer hears of it.
func (n *Node) keepTally(s state) {
	if s.Group != 0 {
		n.writeTally(latestAt, tallyOf(s))
	}
}

// tallyHalt is for a member that is in Raft. One that has returned needs the copy's halt at each start, until it has promised something.
func (n *Node) tallyHalt() {
	if n.returned && n.state.Writes == n.writesAtBoot {
		return
	}
	if halted := n.cfg.Halted != nil && n.cfg.Halted(); halted != n.talliedHalt {
		n.talliedHalt = halted
		n.addChore(func() error { n.writeTally(haltedAt, halted); return nil })
	}
}
