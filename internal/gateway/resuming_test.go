package gateway

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wait"
)

type failingReader func() error

func (f failingReader) Read([]byte) (int, error) { return 0, f() }

func TestAFetchGoesOnWhereItBrokeOrStoodStill(t *testing.T) {
	const file = "the depths of a flood"
	breaks := func(context.Context) error { return io.ErrUnexpectedEOF }
	stands := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	for name, c := range map[string]struct {
		answersAfter time.Duration
		bytes        int
		then         func(context.Context) error
	}{
		"it breaks": {0, 4, breaks}, "it stands": {0, 4, stands}, "it starts late": {5 * time.Minute, 4, breaks}, "it starts far later": {time.Hour, 4, breaks},
		"it breaks at once": {0, 0, breaks}, "it never moves": {0, 0, stands},
	} {
		synctest.Test(t, func(t *testing.T) {
			body, _, err := openResuming(func(ctx context.Context, offset int64) (io.ReadCloser, int64, error) {
				if !wait.For(ctx, c.answersAfter) {
					if c.answersAfter < time.Hour {
						t.Errorf("%s: the leader must read the file again", name)
					}
					return nil, 0, ctx.Err()
				}
				rest := io.Reader(strings.NewReader(file[offset:]))
				if len(file[offset:]) > c.bytes {
					rest = io.MultiReader(io.LimitReader(rest, int64(c.bytes)), failingReader(func() error { return c.then(ctx) }))
				}
				return io.NopCloser(rest), int64(len(file)) - offset, nil
			})
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			defer body.Close()
			if got, err := io.ReadAll(body); (err == nil) != (c.bytes > 0) || err == nil && string(got) != file {
				t.Errorf("%s: got %q, %v", name, got, err)
			}
		})
	}
}
