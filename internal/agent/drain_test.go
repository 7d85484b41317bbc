package agent

import "testing"

func TestDrainingFinishesWhatHasStartedAndStartsNothing(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p, running := w.welcome(), leaseOf(0, 1)
		p.lease(running, leaseOf(2, 0))
		w.pass(shardTime / 2)
		w.agent.Drain(w.Context())
		p.lease(leaseOf(3, 0))
		w.pass(3 * shardTime)
		p.wantAnswers(running)
		w.wantRan(0, 1)
	})
}
