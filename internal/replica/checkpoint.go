package replica

import (
	"encoding/json"
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A checkpoint says which entries the machine's stored records include.
type checkpoint struct {
	Version int          `json:"version"`
	Applied wal.Position `json:"applied"`
	// KnownIn is a term by which Applied was committed. Whoever relies on that
	// must be in it, or could tell an earlier leader that their logs agree.
	KnownIn uint64 `json:"known_in"`
	Roster  Roster `json:"roster"`
	// Reigns are as in [History]. Release 0.4.0 keeps none.
	Reigns []Reign `json:"reigns,omitempty"`
}

const checkpointVersion = 1

func decodeCheckpoint(data []byte) (c checkpoint, err error) {
	if err := json.Unmarshal(data, &c); err != nil {
		return c, fmt.Errorf("its checkpoint is %w: %w", ErrDamaged, err)
	}
	if c.Version != checkpointVersion {
		return c, fmt.Errorf("its checkpoint has format %d, and this program reads format %d", c.Version, checkpointVersion)
	}
	return c, nil
}

func (c checkpoint) encode() []byte {
	c.Version = checkpointVersion
	return mustJSON(c)
}

func (c checkpoint) writeTo(batch Writer) { batch.Set(checkpointKey, c.encode()) }

func checkpointIn(store Reader) (checkpoint, error) {
	data, err := store.Get(checkpointKey)
	if errors.Is(err, ErrNotFound) {
		return checkpoint{}, fmt.Errorf("it is %w: it has no checkpoint", ErrDamaged)
	} else if err != nil {
		return checkpoint{}, err
	}
	return decodeCheckpoint(data)
}

func readCheckpoint(store Reader, log *wal.Log) (checkpoint, error) {
	at, err := checkpointIn(store)
	if err == nil && !log.Holds(at.Applied) {
		err = fmt.Errorf("it or the log is %w: the log lacks its entry %d", ErrDamaged, at.Applied.Index)
	}
	return at, err
}

func (c checkpoint) snapshot() *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Index: new(c.Applied.Index), Term: new(c.Applied.Term), ConfState: c.Roster.confState(),
	}}
}
