package coordinator

import (
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/prefetch"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

const (
	// An entry costs three disks a sync, so votes gather until ballotGap after
	// the last one, or until they are worthVotes. They also gather while maxBallots
	// entries are on their way, so batches grow with the load.
	ballotGap  = 5 * time.Millisecond
	worthVotes = 512
	maxBallots = 3
	// A ballot that reaches ballotBytes or ballotVotes goes anyway.
	ballotBytes = 512 << 10
	ballotVotes = 2048
	// voteBytes is about the size of a vote without its value.
	voteBytes = 80
	// A value up to tinyValueBytes costs less to log again than to look up.
	tinyValueBytes = 128
)

// A ballotBox has the votes that are yet to be proposed.
type ballotBox struct {
	valueFetcher
	ballot  ballot
	batches batches
}

// A ballot gathers votes for one log entry.
type ballot struct {
	votes       []*schema.Vote
	bytes       int
	opened, due time.Duration
	underWay    int // entries
}

func (r *ballotBox) takeAnswer(now time.Duration, s *session, answer *wire.Answer, found finding) {
	block := answer.GetLease().GetBlock()
	if r.ledger.Pool().Halted != "" || r.rooms.Full {
		s.acknowledge(block, wire.Ack_OUTCOME_RETRY)
		return
	}
	if !r.proves(s, answer, &found) {
		return
	}
	if answer.Kind == wire.Answer_KIND_TIMED_OUT && answer.TimeoutMs < r.dispatcher.TimeoutMs(r.ledger.Job(block.Job)) {
		// The agent was told a shorter limit than the job has, so this says nothing of the shard.
		r.returnLease(now, s, block)
		return
	}
	var vote *schema.Vote
	if said, wellFormed := poolAnswer(answer); wellFormed {
		if answer.Kind == wire.Answer_KIND_VALUE && answer.ValueBytes > keeper.MaxValueBytes && mostBytesOf(r.ledger.Job(block.Job), answer) > keeper.MaxValueBytes {
			// No keeper could take the value. That is no vote for a failure, since the agent's proof does not cover the size.
			said.Hash, said.ValueBytes, said.Abstains = contract.Hash{}, 0, true
			said.Failure = &schema.Failure{Shard: new(block.Start), Text: []byte(keeper.ErrConcatsTooLarge.Error())}
		}
		vote = r.dispatcher.Answer(now, s.worker.ID(), said)
	}
	if vote != nil && vote.Failure == nil && r.ledger.Job(vote.Job).KeepsFiles() {
		vote.ValueLater, vote.ValueBytes = true, mostBytesOf(r.ledger.Job(vote.Job), answer) // its cargo, even if its value has come
	}
	switch tiny := answer.Kind == wire.Answer_KIND_VALUE && answer.Value != nil && len(answer.Value) <= tinyValueBytes; {
	case vote == nil:
		s.acknowledge(block, wire.Ack_OUTCOME_DONE)
		return
	case !tiny && !r.ledger.NeedsValue(vote): // an earlier vote has brought it
	case answer.Value == nil && mostBytesOf(r.ledger.Job(vote.Job), answer) <= wire.InlineValueBytes:
		r.returnLease(now, s, block) // it should have come with its answer
		return
	case answer.Value == nil, !r.hasRoomFor(vote, answer.Value):
		vote.ValueLater, vote.ValueBytes = true, mostBytesOf(r.ledger.Job(vote.Job), answer)
	case !found.valueMatchesHash:
		r.refuse(s, wire.Refusal_REASON_UNPROVEN, unprovenMessage)
		return
	case !found.wellFormed:
		r.returnLease(now, s, block)
		return
	case tiny:
		vote.Value = &schema.Tail{Data: answer.Value}
	case r.batchValue(now, vote, answer.Value):
		return
	default:
		r.logValue(vote, answer.Value)
	}
	r.cast(now, vote)
}

// returnLease takes an answer as a lease that was given back.
func (t *sessionTable) returnLease(now time.Duration, s *session, block *wire.Block) {
	t.dispatcher.Release(now, s.worker.ID(), block.Job, poolSpan(block))
	s.acknowledge(block, wire.Ack_OUTCOME_DONE)
}

// cast adds a vote to the ballot.
func (r *ballotBox) cast(now time.Duration, vote *schema.Vote) {
	b := &r.ballot
	if len(b.votes) == 0 {
		b.opened = now
	}
	b.votes = append(b.votes, vote)
	b.bytes += voteBytes + len(vote.Value.GetData()) + len(vote.Failure.GetText())
	if b.bytes >= ballotBytes || len(b.votes) >= ballotVotes {
		r.proposeBallot()
	}
}

func poolAnswer(answer *wire.Answer) (said dispatch.Answer, wellFormed bool) {
	said.Lease = poolLease(answer.Lease)
	said.Seconds, said.LongestSeconds = float64(answer.RunSeconds), float64(answer.LongestSeconds)
	text := answer.Value[:min(len(answer.Value), wire.MaxFailureBytes)]
	switch answer.Kind {
	case wire.Answer_KIND_VALUE:
		said.ValueBytes = max(answer.ValueBytes, uint64(len(answer.Value)))
		return said, copy(said.Hash[:], answer.Hash) == len(said.Hash)
	case wire.Answer_KIND_SHARD_FAILED:
		said.Failure = &schema.Failure{Shard: new(answer.Shard), Text: text}
	case wire.Answer_KIND_OVERFLOW:
		said.Failure = &schema.Failure{Text: text}
	case wire.Answer_KIND_TIMED_OUT:
		said.Failure, said.Abstains = &schema.Failure{Shard: new(answer.Shard), Text: []byte("the shard ran out of time")}, true
	case wire.Answer_KIND_CRASHED:
		said.Failure, said.Abstains = &schema.Failure{Shard: new(answer.Shard), Text: []byte("the engine died on the shard, or its kernel was too costly to compile")}, true
	default:
		return said, false
	}
	return said, true
}

// proposeParts puts all but the last part of a value in the log, and returns
// that one. The log has no gaps, so whatever carries it commits only after the others.
func (t *tenure) proposeParts(job uint64, key, value []byte) *schema.Tail {
	var number uint32
	for ; len(value) >= ledger.PartBytes; number++ {
		part := &schema.Part{Job: job, Key: key, Number: number, Data: value[:ledger.PartBytes]}
		t.Propose(&schema.Command{Op: &schema.Command_Part{Part: part}}, nil)
		value = value[ledger.PartBytes:]
	}
	return &schema.Tail{Number: number, Data: value}
}

func (r *ballotBox) proposeVotes() {
	b := &r.ballot
	if len(b.votes) == 0 || b.underWay >= maxBallots {
		return
	}
	if len(b.votes) >= worthVotes || r.config.Uptime() >= b.due {
		r.proposeBallot()
	}
}

func (r *ballotBox) proposeBallot() {
	b := &r.ballot
	votes, opened := b.votes, b.opened
	b.votes, b.bytes, b.due = make([]*schema.Vote, 0, len(votes)), 0, r.config.Uptime()+ballotGap
	b.underWay++
	r.Propose(&schema.Command{Op: &schema.Command_Votes{Votes: &schema.Votes{Votes: votes}}}, func(outcome ledger.Outcome) {
		b.underWay--
		if r.over() {
			return // agents send their answers again to the next leader
		}
		r.acknowledgeAll(votes, outcome)
		if outcome.Err == nil && r.config.OnVotes != nil {
			r.config.OnVotes(len(votes), r.config.Uptime()-opened)
		}
		r.proposeVotes()
	})
	for _, vote := range votes {
		vote.Value = nil // the log has a copy, so let go of the gateway's frame
	}
}

func (r *ballotBox) acknowledgeAll(votes []*schema.Vote, outcome ledger.Outcome) {
	blocks := make([]wire.Block, len(votes))
	for i, vote := range prefetch.Ahead(votes, r.prefetchVoters) {
		s, block := r.sessionOf(ledger.WorkerID(vote.Worker)), &blocks[i]
		block.Job, block.Start, block.Level = vote.Job, vote.Start, vote.Level
		switch {
		case s == nil, vote.ValueLater && r.heldBy(s.worker.ID(), place{vote.Job, vote.Start}) != nil:
		case outcome.Err != nil, slices.Contains(outcome.NeedValue, i):
			s.acknowledge(block, wire.Ack_OUTCOME_RETRY)
		default:
			s.acknowledge(block, wire.Ack_OUTCOME_DONE)
		}
	}
}

func (s *session) acknowledge(block *wire.Block, outcome wire.Ack_Outcome) {
	ack := &wire.Ack{Block: block, Outcome: outcome}
	if outcome == wire.Ack_OUTCOME_RETRY {
		ack.RetryAfterMs = uint32(retryAfter.Milliseconds())
	}
	frame := s.frame()
	frame.Acks = append(frame.Acks, ack)
}
