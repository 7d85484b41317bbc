package api

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	trimEvery = 500 * time.Millisecond
	// trimRetry follows a failure that is likely to last, such as a full disk.
	trimRetry = 30 * time.Second
	// rescueEvery is how often a leader that lacks objects looks for what is left of its packs.
	rescueEvery = 30 * time.Second
)

// submitters are the analysts whose jobs are being checked. A trim costs one of them only
// another look, but a deletion can start thousands of trims, and their looks are limited.
type submitters struct {
	mu       sync.Mutex
	underWay map[string]int
}

func (s *submitters) busy(analyst string) bool { return s.add(analyst, 0) > 0 }

func (s *submitters) add(analyst string, count int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay[analyst] += count
	return s.underWay[analyst]
}

// withFiles makes a job. A file may go with its last job, or move to another pack, while this one is checked. The next look then sees that.
func (s *server) withFiles(c *call, submit func() (any, error)) (any, error) {
	s.submitters.add(c.account.Name, +1)
	defer s.submitters.add(c.account.Name, -1)
	const looks = 3
	for look := 1; ; look++ {
		if job, err := submit(); !isGone(err) || look == looks {
			return job, err
		}
	}
}

func (s *server) keepTrimming(ctx context.Context) {
	for wait.For(ctx, trimEvery) {
		err := s.files.Trim(ctx, s.submitters.busy)
		if _, overtaken := errors.AsType[ledger.Refusal](err); err != nil && !overtaken && !errors.Is(err, replica.ErrNotLeader) && ctx.Err() == nil {
			s.Logger.Warn("cannot take deleted files out of the packs that they share", "error", err)
			wait.For(ctx, trimRetry)
		}
	}
}

func (s *server) keepRescuing(ctx context.Context) {
	rescuer := files.NewRescuer(s.files)
	for pause := trimEvery; wait.For(ctx, pause); {
		soonAgain, err := rescuer.Rescue(ctx)
		if pause = rescueEvery; soonAgain {
			pause = trimEvery
		} else if err != nil && ctx.Err() == nil {
			s.Logger.Warn("cannot take back all files that a later state of the pool has moved", "error", err)
		}
	}
}
