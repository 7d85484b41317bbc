package node_test

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

// ask sends an operator's request with an id, as a script does.
func (p *pool) ask(method, path, id string) (status int, body string) {
	return call(pki.ClientTLS(p.authority.Pin()), method+" https://"+p.Gateways[0].Address+client.Prefix+path, "Authorization", "Bearer "+p.token, client.RequestHeader, id)
}

// answerTo repeats a request until it has an answer.
func (p *pool) answerTo(method, path, id string) (status int, body string) {
	p.t.Helper()
	p.eventually(path+" is answered", func() bool {
		status, body = p.ask(method, path, id)
		return status != 0 && status < http.StatusInternalServerError
	})
	return status, body
}

func (p *pool) withRole(role string) (name string) {
	p.eventually("there is a "+role, func() bool {
		pool, _ := p.operator(0).Pool(p.t.Context())
		at := slices.IndexFunc(pool.Coordinators, func(c client.Coordinator) bool { return c.Role == role })
		if at >= 0 {
			name = pool.Coordinators[at].Name
		}
		return at >= 0
	})
	return name
}

func TestARepeatedRemovalIsAnsweredWithThePool(t *testing.T) {
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	path := "/coordinators/" + p.withRole("follower")
	for range 2 {
		var pool client.Pool
		if status, body := p.answerTo(http.MethodDelete, path, "first"); json.Unmarshal([]byte(body), &pool) != nil || len(pool.Coordinators) != 2 {
			t.Errorf("got %d: %s", status, body)
		}
	}
	if status, body := p.answerTo(http.MethodDelete, path, "second"); status != http.StatusNotFound {
		t.Errorf("another request got %d: %s", status, body)
	}
}

func TestACoordinatorIsLeftAloneOnlyOnceItsDamagedLogIsMended(t *testing.T) {
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	p.remove("c3")
	segment := must(os.OpenFile(slices.Max(must(filepath.Glob(filepath.Join(p.config("c1").Data, "log", "*.log")))), os.O_WRONLY, 0))
	defer segment.Close()
	must(segment.WriteAt([]byte("rot"), 20))
	p.remove("c2")
	p.stop("c1", "c2", "c3")
	p.start("c1")
	p.awaitReady("c1", "g1")
	if p.coordinator("c1").Role != "leader" {
		t.Error("the last sound log has left")
	}
}

func TestARemovalWhoseCallerHangsUpIsNotTakenForRefused(t *testing.T) {
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	operator, path := p.operator(0), "/coordinators/"+p.withRole("follower")
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	request := must(http.NewRequestWithContext(ctx, http.MethodDelete, "https://"+p.Gateways[0].Address+client.Prefix+path, nil))
	request.Header = http.Header{"Authorization": {"Bearer " + p.token}, client.RequestHeader: {"first"}}
	var ended atomic.Bool
	go func() {
		defer ended.Store(true)
		if response, err := (&http.Transport{TLSClientConfig: pki.ClientTLS(p.authority.Pin()), DisableKeepAlives: true}).RoundTrip(request); err == nil {
			response.Body.Close()
		}
	}()
	p.eventually("the removal has begun", func() bool {
		log, _ := operator.AuditLog(t.Context(), 1)
		return ended.Load() || len(log.Entries) > 0 && strings.Contains(log.Entries[0].Action, "remove")
	})
	hangUp()
	// 404 is for a removal that went on just as its caller left.
	if status, body := p.answerTo(http.MethodDelete, path, "first"); status != http.StatusOK && status != http.StatusNotFound {
		t.Errorf("got %d: %s", status, body)
	}
}
