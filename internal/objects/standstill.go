package objects

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/peer"
)

// A [Pace] may give a copy very long, so one that stands still is cut off sooner. That takes a coordinator
// which tells of its progress. One of release 0.6.0 does not, and one that passes the copy to a bucket cannot.
const tellsProgress peer.News = "tells-progress"

var errStoodStill = errors.New("the copy stood still")

// A standstills watches the copies to and from other coordinators.
type standstills struct {
	// grace comes on top of a copy's usual time, all of which the other's disk may take in silence.
	grace time.Duration
	// telling has the names of those that have said tellsProgress.
	telling sync.Map
}

func (s *standstills) watch(ctx context.Context, other string, bytes uint64, transfer func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(math.MaxInt64, func() { cancel(errStoodStill) })
	defer silence.Stop()
	var told atomic.Bool
	hear := func(news peer.News) {
		if news == tellsProgress {
			told.Store(true)
			s.telling.Store(other, true)
		}
		if _, tells := s.telling.Load(other); tells {
			silence.Reset(s.grace + patienceFor(bytes))
		}
	}
	hear(peer.Moved)
	err := transfer(peer.Listening(ctx, hear))
	if err == nil && !told.Load() { // it has been given a bucket since
		s.telling.Delete(other)
	}
	return err
}
