package client

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// askAfter is how long an answer may be silent before its gateway is asked whether it lives.
const askAfter = 500 * time.Millisecond

// watched waits for a long answer while its gateway lives, and so tells a slow one from a frozen one.
func (c *Client) watched(ctx context.Context, gateway string, r request) outcome {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.onMoved = c.watch(ctx, gateway, askAfter, func() { cancel(errSilent) })
	return c.exchange(ctx, gateway, r, bulkSilence)
}

// watch calls onFrozen if moved is not called for a time, and the gateway then answers no question. It ends with ctx.
func (c *Client) watch(ctx context.Context, gateway string, silence time.Duration, onFrozen func()) (moved func()) {
	var movedAt atomic.Pointer[time.Time]
	go func() {
		for pause := silence; wait.For(ctx, pause); {
			last := movedAt.Load()
			if pause = silence; last != nil && time.Since(*last) < silence {
				pause -= time.Since(*last)
			} else if !c.lives(ctx, gateway) && movedAt.Load() == last && ctx.Err() == nil {
				onFrozen()
			}
		}
	}()
	return func() { movedAt.Store(new(time.Now())) }
}

// lives reports whether a gateway gives any answer in time.
func (c *Client) lives(ctx context.Context, gateway string) bool {
	ctx, cancel := context.WithTimeout(ctx, quickSilence+c.distance.delay())
	defer cancel()
	question, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+gateway+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := c.send(question)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body) // so that the connection is used again
	return err == nil
}
