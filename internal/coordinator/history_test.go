package coordinator

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/room"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/replica/kv"
)

// BenchmarkHistory measures what a pool's past and its queue add to a coordinator's work. It runs
// a real core on a real store, without the log, so no sync or election hides a difference.
//
//	go test ./internal/coordinator -run '^$' -bench History -benchtime 1x
func BenchmarkHistory(b *testing.B) {
	for _, past := range []struct {
		name                     string
		stored, queued, departed int
	}{
		{"new", 0, 0, 0},
		{"stored", 100_000, 0, 0},
		{"queued", 0, 30_000, 0},
		{"departed", 0, 0, 400_000},
		{"all", 100_000, 30_000, 400_000},
	} {
		b.Run(past.name, func(b *testing.B) {
			p := newOldPool(b)
			for range past.departed {
				p.enrol()
			}
			for range past.stored {
				p.seal(p.submit(4))
			}
			for range past.queued {
				p.submit(10_000)
			}
			p.measure()
		})
	}
}

// An oldPool is one coordinator whose log commits at once.
type oldPool struct {
	*testing.B
	core      *Core
	dir       string
	store     *kv.Pebble
	random    *rand.Rand
	key       ed25519.PrivateKey
	now       time.Duration
	index     uint64
	proposals []heldProposal
}

const presentWorkers, analysts = 1000, 60

func newOldPool(b *testing.B) *oldPool {
	p := &oldPool{B: b, dir: b.TempDir() + "/store", random: rand.New(rand.NewPCG(1, 1)), key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	p.start(true)
	b.Cleanup(func() { p.must(p.store.Close()) })
	kernel, invitation := contract.HashOf(nil), contract.HashOf(testInvitation)
	p.do(&schema.Command{Op: &schema.Command_Found{Found: &schema.Found{Rules: schema.Version, Secret: kernel[:], Operator: &schema.Account{Name: FirstOperator}}}})
	p.do(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: invitation[:], Owner: "volunteer", OwnerEach: true, MaxUses: 1e6}}})
	p.do(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: kernel[:]}}})
	for range presentWorkers {
		p.enrol()
	}
	return p
}

func (p *oldPool) Propose(entry []byte, done func(any, error)) {
	p.proposals = append(p.proposals, heldProposal{entry, done})
}

func (p *oldPool) Read(func(error))       { panic("the core never reads") }
func (p *oldPool) Status() replica.Status { return replica.Status{Term: 1} }

func (p *oldPool) must(err error) {
	if err != nil {
		p.Fatal(err)
	}
}

func (p *oldPool) start(create bool) {
	var err error
	p.store, err = kv.Open(kv.Config{FS: vfs.Default, Dir: p.dir, FlushBytes: 64 << 20}, create, p.must)
	p.must(err)
	p.core = NewCore(CoreConfig{
		Rules: ledger.DefaultRules(), Tuning: dispatch.DefaultTuning(), SigningKey: p.key, Logger: slog.New(slog.DiscardHandler),
		Uptime: func() time.Duration { return p.now }, Date: func() time.Time { return time.Unix(1e9, 0) }, Random: rand.NewChaCha8([32]byte{}),
	})
	p.core.SetLog(p)
	p.must(p.core.Load(p.store))
}

func (p *oldPool) stop() {
	p.checkpoint()
	p.must(p.store.Flush())
	p.must(p.store.Close())
	p.core = nil
}

func (p *oldPool) checkpoint() {
	batch := p.store.NewBatch()
	p.core.Checkpoint(batch)
	p.must(batch.Commit())
}

func (p *oldPool) apply(entry []byte) any {
	const entriesPerSecond = 500
	batch := p.store.NewBatch()
	p.index++
	result := p.core.Apply(p.index, entry, batch)
	p.must(batch.Commit())
	if p.index%entriesPerSecond == 0 {
		p.checkpoint()
	}
	if p.index%(10*entriesPerSecond) == 0 {
		p.must(p.store.Flush())
	}
	return result
}

func (p *oldPool) do(command *schema.Command) {
	outcome, _ := p.apply(encodeCommand(command, time.Unix(1e9, 0))).(ledger.Outcome)
	p.must(outcome.Err)
}

func keyOfWorker(place int) contract.Hash { return contract.HashOf(fmt.Append(nil, place)) }

func (p *oldPool) enrol() {
	key, invitation := keyOfWorker(p.core.Ledger().WorkerCount()), contract.HashOf(testInvitation)
	p.do(&schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: key[:], InvitationHash: invitation[:], Name: "a desktop"}}})
}

func (p *oldPool) submit(shards uint64) uint64 {
	l, id, kernel := p.core.Ledger(), p.random.Uint64(), contract.HashOf(nil)
	terms := contract.Contract{
		Kernel: kernel, Seed: fmt.Sprint(id), Shards: shards, MemoryBytes: 1 << 20,
		Outputs: []contract.Output{{Name: "sums", Type: contract.F64, Length: 4, Reduce: contract.Sum}},
	}
	order := &schema.Order{Id: id, Analyst: fmt.Sprint("analyst", id%analysts), Key: terms.Seed, Contract: terms.Encode(), SubmittedKernel: kernel[:]}
	if p.core.leading { // what the API asks before it proposes a job
		l.JobByKey(order.Analyst, order.Key)
		l.TakenBy(order.Analyst)
		l.RoomOn(room.Disks{})
	}
	p.do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	return id
}

// seal has three of the present workers vote on each shard, and stands in for the keepers.
func (p *oldPool) seal(id uint64) {
	l := p.core.Ledger()
	j, first, hash := l.Job(id), p.random.Uint64N(presentWorkers), contract.HashOf(binary.BigEndian.AppendUint64(nil, id))
	for voter := range uint64(3) {
		votes := &schema.Votes{}
		for shard := range j.Contract().Shards {
			worker := uint32(1 + (first+3*shard+voter)%presentWorkers)
			votes.Votes = append(votes.Votes, &schema.Vote{Job: id, Worker: worker, Start: shard, Hash: hash[:], Value: &schema.Tail{}, Drawn: min(voter, 1) * p.index})
		}
		p.do(&schema.Command{Op: &schema.Command_Votes{Votes: votes}})
	}
	witness := func(pieces []ledger.Piece, outputs ...[]byte) *schema.Witness {
		inputs := ledger.InputsHash(j.ContractHash(), pieces)
		word := ledger.Word(inputs, outputs...)
		return &schema.Witness{Inputs: inputs[:], Words: [][]byte{word[:], word[:]}}
	}
	folds := &schema.Folds{Job: id}
	for _, plan := range l.FoldPlans(j, math.MaxInt, math.MaxInt) {
		folds.Pages = append(folds.Pages, &schema.Fold{Page: uint32(j.PageOf(plan.Span.Start).Number()), Version: plan.Version, Witness: witness(plan.Pieces)})
	}
	p.do(&schema.Command{Op: &schema.Command_Folds{Folds: folds}})
	version, _ := j.Complete()
	text := slices.Repeat(hash[:], 8)
	p.do(&schema.Command{Op: &schema.Command_Finish{Finish: &schema.Finish{
		Job: id, Version: version, PoolKey: p.key.Public().(ed25519.PublicKey),
		Result:  &schema.Result{Root: hash[:], Hash: hash[:], Seal: slices.Concat(text, ed25519.Sign(p.key, text))},
		Witness: witness(j.KeptPieces(), hash[:], hash[:], j.Order().SubmittedKernel, text),
	}}})
}

func (p *oldPool) tick() {
	p.now += TickInterval
	p.core.Tick()
	for len(p.proposals) > 0 {
		next := p.proposals[0]
		p.proposals = p.proposals[1:]
		next.done(p.apply(next.entry), nil)
	}
}

// report gives the median time of some steps. prepare, which may be nil, comes before each and is not timed.
func (p *oldPool) report(name string, steps int, prepare, step func()) {
	var times []time.Duration
	for runtime.GC(); len(times) < steps; {
		if prepare != nil {
			prepare()
		}
		began := time.Now()
		step()
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	p.ReportMetric(times[steps/2].Seconds()*1e6, "µs/"+name)
}

func (p *oldPool) measure() {
	const quietSeconds = 1200
	for range quietSeconds {
		p.checkpoint()
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	p.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
	p.ReportMetric(0, "ns/op")

	p.report("restart", 5, func() { p.stop(); runtime.GC() }, func() { p.start(false) })
	p.report("returning-worker", 501, nil, func() {
		key := keyOfWorker(p.random.IntN(p.core.Ledger().WorkerCount()))
		p.core.Ledger().WorkerByKey(key[:])
	})
	p.report("digest", 21, nil, func() { p.core.Ledger().Digest(p.random.Uint64N(1 << 20)) })
	p.report("whole-job", 501, nil, func() { p.seal(p.submit(4)) })
	p.report("checkpoint-of-80-jobs", 5, func() {
		p.index += 500 - p.index%500
		p.checkpoint()
		for range 80 {
			p.seal(p.submit(4))
		}
	}, p.checkpoint)
	p.report("fail-over", 5, p.core.Follow, func() { p.core.Lead(); p.core.reign.start() })
	p.report("second-of-ticks", 11, nil, func() {
		for range time.Second / TickInterval {
			p.tick()
		}
	})
	p.report("submission", 201, nil, func() { p.submit(10_000) })
	banned := uint32(0)
	p.report("ban", 5, nil, func() {
		banned += 20
		p.do(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: banned, Banned: true}}})
	})
}
