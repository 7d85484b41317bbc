package pool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// FuzzArchives seals jobs of all sizes, some with a wrong block, in a pool that has room for few votes. Workers are banned and leaders change
// while jobs are archived, searched and rechecked. In the end just the wrong jobs with a banned backer are disputed, and a follower agrees throughout.
func FuzzArchives(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random, rules := rand.New(rand.NewPCG(seed, 0)), ledger.DefaultRules()
		rules.RecheckBlocks, rules.RecountBudget = 1+random.IntN(100), 1+random.IntN(20)
		r, follower := newRig(t, rules), newRig(t, rules)
		r.onApply = func(command *schema.Command) {
			switch random.IntN(40) {
			case 0:
				follower.reload()
			case 1:
				follower.evict()
			case 2:
				r.ledger.Checkpoint(r.store)
			}
			follower.apply(command.CloneVT())
		}
		const workers = 24
		for i := range workers {
			r.enrol(fmt.Sprint(i), "", false)
		}
		r.reload()
		r.leadWithAll()
		liars := map[*ledger.Job][]*ledger.Worker{}
		for range 8 {
			r.dispatcher = nil
			j, backers := r.sealWithALie(random)
			liars[j] = backers
			for range 3 { // in place of those who may be caught
				r.enrol(fmt.Sprint(len(r.ids)), "", false)
			}
			for r.leadWithAll(); random.IntN(4) > 0; r.workBeside(follower, random.IntN(6)) {
				if random.IntN(3) == 0 {
					r.setBanned(fmt.Sprint(random.IntN(workers/2)), true)
				}
			}
		}
		for range 200 {
			r.wantDoubtOfFoundLies(liars)
			r.workBeside(follower, 1)
		}
		for j, backers := range liars {
			found := slices.ContainsFunc(backers, isFound)
			if (j.Dispute() != nil) != found || j.Unsettled() > 0 || !found && r.rechecking(j.ID()) > 0 {
				t.Errorf("job %d has the dispute %v and %d shards in doubt, and one of its liars was found: %v", j.ID(), j.Dispute(), j.Unsettled(), found)
			}
		}
	})
}

func isFound(w *ledger.Worker) bool { return w.Banned() || len(w.Verdicts()) > 0 }

// wantDoubtOfFoundLies takes the backers of each job's wrong block.
func (r *rig) wantDoubtOfFoundLies(liars map[*ledger.Job][]*ledger.Worker) {
	for j, backers := range liars {
		if slices.ContainsFunc(backers, isFound) && j.Dispute() == nil && r.rechecking(j.ID()) == 0 {
			r.t.Fatalf("job %d is in no doubt, though one of its liars was found", j.ID())
		}
	}
}

func (r *rig) answerRightlyForATick() {
	r.wait(50 * time.Millisecond)
	for _, w := range r.ledger.Workers() {
		for _, lease := range slices.Clone(r.holds[w.ID()]) {
			r.answerLease(w.ID(), lease, "right", 1)
		}
	}
}

// workBeside has every lease answered rightly for some ticks, and checks that a follower holds the same.
func (r *rig) workBeside(follower *rig, ticks int) {
	for range ticks {
		r.answerRightlyForATick()
		if round := r.ledger.Pool().Applied; r.ledger.Digest(round) != follower.ledger.Digest(round) {
			r.t.Fatal("the follower's digest differs")
		}
	}
	r.checkBooks()
	follower.checkBooks()
}

// sealWithALie seals a job on the votes of any three workers for each block. It returns those of the wrong block, if there is one.
func (r *rig) sealWithALie(random *rand.Rand) (_ *ledger.Job, liars []*ledger.Worker) {
	shards := []uint64{1, 7, 40, 70_000}[random.IntN(4)]
	if err := r.submit(shards, "strict"); err != nil {
		r.t.Fatal(err)
	}
	j, lieAt := r.ledger.Job(r.job), random.Uint64N(2*shards)
	voters := slices.DeleteFunc(slices.Clone(r.ledger.Workers()), func(w *ledger.Worker) bool { return !w.MayVote() })
	for start := uint64(0); start < shards; {
		span, said := reduce.Largest(start, shards, j.PageOf(start).Span().Level/2*2), answerOf("right")
		random.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
		if start = span.End(); span.Start <= lieAt && lieAt < start {
			said, liars = answerOf("wrong"), slices.Clone(voters[:3])
		}
		for _, w := range voters[:3] {
			r.count(&schema.Vote{
				Worker: uint32(w.ID()), Job: r.job, Start: span.Start, Level: uint32(span.Level), Hash: said.Hash[:], Value: &schema.Tail{}, Drawn: r.ledger.Pool().Applied,
			})
		}
	}
	if err := r.finish(); err != nil {
		r.t.Fatal(err)
	}
	return j, liars
}

func TestAnArchiveIsSmallAndGoesWithItsJob(t *testing.T) {
	const shards = 2000
	r := sealedRig(t, 2, shards)
	r.rules.RecheckBlocks = 1
	r.reload()
	r.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: r.order("ana", 1, 1<<16, 0)}}) // any job's end makes room
	for r.ledger.Recounting() {
		r.must(&schema.Command{Op: &schema.Command_Recount{Recount: true}})
	}
	stored := func() (bytes int) {
		r.ledger.Checkpoint(r.store)
		for key, value := range r.store {
			if key[0] == archiveKind || key[0] == pageKind {
				bytes += len(key) + len(value)
			}
		}
		return bytes
	}
	if each := stored() / (2 * shards); each < 8 || each > 16 {
		t.Errorf("each block takes %d bytes", each)
	}
	for _, j := range r.ledger.Jobs() {
		r.must(&schema.Command{Op: &schema.Command_Delete{Delete: j.ID()}})
	}
	if bytes := stored(); bytes > 0 {
		t.Errorf("%d bytes are left", bytes)
	}
}
