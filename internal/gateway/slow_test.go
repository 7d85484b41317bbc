package gateway_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/gateway"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// longHello returns a Hello that holds all the leases that it may.
func (a *agent) longHello() *wire.FromAgent {
	hello, j := a.hello(), newJob(1, 1)
	for shard := range uint64(wire.MaxHeld) {
		hello.Held = append(hello.Held, j.lease(shard))
	}
	return &wire.FromAgent{Hello: hello}
}

// stallInHello has a stranger send most of a long Hello. It returns what sends the rest.
func (r *rig) stallInHello() (finish func()) {
	a := r.dial()
	frame, w := must(a.longHello().MarshalVT()), must(a.conn.Writer(r.t.Context(), websocket.MessageBinary))
	must(w.Write(frame[:len(frame)-1]))
	pooltest.Eventually(r.t, "the Hello took a place", func() bool { return r.gateway.LongHellos() == 1 })
	return func() {
		must(w.Write(frame[len(frame)-1:]))
		_ = w.Close()
	}
}

func TestAStrangerWhoStallsInALongHelloGivesWay(t *testing.T) {
	t.Parallel()
	r, _, l := withLimits(t, func(g *gateway.Gateway) { g.SetLongHellos(1, 0) })
	r.stallInHello()
	a := r.dial()
	a.send(a.longHello())
	if got := l.event().Attach; string(got.GetPublicKey()) != string(a.hello().PublicKey) {
		t.Errorf("the leader heard of %.100v", got)
	}
	pooltest.Eventually(t, "the place was given back", func() bool { return r.gateway.LongHellos() == 0 })
}

func TestALongHelloKeepsItsPlaceWhileItIsInTime(t *testing.T) {
	t.Parallel()
	r, _, l := withLimits(t, func(g *gateway.Gateway) { g.SetLongHellos(1, time.Hour) })
	finish := r.stallInHello()
	large := r.dial()
	large.send(large.longHello())
	if refusal := large.next().Refusal; refusal == nil || refusal.Reason != wire.Refusal_REASON_BUSY {
		t.Errorf("a second long Hello got %v", refusal)
	}
	r.join(l) // a short one needs no place
	finish()
	if held := len(l.event().Attach.GetHeld()); held != wire.MaxHeld {
		t.Errorf("the slow agent was attached with %d leases", held)
	}
}

// sendRaw writes text to the gateway, and reads nothing.
func (r *rig) sendRaw(text string) net.Conn {
	conn := must(tls.Dial("tcp", r.address, pki.ClientTLS(r.authority.Pin())))
	r.t.Cleanup(func() { conn.NetConn().Close() })
	fmt.Fprint(conn, text)
	return conn
}

// serveEndless has the leader read and write at /api/endless until it fails. It reports each start and end.
func (c *coordinator) serveEndless() (began, ended chan struct{}) {
	began, ended = make(chan struct{}, 1), make(chan struct{}, 1)
	c.HandleFunc("/api/endless", func(w http.ResponseWriter, request *http.Request) {
		began <- struct{}{}
		_, err := io.Copy(io.Discard, request.Body)
		for chunk := make([]byte, 64<<10); err == nil; {
			_, err = w.Write(chunk)
		}
		ended <- struct{}{}
	})
	return began, ended
}

const neverReads = "GET /api/endless HTTP/1.1\r\nHost: pool\r\n\r\n"

func TestAStalledRequestGivesItsPlaceToANewOne(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]string{
		"never reads": neverReads,
		"never sends": "PUT /api/endless HTTP/1.1\r\nHost: pool\r\nContent-Length: 1000000\r\n\r\n" + strings.Repeat("x", 100_000),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, c, _ := withLimits(t, func(g *gateway.Gateway) { g.SetRequests(1); g.SetStalls(time.Hour, time.Hour) })
			began, ended := c.serveEndless()
			c.HandleFunc("/api/quick", func(http.ResponseWriter, *http.Request) {})
			r.sendRaw(request)
			receive(t, began)
			pooltest.Eventually(t, "another request was served", func() bool { return r.get("/api/quick").status == http.StatusOK })
			receive(t, ended)
		})
	}
}

func TestARequestThatWaitsForTheLeaderKeepsItsPlace(t *testing.T) {
	t.Parallel()
	r, c, _ := withLimits(t, func(g *gateway.Gateway) { g.SetRequests(1) })
	c.HandleFunc("/api/poll", func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(1500 * time.Millisecond)
		fmt.Fprint(w, r.get("/api/other").status)
	})
	if got := r.get("/api/poll"); got.body != "503" {
		t.Errorf("got %v", got)
	}
}

func TestAnAnswerThatIsNeverReadIsEnded(t *testing.T) {
	t.Parallel()
	r, c, _ := withLimits(t, func(g *gateway.Gateway) { g.SetStalls(time.Hour, 100*time.Millisecond) })
	_, ended := c.serveEndless()
	r.sendRaw(neverReads)
	receive(t, ended)
}

func TestADownloadEndsWithItsSession(t *testing.T) {
	t.Parallel()
	r, c, l := withLeader(t)
	j := newJob(1, 1)
	j.kernel = make([]byte, 32<<20) // more than sockets buffer
	j.contract.Kernel = contract.HashOf(j.kernel)
	j.Contract = j.contract.Encode()
	c.serveKernel(j, func() []byte { return j.kernel })
	a := r.join(l)
	l.grant(a, j, 0)

	conn := r.sendRaw("GET " + wire.AgentBlobPath + j.contract.Kernel.String() + " HTTP/1.1\r\nHost: pool\r\nConnection: close\r\nAuthorization: Bearer " + a.token + "\r\n\r\n")
	must(conn.Read(make([]byte, 1)))
	downloads := r.gateway.DownloadsOf(a.session)
	_ = a.conn.CloseNow()
	pooltest.Eventually(t, "the download ended", func() bool { return downloads() == 0 })
}

func TestAFrameOnASlowLinkIsAwaitedAndOneThatStallsIsNot(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	r, _, l := withLeader(t)
	slow, stalled := r.join(l), r.join(l)
	l.welcome(slow, 500*time.Millisecond)
	l.welcome(stalled, time.Second)
	capacity := &wire.Capacity{Slots: 2}
	const unknownField = 1000
	frame := protowire.AppendTag(must((&wire.FromAgent{Capacity: capacity}).MarshalVT()), unknownField, protowire.BytesType)
	frame = protowire.AppendBytes(frame, make([]byte, 240<<10))
	must(must(stalled.conn.Writer(t.Context(), websocket.MessageBinary)).Write(frame[:200<<10]))

	trickling, finish := context.WithCancel(t.Context())
	defer finish()
	w := must(slow.conn.Writer(t.Context(), websocket.MessageBinary))
	go func() {
		for step := range slices.Chunk(frame, 4<<10) {
			wait.For(trickling, 100*time.Millisecond)
			_, _ = w.Write(step)
		}
		<-trickling.Done()
		_ = w.Close()
	}()
	wantProto(t, l.event(), &wire.Event{Session: stalled.session, Detach: true})
	finish()
	wantProto(t, l.event(), &wire.Event{Session: slow.session, Capacity: capacity})
}

func TestARefusedStrangerWhoStallsInAFrameLosesItsSocket(t *testing.T) {
	t.Parallel()
	r, _, _ := withLeader(t)
	conn := r.sendRaw("GET " + wire.AgentPath + " HTTP/1.1\r\nHost: pool\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
	must(conn.Read(make([]byte, 1)))
	const unreadableHello, partOfAFrame = "\x82\x81\x00\x00\x00\x00\xff", "\x82\x8a\x00\x00\x00\x00abc"
	fmt.Fprint(conn, unreadableHello+partOfAFrame)
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the gateway keeps the connection")
	}
}
