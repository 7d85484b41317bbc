package fleet_test

import (
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/agent"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// A forger stands where a gateway does: it sees and can change all frames of the whole fleet, and has no agent's key.
// It does its worst on every agent's first connection, which would be enough for many quorums.
type forger struct {
	agent.Conn
	forgery
	acts *atomic.Int64
}

type forgery struct {
	// up returns what the leader gets in place of an answer.
	up func(*wire.Answer) []*wire.Answer
	// down edits a job on its way to the agent.
	down func(*wire.Job)
}

func (f forger) Send(frame *wire.FromAgent) error {
	if f.up == nil || len(frame.Answers) == 0 {
		return f.Conn.Send(frame)
	}
	defer f.Close() // or a dropped answer would only be a stalled agent
	f.acts.Add(1)
	passed := &wire.FromAgent{Capacity: frame.Capacity, Released: frame.Released}
	for _, answer := range frame.Answers {
		passed.Answers = append(passed.Answers, f.up(proto.CloneOf(answer))...)
	}
	return f.Conn.Send(passed)
}

func (f forger) Receive(moved func()) (*wire.ToAgent, error) {
	frame, err := f.Conn.Receive(moved)
	for _, job := range frame.GetJobs() {
		if f.down != nil {
			f.acts.Add(1)
			f.down(job)
		}
	}
	return frame, err
}

func forgeries() map[string]forgery {
	var last atomic.Pointer[wire.Answer]
	return map[string]forgery{
		"drops":   {up: func(*wire.Answer) []*wire.Answer { return nil }},
		"repeats": {up: func(a *wire.Answer) []*wire.Answer { return []*wire.Answer{a, a, a} }},
		"forges":  {up: func(a *wire.Answer) []*wire.Answer { return []*wire.Answer{vote(a.Lease, forged, forged)} }},
		"alters the value": {up: func(a *wire.Answer) []*wire.Answer {
			altered := vote(a.Lease, forged, forged)
			altered.Mac = a.Mac
			return []*wire.Answer{altered}
		}},
		"claims a failure": {up: func(a *wire.Answer) []*wire.Answer {
			a.Kind, a.Shard, a.Value = wire.Answer_KIND_SHARD_FAILED, a.Lease.Block.Start, []byte("trapped\n")
			return []*wire.Answer{a}
		}},
		"replays another block's answer": {up: func(a *wire.Answer) []*wire.Answer {
			last.CompareAndSwap(nil, a)
			replayed := proto.CloneOf(last.Load())
			replayed.Lease = a.Lease
			return []*wire.Answer{replayed}
		}},
		"changes the seed": {down: func(job *wire.Job) {
			if c, err := contract.Decode(job.Contract); err == nil {
				c.Seed += "0"
				job.Contract = c.Encode()
			}
		}},
	}
}

func TestAForgingGatewayChangesNoResultAndFramesNoAgent(t *testing.T) {
	tier.Long(t)
	path := writeJob(t, kernels.Job{Shards: 200, Sums: kernels.SmallValue})
	want := hashFrom(t, "run", path)
	for name, forgery := range forgeries() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 0)
			var acts atomic.Int64
			var met sync.Map
			s.startFleet(t, fleet.Config{
				Profile: fleet.Profile{Agents: 12, ShardTime: millis(5)},
				Tamper: func(key ed25519.PrivateKey, conn agent.Conn) agent.Conn {
					if _, again := met.LoadOrStore(string(key), true); again {
						return conn
					}
					return forger{conn, forgery, &acts}
				},
			})
			if s.wantSealed(t, s.submit(t, path), want); acts.Load() < 3 {
				t.Errorf("the gateway acted on %d agents, too few for a quorum", acts.Load())
			}
			for _, worker := range s.workers(t) {
				if len(worker.Verdicts) > 0 {
					t.Errorf("an honest worker is marked: %+v", worker)
				}
			}
		})
	}
}
