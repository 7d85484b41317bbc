package api_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/pki"
)

// try sends one copy of a request with an id, until the pool has decided on it.
func (u user) try(id, method, path, body string) (got reply) {
	u.t.Helper()
	pooltest.Eventually(u.t, "the pool decided", func() bool {
		got = u.send(method, path, body, client.RequestHeader, id)
		return got.StatusCode < http.StatusInternalServerError || got.StatusCode == http.StatusInsufficientStorage
	})
	return got
}

func (p testPool) leader() string {
	members := must(p.operator.Pool(p.t.Context())).Coordinators
	return members[slices.IndexFunc(members, func(c client.Coordinator) bool { return c.Role == "leader" })].Name
}

func TestALateCopyOfARequestUndoesNothingEvenUnderAnotherLeader(t *testing.T) {
	p := startPool(t, launch.Options{Coordinators: 3})
	p.addAccount("bob")
	job := p.analyst.submit(kernels.Job{Shards: 4}).ID
	copies := func() {
		t.Helper()
		for _, got := range []reply{
			p.analyst.try("a", http.MethodPatch, "/jobs/"+job, `{"share": ["bob"], "paused": true}`),
			p.operator.try("a", http.MethodPatch, "/accounts/bob", `{"quota_bytes": 1000}`),
		} {
			if got.StatusCode != http.StatusOK || got.Header.Get(client.OnceHeader) == "" {
				t.Fatalf("got %s: %s", got.Status, got.body)
			}
		}
	}
	copies()
	p.analyst.try("a", http.MethodPatch, "/jobs/"+job, `{"unshare": ["bob"], "paused": false}`) // the same id, for another change
	must(p.operator.SetQuota(t.Context(), "bob", 2000))
	first := p.leader()
	p.operator.try("d", http.MethodPost, "/coordinators/"+first+"/drain", "")
	copies()

	if now := must(p.analyst.Status(t.Context(), job)); len(now.SharedWith) > 0 || now.State != client.Running {
		t.Errorf("the job is %s, and shared with %v", now.State, now.SharedWith)
	}
	if log := p.operator.run("audit-log"); strings.Count(log, "quota 1000") != 1 {
		t.Errorf("the quota was not set just once:\n%s", log)
	}
	p.operator.try("d", http.MethodPost, "/coordinators/"+first+"/drain", "")
	before := p.operator.run("audit-log")
	p.operator.try("d", http.MethodPost, "/coordinators/"+first+"/drain", "")
	if after := p.operator.run("audit-log"); after != before {
		t.Errorf("a coordinator was drained again:\n%s", after)
	}
}

func TestACopyOfARefusedRequestIsRefusedAndNoneShowsAVoidToken(t *testing.T) {
	p := startPool(t, smallPool(0))
	job := p.analyst.submit(kernels.Job{Shards: 4}).ID
	for range 2 { // first it is running, and then it could be deleted
		if got := p.analyst.try("a", http.MethodDelete, "/jobs/"+job, ""); got.StatusCode != http.StatusConflict {
			t.Errorf("got %s: %s", got.Status, got.body)
		}
		must(p.analyst.Cancel(t.Context(), job))
	}

	for _, quota := range []uint64{1, 1 << 30} { // first it is refused unread
		must(p.operator.SetQuota(t.Context(), "analyst", quota))
		if got := p.analyst.try("c", http.MethodPut, "/jobs/"+job+"/report", "<p>"); got.StatusCode == http.StatusOK {
			t.Errorf("with a quota of %d, the report was attached", quota)
		}
	}

	p.addAccount("bob")
	token := decode[client.Account](t, p.operator.try("b", http.MethodPost, "/accounts/bob/token", "").body).Token
	contains(t, p.operator.try("b", http.MethodPost, "/accounts/bob/token", "").body, "took effect, but its secret is shown only once")
	if got := p.operator.send(http.MethodGet, "/me", "", "Authorization", "Bearer "+token); got.StatusCode != http.StatusOK {
		t.Errorf("the token that was shown gets %s", got.Status)
	}
}

func TestAReportWhoseUploadBrokeOffCanBeSentAgain(t *testing.T) {
	p := startPool(t, smallPool(0))
	const page = "<p>All is well.</p>"
	path, config := "/jobs/"+p.analyst.submit(kernels.Job{Shards: 4}).ID+"/report", p.analyst.Config()
	conn := must(tls.Dial("tcp", config.Gateways[0], pki.ClientTLS(pki.Pin(config.CAPin))))
	fmt.Fprintf(conn, "PUT %s%s HTTP/1.1\r\nHost: pool\r\nAuthorization: Bearer %s\r\n%s: a\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n",
		client.Prefix, path, config.Token, client.RequestHeader, len(page))
	must(bufio.NewReader(conn).ReadString('\n'))
	fmt.Fprint(conn, page[:5])
	time.Sleep(300 * time.Millisecond) // for the leader to read that part
	conn.Close()
	time.Sleep(300 * time.Millisecond) // and to find that no more comes

	if got := p.analyst.try("a", http.MethodPut, path, page); got.StatusCode != http.StatusOK {
		t.Errorf("got %s: %s", got.Status, got.body)
	}
}

func TestALateCopyOfABanShutsNobodyOut(t *testing.T) {
	p := startPool(t, smallPool(1))
	pooltest.Eventually(t, "the agent joined", func() bool { return p.operator.send(http.MethodGet, "/workers/1", "").StatusCode == http.StatusOK })
	p.operator.try("a", http.MethodPut, "/workers/1/ban", "")
	must(p.operator.Unban(t.Context(), 1))
	if got := p.operator.try("a", http.MethodPut, "/workers/1/ban", ""); got.StatusCode != http.StatusOK {
		t.Errorf("got %s: %s", got.Status, got.body)
	}
	if must(p.operator.Worker(t.Context(), 1)).Standing == client.Banned {
		t.Error("the worker is banned again")
	}
}

func TestARepeatSucceedsThoughItsFirstTryHasTakenAwayWhatItNeeds(t *testing.T) {
	p := startPool(t, smallPool(0))
	job := p.analyst.submit(kernels.Job{Shards: 4})
	twice := func(method, path, body string, between func()) {
		t.Helper()
		for range 2 {
			if got := p.analyst.try("a", method, "/jobs/"+job.ID+path, body); got.StatusCode != http.StatusOK {
				t.Fatalf("%s got %s: %s", method, got.Status, got.body)
			}
			between()
		}
	}
	twice(http.MethodPut, "/report", "<p>All is well.</p>", func() { must(p.operator.SetQuota(t.Context(), job.Analyst, 1)) })
	must(p.analyst.Cancel(t.Context(), job.ID))
	twice(http.MethodDelete, "", "", func() {})
}
