package gateway_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestCachesGetCiphertextAndOnlyByTheJobsSecret(t *testing.T) {
	tier.Long(t)
	r, c, l := withLeader(t)
	const chunk = "the heights of a confidential valley"
	hash, secret := contract.HashOf([]byte(chunk)), wire.DeriveCacheSecret([]byte("pool"), "group", 0)
	index := (&inputs.Index{Chunks: []inputs.Chunk{{Hash: hash, Size: uint64(len(chunk))}}}).Encode()
	j, old := newJob(1, 1), newJob(2, 1)
	j.contract.Inputs = []contract.Input{{Name: "dem", Hash: contract.HashOf(index), Size: uint64(len(chunk)), Kind: contract.Chunked}}
	j.Contract, j.CacheSecret = j.contract.Encode(), secret
	for _, blob := range [][]byte{j.kernel, old.kernel, index, []byte(chunk), []byte("another's")} {
		c.HandleFunc(wire.LinkBlobPath+contract.HashOf(blob).String(), func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(blob) })
	}
	a := r.join(l)
	l.grant(a, j, 0)
	l.grant(a, old, 0)

	path := wire.CachePath + secret.Name(hash).String()
	for offset, headers := range map[int][]string{0: nil, 19: {"Range", "bytes=19-"}} {
		got := []byte(r.get(path, headers...).body)
		if string(got) == chunk[offset:] {
			t.Error("the chunk came in the clear")
		}
		if secret.Stream(hash, int64(offset)).XORKeyStream(got, got); string(got) != chunk[offset:] {
			t.Errorf("from %d: got %q", offset, got)
		}
	}
	if got := r.get(wire.AgentBlobPath+hash.String(), "Authorization", "Bearer "+a.token); got.body != chunk {
		t.Errorf("the agent itself got %v", got)
	}

	for why, name := range map[string]wire.CacheName{
		"its hash":               wire.CacheName(hash),
		"another group's secret": wire.DeriveCacheSecret([]byte("pool"), "", 0).Name(hash),
		"a file of no such job":  secret.Name(contract.HashOf([]byte("another's"))),
		"a job with no secret":   wire.CacheSecret(nil).Name(old.contract.Kernel),
	} {
		if got := r.get(wire.CachePath + name.String()); got.status != http.StatusNotFound {
			t.Errorf("%s: got %v", why, got)
		}
	}
	l.send(&wire.ToGateway{EndedJobs: []uint64{j.Id}})
	a.next()
	if got := r.get(path); got.status != http.StatusNotFound {
		t.Errorf("after the job ended: got %v", got)
	}
}

func TestANewSecretReachesOnlyThoseWhomTheLeaderStillLeasesWork(t *testing.T) {
	r, c, l := withLeader(t)
	j := newJob(1, 4)
	old, fresh := wire.DeriveCacheSecret([]byte("pool"), "group", 0), wire.DeriveCacheSecret([]byte("pool"), "group", 9)
	c.HandleFunc(wire.LinkBlobPath+j.contract.Kernel.String(), func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(j.kernel) })
	j.CacheSecret = old
	banned, unheardOf, sound := r.join(l), r.join(l), r.join(l)
	for _, a := range []*agent{banned, unheardOf, sound} {
		l.grant(a, j, 0)
	}

	j.CacheSecret, j.TimeoutMs = fresh, j.TimeoutMs+1
	l.send(&wire.ToGateway{Jobs: []*wire.Job{j.Job}, Deliveries: []*wire.Delivery{
		{Session: banned.session, Frame: &wire.ToAgent{Leases: []*wire.Lease{j.lease(1)}}},
		{Session: banned.session, Frame: &wire.ToAgent{Refusal: &wire.Refusal{Reason: wire.Refusal_REASON_BANNED}}},
		{Session: sound.session, Frame: &wire.ToAgent{Leases: []*wire.Lease{j.lease(2)}}},
	}})
	l.deliver(unheardOf, &wire.ToAgent{Refusal: &wire.Refusal{Reason: wire.Refusal_REASON_BANNED}})
	l.deliver(sound, &wire.ToAgent{Refusal: &wire.Refusal{Reason: wire.Refusal_REASON_BUSY}})
	for a, wantsFresh := range map[*agent]bool{banned: false, unheardOf: false, sound: true} {
		heard := new(wire.ToAgent)
		for heard.Refusal == nil {
			frame := a.next()
			heard.Jobs, heard.Refusal = append(heard.Jobs, frame.Jobs...), frame.Refusal
		}
		if gotFresh := slices.ContainsFunc(heard.Jobs, func(j *wire.Job) bool { return bytes.Equal(j.CacheSecret, fresh) }); gotFresh != wantsFresh {
			t.Errorf("session %d was told the new secret: %v", a.session, gotFresh)
		}
	}
	if got := r.get(wire.CachePath + old.Name(j.contract.Kernel).String()); got.status != http.StatusNotFound {
		t.Errorf("under the old secret: got %v", got)
	}
	if got := r.get(wire.CachePath + fresh.Name(j.contract.Kernel).String()); got.status != http.StatusOK {
		t.Errorf("under the new secret: got %v", got)
	}
}

func TestACachesDownloadEndsWithItsSecret(t *testing.T) {
	t.Parallel()
	r, c, l := withLeader(t)
	j := newJob(1, 1)
	j.kernel = make([]byte, 32<<20) // more than sockets buffer
	j.contract.Kernel = contract.HashOf(j.kernel)
	old := wire.DeriveCacheSecret([]byte("pool"), "", 0)
	j.Contract, j.CacheSecret = j.contract.Encode(), old
	c.serveKernel(j, func() []byte { return j.kernel })
	a := r.join(l)
	l.grant(a, j, 0)
	conn := r.sendRaw("GET " + wire.CachePath + old.Name(j.contract.Kernel).String() + " HTTP/1.1\r\nHost: pool\r\nConnection: close\r\n\r\n")
	must(conn.Read(make([]byte, 1)))

	j.CacheSecret = wire.DeriveCacheSecret([]byte("pool"), "", 9)
	l.send(&wire.ToGateway{Jobs: []*wire.Job{j.Job}, Deliveries: []*wire.Delivery{{Session: a.session, Frame: &wire.ToAgent{Leases: []*wire.Lease{j.lease(1)}}}}})
	a.next() // so the gateway has heard of the ban
	if got, _ := io.Copy(io.Discard, conn); got >= int64(len(j.kernel)) {
		t.Errorf("the cache got all %d bytes", got)
	}
}
