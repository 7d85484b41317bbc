package replica

import (
	"encoding/binary"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A state is what a member stores with every batch of its log. The order of its fields is a stored format, and so is that of a [Mark]'s.
type state struct {
	Group uint64 // 0 while the disk is blank
	ID    uint64
	// AdmittedAt is the index of the first roster known to hold ID.
	AdmittedAt uint64
	Doubt      doubt
	// Boots counts starts, and Writes the batches that promised something: a
	// term, a vote or entries. Peers remember both, as a [Mark].
	Boots, Writes uint64
	Store         uint64 // names the store's folder, or is 0 for none

	Term, Vote, Commit uint64
}

// A doubt is a reason not to trust a disk that reads well.
type doubt uint64

const (
	noDoubt doubt = iota
	doubtCopied
	doubtOld
	doubtDiffered
)

func (s state) hardState() *pb.HardState {
	return &pb.HardState{Term: new(s.Term), Vote: new(s.Vote), Commit: new(s.Commit)}
}

// neverLed reports that the member has not voted or followed, so it has promised nothing.
func (s state) neverLed() bool { return s.Term <= foundingTerm }

// A Mark is how far a member's disk was last seen to have come.
type Mark struct {
	ID     uint64 `json:"id"`
	Boot   uint64 `json:"boot"`
	Nonce  uint64 `json:"nonce"` // drawn at that boot
	Writes uint64 `json:"writes"`
}

// A Stamp is the sender's own Mark, on every message.
type Stamp struct {
	Mark
	WritesAtBoot uint64
}

// behind reports that the stamp's boot did not start from all that was seen earlier.
func (s Stamp) behind(seen Mark) bool {
	return s.ID != 0 && s.ID == seen.ID && s.Nonce != seen.Nonce && (s.Boot <= seen.Boot || s.WritesAtBoot < seen.Writes)
}

// encodeState lays out the state's fields, then each mark's, as little-endian u64.
func encodeState(s state, marks []Mark) []byte { return appendWords(appendWords(nil, s), marks) }

func decodeState(data []byte) (s state, marks []Mark, err error) {
	read, err := binary.Decode(data, binary.LittleEndian, &s)
	if rest, each := data[read:], binary.Size(Mark{}); err == nil && len(rest)%each == 0 {
		marks = make([]Mark, len(rest)/each)
		_, err = binary.Decode(rest, binary.LittleEndian, marks)
		return s, marks, err
	}
	return state{}, nil, fmt.Errorf("the log's state is %w", ErrDamaged)
}

func appendWords(data []byte, words any) []byte {
	data, _ = binary.Append(data, binary.LittleEndian, words) // it fails only for a type without a fixed size
	return data
}
