package objects

import (
	"context"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A coordinator that joins or rejoins gets its vote only once it has its share of the objects,
// since it takes the place of a disk that may have had one of their last copies.

// fillBucket does that where the bucket is the shelf. During a move, the bucket lacks objects that are
// only on the others' disks. The learner copies them in itself, as the leader may have no bucket yet.
func (s *Store) fillBucket(ctx context.Context) {
	load, filled := s.Inventory.filling()
	// The pause is for entries that were proposed as the learner was admitted.
	if filled || s.Group().Teacher == "" || !wait.For(ctx, roundPause) {
		return
	}
	names := s.Inventory.allWanted()
	listed, err := s.Bucket.InAnyFolder(ctx)
	if s.noteTrouble(listing, err); err != nil {
		return
	}
	names = slices.DeleteFunc(names, func(name Name) bool { return len(listed[name]) > 0 })
	each(names, func(name Name) { s.fetch(ctx, name) })
	if !slices.ContainsFunc(names, func(name Name) bool { return s.Inventory.isMissing(name) && !s.Inventory.IsLost(name) }) {
		s.Inventory.setFilled(load)
	}
}

// passingTheSilent is for one search of a learner, which may be there to replace a coordinator that will never answer.
// An object was put on most voters. So once most have said that they lack it, this disk was not what kept it safe.
func (s *Store) passingTheSilent(read partReader) partReader {
	group, denials := s.Group(), 0
	return func(ctx context.Context, from Source, name Name, part Range) ([]byte, error) {
		other, isPeer := from.(remote)
		if isPeer && group.Teacher != "" && 2*denials > countVoters(group.Members) && !s.answers(other.Name) {
			return nil, ErrNotFound
		}
		data, err := read(ctx, from, name, part)
		if other.Voter && lacks(err) {
			denials++
		}
		return data, err
	}
}

func (s *Store) answers(coordinator string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, answers := s.reports[coordinator]
	return answers
}

// crampedPause is the time between two tries to make room.
const crampedPause = 2 * time.Second

// makeRoom is for a learner that has no room for the leader's ledger, and so cannot learn from its own which objects have died.
func (s *Store) makeRoom(ctx context.Context) {
	group := s.Group()
	at := slices.IndexFunc(group.Members, func(m Member) bool { return m.Name == group.Teacher })
	if !group.Cramped || at < 0 {
		return
	}
	for names := range slices.Chunk(s.Inventory.Held(), roundObjects) {
		dead, err := s.remote(group.Members[at]).deadAmong(ctx, names)
		if err != nil {
			break
		}
		s.delete(ctx, s.Inventory.unpinned(dead))
	}
	wait.For(ctx, crampedPause)
}

func (p remote) deadAmong(ctx context.Context, names []Name) (dead []Name, err error) {
	ctx, stop := context.WithTimeout(ctx, transferPatience)
	defer stop()
	err = p.client.Call(ctx, p.Address+PathPrefix+deadName, names, &dead)
	return dead, err
}
