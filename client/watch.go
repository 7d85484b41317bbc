package client

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

// askAfter is how long a bulk request may be silent before its gateway is asked whether it lives.
const askAfter = 500 * time.Millisecond

// signsOfLife keeps the time of a gateway's last one.
type signsOfLife struct{ at atomic.Pointer[time.Time] }

func (s *signsOfLife) note() { s.at.Store(new(time.Now())) }

// last is zero if there has been none.
func (s *signsOfLife) last() time.Time {
	if at := s.at.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

// watch tells a frozen gateway from a slow answer, and cancels an attempt at the first.
// Until its first sign of life, the gateway has only silence in which to reply.
func (c *Client) watch(ctx context.Context, gateway string, life *signsOfLife, silence time.Duration, cancel context.CancelCauseFunc) {
	for pause := askAfter; wait.For(ctx, pause); pause = askAfter - time.Since(life.last()) {
		last := life.last()
		if !last.IsZero() {
			silence = quickSilence
		}
		switch {
		case time.Since(last) < askAfter:
		case !c.frozen(ctx, gateway, silence):
			life.note()
		case life.last().Equal(last):
			cancel(errSilent)
		}
	}
}

// frozen reports whether a question gets nothing at all within silence. After any other failure a transfer ends by itself.
func (c *Client) frozen(ctx context.Context, gateway string, silence time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	question, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+gateway+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := c.http.Do(question)
	if err != nil {
		return ctx.Err() != nil
	}
	_, _ = io.Copy(io.Discard, response.Body) // so that the connection is used again
	response.Body.Close()
	return false
}
