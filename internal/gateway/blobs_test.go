package gateway_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func (r *rig) getKernel(j job, token string, headers ...string) reply {
	return r.get(wire.AgentBlobPath+j.contract.Kernel.String(), append(headers, "Authorization", "Bearer "+token)...)
}

func (c *coordinator) serveKernel(j job, content func() []byte) {
	c.HandleFunc(wire.LinkBlobPath+j.contract.Kernel.String(), func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(content()) })
}

func TestABlobIsFetchedOnceAndResumes(t *testing.T) {
	r, c, l := withLeader(t)
	j := newJob(1, 1)
	var fetches atomic.Int32
	c.serveKernel(j, func() []byte { fetches.Add(1); return j.kernel })

	var downloads sync.WaitGroup
	for range 20 {
		a := r.join(l)
		l.grant(a, j, 0)
		downloads.Go(func() {
			if got := r.getKernel(j, a.token); got.body != string(j.kernel) {
				t.Errorf("got %v", got)
			}
			if got := r.getKernel(j, a.token, "Range", "bytes=4-"); got.status != http.StatusPartialContent || got.body != string(j.kernel[4:]) {
				t.Errorf("got %v", got)
			}
		})
	}
	downloads.Wait()
	if fetches.Load() != 1 {
		t.Errorf("the leader served it %d times", fetches.Load())
	}
}

func TestBlobsAreOnlyForThoseWhoWorkOnTheirJob(t *testing.T) {
	r, c, l := withLeader(t)
	secret, other := newJob(1, 1), newJob(2, 1)
	c.serveKernel(secret, func() []byte { return secret.kernel })
	insider, banned, outsider := r.join(l), r.join(l), r.join(l)
	l.grant(insider, secret, 0)
	l.grant(banned, secret, 1)
	l.grant(outsider, other, 0)
	l.deliver(banned, &wire.ToAgent{Refusal: &wire.Refusal{Reason: wire.Refusal_REASON_BANNED}})
	banned.next()

	// This one claims a lease that it never had, and the leader cancels it.
	forger := r.dial()
	hello := forger.hello()
	hello.Held = []*wire.Lease{secret.lease(0)}
	forger.send(&wire.FromAgent{Hello: hello})
	for forger.session == 0 {
		if event := l.event(); event.Attach != nil {
			forger.session = event.Session
		}
	}
	l.deliver(forger, &wire.ToAgent{Welcome: &wire.Welcome{}, Cancelled: []*wire.Block{secret.lease(0).Block}})
	welcome := forger.next()
	if len(welcome.Jobs) > 0 {
		t.Error("a forged lease got its job's contract")
	}

	for token, want := range map[string]int{
		insider.token:             http.StatusOK,
		"":                        http.StatusUnauthorized,
		"wrong":                   http.StatusUnauthorized,
		banned.token:              http.StatusUnauthorized,
		outsider.token:            http.StatusNotFound,
		welcome.Welcome.BlobToken: http.StatusNotFound,
	} {
		if got := r.getKernel(secret, token); got.status != want {
			t.Errorf("token %q: got %v, want %d", token, got, want)
		}
	}

	l.send(&wire.ToGateway{EndedJobs: []uint64{secret.Id}})
	insider.next()
	if got := r.getKernel(secret, insider.token); got.status != http.StatusNotFound {
		t.Errorf("after the job ended: got %v", got)
	}
}

func TestADamagedBlobIsNeverServed(t *testing.T) {
	r, c, l := withLeader(t)
	a, j := r.join(l), newJob(1, 1)
	var mended atomic.Bool
	c.serveKernel(j, func() []byte {
		if mended.Load() {
			return j.kernel
		}
		return j.kernel[1:]
	})
	l.grant(a, j, 0)
	if got := r.getKernel(j, a.token); got.status != http.StatusServiceUnavailable {
		t.Errorf("got %v", got)
	}
	mended.Store(true)
	pooltest.Eventually(t, "the blob came", func() bool { return r.getKernel(j, a.token).body == string(j.kernel) })
}
