package pool

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/reduce"
)

var lives = flag.Uint64("lives", 40, "how many seeds TestLives runs")

// TestLives sends random commands of every kind to a ledger that stays up, and to one that crashes, replays its log and
// keeps little in memory. The two must hold the same, and keep the promises in lifechecks_test.go.
func TestLives(t *testing.T) {
	tier.Numerical(t)
	// An upheld job is deleted under its reader, a mender outlives its job, a run slips beside an objection, and a stop misses an extension.
	seeds := []uint64{100, 1856, 2809, 4104}
	for seed := range *lives {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inSet := func(l *life) { l.stepInSet(oneKindOfSet(seed)) }
			t.Run("any", func(t *testing.T) { live(t, seed, 250, (*life).step) })
			t.Run("set", func(t *testing.T) { live(t, seed, 120, inSet) })
			if seed%4 < 2 {
				t.Run("any, in large pages", func(t *testing.T) { live(t, seed, 250, (*life).step, withLargePages) })
			} else {
				t.Run("set, in large pages", func(t *testing.T) { live(t, seed, 120, inSet, withLargePages) })
			}
		})
	}
}

// withLargePages gives them even to jobs of a few shards.
func withLargePages(rules *ledger.Rules) { rules.FewestPages = 1 }

func firstRules(seed uint64) uint32 { return []uint32{4, 5, schema.Version}[min(seed%7, 2)] }

// oneKindOfSet is a sweep for version 4 of the rules, which stored no studies.
func oneKindOfSet(seed uint64) schema.SetKind {
	if firstRules(seed) == 4 || seed%3 == 0 {
		return sweep
	}
	return study
}

func live(t *testing.T, seed uint64, steps int, takeStep func(*life), changes ...func(*ledger.Rules)) {
	l := newLife(t, seed, firstRules(seed), changes...)
	for step := range steps {
		if step == steps/2 {
			l.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}})
		}
		l.checkedStep(takeStep)
	}
	l.checkStores()
	l.deleteEverything()
}

type life struct {
	*setRig
	random *rand.Rand
	search ledger.ArchiveSearch
	// upgraded says that the pool began under earlier rules, which broke some of the promises.
	upgraded bool
	// asked is the analyst's command that the current step has carried out, if any.
	asked *schema.Command
	// doomed are the jobs that the next steps try to delete.
	doomed []uint64
	// stopsNext says that the next step stops the set.
	stopsNext bool
	// progress is what each run of a set has last shown.
	progress map[watchedRun]shownProgress
	plan     plan
	// gists are the leader's after each of the last few commands.
	gists [][]ledger.Gist

	follower *rig
	// tail is the log since the follower's last checkpoint.
	tail []*schema.Command
}

func newLife(t testing.TB, seed uint64, version uint32, changes ...func(*ledger.Rules)) *life {
	rules := ledger.Rules{
		TrustStreak: 3, GambleLimit: 3, SpotCheckEvery: 3, ProbationShards: 2,
		RecheckBlocks: []int{24, 3000}[seed%2], RecountBudget: []int{0, 4, 30}[seed%3],
	}
	for _, change := range changes {
		change(&rules)
	}
	l := &life{
		setRig: &setRig{rig: newRigAt(t, rules, version), lastID: 1000}, follower: newRigAt(t, rules, version),
		random: rand.New(rand.NewPCG(seed, 7)), upgraded: version < schema.Version, progress: map[watchedRun]shownProgress{},
	}
	l.reload()
	l.follower.reload()
	luck := rand.New(rand.NewPCG(seed, 8))
	l.onApply = func(command *schema.Command) {
		l.checkProgress()
		if seed%5 < 2 { // not in all, since it keeps jobs in the follower's memory
			l.checkGists()
		}
		l.follow(command, luck)
	}
	for i := range 24 {
		l.enrol(fmt.Sprint("w", i), fmt.Sprint("o", i*5/6), false)
	}
	return l
}

// follow gives the follower a command that the leader is about to apply.
func (l *life) follow(command *schema.Command, luck *rand.Rand) {
	f, index := l.follower, l.ledger.Pool().Applied
	if luck.IntN(40) == 0 {
		l.ledger.Checkpoint(l.store)
	}
	switch roll := luck.IntN(40); {
	case roll == 0:
		f.load()
		for _, again := range l.tail {
			f.ledger.Apply(f.ledger.Pool().Applied+1, again.CloneVT(), f.store)
		}
	case roll < 12:
		for range 1 + luck.IntN(3) {
			f.ledger.Checkpoint(f.store)
		}
		l.tail = nil
	}
	l.tail = append(l.tail, command.CloneVT())
	f.ledger.Apply(index+1, command.CloneVT(), f.store)
}

// checkStores compares every key, the index's too.
func (l *life) checkStores() {
	l.ledger.Checkpoint(l.store)
	l.follower.ledger.Checkpoint(l.follower.store)
	l.tail = nil
	ours, theirs := withoutPatches(nil, l.store), withoutPatches(nil, l.follower.store)
	for _, key := range slices.AppendSeq(slices.Sorted(maps.Keys(ours)), maps.Keys(theirs)) {
		if !bytes.Equal(ours[key], theirs[key]) {
			l.t.Fatalf("the stores differ: under %q the leader has %q, and the follower %q", key, ours[key], theirs[key])
		}
	}
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (l *life) anyWorker() uint32 { return uint32(1 + l.random.IntN(l.ledger.WorkerCount())) }

func (l *life) unburied() []*ledger.Job {
	return slices.DeleteFunc(slices.Clone(l.ledger.Jobs()), func(j *ledger.Job) bool { return j.Contract() == nil })
}

func (l *life) step() {
	random, jobs := l.random, l.unburied()
	if len(jobs) == 0 {
		l.orderOn(nil)
		return
	}
	j := jobs[len(jobs)-1-random.IntN(min(len(jobs), 1+random.IntN(10)))]
	shard := random.Uint64N(j.Contract().Shards)
	switch roll := random.IntN(100); {
	case len(l.doomed) > 0:
		l.ask(&schema.Command{Op: &schema.Command_Delete{Delete: l.doomed[0]}})
		l.doomed = l.doomed[1:]
	case roll < 14:
		l.orderOn(j)
	case roll < 22:
		l.buildChain()
	case roll < 42:
		l.runToItsEnd(j)
	case roll < 46:
		l.settle(j, shard, "wrong")
	case roll < 53:
		l.runTo(j, shard)
	case roll < 55:
		l.open(&schema.Set{Kind: oneOf(random, study, sweep), Assurance: screening}, j.ID())
	case roll < 62:
		l.operate()
	case roll < 64:
		l.enrol(fmt.Sprint("w", l.newID()), "", false)
	case roll < 68:
		l.searchArchives()
	case roll < 70:
		for _, loss := range l.ledger.JobsLackingCrates(func(o *schema.Object) bool { return uint64(o.Hash[0]%8) == shard }) {
			loss.NewId = l.newID()
			l.apply(&schema.Command{Op: &schema.Command_LoseCrates{LoseCrates: loss}})
		}
	case roll < 71:
		l.miscompile(j, shard)
	case roll < 72:
		l.sideWithAFaultyArbiter()
	case roll < 75 && len(l.ledger.DisputedJobs()) > 0:
		l.tryToUphold(oneOf(random, l.ledger.DisputedJobs()...))
	default:
		l.control(j, shard)
	}
}

// buildChain makes three jobs that rest on each other, and dooms the first two. Single steps would seldom get so far.
func (l *life) buildChain() {
	var last *ledger.Job
	for range 2 {
		if last = l.orderOn(last); last == nil {
			return
		}
		l.runToItsEnd(last)
		l.doomed = slices.Insert(l.doomed, l.random.IntN(len(l.doomed)+1), last.ID())
	}
	third := l.orderOn(last)
	switch roll := l.random.IntN(4); {
	case third == nil:
	case roll == 0:
		l.settle(last, 0, "wrong")
	case roll == 1:
		l.runToItsEnd(third)
	default:
		l.runTo(third, third.Contract().Shards-1)
	}
}

// runTo settles a job's first shards, of which the last may fail.
func (l *life) runTo(j *ledger.Job, last uint64) {
	for shard := range last {
		l.settle(j, shard, "right")
	}
	l.settle(j, last, oneOf(l.random, "right", fmt.Sprint("fails=", last)))
}

// orderOn submits a job, which may extend or read an earlier one. It returns nil if that is refused.
func (l *life) orderOn(source *ledger.Job) *ledger.Job {
	random := l.random
	c := contract.Contract{
		Kernel: contract.HashOf(fmt.Append(nil, random.IntN(6))), Seed: fmt.Sprint(random.IntN(3)), Shards: 2 + random.Uint64N(4), MemoryBytes: contract.PageBytes,
		Outputs: []contract.Output{oneOf(random,
			contract.Output{Name: "sum", Type: contract.I64, Length: 1, Reduce: contract.Sum}, contract.Output{Name: "f", Reduce: contract.Files, MaxBytes: 100})},
	}
	order := &schema.Order{
		Id: l.newID(), Analyst: oneOf(random, "analyst", "analyst", "analyst", "colleague"),
		Assurance: oneOf(random, standard, standard, standard, screening, schema.Assurance_ASSURANCE_PAIRED),
	}
	if l.ledger.Set(l.set) != nil && random.IntN(3) == 0 {
		order.Analyst, order.Set, order.Place = "analyst", l.set, fmt.Sprint(random.IntN(4))
	}
	switch roll := random.IntN(5); {
	case source == nil || source.Contract() == nil || source.Result() == nil || source.Deleted():
	case roll == 0:
		c = *source.Contract()
		c.Shards += 1 + random.Uint64N(3)
		base := source.Order()
		order.Extends, order.Analyst, order.RestsOn, order.KeptBy, order.Set, order.Place = base.Id, base.Analyst, base.RestsOn, base.KeptBy, base.Set, base.Place
	default:
		order.RestsOn = []uint64{source.ID()}
		if !source.Sealed() {
			order.Readings = []*schema.Reading{{Job: source.ID(), Root: source.Result().GetRoot()}}
		}
		if source.KeepsFiles() && roll > 1 {
			c.Inputs, order.KeptBy = filesFrom(source), order.RestsOn
		}
	}
	order.Contract, order.SubmittedKernel = c.Encode(), c.Kernel[:]
	l.must(&schema.Command{Actor: order.Analyst, Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: c.Kernel[:]}}})
	return l.ledger.Job(l.apply(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order.CloneVT()}}}).Job)
}

func filesFrom(source *ledger.Job) []contract.Input {
	from := contract.Source{Contract: source.ContractHash(), Output: "f", Shards: source.Contract().Shards}
	return []contract.Input{{Name: "in", Hash: testKernel, Size: 1, Kind: contract.Kept, Source: from}}
}

// settle has random workers vote for a value until it has won a shard, or seems unable to.
func (l *life) settle(j *ledger.Job, shard uint64, value string) {
	span, answer := reduce.Block{Start: shard}, answerOf(value)
	for try := 0; try < 30 && !j.VotesDropped(); try++ {
		if b := j.Block(span); b.Inherited() || b.Settled() && (value == "right" || b.Winner().Hash == answer.Hash || !b.HasValue()) {
			return
		}
		v := l.voteFor(j, shard, value)
		if try%2 == 1 && l.isBlamed(j) {
			v.Engine = uint32(quorum.Wazero)
		}
		l.countChecked(j, v)
		if j.Open() && j.Block(span).Winner() != nil && j.Block(span).Winner().Uncrated {
			l.crate(j, span)
		}
	}
}

func (l *life) voteFor(j *ledger.Job, shard uint64, value string) *schema.Vote {
	answer := answerOf(value)
	v := &schema.Vote{Worker: l.anyWorker(), Job: j.ID(), Start: shard, Drawn: l.ledger.Pool().Applied, Awaited: true, Engine: uint32(quorum.Wasmtime), Owners: 20}
	if v.Failure = answer.Failure; v.Failure == nil {
		v.Hash, v.Value = answer.Hash[:], &schema.Tail{Data: answer.Hash[:]}
	}
	return v
}

func (l *life) crate(j *ledger.Job, span reduce.Block) {
	won, name := j.Block(span).Winner().Hash, contract.HashOf(fmt.Append(nil, l.newID()))
	object := &schema.Object{Hash: name[:], Size: 10, Stamp: 1}
	word := ledger.CrateWord(j.ContractHash(), []ledger.Piece{{Span: span, Hash: won}}, object)
	add := &schema.AddCrate{Job: j.ID(), Object: object, Blocks: []*schema.Subtree{{Start: span.Start, Hash: won[:]}}, Word: word[:]}
	l.apply(&schema.Command{Op: &schema.Command_AddCrate{AddCrate: add}})
}

func (l *life) recountAll() {
	for l.ledger.Recounting() {
		l.must(&schema.Command{Op: &schema.Command_Recount{Recount: true}})
	}
}

// runToItsEnd sometimes ends a job with other outputs than it had when it was screened.
func (l *life) runToItsEnd(j *ledger.Job) {
	l.recountAll()
	for shard := uint64(0); j.Contract() != nil && shard < j.Contract().Shards; shard++ {
		l.settle(j, shard, "right")
	}
	if l.recountAll(); j.Running() && l.random.IntN(8) > 0 {
		l.job = j.ID()
		_ = l.finishWith([]byte(oneOf(l.random, "a", "a", "a", "a", "a", "b"))) // it may have to wait for a source
	}
}

// miscompile has the other engines contradict wasmtime on a block, for as long as its trial lasts.
func (l *life) miscompile(j *ledger.Job, shard uint64) {
	span, engine := reduce.Block{Start: shard}, quorum.Wazero
	for try := 0; try < 30 && engine != quorum.NoEngine && !j.VotesDropped() && j.Block(span).Winner() != nil; try++ {
		v := l.voteFor(j, shard, "wrong")
		if engine == quorum.Wasmtime {
			v = l.voteFor(j, shard, "right")
		}
		v.Engine, v.Trial = uint32(engine), true
		if l.count(v); !j.VotesDropped() {
			engine = l.ledger.Count(j.Block(span), nil).Engine
		}
	}
}

func (l *life) operate() {
	w := l.anyWorker()
	l.apply(oneOf(l.random,
		&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: w, Banned: true}}},
		&schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: w, Vouched: l.random.IntN(4) == 0}}},
		&schema.Command{Op: &schema.Command_Leave{Leave: &schema.Leave{Worker: w, UnixNanos: int64(l.newID())}}}))
	l.must(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: w}}})
}

func (l *life) searchArchives() {
	l.ledger.Checkpoint(l.store) // since it reads only the store
	for range 20 {
		var recall *schema.Recall
		if l.search, recall = l.ledger.SearchArchives(l.search); recall != nil {
			l.apply(&schema.Command{Op: &schema.Command_Recall{Recall: recall}})
		}
	}
}

func (l *life) control(j *ledger.Job, shard uint64) {
	target, length := oneOf(l.random, j.ID(), j.ID(), j.ID(), j.ID(), l.set), oneOf(l.random, 0, 0, shard)
	configure := func(field string, settings *schema.Settings) *schema.Command {
		return &schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: target, Fields: []string{field}, Settings: settings}}}
	}
	remove := &schema.Command{Op: &schema.Command_Delete{Delete: target}}
	if target == l.set && l.ledger.RulesVersion() >= 7 { // by the shard, so that the listed seeds keep their draws
		runs := []schema.Runs{schema.Runs_RUNS_ALL, schema.Runs_RUNS_EARLIER, schema.Runs_RUNS_ALL, schema.Runs_RUNS_LATEST}[shard%4]
		remove.Op = &schema.Command_DeleteRuns{DeleteRuns: &schema.DeleteRuns{Set: target, Runs: runs}}
	}
	stop := &schema.Command{Op: &schema.Command_Stop{Stop: &schema.Stop{Job: j.ID(), NewId: l.newID(), Shards: length}}}
	command := oneOf(l.random, remove, remove, remove, remove, stop, stop,
		&schema.Command{Op: &schema.Command_Seal{Seal: target}},
		&schema.Command{Op: &schema.Command_Cancel{Cancel: target}},
		&schema.Command{Op: &schema.Command_Sweep{Sweep: true}},
		&schema.Command{Op: &schema.Command_Recount{Recount: true}},
		&schema.Command{Op: &schema.Command_StopSet{StopSet: &schema.StopSet{Set: l.set, Seed: l.newID(), Shards: length}}},
		&schema.Command{Op: &schema.Command_Fail{Fail: &schema.Fail{Job: j.ID(), Failure: &schema.Failure{Shard: oneOf(l.random, nil, &shard)}}}},
		configure("name", &schema.Settings{Name: fmt.Sprint(shard)}),
		configure("paused", &schema.Settings{Paused: shard == 0}))
	l.ask(command)
}

func (l *life) ask(command *schema.Command) {
	if l.apply(command).Err == nil {
		l.asked = command
	}
}
