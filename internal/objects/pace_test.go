package objects

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// A distantShelf is behind a link of 10 Mbit/s, which its transfers share evenly. All its objects are zeros.
type distantShelf struct {
	Shelf
	underWay atomic.Int64
}

func (d *distantShelf) Write(ctx context.Context, name Name, _ []byte) error {
	const step, stepBytes = 100 * time.Millisecond, 125_000
	d.underWay.Add(1)
	defer d.underWay.Add(-1)
	for left := int64(name.Size); left > 0; left -= stepBytes / d.underWay.Load() {
		if !wait.For(ctx, step) {
			return ctx.Err()
		}
	}
	return nil
}

func (d *distantShelf) Read(ctx context.Context, name Name, _ Range) ([]byte, error) {
	return make([]byte, name.Size), d.Write(ctx, name, nil)
}

func TestTransfersThatShareASlowLinkComeToAnEnd(t *testing.T) {
	data := make([]byte, 1<<20)
	name := NameOf(1, data)
	for way, transfer := range map[string]func(context.Context, *Store) error{
		"put": func(ctx context.Context, s *Store) error { return s.Put(ctx, name, data) },
		"get": func(ctx context.Context, s *Store) error { _, err := s.Get(ctx, name); return err },
	} {
		synctest.Test(t, func(t *testing.T) {
			alone := func() Group { return Group{Members: []Member{{Voter: true}}} }
			s := newStore(Config{Inventory: NewInventory(), Group: alone, Logger: slog.New(slog.DiscardHandler)}, new(distantShelf))
			s.reports[""] = Report{}
			var all sync.WaitGroup
			for range 48 {
				all.Go(func() {
					for tries := 1; transfer(t.Context(), s) != nil; tries++ {
						if tries == 4 {
							t.Errorf("a %s has failed %d times", way, tries)
							return
						}
					}
				})
			}
			all.Wait()
			time.Sleep(2 * paceMemory)
			s.pace.Do(t.Context(), time.Second, func(ctx context.Context) bool {
				if got := Stretch(ctx, time.Second); got != time.Second {
					t.Errorf("long afterwards, a second is still %v", got)
				}
				return false
			})
		})
	}
}

func TestAKeepersReadsFromABucketHaveOnlyItsTasksLimit(t *testing.T) {
	s := &Store{Config: Config{Bucket: new(Bucket)}}
	_ = s.paced(s.Unhurried(t.Context()), 0, func(ctx context.Context) error {
		if got := patienceIn(ctx, 0); got < 10*time.Minute {
			t.Errorf("a read has %v", got)
		}
		return nil
	})
}

func TestARestoreOutwaitsASlowBucket(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	bucket, data := startMockBucket(t), []byte("depths")
	name := NameOf(1, data)
	bucket.SetFault(func(_ http.ResponseWriter, r *http.Request) (gaveUp bool) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		return r.Method == http.MethodPut && !wait.For(r.Context(), patienceFor(name.Size)+time.Second)
	})
	if err := must(OpenBucket(*bucket.config("pool"))).WritePatiently(t.Context(), new(Pace), name, data); err != nil || !bucket.Has("pool/0/"+name.String()) {
		t.Errorf("it is not stored: %v", err)
	}
}
