package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/socket"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// An ending is why a session closed. It labels a metric.
type ending string

const (
	endClosed   ending = "closed"
	endSilent   ending = "silent"
	endStuck    ending = "stuck"
	endRefused  ending = "refused"
	endShutdown ending = "shutdown"
)

// A session is one agent's connection. At rest it has one goroutine, which reads.
type session struct {
	conn   *socket.Conn
	ctx    context.Context
	cancel context.CancelCauseFunc
	pulse  pulse
	outbox outbox

	// Guarded by Gateway.mu.
	id    uint64
	hello *wire.Hello // without held; replaced, never changed
	token string      // for blobs; empty until the first Welcome
	// refused is set before the leader's frame that refuses it is acted on, as that may bring a new secret too.
	refused bool
	// It was last introduced to introducedTo, which has yet to reply while awaitsReply is set.
	introducedTo, welcomedBy *leader
	awaitsReply              bool
	held                     map[wire.BlockKey]heldLease
	leases                   uint64          // how many it has had
	jobs                     map[uint64]*job // those that it has been sent
	allowance                allowance
	downloads                int
	askedAt                  time.Duration // for a window of a value
}

type heldLease struct {
	lease *wire.Lease
	order uint64
	// answered says that the agent has sent its answer, to this leader or to an earlier one.
	answered bool
}

func (e ending) Error() string { return string(e) }

func newSession(parent context.Context, conn *socket.Conn) *session {
	s := &session{
		conn:      conn,
		held:      map[wire.BlockKey]heldLease{},
		jobs:      map[uint64]*job{},
		allowance: newAllowance(uptime()),
	}
	s.ctx, s.cancel = context.WithCancelCause(parent)
	// Closing TLS writes to the peer, and so may block.
	context.AfterFunc(s.ctx, conn.HangUp)
	return s
}

// close never blocks. The reading goroutine does the rest.
func (s *session) close(why ending) { s.cancel(why) }

func (s *session) hold(lease *wire.Lease) {
	key := lease.Block.Key()
	held, ok := s.held[key]
	if !ok {
		s.leases++
		held.order = s.leases
	}
	held.lease = lease
	s.held[key] = held
}

// attachEvent describes the agent as of now.
func (s *session) attachEvent() *wire.Event {
	hello := copyHello(s.hello)
	for _, held := range slices.SortedFunc(maps.Values(s.held), func(a, b heldLease) int { return cmp.Compare(a.order, b.order) }) {
		hello.Held = append(hello.Held, held.lease)
	}
	return &wire.Event{Session: s.id, Attach: hello}
}

// attach registers an agent that has proved its key.
func (g *Gateway) attach(s *session, hello *wire.Hello) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lastSession++
	s.id, s.hello = g.lastSession, copyHello(hello)
	for _, lease := range hello.Held {
		s.hold(lease)
	}
	g.sessions[s.id] = s
	g.joinRollCall(s)
}

func (g *Gateway) detach(s *session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.sessions, s.id)
	delete(g.byToken, s.token)
	for _, j := range s.jobs {
		delete(j.told, s)
	}
	g.report(&wire.Event{Session: s.id, Detach: true})
	g.noteReply(s)
}

// deliver notes what a frame from the leader changes, completes it, and sends
// it on. The caller holds g.mu.
func (g *Gateway) deliver(s *session, frame *wire.ToAgent) {
	if frame.Welcome != nil {
		g.welcome(s, frame.Welcome)
	}
	for _, ack := range frame.Acks {
		s.noteAck(ack)
	}
	for _, block := range frame.Cancelled {
		delete(s.held, block.Key())
	}
	for _, lease := range frame.Leases {
		s.hold(lease)
		s.allowance.grant(tokensPerLease)
		g.tell(s, lease.Block.GetJob(), frame)
	}
	if frame.Welcome != nil {
		for block := range s.held {
			g.tell(s, block.Job, frame)
		}
	}
	if frame.Refusal != nil {
		delete(g.byToken, s.token)
		s.welcomedBy = nil
	}
	if frame.Welcome != nil || frame.Refusal != nil {
		g.noteReply(s)
	}
	s.send(frame)
}

func (g *Gateway) welcome(s *session, welcome *wire.Welcome) {
	if s.token == "" {
		s.token = rand.Text()
		g.byToken[s.token] = s
		s.hello = copyHello(s.hello)
		s.hello.InvitationProof = nil
	}
	if welcome.VoteKey != nil { // so the next leader need not encrypt it again
		s.hello = copyHello(s.hello)
		s.hello.KeyRequest = nil
	}
	welcome.BlobToken, welcome.BusyHeartbeatMs = s.token, max(welcome.BusyHeartbeatMs, uint32(busyHeartbeat.Milliseconds()))
	welcome.PoolMark, s.welcomedBy = g.poolMark, g.leader
	s.allowance.grant(tokensPerLease * len(s.held))
	s.pulse.setInterval(time.Duration(welcome.HeartbeatMs) * time.Millisecond)
	s.pulse.setBusyGap(time.Duration(welcome.BusyHeartbeatMs) * time.Millisecond)
}

func (s *session) noteAck(ack *wire.Ack) {
	if ack.Outcome == wire.Ack_OUTCOME_DONE {
		delete(s.held, ack.Block.Key())
	} else { // it asks for the answer again, or for some of its value
		s.allowance.grant(tokensPerLease + 2*int(min(ack.Length, maxAskedBytes))/bytesPerToken)
	}
	if ack.Outcome == wire.Ack_OUTCOME_SEND_VALUE {
		s.askedAt = uptime()
	}
}

// timePieces lets the leader size a window by the agent's link, and not by its own queues.
func (s *session) timePieces(pieces []*wire.Piece) {
	for _, piece := range pieces {
		piece.AskedAgoUs = uint64((uptime() - s.askedAt).Microseconds()) + 1
	}
}

func blockOf(key wire.BlockKey) reduce.Block {
	return reduce.Block{Start: key.Start, Level: uint8(key.Level)}
}
