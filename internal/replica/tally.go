package replica

import (
	"encoding/binary"
	"io"
	"math"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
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
	// Release 0.7.0 has left other bytes here, and none after them.
	_ [8]uint64
	// End is the last entry that the log has had, or zero if that release wrote the tally.
	End wal.Position
}

func (n *Node) readTally() (latest tally) {
	if n.cfg.Tally != nil {
		stored := make([]byte, binary.Size(latest))
		_, _ = n.cfg.Tally.ReadAt(stored, 0) // what is missing reads as zeros
		_, _ = binary.Decode(stored, binary.LittleEndian, &latest)
	}
	return latest
}

// isBehindTally reports that the member has come further than the state that its log has now.
func (n *Node) isBehindTally() bool {
	latest, s := n.readTally(), n.state
	if s.Group == 0 || latest.Group != s.Group {
		return false
	}
	return latest.AdmittedAt > s.AdmittedAt || latest.ID == s.ID && (latest.Boots > s.Boots || latest.Writes > s.Writes)
}

// keepTally takes a state that is durable, before any peer hears of it. A disk in doubt leaves the count alone, so that it still shows after a restart.
func (n *Node) keepTally(s state) {
	if n.cfg.Tally != nil && s.Group != 0 && s.Doubt == noDoubt {
		_, end := n.log.Span()
		// A full disk under the settings is no reason to stop, and leaves a count that is too low.
		_, _ = n.cfg.Tally.WriteAt(appendWords(nil, tally{Group: s.Group, AdmittedAt: s.AdmittedAt, ID: s.ID, Boots: s.Boots, Writes: s.Writes, End: end}), 0)
	}
}

// A Reach is the last entry of a group's log that a coordinator has, or has had.
type Reach struct {
	Group uint64
	End   wal.Position
}

// Passes reports that a log which ends at other may lack entries of the same group that were committed. An election ranks logs by the same rule.
func (r Reach) Passes(other Reach) bool {
	return r.Group == other.Group && comparePositions(r.End, other.End) > 0
}

// talliedReach outlasts the data folder, so it tells even of a disk that is now empty or damaged.
func (n *Node) talliedReach() Reach {
	latest := n.readTally()
	if n.wentBack && latest.End == (wal.Position{}) { // nothing says how much is gone
		latest.End.Term = math.MaxUint64
	}
	return Reach{latest.Group, latest.End}
}
