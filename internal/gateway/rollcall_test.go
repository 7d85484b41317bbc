package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/gateway"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestANewLeaderMeetsTheAgentsThatHaveAnswersFirst(t *testing.T) {
	r, _, l := withLimits(t, func(g *gateway.Gateway) { g.SetRollCallWindow(2) })
	j := newJob(7, 8)
	var agents []*agent
	for shard := range uint64(7) {
		agents = append(agents, r.join(l))
		l.grant(agents[shard], j, shard)
	}
	agents[6].answer(j.answer(6))
	l.event()

	// Each step checks that no other agent was introduced before these.
	wantIntroduced := func(ends bool, numbers ...int) {
		t.Helper()
		var got []int
		for reported := false; len(got) < len(numbers) || ends && !reported; {
			frame := receive(t, l.frames)
			for _, event := range frame.Events {
				if len(event.Attach.GetHeld()) == 1 {
					got = append(got, int(event.Attach.Held[0].Block.Start))
				}
			}
			if reported = frame.Reported; reported && !ends || frame.QueuedMs == 0 {
				t.Fatalf("after %v came %v", got, frame)
			}
		}
		if !slices.Equal(got, numbers) {
			t.Fatalf("agents %v were introduced, not %v", got, numbers)
		}
	}
	l.send(&wire.ToGateway{Leadership: &wire.Leadership{Leading: true, Term: 2}, Jobs: []*wire.Job{j.Job}})
	wantIntroduced(false, 6, 0)
	agents[4].answer(j.answer(4))
	wantIntroduced(false, 4)

	// Its answer is taken long before the call ends.
	l.welcome(agents[4], time.Hour)
	agents[4].answer(j.answer(4))
	wantProto(t, l.event().Answers[0], j.answer(4))

	// A refusal is a reply too, as is an agent's going. One that goes before its turn is never introduced.
	l.deliver(agents[6], &wire.ToAgent{Refusal: &wire.Refusal{Reason: wire.Refusal_REASON_BUSY}})
	wantIntroduced(false, 1)
	_ = agents[2].conn.CloseNow()
	pooltest.Eventually(t, "it has gone", func() bool { return !r.gateway.HasSession(agents[2].session) })
	_ = agents[0].conn.CloseNow()
	wantIntroduced(false, 3)
	l.welcome(agents[1], time.Hour)
	l.welcome(agents[3], time.Hour)
	wantIntroduced(true, 5)
}
