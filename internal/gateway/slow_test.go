package gateway_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/gateway"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	valueMemory = 16 << 20
	// largeSums make a value of 2 MB, under a limit of 4 MB.
	largeSums = 400_000
)

func withLittleMemory(t *testing.T) (*rig, *link, job) {
	r, _, l := withLimits(t, func(g *gateway.Gateway) { g.SetValueMemory(valueMemory, 200*time.Millisecond) })
	return r, l, newJob(1, largeSums)
}

// askedFor returns agents that have each been asked for j's value.
func (r *rig) askedFor(l *link, j job, count int) (agents []*agent) {
	for range count {
		a := r.join(l)
		l.deliver(a, &wire.ToAgent{Acks: []*wire.Ack{{Block: j.lease(0).Block, Outcome: wire.Ack_OUTCOME_SEND_VALUE}}}, j.Job)
		a.next()
		agents = append(agents, a)
	}
	return agents
}

// trickle sends the first bytes of a frame at once, and then step bytes in each 10 ms.
func (a *agent) trickle(frame []byte, first, step int) {
	w, err := a.conn.Writer(a.t.Context(), websocket.MessageBinary)
	if err != nil {
		return
	}
	_, err = w.Write(frame[:first])
	for rest := frame[first:]; err == nil && len(rest) > 0; time.Sleep(10 * time.Millisecond) {
		var n int
		n, err = w.Write(rest[:min(step, len(rest))])
		rest = rest[n:]
	}
	_ = w.Close()
}

func (l *link) nextAnswer() *wire.Event {
	for {
		if event := l.event(); len(event.Answers) > 0 {
			return event
		}
	}
}

func (l *link) discard() {
	for range l.frames {
	}
}

func TestAgentsThatFillTheMemoryAndThenTrickleStopNoOther(t *testing.T) {
	t.Parallel()
	r, l, j := withLittleMemory(t)
	agents := r.askedFor(l, j, 12)
	honest, hogs := agents[:4], agents[4:]
	for _, hog := range hogs {
		// At 10 kB/s, which is fast enough to be kept, the rest would take over a minute.
		go hog.trickle(make([]byte, 4_000_000), 3_000_000, 100)
	}
	pooltest.Eventually(t, "the memory ran out", func() bool { return r.metric("agents") < float64(len(agents)) })
	for _, a := range honest { // several, since a busy machine can make any one slow
		go a.answer(j.answer(0))
	}
	wantProto(t, l.nextAnswer().Answers[0], j.answer(0))
	go l.discard()
	for _, a := range agents {
		_ = a.conn.CloseNow()
	}
	pooltest.Eventually(t, "all memory for values was given back", func() bool { return r.gateway.ValueMemoryIsFree(valueMemory) })
}

func TestASlowLinkIsKeptWhileThereIsRoomAndInACrowd(t *testing.T) {
	t.Parallel()
	r, l, j := withLittleMemory(t)
	frame := must((&wire.FromAgent{Answers: []*wire.Answer{j.answer(0)}}).MarshalVT())
	// Each step takes over 300 ms, so all of these count as slow.
	const step = 8 << 10
	for _, a := range r.askedFor(l, j, 2) {
		go a.trickle(frame, 0, step)
	}
	for range 2 {
		wantProto(t, &wire.Event{Answers: l.event().Answers}, &wire.Event{Answers: []*wire.Answer{j.answer(0)}})
	}

	for _, a := range r.askedFor(l, j, 20) {
		go a.trickle(frame, 0, step)
	}
	wantProto(t, l.nextAnswer().Answers[0], j.answer(0))
}

func TestAFrameThatFallsFarBehindIsEndedHoweverFastItBegan(t *testing.T) {
	t.Parallel()
	r, _, l := withLimits(t, func(g *gateway.Gateway) { g.SetStalls(100*time.Millisecond, time.Hour) })
	a := r.askedFor(l, newJob(1, largeSums), 1)[0]
	go a.trickle(make([]byte, 4_000_000), 3_000_000, 40)
	wantProto(t, l.event(), &wire.Event{Session: a.session, Detach: true})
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
