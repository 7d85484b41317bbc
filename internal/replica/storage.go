package replica

import (
	"errors"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// storage is Raft's view of the disk. Raft calls it under the node's lock.
type storage struct {
	*wal.Log
	n        *Node
	rationed bool
	reads    int // of the disk, since rationing began
}

// ration is for a follower's acknowledgement, on which Raft would read all that may be
// in flight, while no heartbeat leaves. Each later acknowledgement adds to the flow.
func (s *storage) ration() { s.rationed, s.reads = true, 0 }

func (s *storage) endRation() { s.rationed = false }

// A readFailure is thrown through Raft, whose storage has no way to fail.
type readFailure struct{ err error }

func (s *storage) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	// Two messages for each that is acknowledged double the flow with each round trip.
	const rationedReads = 2
	if s.rationed && !s.Cached(lo) {
		if s.reads++; s.reads > rationedReads {
			return nil, nil
		}
	}
	entries, err := s.Log.Entries(lo, hi, maxBytes)
	switch {
	case !errors.Is(err, ErrDamaged):
		return entries, err
	case lo > s.n.applied.Applied.Index:
		panic(readFailure{err})
	}
	// They are for a follower, who gets a snapshot instead.
	s.n.checkLogSoon()
	return nil, raft.ErrCompacted
}

func (s *storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return s.n.state.hardState(), s.n.applied.Roster.confState(), nil
}

// Snapshot only promises one. The machine lane makes it, perhaps at a later index.
func (s *storage) Snapshot() (*pb.Snapshot, error) {
	if !s.n.maySendSnapshot() {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return s.n.applied.snapshot(), nil
}
