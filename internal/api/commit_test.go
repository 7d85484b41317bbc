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
	for line, fill := range map[string]func(*lines, *call){
		"request": func(l *lines, c *call) { _, _ = l.tries.take(c.Context(), string(c.requestKey()), 1) },
		"analyst": func(l *lines, c *call) { _, _ = l.changes.take(c.Context(), "ann", changesEach) },
		"the log": func(l *lines, _ *call) { l.proposals.TryAcquire(proposalsInAll) },
		"all":     func(l *lines, _ *call) { l.changes.all.TryAcquire(changesInAll) },
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, hangUp := context.WithTimeout(t.Context(), longestInLine/2)
			defer hangUp()
			s := &server{lines: newLines()}
			c := &call{Request: httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil), account: &schema.Account{Name: "ann"}}
			c.Header.Set(client.RequestHeader, "try")
			fill(s.lines, c)
			queues := len(s.lines.tries.byName) + len(s.lines.changes.byName)
			_, err := s.commit(c, &schema.Command{Origin: c.origin(c.requestKey())})
			c.endChange()
			if left := len(s.lines.tries.byName) + len(s.lines.changes.byName); !errors.Is(err, context.DeadlineExceeded) || left != queues {
				t.Errorf("behind the line of %s: got %v, and %d queues have become %d", line, err, queues, left)
			}
		})
	}
}

func TestAnAnalystsEditHoldsUpOnlyTheirOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, got := &server{lines: newLines()}, ""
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
