package objects

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/peer"
)

// A Member is one coordinator.
type Member struct {
	Name, Address string
	Voter         bool
}

// A Group is the coordinators, as one of them sees them now.
type Group struct {
	Members []Member
	// Leading says that this one leads.
	Leading bool
	// Teacher names the leader, if this one is catching up from it, and has no vote until then.
	Teacher string
	// Cramped says that it has no room for its teacher's ledger.
	Cramped bool
	// FromCopies says that the group has gone on from copies of its disks, which may be old.
	FromCopies bool
}

// Config describes one coordinator's part in the store.
type Config struct {
	Name   string
	Folder *Folder
	// Bucket, if set, takes the place of all the coordinators' folders.
	Bucket    *Bucket
	Inventory *Inventory
	Group     func() Group
	// Lead returns nil once this coordinator's inventory is known to have all that any leader had committed before the call.
	Lead func(context.Context) error
	// Address, if set, keeps a leader from storing in the wrong bucket.
	Address Address
	// GroupID, if set, returns the number that the coordinators' group got when it was founded or restored.
	GroupID func() uint64
	// Date, if set, is the pool's, which one wrong clock does not move.
	Date func() time.Time
	// CheckLedger, if set, reads all else that this coordinator stores, and returns any damage.
	CheckLedger func(context.Context) error
	// TLS is for dialling the others. Without it, they are dialled in the clear.
	TLS    *tls.Config
	Logger *slog.Logger
}

// A Store is one coordinator's way to the pool's objects. It is safe for
// concurrent use, and is the [http.Handler] for the other coordinators.
type Store struct {
	Config
	home   Shelf
	client peer.Client
	routes *http.ServeMux
	// lateBytes are on their way to a minority, after their puts have returned.
	lateBytes atomic.Int64
	cutOff    atomic.Bool
	// robbed says that an object has gone from the shelf since it was last listed. What took one may have taken more.
	robbed      atomic.Bool
	pace        Pace
	streak      streak
	standstills standstills

	claim               claim
	proof, objectsProof proof
	writes, reads       watchdog

	mu       sync.Mutex
	troubles map[access]trouble
	reports  map[string]Report
	// buckets has the last that each coordinator named. It outlasts their reports.
	buckets map[string]string
	// pins are what this coordinator has asked the others to keep.
	pins map[*Pin]bool
	// turns has a token for each copy that is on its way to a coordinator.
	turns map[string]chan struct{}
}

const (
	// transferPatience, and a second for each slowestBytes, is how long one copy may take.
	transferPatience = 10 * time.Second
	slowestBytes     = 1 << 20
	// sparePatience is how long a put tries to do without the coordinator that it is to spare.
	sparePatience = 300 * time.Millisecond
	// maxLateBytes bounds the memory that a slow coordinator costs the leader. It fetches the rest itself.
	maxLateBytes = 128 << 20
	// copiesAtOnce is how many objects are on their way to one coordinator. Each takes a connection,
	// and hundreds of those on a slow link leave nothing for the log's own.
	copiesAtOnce = 16
)

func patienceFor(bytes uint64) time.Duration {
	return transferPatience + time.Duration(bytes/slowestBytes)*time.Second
}

func patienceIn(ctx context.Context, bytes uint64) time.Duration {
	return Stretch(ctx, patienceFor(bytes))
}

// Open returns the store. It mends and deletes once it is [Store.Run].
func Open(ctx context.Context, config Config) (*Store, error) {
	s := newStore(config, config.Folder)
	s.routes = s.newRoutes()
	if s.Bucket != nil {
		s.home, s.Bucket.epoch = s.Bucket, s.Inventory.currentEpoch
		s.Inventory.useShelfPerEpoch()
		return s, nil
	}
	return s, s.survey(ctx)
}

// OpenRemote returns the store for a server that is no coordinator. It holds nothing, and serves nobody.
func OpenRemote(group func() Group, config *tls.Config, logger *slog.Logger) *Store {
	return newStore(Config{Inventory: NewInventory(), Group: group, TLS: config, Logger: logger}, noShelf{})
}

func newStore(config Config, home Shelf) *Store {
	return &Store{
		Config: config, home: home, client: peer.NewClient(config.TLS), standstills: standstills{grace: time.Minute},
		troubles: map[access]trouble{}, reports: map[string]Report{}, buckets: map[string]string{}, turns: map[string]chan struct{}{}, pins: map[*Pin]bool{},
	}
}

// noShelf is only ever read.
type noShelf struct{ Shelf }

func (noShelf) Read(context.Context, Name, Range) ([]byte, error) { return nil, ErrNotFound }

// A Majority counts the answers of the voting coordinators to one write.
type Majority struct {
	Voters          int
	stored, refused int
}

// Count adds a voter's answer, and reports whether that decides the matter, and how.
func (m *Majority) Count(stored bool) (decided, safe bool) {
	if stored {
		m.stored++
	} else {
		m.refused++
	}
	safe = 2*m.stored > m.Voters
	return safe || 2*m.refused >= m.Voters, safe
}

// Put returns once the object is on the shelves of a majority of the voters. One write does
// that if they share this coordinator's bucket. The caller must not change data.
func (s *Store) Put(ctx context.Context, name Name, data []byte) error {
	_, err := s.PutSparing(ctx, name, data, "")
	return err
}

// PutSparing is [Store.Put], but sends the object to one coordinator only if the others fail or are slow. It reports whether they did without.
func (s *Store) PutSparing(ctx context.Context, name Name, data []byte, spare string) (spared bool, err error) {
	if name.Size > MaxBytes {
		return false, ErrTooLarge
	}
	began := time.Now()
	err = s.paced(ctx, name.Size, func(ctx context.Context) (err error) {
		spared, err = s.tryPut(ctx, name, data, spare)
		return err
	})
	s.streak.notePut(began, time.Now(), err)
	return spared, err
}

func (s *Store) tryPut(ctx context.Context, name Name, data []byte, spare string) (spared bool, err error) {
	if err := s.checkAddress(); err != nil {
		return false, err
	}
	putting, stop := context.WithTimeout(context.WithoutCancel(ctx), patienceIn(ctx, name.Size))
	members := s.Group().Members
	if s.Bucket != nil {
		if err := s.keep(putting, name, data); err != nil || 2*countVoters(s.sharingBucket(members)) > countVoters(members) {
			stop()
			return false, err
		}
	}

	var writers sync.WaitGroup
	answers := make(chan error, len(members))
	send := func(member Member) {
		writers.Go(func() {
			if err := s.writeTo(putting, member, name, data); member.Voter {
				answers <- err
			}
		})
	}
	majority, reserve := Majority{Voters: countVoters(members)}, -1
	for i, member := range members {
		if member.Name == spare && MaySpare(majority.Voters) {
			reserve = i
		} else {
			send(member)
		}
	}
	callReserve := func() {
		if reserve >= 0 {
			send(members[reserve])
			reserve = -1
		}
	}
	defer func() { go s.finishLate(&writers, int64(name.Size), stop) }()

	var failures error
	for slow := time.After(sparePatience); majority.Voters > 0; {
		select {
		case err := <-answers:
			failures = errors.Join(failures, err)
			switch decided, safe := majority.Count(err == nil); {
			case safe:
				return reserve >= 0, nil
			case decided:
				return false, failures
			case err != nil:
				callReserve()
			}
		case <-slow:
			callReserve()
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return false, errors.New("no coordinator votes")
}

// MaySpare reports whether all but one of so many voters are a majority.
func MaySpare(voters int) bool { return voters >= 3 }

func countVoters(members []Member) (voters int) {
	for _, member := range members {
		if member.Voter {
			voters++
		}
	}
	return voters
}

// sharingBucket returns the members that are known to have this coordinator's bucket.
func (s *Store) sharingBucket(members []Member) []Member {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(members), func(m Member) bool {
		return s.Bucket == nil || m.Name != s.Name && s.buckets[m.Name] != s.Bucket.location()
	})
}

func (s *Store) writeTo(ctx context.Context, member Member, name Name, data []byte) error {
	if len(s.sharingBucket([]Member{member})) > 0 {
		return nil // the put has begun with that
	} else if member.Name == s.Name {
		return s.keep(ctx, name, data)
	}
	turns := s.turnsOf(member)
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
	case <-ctx.Done():
		return fmt.Errorf("%s is too slow: %w", member.Name, ctx.Err())
	}
	// A copy that has begun is not given up with its put. That would close its connection, with the bytes still queued.
	ctx, stop := context.WithTimeout(context.WithoutCancel(ctx), patienceIn(ctx, name.Size))
	defer stop()
	return s.remote(member).write(ctx, name, data)
}

func (s *Store) turnsOf(member Member) chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.turns[member.Name] == nil {
		s.turns[member.Name] = make(chan struct{}, copiesAtOnce)
	}
	return s.turns[member.Name]
}

func (s *Store) finishLate(writers *sync.WaitGroup, bytes int64, stop func()) {
	if s.lateBytes.Add(bytes) > maxLateBytes {
		stop()
	}
	writers.Wait()
	s.lateBytes.Add(-bytes)
	stop()
}

// keep puts an object that has been checked on this coordinator's own shelf.
func (s *Store) keep(ctx context.Context, name Name, data []byte) error {
	epoch := s.Inventory.currentEpoch()
	err := s.writes.unlessHung(patienceIn(ctx, name.Size), func() error {
		if err := s.leaveMark(ctx); err != nil {
			return err
		}
		return s.home.Write(ctx, name, data)
	})
	if err == nil {
		s.Inventory.setHeldIn(epoch, name)
	}
	s.noteTrouble(writing, err)
	return err
}

// Get returns an object from any holder, checked against its hash. The error is
// [ErrNotFound] only if most of those who should hold it have said that they do not.
func (s *Store) Get(ctx context.Context, name Name) ([]byte, error) {
	return s.Read(ctx, name, name.Whole())
}

// Read is [Store.Get] for a part of an object, which it cannot check. A caller
// that finds a part wrong calls Get, which also has the bad copy replaced.
func (s *Store) Read(ctx context.Context, name Name, part Range) ([]byte, error) {
	if !part.within(name) {
		return nil, fmt.Errorf("%s has no %d bytes at %d", name, part.Length, part.Offset)
	}
	var data []byte
	err := s.paced(ctx, part.Length, func(ctx context.Context) (err error) {
		if data, err = s.readHome(ctx, name, part); err != nil && (s.Bucket == nil || lacks(err)) {
			data, err = s.readOthers(ctx, readPart, name, part, err, true)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

type partReader func(context.Context, Source, Name, Range) ([]byte, error)

func readPart(ctx context.Context, from Source, name Name, part Range) ([]byte, error) {
	ctx, stop := context.WithTimeout(ctx, patienceIn(ctx, part.Length))
	defer stop()
	if part == name.Whole() {
		return ReadChecked(ctx, from, name)
	}
	return from.Read(ctx, name, part)
}

func (s *Store) readHome(ctx context.Context, name Name, part Range) (data []byte, err error) {
	err = s.reads.unlessHung(patienceIn(ctx, part.Length), func() error {
		data, err = readPart(ctx, s.home, name, part)
		return err
	})
	switch {
	case errors.Is(err, ErrDamaged):
		s.Logger.Warn("an object is damaged, and will be fetched again", "error", err)
		s.Inventory.setDamaged(name)
	case errors.Is(err, ErrNotFound):
		if s.Inventory.isHeld(name) && s.Inventory.isWanted(name) {
			s.robbed.Store(true)
		}
		s.Inventory.SetHeld(false, name)
	case ctx.Err() == nil:
		s.noteTrouble(reading, err)
	}
	return data, err
}

// earlierHomes are where objects were kept before the pool was given its bucket, or was restored.
func (s *Store) earlierHomes() []Source {
	if s.Bucket == nil {
		return nil
	}
	return []Source{s.Folder, otherEpochs{s.Bucket}}
}

// readOthers tries every place but this coordinator's own shelf, which failed with homeErr.
// It is [ErrNotFound] if all say so, or if minorityMayFail and most coordinators do.
func (s *Store) readOthers(ctx context.Context, read partReader, name Name, part Range, homeErr error, minorityMayFail bool) ([]byte, error) {
	var sources []Source
	for _, other := range s.peers() {
		sources = append(sources, other)
	}
	mayFail := 0
	if minorityMayFail {
		mayFail = len(sources) / 2
	}
	sources = append(s.earlierHomes(), sources...)
	var failures []error
	if !lacks(homeErr) {
		failures = append(failures, homeErr)
	} else if len(s.Group().Members) == 0 {
		failures = append(failures, errors.New("this server has yet to hear who the coordinators are"))
	}
	for _, source := range sources {
		data, err := read(ctx, source, name, part)
		if err == nil {
			return data, nil
		} else if !lacks(err) {
			failures = append(failures, err)
			if _, isPeer := source.(remote); !isPeer {
				mayFail = 0 // an earlier folder of the bucket has the only copy
			}
		}
	}
	if len(failures) > mayFail || ctx.Err() != nil {
		return nil, cmp.Or(ctx.Err(), errors.Join(failures...))
	}
	return nil, fmt.Errorf("%s: %w", name, ErrNotFound)
}
