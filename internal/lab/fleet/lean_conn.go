package fleet

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A leanConn stands between an agent and its connection, and divides the frames between that agent and its [lean].
type leanConn struct {
	agent.Conn
	lean *lean
	// shown is the one job that the agent knows of, or zero. With one, it expects a busy gateway's heartbeat.
	shown uint64
}

// Send adds what the agent would have said of the leases.
func (c *leanConn) Send(frame *wire.FromAgent) error {
	n := c.lean
	n.mu.Lock()
	for _, l := range n.leases {
		if frame.Hello != nil && !l.withdrawn {
			frame.Hello.Held = append(frame.Hello.Held, l.grant)
		}
	}
	if frame.Capacity != nil && n.paused {
		frame.Progress = n.progress()
	}
	n.mu.Unlock()
	return c.Conn.Send(frame)
}

// Receive returns only the frames that are the agent's business.
func (c *leanConn) Receive(moved func()) (*wire.ToAgent, error) {
	for ; ; moved() {
		frame, err := c.Conn.Receive(moved)
		if err != nil {
			return nil, err
		}
		for _, job := range frame.Jobs {
			if err := c.lean.in.fleet.leanJobs.learn(job); err != nil {
				c.lean.in.fleet.stop(err)
				return nil, err
			}
		}
		if err := c.greet(frame); err != nil {
			return nil, err
		}
		c.lean.obey(frame)

		own := wire.ToAgent{Challenge: frame.Challenge, Welcome: frame.Welcome, Refusal: frame.Refusal}
		if c.shown == 0 && len(frame.Jobs) > 0 {
			c.shown, own.Jobs = frame.Jobs[0].Id, frame.Jobs[:1]
		}
		if slices.Contains(frame.EndedJobs, c.shown) {
			c.shown, own.EndedJobs = 0, []uint64{c.shown}
		}
		if own.SizeVT() > 0 {
			frame.Jobs, frame.EndedJobs, frame.Acks, frame.Cancelled, frame.Leases = own.Jobs, own.EndedJobs, nil, nil, nil
			return frame, nil
		}
	}
}

// greet takes a frame's Welcome, which comes from a leader that knows none of the answers, or its Refusal.
func (c *leanConn) greet(frame *wire.ToAgent) (err error) {
	if frame.Welcome == nil && frame.Refusal == nil {
		return nil
	}
	n := c.lean
	n.mu.Lock()
	defer n.mu.Unlock()
	if frame.Refusal != nil {
		if frame.Refusal.Reason == wire.Refusal_REASON_UNPROVEN {
			n.forget(func(*leanLease) bool { return true })
		}
		return nil
	}
	if encrypted := frame.Welcome.VoteKey; encrypted != nil {
		if n.voteKey, err = wire.DecryptVoteKey(n.in.key, encrypted); err != nil {
			return err
		}
	}
	if n.conn != c {
		n.conn, n.outbox = c, leanOutbox{}
	}
	n.outbox.progress, n.outbox.answers = true, slices.DeleteFunc(slices.Clone(n.leases), func(l *leanLease) bool { return l.value == nil })
	return nil
}

func (c *leanConn) Close() {
	c.lean.mu.Lock()
	if c.lean.conn == c {
		c.lean.conn = nil
	}
	c.lean.mu.Unlock()
	c.Conn.Close()
}

// leanOutbox is what a lean has yet to say.
type leanOutbox struct {
	progress bool
	released []*wire.Block
	answers  []*leanLease
	asked    []askedValue
}

type askedValue struct {
	lease *leanLease
	ack   *wire.Ack
}

func (o *leanOutbox) isEmpty() bool {
	return !o.progress && len(o.released)+len(o.answers)+len(o.asked) == 0
}

// send writes one frame, or one asked part of a value. It needs the lock held, and lets go of it meanwhile.
// A write that fails shows in the agent's next read.
func (n *lean) send() {
	if n.conn == nil {
		return
	}
	socket, frame := n.conn.Conn, n.nextFrame()
	if frame.SizeVT() > 0 {
		n.unlocked(func() { _ = socket.Send(frame) })
	} else if len(n.outbox.asked) > 0 {
		asked := n.outbox.asked[0]
		block := asked.lease.block()
		n.outbox.asked = slices.Delete(n.outbox.asked, 0, 1)
		n.unlocked(func() { sendValue(socket, asked.lease.pack(block), asked.ack) })
	}
}

func (n *lean) nextFrame() *wire.FromAgent {
	o := &n.outbox
	frame, taken := &wire.FromAgent{Released: o.released}, 0
	if o.progress {
		frame.Progress = n.progress()
	}
	for size := 0; taken < len(o.answers) && size < wire.MaxFrameBytes/2; taken++ {
		if l := o.answers[taken]; !l.withdrawn && slices.Contains(n.leases, l) {
			answer := n.voteKey.Sign(l.job.hash, &wire.Answer{
				Lease: l.grant, Hash: l.value.hash[:], Value: l.value.inline, ValueBytes: l.value.largeBytes,
				RunSeconds: seconds(l.ranFor), LongestSeconds: seconds(l.longest),
			})
			frame.Answers, size, l.renewed = append(frame.Answers, answer), size+answer.SizeVT(), false
		}
	}
	o.progress, o.released, o.answers = false, nil, slices.Delete(o.answers, 0, taken)
	return frame
}

func sendValue(socket agent.Conn, packed []byte, ack *wire.Ack) {
	size := uint64(len(packed))
	offset := min(ack.Offset, size)
	for piece := range slices.Chunk(packed[offset:offset+min(ack.Length, size-offset)], wire.MaxPieceBytes) {
		_ = socket.Send(&wire.FromAgent{Pieces: []*wire.Piece{{Block: ack.Block, Size: size, Offset: offset, Data: piece}}})
		offset += uint64(len(piece))
	}
}
