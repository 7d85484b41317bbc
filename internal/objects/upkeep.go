package objects

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/internal/pagecache"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// roundPause is the time between two rounds of deleting, of fetching, and of asking for reports.
	roundPause = 250 * time.Millisecond
	// A round fetches up to roundObjects, transfersAtOnce at a time.
	roundObjects    = 4096
	transfersAtOnce = 8
	// lostRetry is how often objects that nobody had are looked for again.
	lostRetry = 30 * time.Second
	// surveyInterval is how often the shelf is listed, to find what was taken from it.
	surveyInterval = 10 * time.Minute
	// A read that misses an object has it listed sooner, but for at most one part in surveyShare of the time.
	surveyShare = 10
)

// Run keeps this coordinator's shelf as the ledger wants it, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	s.Inventory.pinElsewhere(math.MaxUint64) // until the first reports are in
	var loops sync.WaitGroup
	rounds := []func(context.Context){s.gatherReports, s.proof.whenAsked(s.prove), s.objectsProof.whenAsked(s.proveObjects)}
	if s.Folder != nil {
		rounds = append(rounds, s.deleteDead, (&mender{Store: s}).round)
	}
	if s.Bucket != nil {
		rounds = append(rounds, s.markFloor, s.dropSpentForward, s.fillBucket)
	} else if s.Folder != nil {
		rounds = append(rounds, s.makeRoom)
	}
	for _, round := range rounds {
		loops.Go(func() {
			for ok := true; ok; ok = wait.For(ctx, roundPause) {
				round(ctx)
			}
		})
	}
	if s.Bucket == nil {
		s.scrub(ctx)
	} else {
		s.keepProbing(ctx)
	}
	loops.Wait()
	s.client.CloseIdleConnections()
}

// inCharge reports whether this coordinator looks after its shelf. A bucket needs only one of them.
func (s *Store) inCharge() bool { return s.Bucket == nil || s.Group().Leading }

// survey makes the inventory agree with the shelf.
func (s *Store) survey(ctx context.Context) error {
	if s.Bucket != nil {
		return s.surveyBucket(ctx)
	}
	_, finish := s.Inventory.beginListing()
	listed, err := s.Folder.List(ctx)
	if err == nil {
		finish(listed)
	}
	return err
}

// findWhatIsGone takes nothing for held, since a bucket may list an object that it has just denied.
func (s *Store) findWhatIsGone(ctx context.Context) {
	held := s.Inventory.Held()
	if listed, err := s.list(ctx); err == nil { // or the next survey reports it
		s.Inventory.SetHeld(false, slices.DeleteFunc(held, setOf(listed).has)...)
	}
}

func (s *Store) list(ctx context.Context) ([]Name, error) {
	if s.Bucket == nil {
		return s.Folder.List(ctx)
	}
	keys, err := s.Bucket.keys(ctx, s.Bucket.folder())
	return namesAmong(keys), err
}

func each(names []Name, do func(Name)) {
	var transfers errgroup.Group
	transfers.SetLimit(transfersAtOnce)
	for _, name := range names {
		transfers.Go(func() error { do(name); return nil })
	}
	_ = transfers.Wait() // none fails
}

func (s *Store) deleteDead(ctx context.Context) {
	if !s.inCharge() {
		return
	}
	for dead := range slices.Chunk(s.exceptJustReplaced(s.Inventory.Dead()), roundObjects) {
		erased := s.delete(ctx, dead)
		if s.Bucket == nil || len(erased) == 0 {
			continue
		}
		if s.Address == nil || s.Address.NoteErased(ctx, s.Bucket.location(), erased) == nil { // or the next round deletes them again
			s.Inventory.setErased(erased)
		}
	}
}

func (s *Store) delete(ctx context.Context, dead []Name) (erased []Name) {
	var mu sync.Mutex
	each(dead, func(name Name) {
		if err := s.home.Delete(ctx, name); err == nil {
			s.noteTrouble(deleting, nil)
			s.Inventory.SetHeld(false, name)
			mu.Lock()
			defer mu.Unlock()
			erased = append(erased, name)
		} else if denied(err) {
			s.noteTrouble(deleting, fmt.Errorf("its key may not delete from the bucket, so deleted jobs' files stay there: %w", err))
		}
	})
	return erased
}

// A mender fetches what the shelf is missing.
type mender struct {
	*Store
	surveyed, soughtLost, recountDue time.Time
	// clearedRestore says that nothing is left of the folder which a restore has made for this group.
	clearedRestore bool
	clearingDue    time.Time
}

func (m *mender) round(ctx context.Context) {
	if !m.inCharge() {
		m.surveyed = time.Time{} // another is changing the bucket
		return
	}
	if !m.Inventory.Claimed() || time.Since(m.surveyed) > surveyInterval {
		err := m.survey(ctx)
		if m.noteTrouble(listing, err); err != nil {
			return
		}
		m.surveyed = time.Now()
	} else if began := time.Now(); began.After(m.recountDue) && m.robbed.Swap(false) {
		m.findWhatIsGone(ctx)
		m.recountDue = began.Add(surveyShare * time.Since(began))
	}
	if m.Bucket != nil {
		m.noteAddress(ctx)
		m.clearRestore(ctx)
	}
	lostToo := time.Since(m.soughtLost) > lostRetry
	if lostToo {
		m.soughtLost = time.Now()
	}
	m.answerQuestions(ctx, lostToo)
	missing := m.Inventory.Missing(roundObjects, lostToo)
	if len(missing) > 0 && wait.For(ctx, roundPause) { // the log often outruns the slowest copy of a put
		each(missing, func(name Name) { m.fetch(ctx, name) })
	}
}

func (s *Store) fetch(ctx context.Context, name Name) {
	s.pace.Do(ctx, patienceFor(name.Size), func(ctx context.Context) bool { return errors.Is(s.tryFetch(ctx, name), context.DeadlineExceeded) })
}

func (s *Store) tryFetch(ctx context.Context, name Name) error {
	if !s.Inventory.isMissing(name) {
		return nil
	}
	if s.Inventory.stateOf(name).stock == damaged || s.Bucket != nil { // which may deny for a while what it has
		epoch := s.Inventory.currentEpoch()
		if _, err := readPart(ctx, s.home, name, name.Whole()); err == nil {
			s.Inventory.setHeldIn(epoch, name)
			s.noteTrouble(writing, nil) // a write that ran out of time may have arrived
			return nil
		}
	}
	if space, err := s.Folder.Space(); s.Bucket == nil && err == nil && space.Room() < name.Size {
		return ErrFull
	}
	// What is not in the bucket was put on most disks, if on any. So its leader, like a read, waits for no minority.
	minorityMayFail := s.Bucket != nil && s.Group().Leading
	data, err := s.readOthers(ctx, s.passingTheSilent(unhurried(transferPatience)), name, name.Whole(), ErrNotFound, minorityMayFail)
	if errors.Is(err, ErrNotFound) {
		s.Inventory.SetLost(name)
	} else if err == nil {
		err = s.keep(ctx, name, data)
	}
	return err
}

// unhurried reads a whole object, and gives a peer up only once it has sent no piece for so long. Nobody
// waits for a fetch, and with a limit on the whole, those that share a slow link would all start again for ever.
func unhurried(patience time.Duration) partReader {
	return func(ctx context.Context, from Source, name Name, whole Range) ([]byte, error) {
		other, isPeer := from.(remote)
		if !isPeer {
			return readPart(ctx, from, name, whole)
		}
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		silence := time.AfterFunc(patience, stop)
		defer silence.Stop()
		other.onPiece = func() { silence.Reset(patience) }
		return ReadChecked(ctx, other, name)
	}
}

// scrub reads every object now and then, so that damage is mended while the others' copies are good.
func (s *Store) scrub(ctx context.Context) {
	const (
		firstAfter, interval = 10 * time.Second, 24 * time.Hour
		bytesPerSecond       = 20 << 20
	)
	for pause := firstAfter; wait.For(ctx, pause); pause = interval {
		for _, name := range s.Inventory.Held() {
			pagecache.Drop(s.Folder.fs, s.Folder.path(name))
			data, _ := s.readHome(ctx, name, name.Whole()) // which deals with damage
			if !wait.For(ctx, time.Duration(len(data))*time.Second/bytesPerSecond) {
				return
			}
		}
	}
}
