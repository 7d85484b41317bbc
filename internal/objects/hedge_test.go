package objects

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAWriteThatHangsIsOvertakenAndASlowOneIsNotCutOff(t *testing.T) {
	const patience, writes = 50 * time.Millisecond, 4
	for name, c := range map[string]struct {
		// The first so many requests hang, and the others take a while.
		hanging int64
		each    time.Duration
	}{"hanging": {hanging: writes + 1}, "slow": {each: 6 * patience}} {
		bucket := startMockBucket(t)
		var requests atomic.Int64
		bucket.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method != http.MethodPut {
				return false
			} else if requests.Add(1) > c.hanging {
				time.Sleep(c.each)
				return false
			}
			_, _ = io.Copy(io.Discard, r.Body) // or the server would not see the client hang up
			<-r.Context().Done()
			return true
		})
		b := must(OpenBucket(*bucket.config("pool")))
		b.silencePatience = patience
		ctx, stop := context.WithTimeout(context.WithValue(t.Context(), doublingsKey{}, mostDoublings), transferPatience)
		var writers sync.WaitGroup
		for i := range writes {
			writers.Go(func() {
				data := []byte{byte(i)}
				if err := b.Write(ctx, NameOf(1, data), data); err != nil {
					t.Errorf("%s: %v", name, err)
				} else if _, err := must(OpenBucket(*bucket.config("pool"))).Read(ctx, NameOf(1, data), Range{Length: 1}); err != nil {
					t.Errorf("%s: what was written is not there: %v", name, err)
				}
			})
		}
		writers.Wait()
		stop()
	}
}
