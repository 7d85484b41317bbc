package folder

import (
	"encoding/binary"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/rollback"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A State is what a member stores with every batch of its log. The order of its fields is a stored format, and so is that of a [rollback.Mark]'s.
type State struct {
	Group uint64 // 0 while the disk is blank
	ID    uint64
	// AdmittedAt is the index of the first roster known to hold ID.
	AdmittedAt uint64
	Doubt      Doubt
	// Boots counts starts, and Writes the batches that promised something: a
	// term, a vote or entries. Peers remember both, as a [rollback.Mark].
	Boots, Writes uint64
	Store         uint64 // names the store's folder, or is 0 for none

	Term, Vote, Commit uint64
}

// A Doubt is a reason not to trust a disk that reads well.
type Doubt uint64

// The doubts: its files are copies, a peer has seen it further on, or its machine's state was not the majority's.
const (
	NoDoubt Doubt = iota
	DoubtCopied
	DoubtOld
	DoubtDiffered
)

// ForRaft returns the part that Raft knows of.
func (s State) ForRaft() *pb.HardState {
	return &pb.HardState{Term: new(s.Term), Vote: new(s.Vote), Commit: new(s.Commit)}
}

// Progress is the part that is also counted outside the folder.
func (s State) Progress() rollback.Progress {
	return rollback.Progress{Group: s.Group, AdmittedAt: s.AdmittedAt, ID: s.ID, Boots: s.Boots, Writes: s.Writes}
}

// NeverLed reports that the member has not voted or followed, so it has promised nothing.
func (s State) NeverLed() bool { return s.Term <= roster.FoundingTerm }

// EncodeState lays out the state's fields, then each mark's, as little-endian u64.
func EncodeState(s State, marks []rollback.Mark) []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, s) // it fails only for a type without a fixed size
	data, _ = binary.Append(data, binary.LittleEndian, marks)
	return data
}

// DecodeState reads what [EncodeState] wrote.
func DecodeState(data []byte) (s State, marks []rollback.Mark, err error) {
	read, err := binary.Decode(data, binary.LittleEndian, &s)
	if rest, each := data[read:], binary.Size(rollback.Mark{}); err == nil && len(rest)%each == 0 {
		marks = make([]rollback.Mark, len(rest)/each)
		_, err = binary.Decode(rest, binary.LittleEndian, marks)
		return s, marks, err
	}
	return State{}, nil, fmt.Errorf("the log's state is %w", wal.ErrDamaged)
}
