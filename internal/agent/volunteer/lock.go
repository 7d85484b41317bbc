package volunteer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/gofrs/flock"
)

const (
	// lockPatience outlasts a look at the lock by another command, and an agent that is stopping.
	lockPatience = 3 * time.Second
	lockRetry    = 20 * time.Millisecond
	// stopPatience allows for a machine so busy that an agent at the lowest priority hardly runs.
	stopPatience = 30 * time.Second
)

// A homeLock keeps a second agent out of a home, until it is released.
type homeLock struct{ *flock.Flock }

func (h Home) lock(ctx context.Context) (*homeLock, error) {
	if err := os.MkdirAll(string(h), 0o700); err != nil {
		return nil, fmt.Errorf("the agent needs a folder of its own (see --dir): %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, lockPatience)
	defer cancel()
	lock := flock.New(h.path(lockFile))
	return &homeLock{lock}, h.asAccount(func() error {
		_, err := lock.TryLockContext(ctx, lockRetry)
		if errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("an agent is already running in %s", h)
		}
		return err
	})
}

func (l *homeLock) release() { _ = l.Close() }

// renew takes the lock again if its file has been deleted.
func (l *homeLock) renew() error {
	if _, err := os.Stat(l.Path()); l.Locked() && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	l.release()
	if locked, err := l.TryLock(); locked || err != nil {
		return err
	}
	return errors.New("another agent has taken its lock")
}

// lockSettings has commands take turns. One that cannot get the lock goes on, since neither a full disk nor a hung command may refuse a pause.
func (h Home) lockSettings() (release func()) {
	ctx, cancel := context.WithTimeout(context.Background(), lockPatience)
	defer cancel()
	lock := flock.New(h.path(settingsLockFile))
	_ = h.asAccount(func() error {
		_, err := lock.TryLockContext(ctx, lockRetry)
		return err
	})
	return func() { _ = lock.Close() }
}

func (h Home) running() bool {
	lock := flock.New(h.path(lockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	return err == nil && !free
}

// awaitRunning reports whether an agent came to be running, or stopped, in time.
func (h Home) awaitRunning(want bool, patience time.Duration) bool {
	for began := time.Now(); h.running() != want; time.Sleep(lockRetry) {
		if time.Since(began) > patience {
			return false
		}
	}
	return true
}
