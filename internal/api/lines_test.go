package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func isBusy(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Status == http.StatusTooManyRequests && refusal.RetryAfter > 0
}

func changeBy(ctx context.Context, account *schema.Account) *call {
	return &call{Request: httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil), account: account}
}

func TestAFloodIsRefusedInTimeAndHoldsUpNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 4000
		s, commit := &server{lines: newLines()}, make(chan struct{})
		var begun, refused atomic.Int64
		for range flood {
			go func() {
				c := changeBy(t.Context(), &schema.Account{Name: "ann"})
				if err := s.beginChange(c); isBusy(err) {
					refused.Add(1)
				} else if err == nil {
					begun.Add(1)
					<-commit
					c.endChange()
				}
			}()
		}
		if synctest.Wait(); begun.Load() != changesEach || refused.Load() != flood-callersEach {
			t.Errorf("%d began, and %d were refused at once", begun.Load(), refused.Load())
		}
		other, asked := changeBy(t.Context(), &schema.Account{Name: "bob"}), time.Now()
		if err := s.beginChange(other); err != nil || time.Since(asked) > 0 {
			t.Errorf("another analyst got %v after %v", err, time.Since(asked))
		}
		other.endChange()
		time.Sleep(longestInLine)
		if synctest.Wait(); refused.Load() != flood-changesEach {
			t.Errorf("in the end %d were refused", refused.Load())
		}
		close(commit)
		if synctest.Wait(); len(s.lines.changes.byName) > 0 || !s.lines.changes.all.TryAcquire(changesInAll) {
			t.Error("turns are still taken")
		}
	})
}

func TestWhenAllFloodAnAnalystWaitsBehindOnlyAFewOfEachAndOperatorsBehindNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const analysts, commitTime = 64, 100 * time.Millisecond
		s := &server{lines: newLines()}
		change := func(account *schema.Account) (waited time.Duration) {
			c, asked := changeBy(t.Context(), account), time.Now()
			if err := s.beginChange(c); err != nil {
				t.Error(err)
			}
			waited = time.Since(asked)
			time.Sleep(commitTime)
			c.endChange()
			return waited
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for i := range analysts * callersEach {
			flood.Go(func() { change(&schema.Account{Name: fmt.Sprint(i % analysts)}) })
		}
		synctest.Wait()
		if waited := change(&schema.Account{Name: "late"}); waited > analysts*changesEach/changesInAll*commitTime {
			t.Errorf("an analyst waited %v", waited)
		}
		if waited := change(&schema.Account{Name: "op", Role: schema.Role_ROLE_OPERATOR}); waited > 0 {
			t.Errorf("an operator waited %v", waited)
		}
	})
}

func TestALookAfterAChangeIsNeverRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ann := &server{lines: newLines()}, &schema.Account{Name: "ann"}
		leave, _ := s.lines.looks.take(t.Context(), ann.Name, looksEach)
		time.AfterFunc(3*longestInLine, leave)
		if _, err := s.beginLook(&call{Request: httptest.NewRequest(http.MethodGet, "/", nil), account: ann}); !isBusy(err) {
			t.Errorf("a read got %v", err)
		}
		if _, err := s.beginLook(changeBy(t.Context(), ann)); err != nil {
			t.Errorf("a change got %v, which says that nothing was changed", err)
		}
	})
}
