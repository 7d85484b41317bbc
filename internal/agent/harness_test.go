package agent

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// These tests run on synctest's clock: a shard takes exactly shardTime, and an hour takes no time.
const (
	shardTime = time.Second
	heartbeat = time.Hour
	testJob   = 7
)

var testContract = &contract.Contract{
	Seed: "1", Shards: 1 << 12, MemoryBytes: contract.DefaultMemoryBytes,
	Outputs: []contract.Output{{Name: "n", Type: contract.I64, Length: 1, Reduce: contract.Concat}},
}

// world is the pool and the machine around one agent.
type world struct {
	*testing.T
	agent *Agent
	stop  func()
	dials chan *pipe
	// takes, if set, replaces shardTime.
	takes func(ctx context.Context, shard uint64) time.Duration

	mu sync.Mutex
	// outcome, if set, replaces a shard's result.
	outcome func(shard uint64) (sandbox.Result, error)
	down    bool
	dead    string // one gateway that is down
	ready   string // the one gateway that says so
	asked   int    // how often one was asked that
	dialled []dial
	ran     []uint64
	ranOn   []sandbox.Engine
}

type dial struct {
	gateway string
	at      time.Time
}

func inBubble(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) { test(&world{T: t, dials: make(chan *pipe, 1)}) })
}

// start runs an agent with one slot, unless adjust says otherwise.
func (w *world) start(adjust ...func(*Config)) {
	config := Config{
		Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Invitation: []byte("secret"),
		Capacity: Capacity{Slots: 1, MemoryBytes: 1 << 40}, Gateways: []string{"g1", "g2", "g3"}, Dialer: w, Runner: w,
	}
	for _, change := range adjust {
		change(&config)
	}
	w.agent = New(config)
	ctx, cancel := context.WithCancel(w.Context())
	var running sync.WaitGroup
	running.Go(func() { w.agent.Run(ctx) })
	w.stop = func() { cancel(); running.Wait() }
	w.Cleanup(w.stop)
}

func (w *world) Run(ctx context.Context, shard Shard) (sandbox.Result, error) {
	const steps = 10
	takes := shardTime
	if w.takes != nil {
		takes = w.takes(ctx, shard.Index)
	}
	for range steps {
		if shard.Gate.Wait(ctx) != nil || !wait.For(ctx, takes/steps) {
			return sandbox.Result{}, ctx.Err()
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ran, w.ranOn = append(w.ran, shard.Index), append(w.ranOn, shard.Engine)
	if w.outcome != nil {
		return w.outcome(shard.Index)
	}
	return resultOf(shard.Index), nil
}

func resultOf(shard uint64) sandbox.Result {
	return sandbox.Result{Outputs: [][]byte{bytes.Repeat(binary.LittleEndian.AppendUint64(nil, shard<<40), 5)}}
}

func (w *world) Dial(_ context.Context, gateway string) (Conn, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dialled = append(w.dialled, dial{gateway, time.Now()})
	if w.down || gateway == w.dead {
		return nil, errors.New("connection refused")
	}
	p := &pipe{w: w, gateway: gateway, up: make(chan *wire.FromAgent, 1000), down: make(chan *wire.ToAgent), closed: make(chan struct{})}
	p.close = sync.OnceFunc(func() { close(p.closed) })
	select {
	case <-w.dials: // one that the test never answered
	default:
	}
	w.dials <- p
	return p, nil
}

func (w *world) Ready(_ context.Context, gateway string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.asked++
	return gateway == w.ready
}

func (w *world) Fetch(context.Context, string, Pass, contract.Hash, int64) (io.ReadCloser, int64, error) {
	return nil, 0, ErrNoBlob
}

func (w *world) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

// pass lets time go by, and the agent settle.
func (w *world) pass(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func (w *world) wantRan(shards ...uint64) {
	w.Helper()
	w.locked(func() {
		if !slices.Equal(w.ran, shards) {
			w.Fatalf("ran shards %v, want %v", w.ran, shards)
		}
	})
}

// challenge takes the agent's next connection as far as its Hello.
func (w *world) challenge() *pipe {
	p := <-w.dials
	p.tell(&wire.ToAgent{Challenge: []byte("challenge")})
	p.hello = (<-p.up).Hello
	return p
}

func (w *world) welcome() *pipe {
	p := w.challenge()
	p.welcome()
	return p
}

// pipe is a connection. Its unexported methods are the gateway's end.
type pipe struct {
	w       *world
	gateway string
	hello   *wire.Hello
	up      chan *wire.FromAgent
	down    chan *wire.ToAgent
	closed  chan struct{}
	close   func()
}

func (p *pipe) Close() { p.close() }

// die closes the connection, and has its gateway refuse others.
func (p *pipe) die() {
	p.w.locked(func() { p.w.dead = p.gateway })
	p.close()
}

func (p *pipe) Send(frame *wire.FromAgent) error {
	p.up <- frame
	return nil
}

func (p *pipe) Receive(func()) (*wire.ToAgent, error) {
	select {
	case frame := <-p.down:
		return frame, nil
	case <-p.closed:
		return nil, errLost
	}
}

func (p *pipe) tell(frame *wire.ToAgent) {
	p.down <- frame
	synctest.Wait()
}

func (p *pipe) welcome() {
	p.tell(&wire.ToAgent{
		Welcome: &wire.Welcome{HeartbeatMs: uint32(heartbeat.Milliseconds())},
		Jobs:    []*wire.Job{{Id: testJob, Contract: testContract.Encode()}},
	})
}

func (p *pipe) lease(leases ...*wire.Lease) { p.tell(&wire.ToAgent{Leases: leases}) }

func (p *pipe) ack(l *wire.Lease, outcome wire.Ack_Outcome) {
	p.tell(&wire.ToAgent{Acks: []*wire.Ack{{Block: l.Block, Outcome: outcome, RetryAfterMs: 60_000, Length: 1 << 30}}})
}

// wantValue asks for a lease's value, and checks the pieces that come.
func (p *pipe) wantValue(l *wire.Lease) {
	p.w.Helper()
	p.ack(l, wire.Ack_OUTCOME_SEND_VALUE)
	var packed []byte
	for _, piece := range p.heard().Pieces {
		packed = append(packed, piece.Data...)
	}
	if !slices.Equal(packed, wire.Pack(valueOf(l))) {
		p.w.Fatal("the value is wrong")
	}
}

// heard merges the frames that the agent has sent since the last call.
func (p *pipe) heard() *wire.FromAgent {
	p.w.pass(wire.FrameGap)
	all := new(wire.FromAgent)
	for len(p.up) > 0 {
		frame := <-p.up
		all.Answers, all.Released = append(all.Answers, frame.Answers...), append(all.Released, frame.Released...)
		all.Progress, all.Pieces = append(all.Progress, frame.Progress...), append(all.Pieces, frame.Pieces...)
		if frame.Capacity != nil {
			all.Capacity = frame.Capacity
		}
	}
	return all
}

// wantAnswers requires exactly the right values for the leases, in any order.
func (p *pipe) wantAnswers(leases ...*wire.Lease) []*wire.Answer {
	p.w.Helper()
	answers := p.heard().Answers
	for _, l := range leases {
		hash := contract.HashOf(valueOf(l))
		if !slices.ContainsFunc(answers, func(a *wire.Answer) bool {
			return a.Lease.String() == l.String() && a.Kind == wire.Answer_KIND_VALUE && contract.Hash(a.Hash) == hash
		}) {
			p.w.Fatalf("no right answer to %v among %v", l, answers)
		}
	}
	if len(answers) != len(leases) {
		p.w.Fatalf("got %d answers, want %d", len(answers), len(leases))
	}
	return answers
}

func (p *pipe) wantReleased(leases ...*wire.Lease) {
	p.w.Helper()
	released := p.heard().Released
	for _, l := range leases {
		if !slices.ContainsFunc(released, func(b *wire.Block) bool { return b.Key() == l.Block.Key() }) {
			p.w.Fatalf("%v is not among the released %v", l.Block, released)
		}
	}
	if len(released) != len(leases) {
		p.w.Fatalf("released %v, want %d blocks", released, len(leases))
	}
}

func leaseOf(start uint64, level uint32) *wire.Lease {
	return &wire.Lease{Block: &wire.Block{Job: testJob, Start: start, Level: level}, Ticket: []byte("ticket")}
}

func valueOf(l *wire.Lease) []byte {
	folder := reduce.NewFolder(testContract, l.Block.Start)
	for range 1 << l.Block.Level {
		if err := folder.AddShard(resultOf(folder.Next()).Outputs); err != nil {
			panic(err)
		}
	}
	value, err := folder.Value()
	if err != nil {
		panic(err)
	}
	return value.Encode()
}

// The compressor makes its channels when it is first used, which must not be in a bubble.
var _ = wire.Pack([]byte{0})
