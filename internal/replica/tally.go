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

// A tally is stored as little-endian u64, in the order of its fields. Release 0.7.0 has left more bytes after those.
type tally struct{ Group, AdmittedAt, ID, Boots, Writes uint64 }

// isBehindTally reports that the member has come further than the state that its log has now.
func (n *Node) isBehindTally() bool {
	var latest tally
	if n.cfg.Tally != nil {
		_ = binary.Read(io.NewSectionReader(n.cfg.Tally, 0, int64(binary.Size(latest))), binary.LittleEndian, &latest) // it may be empty
	}
	s := n.state
	if s.Group == 0 || latest.Group != s.Group {
		return false
	}
	return latest.AdmittedAt > s.AdmittedAt || latest.ID == s.ID && (latest.Boots > s.Boots || latest.Writes > s.Writes)
}

// keepTally takes a state that is durable, before any peer hears of it. A disk in doubt leaves the count alone, so that it still shows after a restart.
func (n *Node) keepTally(s state) {
	if n.cfg.Tally != nil && s.Group != 0 && s.Doubt == noDoubt {
		// A full disk under the settings is no reason to stop, and leaves a count that is too low.
		_, _ = n.cfg.Tally.WriteAt(appendWords(nil, tally{s.Group, s.AdmittedAt, s.ID, s.Boots, s.Writes}), 0)
	}
}
