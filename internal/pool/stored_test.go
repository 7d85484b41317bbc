package pool

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// These tests are of the jobs, sets and workers that live in the store.

var errBadSector = errors.New("a bad sector")

// A watchedStore counts its lookups and the records that its scans give, and can fail at one of them.
type watchedStore struct {
	memory
	reads, failsAt int
}

func (s *watchedStore) count() error {
	if s.reads++; s.reads == s.failsAt {
		return errBadSector
	}
	return nil
}

func (s *watchedStore) Get(key []byte) ([]byte, error) {
	if err := s.count(); err != nil {
		return nil, err
	}
	return s.memory.Get(key)
}

func (s *watchedStore) Scan(prefix []byte, visit func(key, value []byte) error) error {
	return s.ScanFrom(prefix, prefix, visit)
}

func (s *watchedStore) ScanFrom(prefix, first []byte, visit func(key, value []byte) error) error {
	if err := s.count(); err != nil {
		return err
	}
	return s.memory.ScanFrom(prefix, first, func(key, value []byte) error {
		if err := s.count(); err != nil {
			return err
		}
		return visit(key, value)
	})
}

// loadWatched loads the ledger from the store as it is.
func (r *rig) loadWatched() *watchedStore {
	store := &watchedStore{memory: r.store}
	var err error
	if r.ledger, err = ledger.Load(r.rules, store); err != nil {
		r.t.Fatal(err)
	}
	return store
}

// answers has what each view says that may have to look in the store.
func answers(l *ledger.Ledger) string {
	var text strings.Builder
	say := func(what ...any) { fmt.Fprintln(&text, what...) }
	counts := l.JobCounts()
	say(l.Digest(0), l.Standings(), l.StoredBytes()["analyst"], counts.Accepted, counts.Paused, counts.InState[schema.State_STATE_SEALED])
	say(l.SealsRestingOn(testKernel[:], quorum.Engines()[0]), len(l.SetsByKey(study, "key")), len(l.SetsByKey(sweep, "key")))
	for _, j := range l.Jobs() {
		say(j.ID(), l.Job(j.ID()) == j, l.JobByKey("analyst", j.Order().Key) == j, j.Unsettled(), j.StoredBytes())
		if hash := j.Result().GetHash(); len(hash) == len(contract.Hash{}) {
			say("twins", l.SourcesFor("analyst", contract.Hash(hash), ""))
		}
		if s := l.SetOf(j); s != nil {
			say("set", s.ID(), len(s.Jobs()), len(s.Current()))
		}
	}
	for _, reader := range []string{"analyst", "friend"} {
		for j := range l.JobsOf(reader, math.MaxUint64) {
			say(reader, j.ID())
		}
	}
	for _, j := range l.JobsToCheck(math.MaxUint64, 3) {
		say("to check", j.ID())
	}
	for _, w := range l.Workers() {
		filter := ledger.WorkerFilter{Owner: w.OwnerName()}
		fellows := slices.DeleteFunc(slices.Collect(l.WorkersAfter(1, filter)), func(other *ledger.Worker) bool { return !l.Passes(other, filter) })
		say(w.ID(), l.WorkerByKey(w.PublicKey()) == w, l.WorkerByNumber(w.Number()) == w, l.OwnerIsTrusted(w), len(fellows))
		say(l.HasWorker("", func(owner uint32) bool { return owner == w.Owner() }, func(id ledger.WorkerID) bool { return id != w.ID() }, (*ledger.Worker).MayVote))
	}
	return text.String()
}

// randomLife adds to [setRig.randomStep] what workers do, and jobs of no set.
func (r *setRig) randomLife(random *rand.Rand, kind schema.SetKind) {
	worker := uint32(1 + random.IntN(r.ledger.WorkerCount()))
	switch jobs := r.ledger.Jobs(); random.IntN(16) {
	case 0:
		name := fmt.Sprint("worker", r.ledger.WorkerCount())
		hash := contract.HashOf([]byte(name))
		r.must(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: hash[:], Owner: fmt.Sprint(random.IntN(3)), MaxUses: 1}}})
		r.must(&schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: hash[:], InvitationHash: hash[:]}}})
		r.must(&schema.Command{Op: &schema.Command_ForgotWorkers{ForgotWorkers: true}})
	case 1:
		for _, banned := range []bool{true, false} {
			r.must(&schema.Command{Op: &schema.Command_Ban{Ban: &schema.Ban{Worker: worker, Banned: banned}}})
		}
	case 2:
		r.apply([]*schema.Command{
			{Op: &schema.Command_Leave{Leave: &schema.Leave{Worker: worker, UnixNanos: int64(r.newID())}}},
			{Op: &schema.Command_ComeBack{ComeBack: worker}},
			{Op: &schema.Command_Sweep{Sweep: true}},
		}[random.IntN(3)])
	case 3, 4:
		r.must(&schema.Command{Op: &schema.Command_Recount{Recount: true}})
		for _, j := range jobs {
			if j.Sealed() && j.Unsettled() > 0 {
				r.must(&schema.Command{Op: &schema.Command_Recount{Recount: true}})
				r.recheck(j)
			}
		}
	case 5, 6:
		loose := func(s *schema.Submit) {
			s.Order.Set, s.Order.Assurance, s.Order.Key = 0, standard, fmt.Sprint(random.IntN(8))
		}
		if j := r.ledger.Job(r.offer("", "twin", 2, loose).Job); j != nil && j.Running() {
			_ = r.complete(j.ID(), "a") // it may have recounts left
		}
	case 7:
		if len(jobs) > 0 {
			id, readers := jobs[random.IntN(len(jobs))].ID(), []string{"friend"}[:random.IntN(2)]
			r.apply([]*schema.Command{
				{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: id, Fields: []string{"shared_with"}, Settings: &schema.Settings{SharedWith: readers}}}},
				{Op: &schema.Command_Delete{Delete: id}},
			}[random.IntN(2)])
		}
	default:
		_ = r.randomStep(random, kind) // it may be refused
	}
}

// recheck has the three workers vote anew on all of a sealed job.
func (r *setRig) recheck(j *ledger.Job) {
	hash := answerOf("right").Hash
	for shard := range j.Contract().Shards {
		for worker := range uint32(3) {
			r.count(&schema.Vote{Worker: worker + 1, Job: j.ID(), Start: shard, Hash: hash[:], Drawn: r.ledger.Pool().Applied, Awaited: true})
		}
	}
}

// FuzzStoredRecords gives the same commands to a ledger that has everything in memory, and to one that keeps the least
// and whose store fails now and then. That one must fail or give the same answers, and end with the same store.
func FuzzStoredRecords(f *testing.F) {
	tier.Long(f)
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random, whole, lean := rand.New(rand.NewPCG(seed, 0)), newSetRig(t), newSetRig(t)
		lean.evict()
		store := lean.loadWatched()
		var leanOutcome ledger.Outcome
		whole.onApply = func(command *schema.Command) {
			for range random.IntN(4) {
				lean.ledger.Checkpoint(lean.store)
			}
			if random.IntN(8) == 0 {
				lean.evict()
				store.failsAt = store.reads + 1 + random.IntN(8)
			}
			before := maps.Clone(lean.store)
			leanOutcome = lean.ledger.Apply(whole.ledger.Pool().Applied+1, command.CloneVT(), lean.store)
			if failed := store.failsAt > 0 && store.reads >= store.failsAt; failed != errors.Is(lean.ledger.Err(), errBadSector) {
				t.Fatalf("a read has failed: %v, and the ledger says %v", failed, lean.ledger.Err())
			} else if failed {
				lean.store = before
				store = lean.loadWatched()
				leanOutcome = lean.ledger.Apply(whole.ledger.Pool().Applied+1, command.CloneVT(), lean.store)
			}
			store.failsAt = 0
		}
		for step := range 150 {
			whole.randomLife(random, schema.SetKind(seed%2))
			var got string
			store.failsAt = store.reads + 1 + random.IntN(300)
			for ledger.Reading(func() { got = answers(lean.ledger) }) != nil {
				store.failsAt = 0
			}
			if store.failsAt = 0; got != answers(whole.ledger) {
				t.Fatalf("step %d ended in %+v. The store gives\n%s\nand memory gives\n%s", step, leanOutcome, got, answers(whole.ledger))
			}
			lean.checkBooks()
		}
		whole.evict()
		if lean.evict(); !maps.EqualFunc(withoutPatches(t, whole.store), withoutPatches(t, lean.store), bytes.Equal) {
			t.Fatal("the stores differ")
		}
	})
}

var openInvitation = contract.HashOf([]byte("anybody"))

// enrolAlone adds a worker that is its own owner, and of which the rig keeps nothing.
func (r *rig) enrolAlone(number int) {
	key := contract.HashOf(fmt.Append(nil, number))
	r.must(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: openInvitation[:], Owner: "volunteer", OwnerEach: true, MaxUses: 1e6}}})
	r.must(&schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: key[:], InvitationHash: openInvitation[:]}}})
}

// orderAs is [rig.order] without a look at all jobs for the next id.
func (r *rig) orderAs(id uint64) {
	c := contract.Contract{Kernel: testKernel, Shards: 1, MemoryBytes: contract.PageBytes, Outputs: []contract.Output{{Name: "loss", Type: contract.I64, Length: 1, Reduce: contract.Sum}}}
	order := &schema.Order{Id: id, Analyst: "ana", Key: fmt.Sprint(id), Contract: c.Encode(), SubmittedKernel: testKernel[:]}
	r.must(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
}

func TestEndedJobsAndDepartedWorkersLeaveMemory(t *testing.T) {
	tier.Long(t)
	const count, mostBytes = 3000, 100
	for name, add := range map[string]func(*rig, int){
		"a departed worker": (*rig).enrolAlone,
		"a deleted job": func(r *rig, number int) {
			id := uint64(number + 1)
			r.orderAs(id)
			r.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: id}})
			r.must(&schema.Command{Op: &schema.Command_Delete{Delete: id}})
		},
	} {
		r := newRig(t, ledger.DefaultRules())
		r.reload()
		for number := range count {
			if add(r, number); number%100 == 99 {
				r.evict()
				runtime.GC()
			}
		}
		held := heapBytes()
		r.ledger = nil
		if each := (held - heapBytes()) / count; each > mostBytes {
			t.Errorf("%s keeps %d bytes", name, each)
		}
		runtime.KeepAlive(r)
	}
}

func TestAWorkerThatReturnsHasItsWholeRecord(t *testing.T) {
	r := sealedRig(t, 3, 2)
	describe := func(w *ledger.Worker) string {
		return fmt.Sprint(w.ID(), w.OwnerName(), w.ConfirmedShards(), w.CurrentStreak(), w.Speed(), r.ledger.Standing(w))
	}
	key, want := r.ledger.Worker(1).PublicKey(), describe(r.ledger.Worker(1))
	if r.reload(); len(r.ledger.WorkersAtHand()) > 0 {
		t.Fatal("a restart has read the workers")
	}
	held := r.ledger.WorkerByKey(key)
	if got := describe(held); got != want {
		t.Errorf("it is %s, and was %s", got, want)
	}
	if r.evict(); r.ledger.WorkerAtHand(1) != nil {
		t.Fatal("it has stayed in the cache")
	}
	if r.setBanned("ann", true); !held.Banned() || r.ledger.Job(2).Unsettled() != 2 {
		t.Error("its ban has not reached its session, or a job that it voted in")
	}
}

func TestRoundsInARowFindADifferenceInAStoredRecord(t *testing.T) {
	const count, rounds = 2100, 3
	r := newRig(t, ledger.DefaultRules())
	for number := range count {
		r.enrolAlone(number)
		r.orderAs(uint64(number + 1))
	}
	r.rewriteJobs(func(j *schema.Job) { j.State, j.VotesDropped = schema.State_STATE_CANCELLED, true })
	digests := func() (all [rounds]uint64) {
		for round := range all {
			all[round] = r.ledger.Digest(uint64(round))
		}
		return all
	}
	inMemory := digests()
	if r.reload(); digests() != inMemory {
		t.Fatal("the store gives other digests than memory")
	}
	keys := slices.Sorted(maps.Keys(r.store))
	// Each is the tag of a number in that kind of record: the runs, the confirmed shards and the catches.
	for kind, tag := range map[byte]byte{jobKind: 9 << 3, 'w': 9 << 3, 'o': 2 << 3} {
		first := slices.IndexFunc(keys, func(key string) bool { return key[0] == kind })
		for _, place := range []int{0, 1023, 1024, count - 1} {
			key := keys[first+place]
			sound := r.store[key]
			r.store[key] = append(slices.Clip(sound), tag, 1)
			if digests() == inMemory {
				t.Errorf("no round finds record %d of the kind %q", place, kind)
			}
			r.store[key] = sound
		}
	}
	if round := r.ledger.RoundWith(r.ledger.Job(1025)); round != 1 {
		t.Errorf("job 1025 is in round %d", round)
	}
}

func TestAPoolsPastAddsNoReadsToARestartANewLeaderATickOrASubmission(t *testing.T) {
	readsBeside := func(past int) (reads [4]int) {
		r := sealedRig(t, past, 2)
		for i := range past {
			r.enrolAlone(i)
		}
		r.must(&schema.Command{Op: &schema.Command_ChecksOff{ChecksOff: true}})
		r.evict()
		store := r.loadWatched()
		for i, step := range []func(){
			func() {},
			func() { r.lead(); r.dispatcher.Start(r.now) },
			func() { r.wait(time.Second) },
			func() { r.orderAs(math.MaxUint32) },
		} {
			step()
			reads[i], store.reads = store.reads, 0
		}
		return reads
	}
	if few, many := readsBeside(300), readsBeside(600); few != many {
		t.Errorf("they read %v beside 300 stored jobs and departed workers, and %v beside 600", few, many)
	}
}

func TestANewLeaderChecksEveryStoredJob(t *testing.T) {
	r := sealedRig(t, 150, 1)
	r.enrol("cy", "", true)
	r.reload()
	r.leadWithAll()
	for range 1200 {
		r.answerRightlyForATick()
	}
	if left := r.ledger.JobsToCheck(math.MaxUint64, 150); len(left) > 0 {
		t.Errorf("%d jobs are left", len(left))
	}
}
