package objects

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Put returns once the object is in the backends of a majority of the voters. One write does
// that if they share this coordinator's bucket. The caller must not change data.
func (s *Store) Put(ctx context.Context, name Name, data []byte) error {
	_, err := s.PutExempting(ctx, name, data, "")
	return err
}

// PutExempting is [Store.Put], but sends the object to one coordinator only if the others fail or are slow. It reports whether they did without.
func (s *Store) PutExempting(ctx context.Context, name Name, data []byte, exempt string) (exempted bool, err error) {
	if name.Size > MaxBytes {
		return false, ErrTooLarge
	}
	began := time.Now()
	err = s.withTimeout(ctx, name.Size, func(ctx context.Context) (err error) {
		exempted, err = s.tryPut(ctx, name, data, exempt)
		return err
	})
	s.streak.notePut(began, time.Now(), err)
	return exempted, err
}

func (s *Store) tryPut(ctx context.Context, name Name, data []byte, exempt string) (exempted bool, err error) {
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
		if member.Name == exempt && MayExempt(majority.Voters) {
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
	for slow := time.After(exemptionPatience); majority.Voters > 0; {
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

// MayExempt reports whether all but one of so many voters are a majority.
func MayExempt(voters int) bool { return voters >= 3 }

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

// keep puts an object that has been checked in this coordinator's own backend.
func (s *Store) keep(ctx context.Context, name Name, data []byte) error {
	epoch := s.Inventory.currentEpoch()
	err := s.writes.unlessHung(patienceIn(ctx, name.Size), func() error { return s.home.Write(ctx, name, data) })
	if err == nil {
		s.Inventory.setHeldIn(epoch, name)
	}
	s.noteTrouble(writing, err)
	return err
}
