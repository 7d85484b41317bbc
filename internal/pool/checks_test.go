package pool

import (
	"fmt"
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

// pairRig returns a loaded ledger with trusted workers, in which two votes may settle a block.
func pairRig(t *testing.T, rules ledger.Rules, workers int) *rig {
	rules.GambleLimit = 9
	r := newRig(t, rules)
	r.tuning.IdleCheckWait = 600 // the simulator's tests have the true wait
	for i := range workers {
		r.enrol(fmt.Sprint(i), "", true)
	}
	r.reload()
	return r
}

// sealOnPairs seals a job whose blocks have two or three voters each. If lieAt is one of its shards, it returns the pair that has got that wrong.
func (r *rig) sealOnPairs(random *rand.Rand, shards, lieAt uint64, voters []*ledger.Worker) (_ *ledger.Job, onTwo uint64, liars []*ledger.Worker) {
	if err := r.submit(shards); err != nil {
		r.t.Fatal(err)
	}
	j, voters := r.ledger.Job(r.job), slices.Clone(voters)
	for start := uint64(0); start < shards; {
		span, said, votes := reduce.Largest(start, shards, j.PageOf(start).Span().Level*2/3), answerOf("right"), min(2+random.IntN(4)/3, len(voters))
		random.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
		if start = span.End(); span.Start <= lieAt && lieAt < start {
			said, votes, liars = answerOf("wrong"), 2, slices.Clone(voters[:2])
		}
		if votes == 2 {
			onTwo += span.Size()
		}
		for _, w := range voters[:votes] {
			r.count(&schema.Vote{
				Worker: uint32(w.ID()), Job: r.job, Start: span.Start, Level: uint32(span.Level), Hash: said.Hash[:], Value: &schema.Tail{}, Drawn: r.ledger.Pool().Applied,
			})
		}
	}
	if err := r.finish(); err != nil {
		r.t.Fatal(err)
	}
	return j, onTwo, liars
}

func (r *rig) twoVoteShards(job uint64) uint64 {
	shards, known := r.ledger.TwoVoteShards(r.ledger.Job(job))
	if !known {
		r.t.Fatalf("job %d does not know what rests on two votes", job)
	}
	return shards
}

func (r *rig) leasesHeld() (count int) {
	for _, leases := range r.holds {
		count += len(leases)
	}
	return count
}

// FuzzChecks seals jobs on pairs, some with a wrong block, in a pool that has room for few votes. Leaders change while the jobs are checked,
// evicted and archived. In the end just the wrong jobs are disputed, just their pairs are caught, and a follower agrees throughout.
func FuzzChecks(f *testing.F) {
	tier.Long(f)
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const jobs, workers = 4, 24
		random, rules := rand.New(rand.NewPCG(seed, 0)), ledger.DefaultRules()
		rules.RecheckBlocks, rules.RecountBudget = 1+random.IntN(400), 1+random.IntN(40)
		r, follower := pairRig(t, rules, workers), pairRig(t, rules, workers)
		upheld, risen := map[uint64][]*schema.Upheld{}, map[uint64]uint64{}
		r.onApply = func(command *schema.Command) {
			if report := command.GetChecked(); report != nil {
				upheld[report.Job] = append(upheld[report.Job], report.Upheld...)
			}
			switch random.IntN(30) {
			case 0:
				follower.reload()
			case 1:
				follower.evict()
			case 2:
				r.evict()
			}
			follower.apply(command.CloneVT())
		}
		liars, left := map[uint64][]*ledger.Worker{}, map[uint64]uint64{}
		for i := range jobs {
			r.dispatcher = nil
			shards := []uint64{1, 7, 45, 70_003}[random.IntN(4)]
			// Each job has its own voters, so that only a check can find its lie.
			j, onTwo, pair := r.sealOnPairs(random, shards, random.Uint64N(2*shards), r.ledger.Workers()[3*i:][:3])
			if liars[j.ID()], left[j.ID()] = pair, onTwo; r.twoVoteShards(j.ID()) != onTwo {
				t.Fatalf("%d shards rest on two votes, and the job counts %d", onTwo, r.twoVoteShards(j.ID()))
			}
			for range random.IntN(3) {
				r.leadWithAll()
				r.workBeside(follower, random.IntN(40))
			}
		}
		r.leadWithAll()
		for range 300 {
			r.workBeside(follower, 1)
			for id, pair := range liars {
				now := r.twoVoteShards(id)
				risen[id] += max(now, left[id]) - left[id]
				if risen[id] > r.shardsOfLostChecks(id, upheld[id]) || pair == nil && r.ledger.Job(id).Unsettled() > 0 {
					t.Fatalf("job %d went from %d to %d shards on two votes, and has %d in doubt", id, left[id], now, r.ledger.Job(id).Unsettled())
				}
				left[id] = now
			}
		}
		r.wantJustTheLiesFound(liars)
	})
}

// shardsOfLostChecks returns how far a job's count of shards on two votes may have risen: by a page for each check whose machine was caught.
func (r *rig) shardsOfLostChecks(job uint64, checks []*schema.Upheld) (shards uint64) {
	for _, check := range checks {
		if isFound(r.ledger.Worker(ledger.WorkerID(check.Worker))) {
			shards += r.ledger.Job(job).Page(0).Span().Size()
		}
	}
	return shards
}

// wantJustTheLiesFound takes the pair of each job's wrong block, or nil for a job that has none.
func (r *rig) wantJustTheLiesFound(liars map[uint64][]*ledger.Worker) {
	var all []*ledger.Worker
	for id, pair := range liars {
		all = append(all, pair...)
		if j := r.ledger.Job(id); (j.Dispute() != nil) != (pair != nil) || pair == nil && r.twoVoteShards(id) > 0 {
			r.t.Errorf("job %d has %d liars, the dispute %v, and %d shards on two votes", id, len(pair), j.Dispute(), r.twoVoteShards(id))
		}
	}
	for _, w := range r.ledger.Workers() {
		if lied := slices.Contains(all, w); isFound(w) != lied {
			r.t.Errorf("worker %d has lied: %v, and is caught: %v", w.ID(), lied, isFound(w))
		}
	}
}

func TestEachPairGetsOneRunByAThirdOwner(t *testing.T) {
	r := pairRig(t, ledger.DefaultRules(), 2)
	j, onTwo, _ := r.sealOnPairs(rand.New(rand.NewPCG(1, 1)), 40, 40, r.ledger.Workers())
	r.enrol("second machine", "0", true)
	r.leadWithAll()
	if r.wait(time.Minute); len(r.issued) > 0 || r.twoVoteShards(j.ID()) != onTwo {
		t.Fatalf("with no third owner it sent %v, and has %d of %d shards left", r.sent, r.twoVoteShards(j.ID()), onTwo)
	}
	third, runs := r.enrol("third", "", false), j.Runs()
	r.connection("attach", third.ID())
	for range 2000 {
		r.answerRightlyForATick()
	}
	if len(r.issued) != 1 || r.twoVoteShards(j.ID()) != 0 || j.Runs() != runs+onTwo {
		t.Errorf("%d workers checked %d shards in %d runs, and %d are left", len(r.issued), onTwo, j.Runs()-runs, r.twoVoteShards(j.ID()))
	}
}

func TestANewcomerEarnsItsRecordOnChecks(t *testing.T) {
	r := pairRig(t, ledger.DefaultRules(), 2)
	_, onTwo, _ := r.sealOnPairs(rand.New(rand.NewPCG(1, 1)), 200, 200, r.ledger.Workers())
	newcomer := r.enrol("newcomer", "", false)
	r.leadWithAll()
	for range 2000 {
		r.answerRightlyForATick()
	}
	if r.checkBooks(); r.ledger.Standing(newcomer) != ledger.Trusted || newcomer.ConfirmedShards() < onTwo {
		t.Errorf("after checking %d shards it is %s, with a record of %d", onTwo, r.ledger.Standing(newcomer), newcomer.ConfirmedShards())
	}
}

func TestChecksGiveWayAtOnceAndGoOnWithTheSameMachines(t *testing.T) {
	r := pairRig(t, ledger.DefaultRules(), 8)
	sealed, _, _ := r.sealOnPairs(rand.New(rand.NewPCG(1, 1)), 1000, 1000, r.ledger.Workers())
	r.leadWithAll()
	r.wait(2 * time.Second)
	checkers := map[reduce.Block]ledger.WorkerID{}
	for id, leases := range r.holds {
		for _, lease := range leases {
			checkers[lease.Span] = id
		}
	}
	if len(checkers) < 8 {
		t.Fatalf("only %d checks are running", len(checkers))
	}

	if err := r.submit(10_000); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		for id, leases := range r.holds {
			if len(leases) == 0 || leases[0].Job == sealed.ID() {
				t.Fatalf("worker %d holds %v", id, leases)
			}
		}
		r.wait(5 * time.Minute)
	}

	r.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: r.job}})
	r.wait(2 * time.Second)
	for span, id := range checkers {
		if !slices.ContainsFunc(r.holds[id], func(lease dispatch.Lease) bool { return lease.Span == span }) {
			t.Errorf("worker %d has lost its check of %v", id, span)
		}
	}
}

func TestACheckGoesToAnotherMachineIfItsOwnIsSilent(t *testing.T) {
	r := pairRig(t, ledger.DefaultRules(), 6)
	j, _, _ := r.sealOnPairs(rand.New(rand.NewPCG(1, 1)), 60, 60, r.ledger.Workers()[:2])
	r.leadWithAll()
	r.wait(2 * time.Second)
	r.connection("detach", 3)
	for end := r.now + 20*time.Minute; r.now < end && r.twoVoteShards(j.ID()) > 0; {
		r.holds[3], r.holds[4] = nil, nil
		r.answerRightlyForATick()
	}
	if left := r.twoVoteShards(j.ID()); left > 0 {
		t.Errorf("%d shards are left", left)
	}
}

func TestTheOperatorCanTurnChecksOff(t *testing.T) {
	r := pairRig(t, ledger.DefaultRules(), 4)
	j, onTwo, _ := r.sealOnPairs(rand.New(rand.NewPCG(1, 1)), 40, 40, r.ledger.Workers())
	r.leadWithAll()
	if r.wait(2 * time.Second); r.leasesHeld() == 0 {
		t.Fatal("no check is running")
	}
	r.must(&schema.Command{Op: &schema.Command_ChecksOff{ChecksOff: true}})
	for range 2 {
		if r.wait(time.Minute); r.leasesHeld() > 0 || r.twoVoteShards(j.ID()) != onTwo {
			t.Fatalf("%d checks are running", r.leasesHeld())
		}
		r.leadWithAll()
	}
	r.must(&schema.Command{Op: &schema.Command_ChecksOff{}})
	for range 200 {
		r.answerRightlyForATick()
	}
	if left := r.twoVoteShards(j.ID()); left > 0 {
		t.Errorf("%d shards are left", left)
	}
}

func TestAnUpgradedPoolChecksTheJobsThatItHadSealed(t *testing.T) {
	rules := ledger.DefaultRules()
	rules.RecountBudget = 5
	r := pairRig(t, rules, 16)
	r.ledger.Pool().Rules = 4
	r.reload()
	random := rand.New(rand.NewPCG(1, 1))
	sound, onTwo, _ := r.sealOnPairs(random, 45, 45, r.ledger.Workers()[:3])
	wrong, _, _ := r.sealOnPairs(random, 45, 7, r.ledger.Workers()[3:6])
	r.evict()
	r.leadWithAll()
	r.wait(time.Minute)
	if _, known := r.ledger.TwoVoteShards(sound); known || len(r.issued) > 0 {
		t.Fatalf("under the old rules it sent %v", r.sent)
	}
	r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}})
	if r.wait(5 * time.Second); r.twoVoteShards(sound.ID()) != onTwo {
		t.Errorf("it counts %d shards on two votes, and has %d", r.twoVoteShards(sound.ID()), onTwo)
	}
	for range 200 {
		r.answerRightlyForATick()
	}
	if r.checkBooks(); r.twoVoteShards(sound.ID()) > 0 || sound.Dispute() != nil || wrong.Dispute() == nil {
		t.Errorf("%d shards are left, and the disputes are %v and %v", r.twoVoteShards(sound.ID()), sound.Dispute(), wrong.Dispute())
	}
}

func TestChecksStayInTheirJobsGroup(t *testing.T) {
	r := pairRig(t, ledger.DefaultRules(), 8)
	j, onTwo, _ := r.sealOnPairs(rand.New(rand.NewPCG(1, 1)), 40, 40, r.ledger.Workers())
	r.rewriteJobs(func(job *schema.Job) { job.Order.Group = "insurer" })
	r.leadWithAll()
	if r.wait(time.Minute); len(r.issued) > 0 || r.twoVoteShards(j.ID()) != onTwo {
		t.Errorf("it sent %v", r.sent)
	}
}

func TestAPoolThatIsNeverIdleGivesThirdVotes(t *testing.T) { wantThirdVotesOnABusyPool(t, 1000) }

func TestChangesOfLeaderDoNotPutChecksOff(t *testing.T) { wantThirdVotesOnABusyPool(t, 8) }

func wantThirdVotesOnABusyPool(t *testing.T, minutesPerLeader int) {
	r := pairRig(t, ledger.DefaultRules(), 8)
	sealed, onTwo, _ := r.sealOnPairs(rand.New(rand.NewPCG(1, 1)), 40, 40, r.ledger.Workers())
	if err := r.submit(1_000_000, "takes-a-minute"); err != nil {
		t.Fatal(err)
	}
	for minute := range 120 {
		if minute%minutesPerLeader == 0 {
			r.leadWithAll()
		}
		r.wait(time.Minute)
		for _, w := range r.ledger.Workers() {
			if leases := r.holds[w.ID()]; len(leases) > 0 {
				r.answerLease(w.ID(), leases[0], "right", 1)
			}
		}
	}
	if r.twoVoteShards(sealed.ID()) > 0 {
		t.Errorf("in two hours another job had %d runs, and some of %d shards got no third vote", r.ledger.Job(r.job).Runs(), onTwo)
	}
}

// An agent knows a lease by its block, so a check of that block would take its place.
func TestNoFirmCheckDisplacesALeaseOfItsBlock(t *testing.T) {
	r := pairRig(t, ledger.DefaultRules(), 4)
	sealed, _, _ := r.sealOnPairs(rand.New(rand.NewPCG(1, 1)), 200, 200, r.ledger.Workers()[:2])
	if err := r.submit(1_000_000, "takes-a-minute"); err != nil {
		t.Fatal(err)
	}
	r.leadWithAll()
	r.onLease = func(id ledger.WorkerID, lease dispatch.Lease) {
		if slices.ContainsFunc(r.holds[id], func(held dispatch.Lease) bool { return held.Job == lease.Job && held.Span == lease.Span }) {
			t.Fatalf("worker %d is sent %v of job %d, which it holds", id, lease.Span, lease.Job)
		}
	}
	r.wait(11 * time.Minute)
	for turn := range 1000 {
		if r.wait(time.Second); turn == 4 {
			r.setBanned("0", true)
		}
		for _, w := range r.ledger.Workers() {
			if leases := r.holds[w.ID()]; len(leases) > 0 {
				r.answerLease(w.ID(), leases[0], "right", 1)
			}
		}
	}
	if sealed.Unsettled() > 0 {
		t.Errorf("%d shards are still in doubt", sealed.Unsettled())
	}
}

func TestALostGambleHasEveryQuorumOfThreeChecked(t *testing.T) {
	const sound = "ann bob cy dee fay gil hal ida jo kit lou"
	for gamble, wantDispute := range map[string]bool{"wrong": true, "right": false} {
		s := scriptOf(t, "rule GambleLimit 0\ntrusted eve mal moe max "+sound+"\nsubmit 5 strict")
		for shard, voters := range [][]string{{"ann", "bob", "cy"}, {"dee", "fay", "gil"}, {"hal", "ida", "max"}} {
			s.steps(fmt.Sprintf("vote %[2]s %[1]d right\nvote %[3]s %[1]d right drawn\nvote %[4]s %[1]d right drawn", shard, voters[0], voters[1], voters[2]))
		}
		s.steps("vote max 3 " + gamble + "\nvote ann 3 right drawn\nvote bob 3 right drawn\nvote cy 3 right drawn\nvote dee 3 right drawn")
		s.steps("vote jo 2 right drawn\nvote eve 4 wrong\nvote mal 4 wrong drawn\nvote moe 4 wrong drawn\nfinish\nlead\nattach " + sound + "\nstart\nwait 20\nwork")
		if j := s.ledger.Job(1); !j.Sealed() || (j.Dispute() != nil) != wantDispute || (len(s.issued) > 0) != wantDispute {
			t.Errorf("after a %s first vote the job is %q, and %d machines have checked it", gamble, describeJob(j), len(s.issued))
		}
	}
}

// Five colluders outvote two honest machines. Their number is no reason to spare the block its check.
func TestABlockWithSpareBackersIsCheckedToo(t *testing.T) {
	const sound = "ann bob cy dee fay gil hal ida jo kit lou ned oz pat quin ray"
	for _, room := range []string{"", "rule RecheckBlocks 1\n"} {
		s := scriptOf(t, room+"rule GambleLimit 0\ntrusted eve mal moe max mia sam sue "+sound+"\nsubmit 2 strict")
		s.steps("vote ann 0 right\nvote bob 0 right drawn\nvote cy 0 right drawn")
		s.steps("vote eve 1 wrong\nvote sam 1 right drawn\nvote sue 1 right drawn")
		s.steps("vote mal 1 wrong drawn\nvote moe 1 wrong drawn\nvote max 1 wrong drawn\nvote mia 1 wrong drawn\nvote dee 0 right drawn")
		s.steps("finish\nrecount\nlead\nattach " + sound + "\nstart\nwait 20\nwork")
		if j := s.ledger.Job(1); !j.Sealed() || j.Dispute() == nil {
			t.Errorf("%sthe job is %q", room, describeJob(j))
		}
	}
}

func TestAVoterEarnsNothingByRepeatingItsOwnAnswer(t *testing.T) {
	s := scriptOf(t, "rule GambleLimit 0\ntrusted ann bob cy\nengines\nsubmit 1 strict")
	s.steps("vote ann 0 right on=1\nvote bob 0 right drawn on=1\nvote cy 0 right drawn on=1\nfinish")
	records := func() (shards uint64) {
		for _, w := range s.ledger.Workers() {
			shards += w.ConfirmedShards()
		}
		return shards
	}
	before := records()
	s.steps("lead\nattach ann bob cy\nstart\nwait 20\nwork")
	if _, left := s.ledger.Job(1).SecondEngineShards(); left > 0 || len(s.issued) == 0 || records() != before {
		t.Errorf("%d shards of the sample are left, and the voters' records have gone from %d to %d", left, before, records())
	}
}

func TestAnArchivedJobThatShowsAFaultIsCheckedWhole(t *testing.T) {
	const sound = "ann bob cy dee fay gil hal ida jo kit"
	s := scriptOf(t, "rule RecheckBlocks 1\ntrusted eve "+sound+"\nengines\nsubmit 2\nvote eve 0 right on=1\nvote ann 0 right drawn on=1")
	s.steps("vote bob 1 right on=1\nvote cy 1 right drawn on=1\nfinish\nrecount\nlead\nattach " + sound + "\nstart\nwait 20\nwork")
	clear(s.issued)
	s.steps("ban eve\nwork wasmtime=wrong")
	isChecked := false
	for _, leases := range s.issued {
		isChecked = isChecked || slices.ContainsFunc(leases, func(l dispatch.Lease) bool { return l.Span.Start == 1 && l.Engine == quorum.Wazero })
	}
	j := s.ledger.Job(1)
	if _, left := j.SecondEngineShards(); !j.Distrusts(quorum.Wasmtime) || j.Dispute() != nil || !isChecked || left > 0 {
		t.Errorf("the job is %q, its other block was checked: %v, and %d shards are left", describeJob(j), isChecked, left)
	}
}
