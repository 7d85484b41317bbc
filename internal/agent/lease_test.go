package agent

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func TestLeasesRunInOrderWithNoGap(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p, first, second := w.welcome(), leaseOf(4, 1), leaseOf(0, 0)
		p.lease(first, second)
		w.pass(3 * shardTime)
		w.wantRan(4, 5, 0)
		p.wantAnswers(first, second)
	})
}

func TestUrgentLeaseGoesAheadBetweenShards(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p, long, queued, urgent := w.welcome(), leaseOf(0, 2), leaseOf(8, 0), leaseOf(9, 0)
		urgent.Urgent = true
		p.lease(long, queued)
		w.pass(shardTime * 3 / 2)
		p.lease(urgent)
		w.pass(5 * shardTime)
		w.wantRan(0, 1, 9, 2, 3, 8)
		p.wantAnswers(long, queued, urgent)
	})
}

func TestSlotsAndMemoryBoundWhatRunsAtOnce(t *testing.T) {
	for capacity, want := range map[Capacity]int{
		{Slots: 3, MemoryBytes: 1 << 40}:                      3,
		{Slots: 3, MemoryBytes: 2 * testContract.MemoryBytes}: 2,
	} {
		inBubble(t, func(w *world) {
			w.start(func(c *Config) { c.Capacity = capacity })
			w.welcome().lease(leaseOf(0, 0), leaseOf(1, 0), leaseOf(2, 0), leaseOf(3, 0))
			if work := w.agent.Work(); work.Running != want || work.Queued != 4-want {
				w.Fatalf("with %+v: %+v, want %d running", capacity, work, want)
			}
		})
	}
}

func TestCancellingStopsTheRunningShard(t *testing.T) {
	for name, cancel := range map[string]*wire.ToAgent{
		"lease": {Cancelled: []*wire.Block{leaseOf(0, 3).Block}},
		"job":   {EndedJobs: []uint64{testJob}},
	} {
		inBubble(t, func(w *world) {
			w.start()
			p := w.welcome()
			p.lease(leaseOf(0, 3))
			w.pass(shardTime / 2)
			p.tell(cancel)
			if work := w.agent.Work(); work != (Work{}) {
				w.Fatalf("after the %s was cancelled: %+v", name, work)
			}
			w.pass(time.Minute)
			w.wantRan()
		})
	}
}

func TestAnswerIsKeptUntilItsFinalAck(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p, l := w.welcome(), leaseOf(0, 0)
		p.lease(l)
		w.pass(shardTime)
		p.wantAnswers(l)

		p.tell(&wire.ToAgent{Cancelled: []*wire.Block{l.Block}})
		p.welcome() // a new leader
		p.wantAnswers(l)

		p.ack(l, wire.Ack_OUTCOME_RETRY) // the pool's disk is full
		w.pass(time.Minute - time.Millisecond)
		p.wantAnswers()
		w.pass(time.Minute + time.Millisecond)
		p.wantAnswers(l)

		p.ack(l, wire.Ack_OUTCOME_DONE)
		p.welcome()
		p.wantAnswers()
		w.wantRan(0)
	})
}

func TestSecondLeaseReplacesTheTicket(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p, second, third := w.welcome(), leaseOf(0, 0), leaseOf(0, 0)
		second.Ticket, third.Ticket = []byte("second"), []byte("third")
		p.lease(leaseOf(0, 0))
		p.lease(second)
		w.pass(shardTime)
		p.wantAnswers(second)
		p.lease(third)
		p.wantAnswers(third)
		w.wantRan(0)
	})
}

func TestLargeValueWaitsToBeAskedFor(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p, l := w.welcome(), leaseOf(0, 12)
		p.lease(l)
		w.pass(shardTime << 12)
		if value := p.wantAnswers(l)[0].Value; value != nil {
			w.Fatalf("%d bytes came unasked", len(value))
		}
		p.wantValue(l)
		p.ack(l, wire.Ack_OUTCOME_DONE)
		p.ack(l, wire.Ack_OUTCOME_SEND_VALUE)
		p.wantReleased(l)
	})
}

func TestBacklogIsSentInFramesThatAGatewayTakes(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p := w.welcome()
		w.locked(func() {
			w.outcome = func(uint64) (sandbox.Result, error) {
				return sandbox.Result{Outputs: [][]byte{make([]byte, 8*(wire.InlineValueBytes-10))}}, nil
			}
		})
		const leases = 100
		for shard := range uint64(leases) {
			p.lease(leaseOf(shard, 0))
		}
		w.pass(leases * shardTime)
		p.heard()
		p.welcome()
		for sent := 0; sent < leases; {
			frame := <-p.up
			if sent += len(frame.Answers); frame.SizeVT() > wire.MaxFrameBytes {
				w.Fatalf("a frame has %d bytes", frame.SizeVT())
			}
		}
	})
}

func TestShardsThatGiveNoValue(t *testing.T) {
	longLog := []byte(strings.Repeat("x", 2*wire.MaxFailureBytes) + "the end")
	for name, test := range map[string]struct {
		result         sandbox.Result
		err            error
		kind           wire.Answer_Kind
		prefix, suffix string
	}{
		"trap":       {err: &sandbox.Failure{Reason: "trapped", Log: longLog}, kind: wire.Answer_KIND_SHARD_FAILED, prefix: "trapped\nx", suffix: "the end"},
		"wrong size": {result: sandbox.Result{Outputs: [][]byte{{1}}, Log: []byte("log")}, kind: wire.Answer_KIND_SHARD_FAILED, prefix: "output n has 1", suffix: "\nlog"},
		"time-out":   {err: sandbox.ErrTimeout, kind: wire.Answer_KIND_TIMED_OUT},
	} {
		inBubble(t, func(w *world) {
			w.outcome = func(shard uint64) (sandbox.Result, error) {
				if shard < 2 {
					return resultOf(shard), nil
				}
				return test.result, test.err
			}
			w.start()
			p := w.welcome()
			p.lease(leaseOf(0, 3))
			w.pass(time.Minute)
			w.wantRan(0, 1, 2)
			a := p.heard().Answers[0]
			text := string(a.Value)
			if a.Kind != test.kind || a.Shard != 2 || len(text) > wire.MaxFailureBytes || !strings.HasPrefix(text, test.prefix) || !strings.HasSuffix(text, test.suffix) {
				w.Errorf("%s: got %v of shard %d, with %.40q", name, a.Kind, a.Shard, text)
			}
		})
	}
}

func TestOnlyAShardsOwnFailureIsAllowed(t *testing.T) {
	c := *testContract
	c.MayFail = 1
	block := reduce.Block{Start: 4, Level: 2}
	answerTo := func(last error) (answer *wire.Answer, err error) {
		results := newResults(&Job{Contract: &c}, block)
		_, _ = results.add(7, resultOf(7), last)
		_, _ = results.add(6, sandbox.Result{Outputs: [][]byte{{1}}}, nil)
		_, _ = results.add(5, resultOf(5), nil)
		return results.add(4, sandbox.Result{}, &sandbox.Failure{Reason: "trapped"})
	}
	answer, _ := answerTo(nil)
	if value, err := reduce.Decode(&c, block, answer.GetValue()); err != nil || !slices.Equal(value.FailedShards(), []uint64{4, 6}) {
		t.Errorf("got %v, %v", answer, err)
	}
	for cause, kind := range map[error]wire.Answer_Kind{sandbox.ErrTimeout: wire.Answer_KIND_TIMED_OUT, sandbox.ErrCrashed: wire.Answer_KIND_CRASHED} {
		if answer, _ := answerTo(cause); answer.GetKind() != kind || answer.Shard != 7 {
			t.Errorf("%v: got %v", cause, answer)
		}
	}
	if answer, _ := answerTo(sandbox.ErrHost); answer != nil {
		t.Errorf("a machine that is short of memory has answered %v", answer)
	}
}

func TestOverflowIsAnAnswer(t *testing.T) {
	c := &contract.Contract{Shards: 4, Outputs: []contract.Output{{Name: "x", Type: contract.F64, Length: 1, Reduce: contract.Sum}}}
	huge := sandbox.Result{Outputs: [][]byte{binary.LittleEndian.AppendUint64(nil, math.Float64bits(math.MaxFloat64))}}
	results := newResults(&Job{Contract: c}, reduce.Block{Level: 2})
	if answer := results.fold(&ending{result: huge}); answer != nil {
		t.Fatalf("answered after one shard: %v", answer)
	}
	if answer := results.fold(&ending{result: huge}); answer.GetKind() != wire.Answer_KIND_OVERFLOW {
		t.Fatalf("got %v", answer)
	}
}

func TestShortageGivesTheLeaseBack(t *testing.T) {
	inBubble(t, func(w *world) {
		w.outcome = func(uint64) (sandbox.Result, error) { return sandbox.Result{}, sandbox.ErrHost }
		w.start()
		p, l := w.welcome(), leaseOf(0, 2)
		p.lease(l)
		w.pass(shardTime)
		p.wantReleased(l)
	})
}

func TestImpossibleLeasesGoBack(t *testing.T) {
	inBubble(t, func(w *world) {
		w.start()
		p, unknownJob, unreadableJob := w.welcome(), leaseOf(0, 0), leaseOf(0, 0)
		unknownJob.Block.Job, unreadableJob.Block.Job = 1, 2
		leases := []*wire.Lease{unknownJob, unreadableJob, leaseOf(1, 1), leaseOf(0, 256), leaseOf(testContract.Shards, 0)}
		p.tell(&wire.ToAgent{Jobs: []*wire.Job{{Id: 2, Contract: []byte("from the future")}}, Leases: leases})
		p.wantReleased(leases...)
	})
}
