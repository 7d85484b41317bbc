// Package restore makes a new group out of backups and surviving data folders, while no coordinator runs on any of them.
//
// The caller takes these steps:
//
//  1. [Target.Begin] marks the empty folder.
//  2. [OpenBackup] and [OpenSurvivor] open each source. Nothing in them is changed.
//  3. [Newest] picks the store and the log that together reach furthest, and says what that leaves out.
//  4. [Target.Restore] fills the folder.
//
// The group has new ids, so no disk of the old one can vote in it. It is only staged: it admits nobody and serves
// nothing until an operator has confirmed it on the running coordinator.
package restore

import (
	"errors"
	"fmt"
	"math/rand/v2"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/checkpoint"
	"github.com/tidepool-compute/tidepool/internal/replica/folder"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
	"github.com/tidepool-compute/tidepool/internal/replica/roster"
	"github.com/tidepool-compute/tidepool/internal/replica/snapshot"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// A Target is the stopped coordinator that a restore fills.
type Target struct {
	// Folder must be empty, or hold only what an unfinished restore has left.
	Folder        folder.Folder
	Name, Address string
	// Peers are the addresses of the new group's seats, by name.
	Peers map[string]string
	// Replaces is an operator's assurance that any coordinator which the restore leaves out is gone, unless it answers.
	Replaces bool
	// RestoreRest, if set, restores the data that the machine keeps in Folder.Rest. It runs once the store is filled, and before the
	// folder counts. The store is at the index applied, and the machine will next get the entries, but for empty ones.
	RestoreRest func(store kv.Reader, applied uint64, entries [][]byte) error

	// OpenStore and Rand are for a simulator. The defaults are the real ones.
	OpenStore folder.OpenStore
	Rand      *rand.Rand
}

// Begin marks the folder, so that no coordinator starts on it until a restore has succeeded.
// Call it before anything that may fail, such as opening the backup. [Target.Restore] does so too.
func (t Target) Begin() error {
	lock, err := t.Folder.BeginRestore()
	if err != nil {
		return err
	}
	return lock.Close()
}

// Restore fills the folder. It keeps every entry of the salvage, committed or not. That stages
// a new group, whose first entries are first. The other coordinators start empty.
func (t Target) Restore(from Salvage, first ...[]byte) error {
	if t.OpenStore == nil {
		t.OpenStore = func(dir string, create bool) (kv.Store, error) {
			return t.Folder.OpenPebble(dir, create, func(error) {})
		}
	}
	if t.Rand == nil {
		t.Rand = folder.NewRand()
	}
	entries, former, err := from.entries()
	if err != nil {
		return err
	}
	return from.Store.withRecords(func(records *snapshot.Reader) error {
		return t.restore(from.Store.at, former, records, append(entries, first...))
	})
}

func (t Target) restore(at checkpoint.Checkpoint, former map[string]string, records *snapshot.Reader, entries [][]byte) error {
	lock, err := t.Folder.BeginRestore()
	if err != nil {
		return err
	}
	defer lock.Close()
	log, _, err := t.Folder.OpenLog()
	if err != nil {
		return err
	}
	defer log.Close()

	at.Applied.Term = max(at.Applied.Term, at.KnownIn) + 1
	at.KnownIn = at.Applied.Term
	s := folder.State{
		Group: folder.NewID(t.Rand), ID: folder.NewID(t.Rand), Store: folder.NewID(t.Rand), AdmittedAt: at.Applied.Index,
		Term: at.Applied.Term, Commit: at.Applied.Index,
	}
	at.Roster = t.restoredRoster(at, former, s.ID)
	if err := t.Folder.MarkRestoring(s.Store); err != nil {
		return err
	}
	if err := t.restoreStore(s.Store, at, records, entries); err != nil {
		return errors.Join(fmt.Errorf("cannot restore the pool: %w", err), t.Folder.ClearUnfinishedRestore())
	}
	if err := restoreLog(log, s, at.Applied, entries); err != nil {
		return err
	}
	return t.Folder.UnmarkRestoring()
}

func restoreLog(log *wal.Log, s folder.State, base wal.Position, data [][]byte) error {
	if err := log.Reset(base, folder.EncodeState(s, nil)); err != nil {
		return err
	}
	entries := make([]*pb.Entry, len(data))
	for i := range data {
		entries[i] = &pb.Entry{Index: new(base.Index + 1 + uint64(i)), Term: &base.Term, Data: data[i]}
	}
	return log.Append(entries, folder.EncodeState(s, nil))
}

func (t Target) restoredRoster(from checkpoint.Checkpoint, former map[string]string, id uint64) roster.Roster {
	members := roster.Roster{At: from.Applied, KnownIn: from.Applied.Term, Restored: true, Former: former, Replaces: t.Replaces}
	members = members.WithSeat(roster.Seat{Name: t.Name, Address: t.Address, Voter: id})
	for name, address := range t.Peers {
		if name != t.Name {
			members = members.WithSeat(roster.Seat{Name: name, Address: address})
		}
	}
	return members
}

func (t Target) restoreStore(number uint64, at checkpoint.Checkpoint, records *snapshot.Reader, entries [][]byte) error {
	store, err := t.OpenStore(t.Folder.StoreDir(number), true)
	if err != nil {
		return err
	}
	if err = t.Folder.FillStore(store, at, func(store kv.Store) error { return records.CopyTo(store, t.Folder) }); err == nil && t.RestoreRest != nil {
		err = t.RestoreRest(checkpoint.MachineReader(store), at.Applied.Index, entries)
	}
	return errors.Join(err, store.Close())
}
