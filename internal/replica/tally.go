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
type tally struct{ Group, AdmittedAt, ID, Boots, Writes uint64 }

// behindTally reports that the member has come further than the state that its log has now.
func (n *Node) behindTally() bool {
	var t tally
	if n.cfg.Tally == nil || binary.Read(io.NewSectionReader(n.cfg.Tally, 0, int64(binary.Size(t))), binary.LittleEndian, &t) != nil {
		return false
	}
	s := n.state
	return t.Group == s.Group && (t.AdmittedAt > s.AdmittedAt || t.ID == s.ID && (t.Boots > s.Boots || t.Writes > s.Writes))
}

// keepTally takes a state that is durable, before any peer hears of it.
func (n *Node) keepTally(s state) {
	if n.cfg.Tally != nil && s.Group != 0 {
		// A full disk under the settings is no reason to stop, and leaves a count that is too low.
		_, _ = n.cfg.Tally.WriteAt(appendWords(nil, tally{s.Group, s.AdmittedAt, s.ID, s.Boots, s.Writes}), 0)
	}
}
