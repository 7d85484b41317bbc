package gateway

import (
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// checkValues leaves in event only values that match their hash and contract.
// An answer whose value does not becomes a released lease: it may come from a
// flipped bit, and the agent would send it for ever if it were refused.
func (g *Gateway) checkValues(s *session, event *wire.Event) {
	sound := event.Answers[:0]
	for _, answer := range event.Answers {
		if g.checkValue(answer) {
			sound = append(sound, answer)
			continue
		}
		g.metrics.badValues.Inc()
		event.Released = append(event.Released, answer.Lease.Block)
		s.send(&wire.ToAgent{Acks: []*wire.Ack{{Block: answer.Lease.Block, Outcome: wire.Ack_OUTCOME_DONE}}})
	}
	event.Answers = sound
}

// checkValue strips a value that is too large to come with its answer. It leaves one of an unknown job to the leader, which checks it too.
func (g *Gateway) checkValue(answer *wire.Answer) (sound bool) {
	if answer.Kind != wire.Answer_KIND_VALUE || answer.Value == nil {
		return true
	}
	key := answer.Lease.Block.Key()
	g.mu.Lock()
	j := g.jobs[key.Job]
	g.mu.Unlock()
	if len(answer.Value) > wire.InlineValueBytes {
		answer.Value = nil
		return true
	}
	block := blockOf(key)
	return j == nil || block.End() <= j.contract.Shards &&
		contract.HashOf(answer.Value) == contract.Hash(answer.Hash) &&
		reduce.Check(j.contract, block, answer.Value) == nil
}
