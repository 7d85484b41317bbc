package pool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Two of those who sealed a lie are left, and are asked on the other compiler too. They must not win by answering first.
func TestLiarsCannotDefendTheirSealOnTheOtherCompiler(t *testing.T) {
	for seed := range uint64(60) {
		sound := strings.Fields("ann bob cy dee fay")[:3+seed%3]
		s := scriptOf(t, "novice eve mal moe\nengines\nlead\nattach eve mal moe\nstart\nwait 10\nsubmit 1\nwork wasmtime=wrong\nfinish\nwork wazero=wrong\nban eve")
		s.steps("novice " + strings.Join(sound, " ") + "\nattach " + strings.Join(sound, " "))
		random, workers := rand.New(rand.NewPCG(seed, 0)), s.ledger.Workers()
		for range 600 {
			s.wait(100 * time.Millisecond)
			w, value := workers[random.IntN(len(workers))], "wrong"
			if slices.Contains(sound, w.Name()) {
				value = "right"
			}
			if leases := s.holds[w.ID()]; len(leases) > 0 {
				s.answerLease(w.ID(), leases[0], value, 1)
			}
		}
		isCaught := func(name string) bool { return !s.ledger.Worker(s.ids[name]).MayVote() }
		if j := s.ledger.Job(1); j.Dispute() == nil || j.DistrustsAnEngine() || slices.ContainsFunc(sound, isCaught) {
			t.Errorf("seed %d: the job is %q, and a sound machine is caught: %v", seed, describeJob(j), slices.ContainsFunc(sound, isCaught))
		}
	}
}

func TestALargeDisputeIsLiftedFromAFailedReaderToo(t *testing.T) {
	const shards = 1100
	s := scriptOf(t, fmt.Sprint("trusted ann bob eve mal\nsubmit ", shards))
	voteOnAll := func(value string, names ...string) {
		for shard := range uint64(shards) {
			for _, name := range names {
				s.vote(name, reduce.Block{Start: shard}, value, []string{"drawn", "owners=4"})
			}
		}
	}
	voteOnAll("right", "ann", "bob")
	s.steps("finish\nsubmit 2 rests-on\nvote ann 0 right\nvote bob 0 right drawn\nvote ann 1 fails=1\nvote bob 1 fails=1 drawn\njob 1")
	if voteOnAll("wrong", "eve", "mal"); len(s.ledger.DisputedJobs()) != 2 {
		t.Fatalf("%d jobs are disputed", len(s.ledger.DisputedJobs()))
	}
	s.reload()
	s.steps("ban eve\nban mal\nvouch ann" + strings.Repeat("\nrecount", 10))
	if err := s.stop(2, 1); err != nil || len(s.ledger.DisputedJobs()) > 0 {
		t.Errorf("%d jobs are still disputed, and the reader's stop got: %v", len(s.ledger.DisputedJobs()), err)
	}
}

func TestTheAuditLineOfADisputeIsFoundByItsMark(t *testing.T) {
	s := scriptOf(t, "trusted ann bob eve mal\nsubmit 1\nvote ann 0 right\nvote bob 0 right drawn\nfinish\nvote eve 0 wrong drawn\nvote mal 0 wrong drawn")
	mark, err := ledger.LastAuditIn(s.store)
	if err != nil || mark.Index != s.ledger.Job(1).Dispute().GetIndex() {
		t.Fatalf("the last line is at %v: %v", mark, err)
	}
	for _, want := range []bool{true, false} {
		if found, err := mark.IsIn(s.store); found != want || err != nil {
			t.Errorf("%v is found: %v, %v", mark, found, err)
		}
		mark.Time++
	}
}

// The liar passes its wasmtime's answer off as the other compiler's.
func TestOneLiarBesideANewMiscompileDisputesNoRightSeal(t *testing.T) {
	for _, others := range []string{"dee fay gil", "dee fay gil hal ida jo kit lou max ned ora pat"} {
		for liar := range strings.FieldsSeq("bob cy " + others) {
			s := scriptOf(t, "")
			s.do("trusted ann bob cy " + others + "; engines; lead; attach ann bob cy; start; wait 10; submit 1; work; finish; attach " + others + "; work; skip 1; ban ann")
			for range 3 {
				s.do("work wasmtime=wrong " + liar + "=wrong; wait 10")
			}
			if j := s.ledger.Job(1); j.Dispute() != nil || !j.DistrustsAnEngine() {
				t.Errorf("with %s as the liar among %s, the job is %s", liar, others, describeJob(j))
			}
		}
	}
}

// falselyDisputed has five machines contradict the right seal of ann, bob and cy, once ann is banned.
func falselyDisputed(t *testing.T, faultyEngines quorum.EngineSet) *script {
	s := scriptOf(t, "trusted ann bob cy\nengines\nsubmit 1")
	s.rewriteJobs(func(j *schema.Job) { j.FaultyEngines = uint32(faultyEngines) })
	s.do("vote ann 0 right on=2; vote bob 0 right drawn on=2; vote cy 0 right drawn on=2; finish; ban ann")
	s.do("trusted eve mal moe max mia; lead; attach eve mal moe max mia; start; wait 10; work eve=wrong mal=wrong moe=wrong max=wrong mia=wrong")
	if s.ledger.Job(1).Dispute() == nil {
		t.Fatal("the seal is not disputed")
	}
	return s
}

const banTheFive = "ban eve; ban mal; ban moe; ban max; ban mia"

func (s *script) wantDisputeLifted() {
	if s.do("trusted dee fay gil; vouch dee; attach bob cy dee fay gil; wait 10; work; wait 10; work"); s.ledger.Job(1).Dispute() != nil {
		s.t.Errorf("the job is still %s", describeJob(s.ledger.Job(1)))
	}
}

func TestBansOfAllWhoOutvotedAMachineClearIt(t *testing.T) {
	s := falselyDisputed(t, 0)
	s.wantCaught("ann bob cy")
	s.do(banTheFive)
	s.wantCaught("ann eve mal moe max mia")
	s.wantDisputeLifted()
}

func TestAFalseDisputeIsLiftedInAJobThatDistrustsAnEngine(t *testing.T) {
	s := falselyDisputed(t, quorum.EngineSet(0).With(quorum.Wasmtime))
	s.do(banTheFive)
	s.wantDisputeLifted()
}

func TestTheOtherCompilerIsAskedBeforeAMenderDisputesASeal(t *testing.T) {
	for onWazero, wantDispute := range map[string]bool{"right": false, "wrong": true} {
		l := newLife(t, 1, schema.Version)
		j := l.link(nil, false)
		loss := l.ledger.JobsLackingCrates(func(*schema.Object) bool { return true })[0]
		loss.NewId = l.newID()
		l.must(&schema.Command{Op: &schema.Command_LoseCrates{LoseCrates: loss}})
		mender := l.ledger.MenderOf(j)
		l.settle(mender, 0, "wrong")
		l.settle(mender, 1, "wrong")
		l.job = mender.ID()
		if l.does(l.finishWith([]byte("other outputs"))); !mender.Running() {
			t.Fatal("one quorum on one compiler has disputed the seal")
		}
		for try := range uint64(80) {
			if engine := l.ledger.Count(mender.Block(reduce.Block{Start: try % 2}), nil).Engine; engine != quorum.NoEngine {
				v := l.voteFor(mender, try%2, map[bool]string{true: "wrong", false: onWazero}[engine == quorum.Wasmtime])
				v.Engine, v.Trial = uint32(engine), true
				l.count(v)
			}
		}
		l.recountAll()
		_ = l.finishWith([]byte("other outputs")) // which is stale if its votes are void
		if mender.Running() == wantDispute || mender.Distrusts(quorum.Wasmtime) == wantDispute {
			t.Errorf("wazero is %s. The job is %s, and its mender %s", onWazero, describeJob(j), describeJob(mender))
		}
	}
}

func TestBansClearAMachineThatEarlierRulesCaught(t *testing.T) {
	s := scriptOf(t, "version 5\nnovice ann eve mal moe max")
	s.do("submit 1; vote ann 0 right; vote eve 0 wrong; vote mal 0 wrong drawn; vote moe 0 wrong drawn; vote max 0 wrong drawn; finish; ban eve")
	s.reload()
	s.evict()
	s.do("version 6; ban mal; ban moe")
	s.wantCaught("ann eve mal moe")
	s.do("ban max")
	s.wantCaught("eve mal moe max")
}

func TestADisputeEndsTheOtherBlocksWaitForTheOtherCompiler(t *testing.T) {
	s := scriptOf(t, "novice eve mal moe ann bob cy\nsubmit 2")
	s.do("vote eve 0 wrong; vote mal 0 wrong drawn; vote moe 0 wrong drawn; vote eve 1 wrong; vote mal 1 wrong drawn; vote moe 1 wrong drawn")
	s.do("finish; ban eve; ban mal; ban moe; vote ann 1 right on=1; vote bob 1 right drawn on=1; vote cy 1 right drawn on=1")
	s.do("vote ann 0 right on=3; vote bob 0 right drawn on=3; vote cy 0 right drawn on=3; recount")
	if j := s.ledger.Job(1); j.Dispute() == nil || j.Unsettled() > 0 {
		t.Errorf("the job is %s, with %d shards in doubt", describeJob(j), j.Unsettled())
	}
}
