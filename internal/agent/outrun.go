package agent

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
)

// A slow cache may be a sick one, or a sound one behind a thin link, where it is needed most. No speed tells
// them apart, but the gateway does. After each lapTime of waiting for one file, it has sprintTime to send as much as the cache did.
const lapTime, sprintTime = time.Minute, 5 * time.Second

var errOutrun = errors.New("it is far slower than the gateway")

// A raced source fails once its rival has outrun it. It serves one download.
type raced struct {
	source, rival BlobSource
	// These two are of the current lap.
	waited time.Duration
	bytes  int64
}

func (r *raced) FetchBlob(ctx context.Context, hash contract.Hash, offset int64) (io.ReadCloser, int64, error) {
	began := time.Now()
	body, size, err := r.source.FetchBlob(ctx, hash, offset)
	took := time.Since(began)
	if answer, ok := body.(*fileBody); ok { // the gateway will have the file by the time that it is raced
		took -= min(answer.fetchedIn, took)
	}
	if r.waited += took; err != nil {
		return nil, 0, err
	}
	return &racedBody{body, r, ctx, hash}, size, nil
}

type racedBody struct {
	io.ReadCloser
	race *raced
	ctx  context.Context
	hash contract.Hash
}

func (b *racedBody) Read(p []byte) (int, error) {
	r := b.race
	if r.waited >= lapTime {
		outrun := sprint(b.ctx, r.rival, b.hash, max(r.bytes, fetchStepBytes), sprintTime)
		if r.waited, r.bytes = 0, 0; outrun {
			return 0, errOutrun
		}
	}
	began := time.Now()
	n, err := b.ReadCloser.Read(p)
	r.waited, r.bytes = r.waited+time.Since(began), r.bytes+int64(n)
	return n, err
}

const (
	// shortestSprint spares a cache that takes about a second for a file, as nginx does while another agent's request holds its lock.
	shortestSprint = 100 * time.Millisecond
	// mostLapDoublings keeps a relay's lap to about an hour.
	mostLapDoublings = 6
)

// A relay is the race over many files that each take under a lap, as the chunks of a large input do.
// Each sprint that the gateway loses doubles the lap, or a large office's sprints would fill its thin link.
type relay struct {
	mu        sync.Mutex
	waited    time.Duration
	bytes     int64
	doublings int
}

// isOutrun adds a finished download to the lap. If that ends it, the rival is timed on the same file.
func (l *relay) isOutrun(ctx context.Context, last *raced, hash contract.Hash) bool {
	within := l.add(last.waited, last.bytes)
	if within == 0 || !sprint(ctx, last.rival, hash, last.bytes, within) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.doublings = 0
	return true
}

// add returns the time for a sprint, or zero if none is due. It goes by the faster of the file and
// the whole lap, so that one late file does not condemn a sound cache.
func (l *relay) add(waited time.Duration, bytes int64) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waited, l.bytes = l.waited+waited, l.bytes+bytes
	if l.waited < lapTime<<l.doublings || bytes == 0 {
		return 0
	}
	usual := time.Duration(float64(l.waited) * float64(bytes) / float64(l.bytes))
	within := min(waited, usual) / (lapTime / sprintTime)
	if l.waited, l.bytes = 0, 0; within < shortestSprint {
		return 0
	}
	l.doublings = min(l.doublings+1, mostLapDoublings)
	return within
}

// sprint reports whether a source sends so many bytes of a file, or all of it, in time.
func sprint(ctx context.Context, source BlobSource, hash contract.Hash, bytes int64, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	body, size, err := source.FetchBlob(ctx, hash, 0)
	if err != nil {
		return false
	}
	defer body.Close()
	_, err = io.CopyN(io.Discard, body, min(bytes, size))
	return err == nil
}
