package gateway_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/gateway"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestALeaseGoesOutAndItsAnswerComesBack(t *testing.T) {
	r, _, l := withLeader(t)
	a, j := r.join(l), newJob(7, 682)

	wantProto(t, l.grant(a, j, 0), &wire.ToAgent{Jobs: []*wire.Job{j.Job}, Leases: []*wire.Lease{j.lease(0)}})
	wantProto(t, l.grant(a, j, 1), &wire.ToAgent{Leases: []*wire.Lease{j.lease(1)}})
	a.send(&wire.FromAgent{}) // a heartbeat stops at the gateway
	a.answer(j.answer(0))
	wantProto(t, l.event(), &wire.Event{Session: a.session, Answers: []*wire.Answer{j.answer(0)}})

	l.send(&wire.ToGateway{EndedJobs: []uint64{j.Id}})
	wantProto(t, a.next(), &wire.ToAgent{EndedJobs: []uint64{j.Id}})
	_ = a.conn.CloseNow()
	wantProto(t, l.event(), &wire.Event{Session: a.session, Detach: true})
}

func TestABadHelloNeverReachesTheLeader(t *testing.T) {
	r, _, l := withLeader(t)
	earlier := r.dial()
	tooMany := make([]*wire.Lease, wire.MaxHeld+1)
	for i := range tooMany {
		tooMany[i] = newJob(1, 1).lease(uint64(i))
	}
	for name, spoil := range map[string]func(*wire.FromAgent){
		"none":            func(f *wire.FromAgent) { f.Hello = nil },
		"unsigned":        func(f *wire.FromAgent) { f.Hello.Signature = nil },
		"another's key":   func(f *wire.FromAgent) { f.Hello.PublicKey = earlier.hello().PublicKey },
		"replayed":        func(f *wire.FromAgent) { f.Hello = earlier.hello() },
		"short key":       func(f *wire.FromAgent) { f.Hello.PublicKey = []byte{1} },
		"too many leases": func(f *wire.FromAgent) { f.Hello.Held = tooMany },
		"oversized":       func(f *wire.FromAgent) { f.Hello.Name = strings.Repeat("x", wire.MaxFrameBytes) },
	} {
		a := r.dial()
		frame := &wire.FromAgent{Hello: a.hello()}
		spoil(frame)
		a.send(frame)
		if refusal := a.next().Refusal; refusal.GetReason() != wire.Refusal_REASON_BROKE_PROTOCOL {
			t.Errorf("%s: got %v", name, refusal)
		}
	}
	old := r.dial()
	old.send(&wire.FromAgent{Hello: &wire.Hello{Protocol: wire.OldestProtocol - 1}})
	if refusal := old.next().Refusal; refusal.GetReason() != wire.Refusal_REASON_TOO_OLD {
		t.Errorf("an old agent got %v", refusal)
	}

	a := r.dial()
	hello := a.hello()
	hello.Name, hello.Capacity.Slots, hello.Held = "\x1b[2Ja\n"+strings.Repeat("é", 200), 1e6, tooMany[1:]
	a.send(&wire.FromAgent{Hello: hello})
	hello.Name, hello.Capacity.Slots, hello.Signature = "[2Ja"+strings.Repeat("é", 48), wire.MaxSlots, nil
	wantProto(t, l.event().Attach, hello)
}

func TestOnlyCheckedValuesPass(t *testing.T) {
	r, _, l := withLeader(t)
	a, j := r.join(l), newJob(7, 8)
	l.grant(a, j, 0)

	wrongHash := j.answer(0)
	wrongHash.Hash[0]++
	for _, bad := range []*wire.Answer{
		wrongHash,
		answerWith(j.lease(0), j.value[:len(j.value)-1]),
		answerWith(j.lease(0), []byte{}),
		answerWith(j.lease(j.contract.Shards), j.value),
	} {
		a.answer(bad)
		wantProto(t, l.event(), &wire.Event{Session: a.session, Released: []*wire.Block{bad.Lease.Block}})
		wantProto(t, a.next(), &wire.ToAgent{Acks: []*wire.Ack{{Block: bad.Lease.Block}}})
	}

	unknown := newJob(8, 8)
	a.answer(unknown.answer(0))
	wantProto(t, l.event().Answers[0], unknown.answer(0))
}

func TestALargeValueNeverPassesWithItsAnswer(t *testing.T) {
	r, _, l := withLeader(t)
	a, medium, large := r.join(l), newJob(1, 20_000), newJob(2, 250_000)
	l.grant(a, medium, 0)
	a.answer(medium.answer(0))
	wantProto(t, l.event().Answers[0], stripped(medium.answer(0)))

	l.grant(a, large, 0)
	go a.answer(large.answer(0))
	wantProto(t, l.event(), &wire.Event{Session: a.session, Detach: true})
}

func TestMalformedFramesEndTheSession(t *testing.T) {
	r, _, l := withLeader(t)
	j := newJob(1, 1)
	encode := func(answer *wire.Answer) []byte {
		return must((&wire.FromAgent{Answers: []*wire.Answer{answer}}).MarshalVT())
	}
	for name, frame := range map[string][]byte{
		"noise":          {0xff, 0xff, 0xff},
		"second hello":   {0x0a, 0},
		"countless":      bytes.Repeat([]byte{0x1a, 0}, 100_000),
		"no lease":       encode(&wire.Answer{Hash: make([]byte, 32)}),
		"no hash":        encode(&wire.Answer{Lease: j.lease(0)}),
		"unaligned":      encode(answerWith(&wire.Lease{Block: &wire.Block{Start: 1, Level: 1}}, nil)),
		"level overflow": encode(answerWith(&wire.Lease{Block: &wire.Block{Level: 256}}, nil)),
		"unknown kind":   encode(&wire.Answer{Lease: j.lease(0), Kind: 99}),
		"long failure":   encode(&wire.Answer{Lease: j.lease(0), Kind: wire.Answer_KIND_SHARD_FAILED, Value: make([]byte, wire.MaxFailureBytes+1)}),
	} {
		a := r.join(l)
		_ = a.write(frame)
		if refusal := a.next().Refusal; refusal.GetReason() != wire.Refusal_REASON_BROKE_PROTOCOL {
			t.Errorf("%s: got %v", name, refusal)
		}
		wantProto(t, l.event(), &wire.Event{Session: a.session, Detach: true})
	}
}

func TestSilenceEndsASessionAndHeartbeatsKeepOne(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	r, _, l := withLeader(t)
	silent, alive := r.join(l), r.join(l)
	l.welcome(alive, 500*time.Millisecond)
	l.welcome(silent, time.Second)
	go func() {
		// It sends only in reply, so it lives only if the gateway's heartbeats come.
		for {
			if _, _, err := alive.conn.Read(t.Context()); err != nil {
				return
			}
			alive.send(&wire.FromAgent{})
		}
	}()
	wantProto(t, l.event(), &wire.Event{Session: silent.session, Detach: true})
	alive.send(&wire.FromAgent{Capacity: &wire.Capacity{Slots: 2}})
	wantProto(t, l.event(), &wire.Event{Session: alive.session, Capacity: &wire.Capacity{Slots: 2}})
}

func TestAFloodGetsATrickle(t *testing.T) {
	t.Parallel()
	r, _, l := withLeader(t)
	began := time.Now()
	flooder, honest, j := r.join(l), r.join(l), newJob(1, 1)
	go func() {
		frame := must((&wire.FromAgent{Answers: []*wire.Answer{j.answer(0)}}).MarshalVT())
		for flooder.write(frame) == nil { //nolint:revive // the write is the work
		}
	}()

	flooded := 0
	for shard := range uint64(1000) {
		l.grant(honest, j, shard)
		honest.answer(j.answer(shard))
		for l.event().Session == flooder.session {
			flooded++
		}
	}
	if limit := 101 + 50*time.Since(began).Seconds(); float64(flooded) > limit {
		t.Errorf("%d answers of the flood got through, and at most %.0f should", flooded, limit)
	}
	// Each of the flood's frames past its first 100 is one pause, so any more were the honest agent's.
	if pauses := r.metric("throttled_total"); pauses > 2+50*time.Since(began).Seconds() {
		t.Errorf("the honest agent was slowed: there were %.0f pauses", pauses)
	}
}

func TestAnAgentThatDoesNotReadIsDroppedAlone(t *testing.T) {
	r, _, l := withLeader(t)
	stuck, honest, j := r.join(l), r.join(l), newJob(1, 1)
	bulky := &wire.ToAgent{Leases: []*wire.Lease{{Block: j.lease(0).Block, Ticket: make([]byte, 4<<10)}}}
	for range 6 * wire.MaxHeld {
		l.deliver(stuck, bulky)
	}
	wantProto(t, l.event(), &wire.Event{Session: stuck.session, Detach: true})
	wantProto(t, l.grant(honest, j, 1).Leases[0], j.lease(1))
}

func TestASlowLeaderSlowsAgentsAndLosesNothing(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	r, _, l := withLeader(t)
	j := newJob(1, 3000) // 15 KB a value
	const agents, each = 4, wire.MaxHeld
	shards := make([]uint64, each)
	for i := range shards {
		shards[i] = uint64(i)
	}
	var all []*agent
	for range agents {
		all = append(all, r.join(l))
	}
	for _, a := range all {
		l.grant(a, j, shards...)
		go func() {
			for _, shard := range shards {
				a.answer(j.answer(shard))
			}
		}()
	}

	const limit = 32 << 20
	pooltest.Eventually(t, "the queue filled", func() bool { return r.metric("queued_bytes") > limit })
	if queued := r.metric("queued_bytes"); queued > limit+agents*wire.MaxFrameBytes {
		t.Errorf("%.0f bytes are queued", queued)
	}
	next := map[uint64]uint64{}
	for range agents * each {
		event := l.event()
		wantProto(t, event.Answers[0], j.answer(next[event.Session]))
		next[event.Session]++
	}
}

func TestAFullGatewayTurnsAgentsAway(t *testing.T) {
	r := newRig(t)
	r.start(gateway.Config{MaxAgents: 1})
	first := r.dial()
	if got := r.get(wire.AgentPath); got.status != http.StatusServiceUnavailable {
		t.Errorf("got %v", got)
	}
	_ = first.conn.CloseNow()
	pooltest.Eventually(t, "the place was freed", func() bool { return r.get(wire.AgentPath).status != http.StatusServiceUnavailable })
}
