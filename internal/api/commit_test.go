package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (c crowd) send(ctx context.Context, account, method, path, body string) (status int) {
	request, response := httptest.NewRequestWithContext(ctx, method, client.Prefix+path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+account)
	c.api.ServeHTTP(response, request)
	return response.Code
}

// The server has no node, so a command that were proposed would end the test.
func TestAChangeThatFindsItsLineFullLeavesWithItsCaller(t *testing.T) {
	for line, fill := range map[string]func(*server){
		"request": func(s *server) { _, _ = s.pending.ofRequest.take(t.Context(), "try", 1, 1) },
		"analyst": func(s *server) { _, _ = s.pending.ofAnalyst.take(t.Context(), "ann", pendingEach, pendingEach) },
		"all":     func(s *server) { s.pending.inAll.TryAcquire(pendingInAll) },
	} {
		s := &server{}
		s.pending.inAll = semaphore.NewWeighted(pendingInAll)
		fill(s)
		queues := len(s.pending.ofRequest.byName) + len(s.pending.ofAnalyst.byName)
		synctest.Test(t, func(t *testing.T) {
			ctx, hangUp := context.WithTimeout(t.Context(), time.Minute)
			defer hangUp()
			c := &call{Request: httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil), account: &schema.Account{Name: "ann"}}
			_, err := s.commit(c, &schema.Command{Origin: c.origin([]byte("try"))})
			if left := len(s.pending.ofRequest.byName) + len(s.pending.ofAnalyst.byName); !errors.Is(err, context.DeadlineExceeded) || left != queues {
				t.Errorf("behind the line of %s: got %v, and %d queues have become %d", line, err, queues, left)
			}
		})
	}
}

func TestAnAnalystsEditHoldsUpOnlyTheirOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, got := &server{}, ""
		for _, account := range []*schema.Account{{Name: "ann"}, {Name: "ann"}, {Name: "bob"}, {Name: "op", Role: schema.Role_ROLE_OPERATOR}, {Name: "deputy", Role: schema.Role_ROLE_OPERATOR}} {
			ctx, hangUp := context.WithTimeout(t.Context(), time.Minute)
			_, err := s.beginEdit(&call{Request: httptest.NewRequestWithContext(ctx, http.MethodPatch, "/", nil), account: account})
			hangUp()
			got += fmt.Sprintf("%s:%v ", account.Name, err == nil)
		}
		if want := "ann:true ann:false bob:true op:true deputy:false "; got != want {
			t.Errorf("the edits that began are %s, want %s", got, want)
		}
	})
}
