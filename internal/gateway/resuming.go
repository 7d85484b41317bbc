package gateway

import (
	"context"
	"errors"
	"io"
	"time"
)

// A fetch may stand still for firstSilence. That doubles after each try that has brought nothing, as when the leader reads a slow bucket.
const firstSilence, lastSilence = 30 * time.Second, 32 * time.Minute

// The leader reads all of a kept file before it answers, so an answer may take answerSilences times as long.
const answerSilences = 20

// An openFunc returns a file's bytes from an offset on, and how many those are. They end with ctx.
type openFunc func(ctx context.Context, offset int64) (body io.ReadCloser, size int64, err error)

// A resumingBody goes on over a new connection when its own breaks or stands still.
type resumingBody struct {
	open    openFunc
	silence time.Duration
	// body began at the offset began. It is nil between two tries.
	body          io.ReadCloser
	cut           context.CancelFunc
	began, offset int64
}

func openResuming(open openFunc) (_ io.ReadCloser, size int64, err error) {
	r := &resumingBody{open: open, silence: firstSilence}
	if size, err = r.connect(); err != nil {
		return nil, 0, err
	}
	return r, size, nil
}

// watch reports whether a step stood still, and is worth another try. The caller's time between steps does not count.
func (r *resumingBody) watch(patience time.Duration, step func()) (tryAgain bool) {
	watchdog := time.AfterFunc(patience, r.cut)
	if step(); watchdog.Stop() {
		return false
	}
	if r.offset == r.began {
		r.silence *= 2
	}
	return r.silence <= lastSilence
}

func (r *resumingBody) connect() (size int64, err error) {
	for {
		var ctx context.Context
		ctx, r.cut = context.WithCancel(context.Background())
		r.began = r.offset
		tryAgain := r.watch(answerSilences*r.silence, func() { r.body, size, err = r.open(ctx, r.offset) })
		if err == nil {
			return size, nil
		}
		if r.cut(); !tryAgain {
			return 0, err
		}
	}
}

func (r *resumingBody) Read(p []byte) (n int, err error) {
	for n == 0 {
		if r.body == nil {
			if _, err := r.connect(); err != nil {
				return 0, err
			}
		}
		tryAgain := r.watch(r.silence, func() { n, err = r.body.Read(p) })
		r.offset += int64(n)
		if err == nil || errors.Is(err, io.EOF) || r.offset == r.began && !tryAgain {
			return n, err
		}
		r.Close()
	}
	return n, nil
}

func (r *resumingBody) Close() (err error) {
	if r.body != nil {
		err, r.body = r.body.Close(), nil
	}
	r.cut()
	return err
}
