package pool

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// do goes on with steps that are on one line.
func (s *script) do(steps string) { s.steps(strings.ReplaceAll(steps, "; ", "\n")) }

// archiveAll leaves no room for votes, and lets a job end so that the ledger notices.
func (s *script) archiveAll() {
	job := s.job
	s.dispatcher = nil
	s.do("rule RecheckBlocks 1; submit 1")
	s.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: s.job}})
	if s.do(fmt.Sprint("recount; job ", job)); !s.ledger.Job(job).VotesDropped() {
		s.t.Fatal("the job is not archived")
	}
}

// wheneverArchived runs a test three times. It calls reach before and after its checks, and its job is archived at neither or one.
func wheneverArchived(t *testing.T, test func(t *testing.T, s *script, reach func(moment string))) {
	for _, archived := range []string{"never", "before", "after"} {
		t.Run(archived, func(t *testing.T) {
			s := scriptOf(t, "")
			test(t, s, func(moment string) {
				if s.dispatcher = nil; moment == archived {
					s.archiveAll()
				}
				s.reload()
				s.evict()
			})
		})
	}
}

func (s *script) wantCaught(names string) {
	s.t.Helper()
	for _, w := range s.ledger.Workers() {
		if want := strings.Contains(" "+names+" ", " "+w.Name()+" "); w.MayVote() == want {
			s.t.Errorf("%s may vote: %v", w.Name(), w.MayVote())
		}
	}
}

func TestABannedSamplersBlockIsSampledAgain(t *testing.T) {
	wheneverArchived(t, func(t *testing.T, s *script, reach func(string)) {
		s.do("trusted ann bob cy; engines; lead; attach ann bob cy; start; wait 10; submit 1; work wasmtime=wrong; trusted eve mal moe; finish")
		reach("before")
		s.do("lead; attach eve mal moe; start; wait 10; work wazero=wrong")
		if confirmed, _ := s.ledger.Job(1).SecondEngineShards(); confirmed != 1 {
			t.Fatal("the liars have not confirmed the block")
		}
		reach("after")
		s.do("lead; ban eve; ban mal; ban moe; start; wait 1")
		if confirmed, left := s.ledger.Job(1).SecondEngineShards(); confirmed != 0 || left != 1 {
			t.Fatalf("%d shards count as confirmed, and %d are left", confirmed, left)
		}
		if s.do("attach ann bob cy; wait 700; work wasmtime=wrong; wait 60; work wasmtime=wrong; wait 60; work wasmtime=wrong"); !s.ledger.Job(1).Distrusts(quorum.Wasmtime) {
			t.Errorf("the job is %s", describeJob(s.ledger.Job(1)))
		}
	})
}

func TestABannedSamplersRunBeforeTheSealNoLongerCounts(t *testing.T) {
	wheneverArchived(t, func(t *testing.T, s *script, reach func(string)) {
		s.do("novice ann bob cy eve; submit 1; vote ann 0 right; vote bob 0 right drawn; vote cy 0 right drawn")
		right := answerOf("right").Hash
		s.count(&schema.Vote{Worker: uint32(s.ids["eve"]), Job: 1, Hash: right[:], Trial: true, Engine: uint32(quorum.Wazero)})
		s.do("finish")
		reach("after")
		before, _ := s.ledger.Job(1).SecondEngineShards()
		s.do("lead; ban eve; start; wait 1")
		if after, _ := s.ledger.Job(1).SecondEngineShards(); before != 1 || after != 0 {
			t.Errorf("the confirmed shards went from %d to %d", before, after)
		}
	})
}

func TestABannedFourthVotersBlockIsCheckedAgain(t *testing.T) {
	const sound = "ann bob cy dee fay gil hal ida jo kit lou"
	wheneverArchived(t, func(t *testing.T, s *script, reach func(string)) {
		s.do("trusted eve mal moe max; submit 1 strict; vote eve 0 wrong; vote mal 0 wrong drawn; vote moe 0 wrong drawn")
		s.rewriteJobs(func(j *schema.Job) { j.Gambled = true })
		s.do("finish")
		reach("before")
		s.do("lead; attach max; start; wait 10; work max=wrong")
		reach("after")
		if s.do("trusted " + sound + "; lead; ban max; attach " + sound + "; start; wait 20; work"); s.ledger.Job(1).Dispute() == nil {
			t.Fatal("the wrong seal stands")
		}
		s.wantCaught("eve mal moe max")
	})
}

func TestAllWhoUpheldALieAreCaughtAndAreClearedIfItWasNone(t *testing.T) {
	const others, later = "ann bob cy dee fay", "gil hal ida jo kit"
	wheneverArchived(t, func(t *testing.T, s *script, reach func(string)) {
		s.do("rule GambleLimit 9; trusted eve mal moe; submit 1; vote eve 0 first; vote mal 0 first drawn; finish")
		reach("before")
		s.do("lead; attach moe; start; wait 10; work moe=first")
		reach("after")
		s.do("trusted " + others + "; lead; ban eve; attach " + others + "; start; wait 20; work")
		s.wantCaught("eve mal moe")

		s.dispatcher = nil
		for name := range strings.FieldsSeq(others) {
			s.do("ban " + name)
		}
		for name := range strings.FieldsSeq(later) {
			s.do("trusted " + name + "; vote " + name + " 0 first drawn awaited")
		}
		if s.wantCaught("eve " + others); s.ledger.Job(1).Dispute() != nil {
			t.Error("the dispute is not lifted")
		}
	})
}

func TestAnArchivedLiarIsCaughtThoughItAnswersItsRecheckRightly(t *testing.T) {
	s := scriptOf(t, "rule GambleLimit 9")
	s.do("trusted eve mal ann bob cy; submit 1; vote eve 0 wrong; vote mal 0 wrong drawn; finish")
	s.archiveAll()
	s.do("lead; ban eve; start; wait 1; vote mal 0 right awaited; vote ann 0 right drawn awaited; vote bob 0 right drawn awaited; vote cy 0 right drawn awaited")
	if s.wantCaught("eve mal"); s.ledger.Job(1).Unsettled() > 0 {
		t.Error("the recheck has not ended")
	}
}
