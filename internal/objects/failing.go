package objects

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

// Puts count as failing once they have failed for failingAfter, more often than they succeeded, with one that began after the
// first had ended. A slow link passes that one, since it gets more time. The followers meet an outage of the bucket sooner.
const (
	failingAfter = 12 * time.Second
	// failureMemory is how long the last failure counts, and streakGap how long it may be until the next.
	failureMemory, streakGap = 15 * time.Second, 2 * time.Minute
	// A put that succeeds makes up for one that has failed, and mostOwed in a row end any streak.
	mostOwed = 6
)

// A streak is a run of puts of which most have failed.
type streak struct {
	mu                           sync.Mutex
	began, firstEnded, lastEnded time.Time
	// owed counts the failures that no success has made up for.
	owed int
	// recovered is when a single success was last taken for the end of an outage. That is not believed twice in a row.
	recovered time.Time
	// failing is set once the streak is long enough.
	failing error
	// outnumbered says that too few of the coordinators that answer could store anything.
	outnumbered bool
}

func (f *streak) notePut(began, ended time.Time, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case err == nil:
		f.owed = max(f.owed-1, 0)
		if f.failing != nil && ended.Sub(f.recovered) > streakGap {
			f.owed, f.recovered = 0, ended
		}
		if f.owed == 0 {
			f.lastEnded, f.failing = time.Time{}, nil
		}
	case wantsOnlyRoom(err), errors.Is(err, context.Canceled) && ended.Sub(began) < transferPatience:
	case ended.Sub(f.lastEnded) > streakGap:
		f.began, f.firstEnded, f.lastEnded, f.failing, f.owed = began, ended, ended, nil, 1
	default:
		f.owed = min(f.owed+1, mostOwed)
		if f.lastEnded = ended; began.After(f.firstEnded) && ended.Sub(f.began) >= failingAfter {
			f.failing = fmt.Errorf("this coordinator cannot store objects: %w", err)
		}
	}
}

// wantsOnlyRoom reports a failure that any leader would meet.
func wantsOnlyRoom(err error) bool {
	if all, joined := err.(interface{ Unwrap() []error }); joined && !slices.Contains(all.Unwrap(), ErrFull) {
		return !slices.ContainsFunc(all.Unwrap(), func(err error) bool { return !wantsOnlyRoom(err) })
	}
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return errors.Is(err, ErrFull) || refusal.StatusCode == http.StatusInsufficientStorage
}

var errOutnumbered = errors.New("this coordinator reaches no majority that can store objects")

// Failing says why this coordinator's puts keep failing, or why they would. It does not block.
func (s *Store) Failing() error {
	f := &s.streak
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.outnumbered {
		return errOutnumbered
	} else if time.Since(f.lastEnded) < failureMemory {
		return f.failing
	}
	return nil
}

// countStorers speaks for the puts that are never tried. A follower may have none, and a leader refuses
// work for which it sees no room. But reports that are only late do not count against a leader, who has puts to go by.
func (s *Store) countStorers(group Group, answers []answer) {
	const usualBytes = 8 << 20
	storers, full := 0, 0
	for i, a := range answers {
		switch {
		case !group.Members[i].Voter || a.err != nil:
		case a.TotalBytes == 0 || a.Room() >= usualBytes:
			storers++
		default:
			full++
		}
	}
	s.streak.mu.Lock()
	defer s.streak.mu.Unlock()
	s.streak.outnumbered = s.Bucket == nil && 2*storers <= countVoters(group.Members) && (full > 0 || !group.Leading)
}
