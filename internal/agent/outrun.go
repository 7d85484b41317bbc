package agent

import (
	"context"
	"errors"
	"io"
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
	if r.waited += time.Since(began); err != nil {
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
		outrun := sprint(b.ctx, r.rival, b.hash, max(r.bytes, fetchStepBytes))
		if r.waited, r.bytes = 0, 0; outrun {
			return 0, errOutrun
		}
	}
	began := time.Now()
	n, err := b.ReadCloser.Read(p)
	r.waited, r.bytes = r.waited+time.Since(began), r.bytes+int64(n)
	return n, err
}

// sprint reports whether a source sends so many bytes of a file, or all of it, within sprintTime.
func sprint(ctx context.Context, source BlobSource, hash contract.Hash, bytes int64) bool {
	ctx, cancel := context.WithTimeout(ctx, sprintTime)
	defer cancel()
	body, size, err := source.FetchBlob(ctx, hash, 0)
	if err != nil {
		return false
	}
	defer body.Close()
	_, err = io.CopyN(io.Discard, body, min(bytes, size))
	return err == nil
}
