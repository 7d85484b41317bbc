package objects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A follower seldom uses the bucket, so a wrong key or a firewall would show only once it leads.
// So every coordinator keeps asking for a file that is not there.
const (
	probeInterval, probeRetry, probePatience = 5 * time.Second, time.Second, 5 * time.Second
	// leadersGrace lets the followers meet an outage of the bucket too, so that it moves no leader.
	leadersGrace = probeInterval + 2*probePatience
)

// CutOff reports that this coordinator cannot reach its bucket, so that one which can should lead. It does not block.
func (s *Store) CutOff() bool { return s.cutOff.Load() }

func (s *Store) keepProbing(ctx context.Context) {
	reached := time.Now()
	for pause := time.Duration(0); wait.For(ctx, pause); {
		err := s.reach(ctx)
		if ctx.Err() != nil {
			return
		}
		if pause = probeRetry; err == nil {
			reached, pause = time.Now(), probeInterval
		}
		s.cutOff.Store(err != nil && (!s.Group().Leading || time.Since(reached) > probeInterval+leadersGrace))
	}
}

func (s *Store) reach(ctx context.Context) error {
	err := s.Bucket.probe(ctx)
	if ctx.Err() == nil {
		s.noteTrouble(reaching, err)
	}
	return err
}

func (b *Bucket) probe(ctx context.Context) error {
	ctx, stop := context.WithTimeout(ctx, probePatience)
	defer stop()
	if _, err := b.Read(ctx, Name{}, Range{}); !errors.Is(err, ErrNotFound) {
		return cmp.Or(err, b.explain(fmt.Errorf("%w: it has sent a file that cannot be there", errNotTheBucket)))
	}
	return nil
}

// denied tells a want of rights from a bucket that is slow or failing.
func denied(err error) bool {
	refusal, ok := errors.AsType[minio.ErrorResponse](err)
	return ok && (refusal.StatusCode == http.StatusForbidden || refusal.StatusCode == http.StatusUnauthorized)
}
