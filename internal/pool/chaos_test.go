package pool

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/reduce"
)

// FuzzAgents has agents do anything that the wire allows, in any order. The
// books must balance after every step, progress must not fall, and a follower
// that keeps loading its checkpoints must have the leader's digests, and store the same bytes.
// Once the agents behave, every job must end.
func FuzzAgents(f *testing.F) { fuzzAgents(f, false) }

// FuzzAgentsWithEngines is the same with trials of engines, one of which may be faulty.
func FuzzAgentsWithEngines(f *testing.F) { fuzzAgents(f, true) }

// From largePageSeeds on, even jobs of a few shards have large pages.
const largePageSeeds = 1 << 20

func fuzzAgents(f *testing.F, engines bool) {
	tier.Long(f)
	for seed := range uint64(100) {
		f.Add(seed)
		if seed%4 == 0 {
			f.Add(largePageSeeds + seed)
		}
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		c := newChaos(t, seed, engines)
		for range 600 {
			c.step()
			c.check()
			if round := c.ledger.Pool().Applied; c.ledger.Digest(round) != c.follower.ledger.Digest(round) {
				t.Fatal("the follower's digest differs")
			}
		}
		c.heal()
		c.ledger.Checkpoint(c.store)
		c.follower.ledger.Checkpoint(c.follower.store)
		if !maps.EqualFunc(withoutPatches(t, c.store), withoutPatches(t, c.follower.store), bytes.Equal) {
			t.Fatal("the follower's store differs")
		}
	})
}

// withoutPatches gives each page one record, since where its patches are cut depends on when checkpoints were taken.
func withoutPatches(t *testing.T, store map[string][]byte) map[string][]byte {
	whole := map[string][]byte{}
	for _, key := range slices.Sorted(maps.Keys(store)) {
		if key[0] != pageKind {
			whole[key] = store[key]
			continue
		}
		name, earlier, patch := key[:len(key)-8], new(schema.Page), new(schema.Page)
		if err := errors.Join(earlier.UnmarshalVT(whole[name]), patch.UnmarshalVT(store[key])); err != nil {
			t.Fatal(err)
		}
		byStart := map[uint64]*schema.PageBlock{}
		for _, b := range slices.Concat(earlier.Blocks, patch.Blocks) {
			byStart[b.Start] = b
		}
		patch.Blocks = slices.SortedFunc(maps.Values(byStart), func(a, b *schema.PageBlock) int { return cmp.Compare(a.Start, b.Start) })
		whole[name], _ = patch.MarshalVT()
	}
	return whole
}

type chaos struct {
	*rig
	follower *rig
	// clock is for the times that agents claim, and random for all else.
	random, clock *rand.Rand
	// mischief is the chance that an answer is not simply right.
	mischief float64
	// faulty, if it is an engine, is wrong on the blocks that start at a multiple of five.
	faulty   quorum.Engine
	ballot   []*schema.Vote
	accepted map[uint64]uint64
}

func newChaos(t *testing.T, seed uint64, engines bool) *chaos {
	rules := ledger.Rules{TrustStreak: 2, GambleLimit: 3, SpotCheckEvery: 3, ProbationShards: 2, RecheckBlocks: 60, RecountBudget: int(seed % 3 * 4)}
	if seed >= largePageSeeds {
		withLargePages(&rules)
	}
	c := &chaos{rig: newRig(t, rules), follower: newRig(t, rules), random: rand.New(rand.NewPCG(seed, 0)), accepted: map[uint64]uint64{}}
	c.clock = rand.New(rand.NewPCG(seed, 1))
	c.mischief, c.tuning.SearchShare = 0.3*c.random.Float64(), 1
	if c.engines = engines; engines {
		c.faulty = quorum.Engine(seed / 3 % 3)
	}
	c.onApply = func(command *schema.Command) {
		if c.random.IntN(20) == 0 {
			c.follower.reload()
		}
		if c.follower.ledger.Pool().Applied%3 == 0 {
			c.follower.evict()
		}
		c.follower.apply(command.CloneVT())
	}
	c.reload() // or it could not search its archives
	c.lead()
	c.join(3 + c.random.IntN(8))
	c.dispatcher.Start(c.now)
	return c
}

func (c *chaos) join(workers int) {
	for range workers {
		number, class := len(c.ids), ""
		if c.engines {
			class = []string{"", "", ".wazero", "", ".wazero", ".old"}[c.random.IntN(6)]
		}
		c.connection("attach", c.enrol(fmt.Sprint("worker", number, class), fmt.Sprint("owner", number-c.random.IntN(4)/3), false).ID())
	}
}

func (c *chaos) step() {
	id := ledger.WorkerID(1 + c.random.IntN(len(c.ids)))
	switch roll := c.random.IntN(100); {
	case roll < 20:
		c.commit()
	case roll < 30:
		c.wait(time.Duration(c.random.ExpFloat64() * float64(time.Second)))
	case roll < 35:
		c.operate(id)
	case !c.isAttached(id):
		c.connection("attach", id)
	case roll < 42:
		c.connection([]string{"attach", "attach", "detach", "pause", "forget"}[c.random.IntN(5)], id)
	case roll < 44:
		lease := c.anyLease(id)
		c.letGo(id, lease.Job, lease.Span)
		c.dispatcher.Release(c.now, id, lease.Job, lease.Span)
	case roll < 46:
		capacity := dispatch.Capacity{Slots: c.random.IntN(4), MemoryBytes: c.random.Uint64N(1 << 20)}
		c.dispatcher.Attach(c.now, c.ledger.Worker(id), c.presence(id, capacity), []dispatch.Lease{c.anyLease(id), c.anyLease(id)})
	case roll < 54:
		c.send(id, c.anyLease(id))
	case len(c.holds[id]) > 0:
		c.send(id, c.holds[id][0])
	}
}

func (c *chaos) operate(id ledger.WorkerID) {
	job := 1 + c.random.Uint64N(uint64(len(c.ledger.Jobs()))+1)
	switch roll := c.random.IntN(20); {
	case roll < 8 && c.dispatcher.Effort().Jobs < 2:
		_ = c.submit(1+c.random.Uint64N(60), []string{"standard", "strict", "screening", "extends"}[c.random.IntN(4)]) // an extension may be refused
	case roll < 4:
		_ = c.stop(c.job, c.random.Uint64N(2)*c.random.Uint64N(40)) // it may have ended
	case roll < 12:
		c.finishAll()
	case roll < 14:
		c.ballot = c.ballot[:c.random.IntN(len(c.ballot)+1)] // an old leader's entries may yet commit
		c.dispatcher = nil
		c.commit()
		c.lead()
		c.connection("attach", id)
		c.dispatcher.Start(c.now)
	case roll < 16:
		change := &schema.Configure{Job: job, Fields: []string{"paused"}, Settings: &schema.Settings{Paused: c.random.IntN(3) == 0}}
		c.apply(&schema.Command{Op: &schema.Command_Configure{Configure: change}})
	default:
		c.apply([]*schema.Command{
			{Op: &schema.Command_Seal{Seal: job}},
			{Op: &schema.Command_Cancel{Cancel: job}},
			{Op: &schema.Command_Delete{Delete: job}},
			{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: uint32(id), Banned: c.random.IntN(2) == 0}}},
		}[c.random.IntN(4)])
	}
}

// anyLease returns a lease that the worker has had, or another's, or one that has been tampered with.
func (c *chaos) anyLease(id ledger.WorkerID) (lease dispatch.Lease) {
	if c.random.IntN(8) == 0 {
		id = ledger.WorkerID(1 + c.random.IntN(len(c.ids)))
	}
	if issued := c.issued[id]; len(issued) > 0 {
		lease = issued[len(issued)-1-c.random.IntN(min(len(issued), 10))]
	}
	if c.random.IntN(8) == 0 {
		lease.Span = reduce.Block{Start: c.random.Uint64() >> c.random.IntN(65), Level: uint8(c.random.Uint32() >> c.random.IntN(33))}
	}
	return lease
}

func (c *chaos) send(id ledger.WorkerID, lease dispatch.Lease) {
	answer := answerOf("right")
	if c.faulty != quorum.NoEngine && c.engineOf(id, lease) == c.faulty && lease.Span.Start%5 == 0 {
		answer = answerOf("miscompiled")
	}
	if c.random.Float64() < c.mischief {
		answer = answerOf([]string{"wrong", "wrong", "worse", fmt.Sprint("fails=", lease.Span.Start+c.random.Uint64N(2))}[c.random.IntN(4)])
		if answer.Abstains = c.random.IntN(3) == 0; answer.Failure != nil && c.random.IntN(4) == 0 {
			answer.Failure.Shard = nil
		}
	}
	answer.Lease, answer.Seconds, answer.LongestSeconds = lease, c.anySeconds(), c.anySeconds()
	v := c.dispatcher.Answer(c.now, id, answer)
	if v == nil {
		if j := c.ledger.Job(lease.Job); answer.Abstains || c.engines && j != nil && j.Sealed() { // the answer to a check is no vote
			c.letGo(id, lease.Job, lease.Span)
		}
		return
	}
	if c.ledger.NeedsValue(v) {
		v.Value = &schema.Tail{}
	}
	c.ballot = append(c.ballot, v)
	c.letGo(id, lease.Job, lease.Span)
}

// anySeconds returns an honest time, or while there is mischief any that a gateway lets through.
func (c *chaos) anySeconds() float64 {
	if c.clock.Float64() >= 3*c.mischief {
		return 0
	}
	return []float64{math.SmallestNonzeroFloat32, 3e9, math.Exp(8 * c.clock.NormFloat64())}[c.clock.IntN(3)]
}

func (c *chaos) commit() {
	ballot := c.ballot
	c.ballot = nil
	c.count(ballot...)
}

func (c *chaos) finishAll() (running int) {
	for _, j := range c.ledger.Jobs() {
		if c.job = j.ID(); j.Running() && c.finish() != nil {
			running++
		}
	}
	return running
}

func (c *chaos) check() {
	c.checkBooks()
	c.sent = nil
	for _, j := range c.ledger.Jobs() {
		if j.Contract() != nil && j.Accepted() < c.accepted[j.ID()] {
			c.t.Fatalf("job %d's progress fell", j.ID())
		}
		c.accepted[j.ID()] = j.Accepted()
	}
}

// heal brings enough new owners to outvote any dissent, and has everyone answer rightly.
func (c *chaos) heal() {
	c.mischief = 0
	c.join(2 * len(c.ids))
	for _, w := range c.ledger.Workers() {
		c.connection("attach", w.ID())
	}
	for _, j := range c.ledger.Jobs() {
		c.apply(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: j.ID(), Fields: []string{"paused"}}}})
	}
	for began := c.now; c.finishAll() > 0; c.check() {
		if c.now-began > 10*time.Minute {
			c.t.Fatal("a job does not end")
		}
		c.wait(time.Second)
		for _, w := range c.ledger.Workers() {
			if len(c.holds[w.ID()]) > 0 {
				c.send(w.ID(), c.holds[w.ID()][0])
			}
		}
		c.commit()
	}
}
