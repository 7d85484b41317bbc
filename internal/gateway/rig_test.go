package gateway_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/gateway"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// patience bounds the wait for what must happen. No test takes this long to pass.
const patience = 30 * time.Second

// must is for steps that are not under test.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func receive[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	select {
	case value, ok := <-from:
		if !ok {
			t.Fatal("the connection closed")
		}
		return value
	case <-time.After(patience):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

func wantProto(t testing.TB, got, want proto.Message) {
	t.Helper()
	if !proto.Equal(got, want) {
		t.Fatalf("got  %.500s\nwant %.500s", got, want)
	}
}

func listen() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }

func serveTLS(t testing.TB, listener net.Listener, config *tls.Config, handler http.Handler) (address string) {
	server := &http.Server{Handler: handler, ErrorLog: log.New(io.Discard, "", 0)}
	go server.Serve(tls.NewListener(listener, config)) //nolint:errcheck // ends with the test
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

// A rig is a real gateway between scripted coordinators and agents.
type rig struct {
	t         testing.TB
	authority *pki.Authority
	gateway   *gateway.Gateway
	address   string
	http      *http.Client
	// shrink, if set, changes the gateway's limits before it starts.
	shrink func(*gateway.Gateway)
}

func newRig(t testing.TB) *rig { return newRigOf(t, must(pki.NewAuthority())) }

func newRigOf(t testing.TB, authority *pki.Authority) *rig {
	r := &rig{t: t, authority: authority}
	r.http = &http.Client{Transport: &http.Transport{TLSClientConfig: pki.ClientTLS(r.authority.Pin())}}
	t.Cleanup(r.http.CloseIdleConnections)
	return r
}

func (r *rig) start(config gateway.Config, coordinators ...*coordinator) {
	config.Identity = must(r.authority.NewIdentity(pki.Gateway, "g1"))
	if config.Dir == "" {
		config.Dir = r.t.TempDir()
	}
	for _, c := range coordinators {
		config.Coordinators = append(config.Coordinators, c.address)
	}
	r.gateway = must(gateway.New(config))
	if r.shrink != nil {
		r.shrink(r.gateway)
	}
	r.address = serveTLS(r.t, listen(), config.Identity.PublicTLS(), r.gateway.Handler())
	var running sync.WaitGroup
	running.Go(func() { r.gateway.Run(r.t.Context()) })
	r.t.Cleanup(running.Wait)
}

// withLeader returns a rig whose only coordinator leads.
func withLeader(t testing.TB) (*rig, *coordinator, *link) { return withLimits(t, nil) }

func withLimits(t testing.TB, shrink func(*gateway.Gateway)) (*rig, *coordinator, *link) {
	r := newRig(t)
	r.shrink = shrink
	c := r.newCoordinator("c1")
	r.start(gateway.Config{}, c)
	l := receive(t, c.links)
	l.lead(1)
	return r, c, l
}

type coordinator struct {
	address string
	links   chan *link
	*http.ServeMux
}

func (r *rig) newCoordinator(name string) *coordinator { return r.newCoordinatorAt(name, listen()) }

func (r *rig) newCoordinatorAt(name string, listener net.Listener) *coordinator {
	c := &coordinator{links: make(chan *link, 8), ServeMux: http.NewServeMux()}
	c.HandleFunc(wire.LinkPath, func(w http.ResponseWriter, request *http.Request) {
		conn, err := websocket.Accept(w, request, nil)
		if err != nil {
			return
		}
		defer conn.CloseNow() //nolint:errcheck // it has failed already
		conn.SetReadLimit(wire.MaxLinkFrameBytes)
		l := &link{t: r.t, conn: conn, frames: make(chan *wire.FromGateway)}
		c.links <- l
		go l.beat(request.Context())
		l.read()
	})
	c.address = serveTLS(r.t, listener, must(r.authority.NewIdentity(pki.Coordinator, name)).MutualTLS(), c)
	return c
}

// A link is a coordinator's end. It reads from the gateway only as fast as the test does.
type link struct {
	t      testing.TB
	conn   *websocket.Conn
	frames chan *wire.FromGateway
	events []*wire.Event
	frozen atomic.Bool
}

func (l *link) read() {
	defer close(l.frames)
	var data bytes.Buffer
	for {
		_, body, err := l.conn.Reader(l.t.Context())
		if err != nil {
			return
		}
		data.Reset()
		frame := new(wire.FromGateway)
		if _, err := data.ReadFrom(body); err != nil || frame.UnmarshalVT(data.Bytes()) != nil || frame.Pulse != nil {
			continue
		}
		select {
		case l.frames <- frame:
		case <-l.t.Context().Done():
		}
	}
}

func (l *link) beat(ctx context.Context) {
	for ctx.Err() == nil {
		if !l.frozen.Load() {
			l.send(&wire.ToGateway{})
		}
		time.Sleep(wire.LinkHeartbeat / 4)
	}
}

func (l *link) send(frame *wire.ToGateway) {
	_ = l.conn.Write(context.Background(), websocket.MessageBinary, must(frame.MarshalVT()))
}

// lead claims a term, and returns the gateway's report.
func (l *link) lead(term uint64, coordinators ...string) (report []*wire.Event) {
	l.t.Helper()
	l.send(&wire.ToGateway{Leadership: &wire.Leadership{Leading: true, Term: term, Coordinators: coordinators}})
	for {
		frame := receive(l.t, l.frames)
		if frame.Term != term {
			l.t.Fatalf("a frame for term %d came in term %d", frame.Term, term)
		}
		if report = append(report, frame.Events...); frame.Reported {
			return report
		}
	}
}

func (l *link) event() (next *wire.Event) {
	l.t.Helper()
	for len(l.events) == 0 {
		l.events = receive(l.t, l.frames).Events
	}
	next, l.events = l.events[0], l.events[1:]
	return next
}

func (l *link) deliver(a *agent, frame *wire.ToAgent, jobs ...*wire.Job) {
	l.send(&wire.ToGateway{Jobs: jobs, Deliveries: []*wire.Delivery{{Session: a.session, Frame: frame}}})
}

func (l *link) welcome(a *agent, heartbeat time.Duration) {
	l.t.Helper()
	l.deliver(a, &wire.ToAgent{Welcome: &wire.Welcome{HeartbeatMs: uint32(heartbeat.Milliseconds())}})
	a.token = a.next().GetWelcome().GetBlobToken()
}

// An agent sends exactly what a test tells it to.
type agent struct {
	t         testing.TB
	conn      *websocket.Conn
	key       ed25519.PrivateKey
	challenge []byte
	session   uint64
	token     string
}

// dial returns an agent that has its challenge.
func (r *rig) dial() *agent {
	r.t.Helper()
	conn, _, err := websocket.Dial(r.t.Context(), "wss://"+r.address+wire.AgentPath, &websocket.DialOptions{HTTPClient: r.http}) //nolint:bodyclose // Dial owns it
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { _ = conn.CloseNow() })
	conn.SetReadLimit(-1)
	_, key, _ := ed25519.GenerateKey(nil)
	a := &agent{t: r.t, conn: conn, key: key}
	a.challenge = a.next().Challenge
	return a
}

func (a *agent) hello() *wire.Hello {
	return &wire.Hello{
		Protocol: wire.Protocol, PublicKey: a.key.Public().(ed25519.PublicKey), Capacity: &wire.Capacity{Slots: 1},
		Signature: ed25519.Sign(a.key, wire.ChallengeText(a.challenge)), InvitationProof: &wire.InvitationProof{Mac: []byte("secret")},
	}
}

// join returns an agent that the leader has welcomed, and that need not send heartbeats.
func (r *rig) join(l *link) *agent {
	r.t.Helper()
	a := r.dial()
	a.send(&wire.FromAgent{Hello: a.hello()})
	a.session = l.event().Session
	l.welcome(a, time.Hour)
	return a
}

func (a *agent) send(frame *wire.FromAgent) { _ = a.write(must(frame.MarshalVT())) }

func (a *agent) write(data []byte) error {
	return a.conn.Write(context.Background(), websocket.MessageBinary, data)
}

func (a *agent) answer(answers ...*wire.Answer) { a.send(&wire.FromAgent{Answers: answers}) }

// next skips heartbeats.
func (a *agent) next() *wire.ToAgent {
	a.t.Helper()
	ctx, cancel := context.WithTimeout(a.t.Context(), patience)
	defer cancel()
	for {
		_, data, err := a.conn.Read(ctx)
		if err != nil {
			a.t.Fatal(err)
		}
		if frame := new(wire.ToAgent); len(data) > 0 && frame.UnmarshalVT(data) == nil {
			return frame
		}
	}
}

// A job has one output of sums, and a kernel that is only bytes.
type job struct {
	*wire.Job
	contract *contract.Contract
	kernel   []byte
	value    []byte
}

func newJob(id uint64, sums uint32) job {
	kernel := binary.BigEndian.AppendUint64([]byte("the kernel of job "), id)
	c := &contract.Contract{
		Kernel: contract.HashOf(kernel), Seed: "1", Shards: 1 << 20, MemoryBytes: contract.DefaultMemoryBytes,
		Outputs: []contract.Output{{Name: "sums", Type: contract.I64, Length: sums, Reduce: contract.Sum}},
	}
	var output []byte
	for i := range sums {
		output = binary.LittleEndian.AppendUint64(output, 1e9+uint64(i))
	}
	return job{&wire.Job{Id: id, Contract: c.Encode()}, c, kernel, must(reduce.Leaf(c, 0, [][]byte{output})).Encode()}
}

func (j job) lease(shard uint64) *wire.Lease {
	return &wire.Lease{Block: &wire.Block{Job: j.Id, Start: shard}, Ticket: []byte("ticket")}
}

func (j job) answer(shard uint64) *wire.Answer { return answerWith(j.lease(shard), j.value) }

func answerWith(lease *wire.Lease, value []byte) *wire.Answer {
	hash := contract.HashOf(value)
	return &wire.Answer{Lease: lease, Hash: hash[:], Value: value}
}

func stripped(answer *wire.Answer) *wire.Answer {
	answer.Value = nil
	return answer
}

// grant leases shards to an agent, and returns the frame that it gets.
func (l *link) grant(a *agent, j job, shards ...uint64) *wire.ToAgent {
	l.t.Helper()
	frame := new(wire.ToAgent)
	for _, shard := range shards {
		frame.Leases = append(frame.Leases, j.lease(shard))
	}
	l.deliver(a, frame, j.Job)
	return a.next()
}

type reply struct {
	status int
	header http.Header
	body   string
}

func (r *rig) get(path string, headers ...string) reply {
	r.t.Helper()
	request := must(http.NewRequestWithContext(r.t.Context(), http.MethodGet, "https://"+r.address+path, nil))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := r.http.Do(request)
	if err != nil {
		r.t.Error(err)
		return reply{}
	}
	defer response.Body.Close()
	return reply{response.StatusCode, response.Header, string(must(io.ReadAll(response.Body)))}
}

// metric reads one of the gateway's gauges or counters.
func (r *rig) metric(name string) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(r.gateway.Collector())
	for _, family := range must(registry.Gather()) {
		if family.GetName() == "tidepool_gateway_"+name {
			return family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()
		}
	}
	panic("no metric " + name)
}
