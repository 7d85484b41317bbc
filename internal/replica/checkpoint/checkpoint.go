// Package checkpoint ties a store to its place in the log.
//
// The store has no log of its own, so after a crash it holds whatever was last flushed. A [Checkpoint] is stored in one
// batch with the machine's records, and says from where the log must be applied again. It also carries all that a member
// needs of the entries before that, since the log drops them: the roster, and where each leader's term began.
//
// The machine shares the store with the checkpoint, and so must reach it only through [MachineReader] and [MachineWriter].
package checkpoint

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidepool-compute/tidepool/internal/replica/kv"
	"github.com/tidepool-compute/tidepool/internal/replica/rollback"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A Checkpoint says which entries the machine's stored records include.
type Checkpoint struct {
	Version int          `json:"version"`
	Applied wal.Position `json:"applied"`
	// KnownIn is a term by which Applied was committed. Whoever relies on that
	// must be in it, or could tell an earlier leader that their logs agree.
	KnownIn uint64        `json:"known_in"`
	Roster  roster.Roster `json:"roster"`
	// Terms are as in [rollback.History]. Release 0.4.0 keeps none.
	Terms []rollback.TermSpan `json:"reigns,omitempty"`
}

const formatVersion = 1

// Decode reads what [Checkpoint.Encode] wrote.
func Decode(data []byte) (c Checkpoint, err error) {
	if err := json.Unmarshal(data, &c); err != nil {
		return c, fmt.Errorf("its checkpoint is %w: %w", wal.ErrDamaged, err)
	}
	if c.Version != formatVersion {
		return c, fmt.Errorf("its checkpoint has format %d, and this program reads format %d", c.Version, formatVersion)
	}
	return c, nil
}

// Encode returns the checkpoint as JSON.
func (c Checkpoint) Encode() []byte {
	c.Version = formatVersion
	data, _ := json.Marshal(c) // a plain struct cannot fail
	return data
}

// Save adds the checkpoint to a batch of its store.
func (c Checkpoint) Save(batch kv.Writer) { batch.Set(checkpointKey, c.Encode()) }

// Read returns a store's checkpoint. If the log does not go on from there, it returns that with an error.
func Read(store kv.Reader, log *wal.Log) (Checkpoint, error) {
	data, err := store.Get(checkpointKey)
	if errors.Is(err, kv.ErrNotFound) {
		return Checkpoint{}, fmt.Errorf("it is %w: it has no checkpoint", wal.ErrDamaged)
	} else if err != nil {
		return Checkpoint{}, err
	}
	at, err := Decode(data)
	if err == nil && !log.Holds(at.Applied) {
		err = fmt.Errorf("it or the log is %w: the log lacks its entry %d", wal.ErrDamaged, at.Applied.Index)
	}
	return at, err
}

// ForRaft describes a snapshot at the checkpoint. The data travels apart.
func (c Checkpoint) ForRaft() *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Index: new(c.Applied.Index), Term: new(c.Applied.Term), ConfState: c.Roster.ConfState(),
	}}
}

// keptTerms is how many elections a member may miss, and still be compared.
const keptTerms = 128

// History is that of the entries up to the checkpoint.
func (c Checkpoint) History() rollback.History {
	return rollback.History{Terms: c.Terms, Through: c.Applied.Index}
}

// NoteTerm takes the entry after the checkpoint. It changes no slice, since hellos on their way hold the old one.
func (c *Checkpoint) NoteTerm(e *pb.Entry) {
	if e.GetTerm() != c.Applied.Term {
		c.Terms = slices.Concat(c.Terms[max(len(c.Terms)+1-keptTerms, 0):], []rollback.TermSpan{{From: e.GetIndex(), Term: e.GetTerm()}})
	}
	if last := len(c.Terms) - 1; last >= 0 && c.Terms[last].Sum == 0 && e.GetType() == pb.EntryNormal && len(e.GetData()) > 0 {
		c.Terms = slices.Clone(c.Terms)
		c.Terms[last].Sum = max(crc32.ChecksumIEEE(e.GetData()), 1)
	}
}

// NoteChange takes an entry that changes the roster.
func (c *Checkpoint) NoteChange(e *pb.Entry) (*pb.ConfChangeV2, error) {
	change := new(pb.ConfChangeV2)
	var members roster.Roster
	err := proto.Unmarshal(e.GetData(), change)
	if err == nil {
		err = json.Unmarshal(change.GetContext(), &members)
	}
	if err != nil {
		return change, fmt.Errorf("log entry %d is no change of roster that this program reads: %w", e.GetIndex(), err)
	}
	members.At, members.KnownIn = wal.Position{Index: e.GetIndex(), Term: e.GetTerm()}, c.KnownIn
	c.Roster = members
	return change, nil
}

// Through takes a checkpoint on through the log, without the machine, as far as an index that was committed by some term.
func (c Checkpoint) Through(log *wal.Log, commit, term uint64) (Checkpoint, error) {
	const readBytes = 16 << 20
	c.KnownIn = max(c.KnownIn, term)
	for last, _ := log.LastIndex(); c.Applied.Index < min(commit, last); {
		entries, err := log.Entries(c.Applied.Index+1, min(commit, last)+1, readBytes)
		for _, e := range entries {
			if e.GetType() == pb.EntryConfChangeV2 && err == nil {
				_, err = c.NoteChange(e)
			}
			c.NoteTerm(e)
			c.Applied = wal.Position{Index: e.GetIndex(), Term: e.GetTerm()}
		}
		if err != nil {
			return c, err
		}
	}
	return c, nil
}
