package gateway_test

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/gateway"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// twoCells is a rig whose follower holds the second. spare is the leader's link for that cell.
type twoCells struct {
	*rig
	leader, follower     *coordinator
	first, second, spare *link
}

const grant = 10

func withTwoCells(t *testing.T, config gateway.Config) twoCells {
	r := twoCells{rig: newRig(t)}
	r.leader, r.follower = r.newCoordinator("c1"), r.newCoordinator("c2")
	r.start(config, r.leader, r.follower)
	receive(t, r.follower.links).send(&wire.ToGateway{Leadership: &wire.Leadership{}})
	r.first = receive(t, r.leader.links)
	r.first.claim(&wire.Leadership{Term: 1, Grants: []uint64{grant, grant}})
	r.second, r.spare = receive(t, r.follower.cellLinks), receive(t, r.leader.cellLinks)
	r.second.claim(&wire.Leadership{Term: 1, Since: grant})
	return r
}

func (l *link) sendOn(a *agent, cell uint32) {
	l.send(&wire.ToGateway{Deliveries: []*wire.Delivery{{Session: a.session, BelongsIn: &cell}}})
}

func (r twoCells) joinSecond() *agent {
	a := r.dial()
	a.send(&wire.FromAgent{Hello: a.hello()})
	a.session = r.first.event().Session
	r.first.sendOn(a, 1)
	wantAttach(r.t, a, []*wire.Event{r.second.event()})
	r.second.welcome(a, time.Hour)
	return a
}

func wantAttach(t testing.TB, a *agent, events []*wire.Event, held ...*wire.Lease) {
	t.Helper()
	if len(events) != 1 || events[0].Session != a.session || events[0].Attach == nil {
		t.Fatalf("got %v, want session %d attached", events, a.session)
	}
	wantProto(t, &wire.Hello{Held: events[0].Attach.Held}, &wire.Hello{Held: held})
}

func TestACellOutlastsTheLeaderAndMovesWithItsLeases(t *testing.T) {
	r, j := withTwoCells(t, gateway.Config{}), newJob(7, 8)
	a := r.joinSecond()
	r.second.grant(a, j, 1)
	if report := r.first.claim(&wire.Leadership{Term: 2, Grants: []uint64{grant, grant}}); len(report) > 0 {
		t.Errorf("the new leader was told of %v", report)
	}
	a.answer(j.answer(1))
	wantProto(t, r.second.event().Answers[0], j.answer(1))

	wantAttach(t, a, r.spare.claim(&wire.Leadership{Term: 2, Since: grant + 1}), j.lease(1))

	// The follower knows nothing of that, and must not get the cell back when its new holder fails.
	stale := receive(t, r.follower.cellLinks)
	_ = r.spare.conn.CloseNow()
	receive(t, r.leader.cellLinks)
	stale.send(&wire.ToGateway{
		Leadership: &wire.Leadership{Leading: true, Term: 1, Since: grant},
		Deliveries: []*wire.Delivery{{Session: a.session, Frame: &wire.ToAgent{Leases: []*wire.Lease{j.lease(5)}}}},
	})
	wantAttach(t, a, stale.claim(&wire.Leadership{Term: 2, Since: grant + 2}), j.lease(1))

	wantAttach(t, a, r.first.lead(3), j.lease(1)) // the pool is one cell again
}

func TestASessionThatIsSentToAndFroEndsUpInItsCell(t *testing.T) {
	r := withTwoCells(t, gateway.Config{})
	a := r.joinSecond()
	for _, back := range []uint32{0, 0, 1 << 31} {
		r.second.sendOn(a, back)
		wantAttach(t, a, []*wire.Event{r.first.event()})
		r.first.sendOn(a, 1)
		wantAttach(t, a, []*wire.Event{r.second.event()})
	}
	r.second.welcome(a, time.Hour)
}

func TestEachCellEndsAJobForItsOwnAgents(t *testing.T) {
	r, j := withTwoCells(t, gateway.Config{}), newJob(7, 8)
	inFirst, inSecond := r.join(r.first), r.joinSecond()
	r.second.grant(inSecond, j, 1)
	j.TimeoutMs = 5000
	r.first.grant(inFirst, j, 2)
	ended := []uint64{j.Id}
	r.first.send(&wire.ToGateway{EndedJobs: ended})
	wantProto(t, inFirst.next(), &wire.ToAgent{EndedJobs: ended})

	more := &wire.ToAgent{Leases: []*wire.Lease{j.lease(3)}}
	r.second.deliver(inSecond, more)
	wantProto(t, inSecond.next(), more)
	r.second.send(&wire.ToGateway{EndedJobs: ended})
	wantProto(t, inSecond.next(), &wire.ToAgent{EndedJobs: ended})
}

func TestAGuestsValuesGoToEachLeaderAndItsAnswersToItsCell(t *testing.T) {
	r, j := withTwoCells(t, gateway.Config{}), newJob(7, 8)
	a := r.joinSecond()
	shown := &wire.Event{Session: a.session, Pass: wire.NewPass(nil, 1, 1)}
	r.second.send(&wire.ToGateway{Deliveries: []*wire.Delivery{{Session: a.session, Pass: shown.Pass}}})
	wantProto(t, r.first.event(), shown)
	wantProto(t, r.first.claim(&wire.Leadership{Term: 2, Grants: []uint64{grant, grant}})[0], shown)
	r.first.welcome(a, time.Hour)

	answers, pieces := []*wire.Answer{j.answer(1)}, []*wire.Piece{{Block: j.lease(2).Block, Size: 1, Data: []byte{1}}}
	a.send(&wire.FromAgent{Answers: answers, Pieces: pieces})
	wantProto(t, r.first.event(), &wire.Event{Session: a.session, Pieces: pieces})
	wantProto(t, r.second.event(), &wire.Event{Session: a.session, Answers: answers})
	_ = a.conn.CloseNow()
	for _, l := range []*link{r.first, r.second} {
		wantProto(t, l.event(), &wire.Event{Session: a.session, Detach: true})
	}
}

func TestAGatewayThatIsCutOffFromACellLetsItsAgentsGo(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	r := withTwoCells(t, gateway.Config{CutOffAfter: 3 * wire.LinkHeartbeat})
	stays, goes := r.join(r.first), r.joinSecond()
	r.second.frozen.Store(true)
	if refusal := goes.next().Refusal; refusal == nil || refusal.Reason != wire.Refusal_REASON_BUSY {
		t.Errorf("got %v", refusal)
	}
	if got := r.first.grant(stays, newJob(7, 8), 1); len(got.Leases) != 1 {
		t.Errorf("the first cell's agent got %v", got)
	}
}
