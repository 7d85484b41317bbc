package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// AddMember is [Node.AddMember], on the leader. Start the new coordinator with
// an empty folder, and with any members as its Peers.
func (h *Host) AddMember(ctx context.Context, name, address string) error {
	return await(ctx, func(done func(error)) { h.node.AddMember(name, address, done) })
}

// RemoveMember is [Node.RemoveMember], on the leader, which may remove itself.
func (h *Host) RemoveMember(ctx context.Context, name string) error {
	return await(ctx, func(done func(error)) { h.node.RemoveMember(name, done) })
}

func await(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// TransferLeadership returns once this member does not lead, so that it can be
// stopped without a pause.
func (h *Host) TransferLeadership(ctx context.Context) error {
	if !h.node.HandOver() && h.Status().Role == Leader {
		return fmt.Errorf("%w: no other coordinator is ready to lead", ErrRefused)
	}
	for h.Status().Role == Leader {
		select {
		case <-time.After(TickInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Backup writes everything that was committed before the call, on the leader,
// which goes on working meanwhile.
func (h *Host) Backup(ctx context.Context, w io.Writer) error {
	taken := make(chan *Snapshot)
	failed := make(chan error, 1)
	h.node.Backup(func(s *Snapshot, err error) {
		if err != nil {
			failed <- err
			return
		}
		go func() {
			select {
			case taken <- s:
			case <-ctx.Done():
				s.Finish(nil)
			}
		}()
	})
	select {
	case s := <-taken:
		err := s.Stream(w)
		s.Finish(err)
		return err
	case err := <-failed:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Restore fills the empty folder of one stopped coordinator from a backup. That
// founds a new group, with a seat for each of cfg.Peers, whose first entry is
// first: the machine can tell by it. The others start empty, and the group
// serves once most have caught up.
func Restore(cfg Config, backup io.Reader, first []byte) error {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return err
	}
	chunks, at, err := openStream(backup)
	if err != nil {
		return fmt.Errorf("cannot read the backup: %w", err)
	}
	lock, err := cfg.lockDir()
	if err != nil {
		return err
	}
	defer lock.Close()
	log, err := cfg.openEmptyLog()
	if err != nil {
		return err
	}
	defer log.Close()

	random := newRand()
	at.Applied.Term = max(at.Applied.Term, at.KnownIn) + 1
	at.KnownIn = at.Applied.Term
	s := state{
		Group: newID(random), ID: newID(random), Store: newID(random), AdmittedAt: at.Applied.Index,
		Term: at.Applied.Term, Commit: at.Applied.Index,
	}
	at.Roster = cfg.restoredRoster(at.Applied, s.ID)
	if err := cfg.restoreStore(s.Store, at, chunks); err != nil {
		return errors.Join(fmt.Errorf("cannot restore the backup: %w", err), cfg.FS.RemoveAll(cfg.storeDir(s.Store)))
	}
	// Until the entry is in, the folder must not pass for a member.
	unfinished := s
	unfinished.Doubt = doubtOld
	if err := log.Reset(at.Applied, encodeState(unfinished, nil)); err != nil {
		return err
	}
	entry := &pb.Entry{Index: new(at.Applied.Index + 1), Term: new(s.Term), Data: first}
	return log.Append([]*pb.Entry{entry}, encodeState(s, nil))
}

func (c Config) openEmptyLog() (*wal.Log, error) {
	log, found, err := c.openLog()
	if err != nil {
		return nil, err
	}
	stores, err := c.storeNumbers()
	if err != nil {
		return nil, err
	}
	if s, _, _ := decodeState(found.State); s.Group != 0 || found.Damage != nil || len(stores) > 0 {
		return nil, fmt.Errorf("%s holds a coordinator's data: move it away first", c.Dir)
	}
	return log, nil
}

func (c Config) restoredRoster(at wal.Position, id uint64) Roster {
	roster := Roster{At: at, KnownIn: at.Term}.withSeat(Seat{Name: c.Name, Address: c.Address, Voter: id})
	for name, address := range c.Peers {
		if name != c.Name {
			roster = roster.withSeat(Seat{Name: name, Address: address})
			roster.Restored = true
		}
	}
	return roster
}

func (c Config) restoreStore(number uint64, at checkpoint, chunks *chunkReader) error {
	store, err := openPebble(c, c.storeDir(number), true, func(error) {})
	if err != nil {
		return err
	}
	return errors.Join(c.fillStore(store, at, chunks.copyTo), store.Close())
}

// scrub reads the whole store now and then, so that damage to data which nobody
// reads is mended while the peers' copies are still good.
func (h *Host) scrub() {
	const (
		firstAfter = time.Minute
		interval   = 24 * time.Hour
		// About 20 MB/s, which the log does not notice.
		stepBytes, stepPause = 2 << 20, 100 * time.Millisecond
	)
	sleep := func(d time.Duration) error {
		select {
		case <-time.After(d):
			return nil
		case <-h.ctx.Done():
			return errStopped
		}
	}
	for wait := firstAfter; sleep(wait) == nil; wait = interval {
		bytes := 0
		// The reader itself reports damage to the node.
		_ = h.Store().Scan(nil, func(key, value []byte) error {
			if bytes += len(key) + len(value); bytes < stepBytes {
				return nil
			}
			bytes = 0
			return sleep(stepPause)
		})
	}
}
