package pool

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

const largestJob = 2_000_000

const ballotVotes, checkpointEvery, voteTime = 256, 400, 5 * time.Microsecond

// BenchmarkVotes measures all that the rules do for a vote on a single shard:
// its lease, its answer, its count, and its share of ticks, folds and checkpoints.
func BenchmarkVotes(b *testing.B) {
	for _, fleet := range []struct{ agents, slots int }{{256, 8}, {40_000, 1}} {
		b.Run(fmt.Sprintf("%dx%d", fleet.agents, fleet.slots), func(b *testing.B) {
			m := newMill(b, fleet.agents, fleet.slots, largestJob, schema.Assurance_ASSURANCE_STANDARD)
			b.ReportAllocs()
			b.ResetTimer()
			for ballot := 0; ballot*ballotVotes < b.N; ballot++ {
				m.now += ballotVotes * voteTime
				m.vote(ballotVotes)
				if ballot%16 == 0 {
					m.timed(func() { m.dispatcher.Tick(m.now) })
				}
				if ballot%checkpointEvery == 0 {
					m.timed(m.fold)
					m.timed(func() { m.ledger.Checkpoint(discard{}) })
				}
			}
			b.ReportMetric(m.longest.Seconds()*1000, "ms/longest-call")
		})
	}
}

// BenchmarkSeal measures how long the rules hold a leader when the largest job is
// sealed after screening, at worst: in blocks of one shard.
func BenchmarkSeal(b *testing.B) {
	for range b.N {
		m := newMill(b, 40_000, 1, largestJob, schema.Assurance_ASSURANCE_SCREENING)
		m.voteWhile(func(j *ledger.Job) bool { return j.Screened() < j.Contract().Shards })
		m.timeRecount(b, &schema.Command{Op: &schema.Command_Seal{Seal: 1}})
	}
}

// BenchmarkBan does the same for the ban of a machine that has voted in every page of that job.
func BenchmarkBan(b *testing.B) {
	for range b.N {
		m := newMill(b, 256, 64, largestJob, schema.Assurance_ASSURANCE_STANDARD)
		m.voteWhile(func(j *ledger.Job) bool { return j.Unsettled() > 0 })
		m.timeRecount(b, &schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: 1, Banned: true}}})
	}
}

// BenchmarkStop measures the command that cuts that job in half, the part of it that needs the leader's lock, and the checkpoint after it.
func BenchmarkStop(b *testing.B) {
	for range b.N {
		m := newMill(b, 256, 64, largestJob, schema.Assurance_ASSURANCE_STANDARD)
		m.voteWhile(func(j *ledger.Job) bool { return j.Accepted() < largestJob/2 })
		m.fold()
		m.ledger.Checkpoint(discard{})
		runtime.GC()
		var aside time.Duration
		m.ledger.SetAside(func(work func()) {
			began := time.Now()
			work()
			aside += time.Since(began)
		})
		began := time.Now()
		if err := m.ledger.Apply(m.ledger.Pool().Applied+1, &schema.Command{Op: &schema.Command_Stop{Stop: &schema.Stop{Job: 1, NewId: 2, Shards: largestJob / 2}}}, discard{}).Err; err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(time.Since(began).Seconds()*1000, "ms/stop")
		b.ReportMetric((time.Since(began)-aside).Seconds()*1000, "ms/locked")
		began = time.Now()
		m.ledger.Checkpoint(discard{})
		b.ReportMetric(time.Since(began).Seconds()*1000, "ms/checkpoint")
	}
}

// timeRecount applies a command, and times the steps of the recount that it starts, with a leader's ticks and checkpoints.
func (m *mill) timeRecount(b *testing.B, command *schema.Command) {
	const tick, ticksPerCheckpoint = 10 * time.Millisecond, 100
	m.fold()
	m.ledger.Checkpoint(discard{})
	runtime.GC() // of what the set-up left, in less time than a real job takes
	m.longest, m.longestTick = 0, 0
	m.timed(func() { m.commit(command) })
	ticks, longestCheckpoint := 0, time.Duration(0)
	for more := true; more; {
		m.now += tick
		m.tick()
		more = m.ledger.Recounting()
		if ticks++; ticks%ticksPerCheckpoint == 0 || !more {
			began := time.Now()
			m.ledger.Checkpoint(discard{})
			longestCheckpoint = max(longestCheckpoint, time.Since(began))
		}
	}
	b.ReportMetric(m.longest.Seconds()*1000, "ms/longest-command")
	b.ReportMetric(m.longestTick.Seconds()*1000, "ms/longest-tick")
	b.ReportMetric(longestCheckpoint.Seconds()*1000, "ms/longest-checkpoint")
	b.ReportMetric(float64(ticks), "ticks")
}

func (m *mill) tick() {
	began := time.Now()
	m.dispatcher.Tick(m.now)
	m.longestTick = max(m.longestTick, time.Since(began))
	for ; len(m.proposals) > 0; m.proposals = m.proposals[1:] {
		m.timed(func() { m.commit(m.proposals[0]) })
	}
}

func (m *mill) voteWhile(unfinished func(*ledger.Job) bool) {
	for ballot := 0; unfinished(m.ledger.Job(1)); ballot++ {
		m.now += ballotVotes * voteTime
		m.vote(ballotVotes)
		if ballot%16 == 0 {
			m.tick()
		}
		if ballot%checkpointEvery == 0 {
			m.fold()
			m.ledger.Checkpoint(discard{})
		}
	}
}

// A mill is a fleet that answers its leases in the order that they were sent.
type mill struct {
	*rig
	queue                []milled
	cancelled            int
	longest, longestTick time.Duration
}

type milled struct {
	worker ledger.WorkerID
	lease  dispatch.Lease
}

func newMill(b testing.TB, agents, slots int, shards uint64, assurance schema.Assurance) *mill {
	m := &mill{rig: newRig(b, ledger.DefaultRules())}
	m.tuning.BlockShards, m.tuning.BlockSeconds, m.tuning.VotesPerSecond = 1, 0, math.MaxFloat32
	m.dispatcher = dispatch.New(m.ledger, m.tuning, [32]byte{}, m)
	for i := range agents {
		m.dispatcher.Attach(0, m.enrol(fmt.Sprint(i), "", true), dispatch.Presence{Capacity: dispatch.Capacity{Slots: slots, MemoryBytes: math.MaxUint32}}, nil)
	}
	m.ledger.Checkpoint(discard{})
	m.dispatcher.Start(0)
	c := contract.Contract{
		Kernel: testKernel, Shards: shards, MemoryBytes: contract.PageBytes,
		Outputs: []contract.Output{{Name: "loss", Type: contract.I64, Length: 8, Reduce: contract.Sum}},
	}
	order := &schema.Order{Id: 1, Contract: c.Encode(), SubmittedKernel: testKernel[:], Assurance: assurance}
	m.must(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	return m
}

func (m *mill) timed(call func()) {
	began := time.Now()
	call()
	m.longest = max(m.longest, time.Since(began))
}

func (m *mill) vote(count int) {
	votes, value := make([]*schema.Vote, 0, count), &schema.Tail{}
	for ; len(votes) < count && len(m.queue) > 0; m.queue = m.queue[1:] {
		v := m.dispatcher.Answer(m.now, m.queue[0].worker, dispatch.Answer{Lease: m.queue[0].lease})
		if votes = append(votes, v); m.ledger.NeedsValue(v) {
			v.Value = value
		}
	}
	m.timed(func() { m.commit(&schema.Command{Op: &schema.Command_Votes{Votes: &schema.Votes{Votes: votes}}}) })
}

func (m *mill) commit(command *schema.Command) {
	m.dispatcher.Observe(m.now, m.ledger.Apply(m.ledger.Pool().Applied+1, command, discard{}))
}

func (m *mill) fold() {
	folds := &schema.Folds{Job: 1}
	for _, plan := range m.ledger.FoldPlans(m.ledger.Job(1), math.MaxInt, math.MaxInt) {
		folds.Pages = append(folds.Pages, foldOf(m.ledger.Job(1), plan))
	}
	m.commit(&schema.Command{Op: &schema.Command_Folds{Folds: folds}})
}

func (m *mill) Lease(id ledger.WorkerID, lease dispatch.Lease) {
	m.queue = append(m.queue, milled{id, lease})
}
func (m *mill) Cancel(ledger.WorkerID, uint64, reduce.Block) { m.cancelled++ }

type discard struct{}

func (discard) Set(_, _ []byte)     {}
func (discard) Delete([]byte)       {}
func (discard) DeletePrefix([]byte) {}
