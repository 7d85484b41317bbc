package fleet_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A vice is one way to break the protocol. Its agents are too few to make a quorum by the rules.
type vice struct {
	agents int
	// hello edits the agent's Hello.
	hello func(*wire.Hello)
	// onLease acts on each lease, which the real agent then never sees.
	onLease func(send func(*wire.FromAgent) error, lease *wire.Lease)
}

// rogue is a connection with a vice.
type rogue struct {
	agent.Conn
	vice
	acts *atomic.Int64

	identity ed25519.PrivateKey
	*credentials
}

// credentials let a rogue sign whatever it likes. They outlast its connections.
type credentials struct {
	sync.Mutex
	key       *wire.VoteKey
	contracts map[uint64]contract.Hash
}

func (r rogue) learn(frame *wire.ToAgent) {
	r.Lock()
	defer r.Unlock()
	if key, err := wire.DecryptVoteKey(r.identity, frame.Welcome.GetVoteKey()); err == nil {
		r.key = key
	}
	for _, job := range frame.Jobs {
		r.contracts[job.Id] = contract.HashOf(job.Contract)
	}
}

func (r rogue) sendSigned(frame *wire.FromAgent) error {
	r.Lock()
	for _, answer := range frame.Answers {
		r.key.Sign(r.contracts[answer.Lease.Block.Job], answer)
	}
	r.Unlock()
	return r.Conn.Send(frame)
}

func (r rogue) Send(frame *wire.FromAgent) error {
	if frame.Hello != nil && r.hello != nil {
		r.hello(frame.Hello)
	}
	return r.Conn.Send(frame)
}

func (r rogue) Receive(moved func()) (*wire.ToAgent, error) {
	frame, err := r.Conn.Receive(moved)
	if err != nil {
		return nil, err
	}
	r.learn(frame)
	for _, lease := range frame.Leases {
		r.acts.Add(1)
		go r.onLease(r.sendSigned, lease)
	}
	frame.Leases = nil
	return frame, nil
}

// spy shows an honest agent's leases to a thief.
type spy struct {
	agent.Conn
	seen chan<- *wire.Lease
}

func (s spy) Receive(moved func()) (*wire.ToAgent, error) {
	frame, err := s.Conn.Receive(moved)
	for _, lease := range frame.GetLeases() {
		select {
		case s.seen <- lease:
		default:
		}
	}
	return frame, err
}

// forged is a well-formed wrong value for any block of the tests' job.
var forged = bytes.Repeat([]byte{2}, kernels.SmallValue)

func vote(lease *wire.Lease, hashed, value []byte) *wire.Answer {
	hash := contract.HashOf(hashed)
	return &wire.Answer{Lease: lease, Hash: hash[:], Value: value}
}

func answering(answers func(*wire.Lease) []*wire.Answer) func(func(*wire.FromAgent) error, *wire.Lease) {
	return func(send func(*wire.FromAgent) error, lease *wire.Lease) {
		_ = send(&wire.FromAgent{Answers: answers(lease)})
	}
}

func voting(hashed, value []byte, times int) func(func(*wire.FromAgent) error, *wire.Lease) {
	return answering(func(l *wire.Lease) []*wire.Answer {
		return slices.Repeat([]*wire.Answer{vote(l, hashed, value)}, times)
	})
}

func claiming(kind wire.Answer_Kind) func(func(*wire.FromAgent) error, *wire.Lease) {
	return answering(func(l *wire.Lease) []*wire.Answer {
		if kind == wire.Answer_KIND_TIMED_OUT || kind == wire.Answer_KIND_CRASHED {
			return []*wire.Answer{{Lease: l, Kind: kind, Shard: l.Block.Start, TimeoutMs: math.MaxInt64}}
		}
		return []*wire.Answer{{Lease: l, Kind: kind, Shard: l.Block.Start, Value: []byte("trapped\n")}}
	})
}

func boast(hello *wire.Hello) { hello.Platform, hello.Capacity.Slots = "\x1b[2Jplan9/z80", 1<<31 }

func vices(stolen <-chan *wire.Lease) map[string]vice {
	return map[string]vice{
		"vote without a value":     {agents: 2, onLease: voting(forged, nil, 1)},
		"value of the wrong hash":  {agents: 4, onLease: voting([]byte("other"), forged, 1)},
		"value of the wrong shape": {agents: 4, onLease: voting(forged[1:], forged[1:], 1)},
		"repeated vote":            {agents: 1, onLease: voting(forged, forged, 5)},
		"false failure":            {agents: 2, onLease: claiming(wire.Answer_KIND_SHARD_FAILED)},
		"false overflow":           {agents: 2, onLease: claiming(wire.Answer_KIND_OVERFLOW)},
		"false time-out":           {agents: 4, onLease: claiming(wire.Answer_KIND_TIMED_OUT)},
		"false crash":              {agents: 4, onLease: claiming(wire.Answer_KIND_CRASHED)},
		"false platform and speed": {agents: 2, hello: boast, onLease: voting(forged, forged, 1)},
		"hoarding":                 {agents: 2, hello: boast, onLease: func(func(*wire.FromAgent) error, *wire.Lease) {}},
		"oversized frame":          {agents: 4, onLease: voting(nil, make([]byte, 16*wire.MaxFrameBytes), 1)},
		"others' tickets": {agents: 1, onLease: func(send func(*wire.FromAgent) error, lease *wire.Lease) {
			for range 500 {
				select {
				case lease = <-stolen:
				case <-time.After(5 * time.Millisecond):
				}
				if send(&wire.FromAgent{Answers: []*wire.Answer{vote(lease, forged, forged)}}) != nil {
					return
				}
			}
		}},
		"asking just after a friend votes": {agents: 2, onLease: func(send func(*wire.FromAgent) error, lease *wire.Lease) {
			_ = send(&wire.FromAgent{Answers: []*wire.Answer{vote(lease, forged, forged)}, Capacity: &wire.Capacity{}})
			_ = send(&wire.FromAgent{Capacity: &wire.Capacity{Slots: wire.MaxSlots, MemoryBytes: 1 << 40, DiskBytes: 1 << 40}})
		}},
		"flooding": {agents: 4, onLease: func(send func(*wire.FromAgent) error, lease *wire.Lease) {
			frame := &wire.FromAgent{Released: slices.Repeat([]*wire.Block{lease.Block}, 100)}
			for sent := 0; sent < 10_000 && send(frame) == nil; {
				sent++
			}
		}},
	}
}

func TestMisbehavingAgentsChangeNothingAndStopNothing(t *testing.T) {
	tier.Long(t)
	const honestAgents = 16
	s, stolen := newSite(t, 0), make(chan *wire.Lease)
	s.startFleet(t, fleet.Config{
		Profile: fleet.Profile{Agents: honestAgents, ShardTime: millis(5)},
		Tamper:  func(_ ed25519.PrivateKey, conn agent.Conn) agent.Conn { return spy{conn, stolen} },
	})
	path := writeJob(t, kernels.Job{Shards: 200, Sums: kernels.SmallValue})
	want := hashFrom(t, "run", path)

	for name, v := range vices(stolen) {
		t.Run(name, func(t *testing.T) {
			var acts atomic.Int64
			var known sync.Map
			s.startFleet(t, fleet.Config{
				Profile: fleet.Profile{Agents: v.agents},
				Salt:    []byte(name),
				Tamper: func(key ed25519.PrivateKey, conn agent.Conn) agent.Conn {
					own, _ := known.LoadOrStore(string(key), &credentials{contracts: map[uint64]contract.Hash{}})
					return rogue{conn, v, &acts, key, own.(*credentials)}
				},
			})
			if s.wantSealed(t, s.submit(t, path), want); acts.Load() == 0 {
				t.Error("the rogues were never leased a block")
			}
		})
	}

	t.Run("one key on three machines", func(t *testing.T) {
		liar := fleet.Config{Invite: s.invite, Salt: []byte("clone"), Profile: fleet.Profile{Agents: 1, Liars: []fleet.Liars{{Kind: fleet.Always, Share: 1}}}}
		s.startFleet(t, liar)
		ctx, cancel := context.WithCancel(t.Context())
		var clones sync.WaitGroup
		for range 2 {
			clones.Go(func() {
				if clone, err := fleet.Start(ctx, liar); err == nil {
					<-ctx.Done()
					clone.Stop()
				}
			})
		}
		defer clones.Wait()
		defer cancel()
		s.wantSealed(t, s.submit(t, path), want)
	})

	for _, worker := range s.workers(t)[:honestAgents] {
		if len(worker.Verdicts) > 0 {
			t.Errorf("an honest worker is marked: %+v", worker)
		}
	}
}
