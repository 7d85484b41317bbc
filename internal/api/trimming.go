package api

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	trimEvery = 500 * time.Millisecond
	// trimRetry follows a failure that is likely to last, such as a full disk.
	trimRetry = 30 * time.Second
	// uploadGrace is how long a loose pack stays as it is, once an upload has been told that it need not send chunks of it.
	uploadGrace = time.Minute
)

// packUsers are the analysts who count on their packs just now. A trim costs one of them only
// another try, but a deletion can start thousands of trims, and their tries are limited.
type packUsers struct {
	mu         sync.Mutex
	submitting map[string]int
	uploading  map[string]time.Time
}

func (u *packUsers) busy(analyst string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.submitting[analyst] > 0 || time.Since(u.uploading[analyst]) < uploadGrace
}

func (u *packUsers) addSubmissions(analyst string, count int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.submitting[analyst] += count
}

func (s *server) spareFromTrims(analyst string, places []ledger.Place) error {
	return s.check(func(l *ledger.Ledger) error {
		if slices.ContainsFunc(places, func(place ledger.Place) bool { return l.IsLoose(place.Pack()) }) {
			s.packUsers.mu.Lock()
			defer s.packUsers.mu.Unlock()
			s.packUsers.uploading[analyst] = time.Now()
		}
		return nil
	})
}

// withFiles makes a job. A file may go with its last job, or move to another pack, while this one is checked. The next look then sees that.
func (s *server) withFiles(c *call, submit func() (any, error)) (any, error) {
	s.packUsers.addSubmissions(c.account.Name, +1)
	defer s.packUsers.addSubmissions(c.account.Name, -1)
	const looks = 3
	for look := 1; ; look++ {
		if job, err := submit(); !isGone(err) || look == looks {
			return job, err
		}
	}
}

func (s *server) keepTrimming(ctx context.Context) {
	for wait.For(ctx, trimEvery) {
		err := s.files.Trim(ctx, s.packUsers.busy)
		if _, overtaken := errors.AsType[ledger.Refusal](err); err != nil && !overtaken && !errors.Is(err, replica.ErrNotLeader) && ctx.Err() == nil {
			s.Logger.Warn("cannot take deleted files out of the packs that they share", "error", err)
			wait.For(ctx, trimRetry)
		}
	}
}
