package pool

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// archivedVouchedJob has been sealed right, by a vouched machine and a volunteer.
const archivedVouchedJob = `rule GambleLimit 0
rule RecheckBlocks 1
novice old vic eve mal moe ann bob cy
vouch old
submit 1 vouched
vote old 0 right
vote vic 0 right drawn
finish
recount
`

const archivedWrongJob = "submit 1\nvote eve 0 wrong\nvote mal 0 wrong drawn\nvote moe 0 wrong drawn\nfinish\nrecount\n"

// steps goes on with a script.
func (s *script) steps(text string) {
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		s.step(words[0], words[1:])
		s.checkBooks()
	}
}

func scriptOf(t *testing.T, text string) *script {
	s := &script{rig: newRig(t, ledger.DefaultRules()), said: map[string]string{}}
	s.steps(text)
	return s
}

// rechecking is what check-seal would say.
func (r *rig) rechecking(job uint64) (shards uint64) {
	var search ledger.DoubtSearch
	for done := false; !done; {
		shards, done = r.ledger.Rechecking(r.ledger.Job(job), &search)
	}
	return shards
}

func TestARecheckThatWaitsForAVouchedMachineHoldsUpNoOtherKind(t *testing.T) {
	s := scriptOf(t, archivedVouchedJob+archivedWrongJob+"ban old\nban eve\nlead\nattach ann bob cy\nstart\nwait 11\nwork\nwait 11\nwork\n")
	if s.ledger.Job(1).Unsettled() == 0 || s.ledger.Job(2).Dispute() == nil {
		t.Errorf("the vouched job is %s, and the wrong one %s", describeJob(s.ledger.Job(1)), describeJob(s.ledger.Job(2)))
	}
}

func TestAJobWithoutRoomIsInDoubtAndIsRecheckedLater(t *testing.T) {
	const wrongVouchedJob = "submit 1 vouched\nvote old 0 wrong\nvote vic 0 wrong drawn\nfinish\nrecount\n"
	s := scriptOf(t, archivedVouchedJob+wrongVouchedJob+archivedWrongJob+"ban old\nban eve\nlead\nattach ann bob\nstart\nwait 11\n")
	if !s.ledger.Job(2).VotesDropped() || s.ledger.Job(3).VotesDropped() {
		t.Fatal("the search should have passed over the second vouched job alone")
	}
	if shards, postponed := s.rechecking(2), s.dispatcher.PostponedRechecks(); shards != 1 || postponed != 1 {
		t.Errorf("it is owed a recheck of %d shards, and %d jobs are postponed", shards, postponed)
	}
	s.steps("vouch cy\nattach cy\n")
	for range 200 {
		s.answerRightlyForATick()
	}
	if s.ledger.Job(2).Dispute() == nil || s.dispatcher.PostponedRechecks() > 0 || s.rechecking(1) > 0 {
		t.Errorf("once there is room, it is %s", describeJob(s.ledger.Job(2)))
	}
}

func TestAnOldJobIsInDoubtBeforeTheSearchComesToIt(t *testing.T) {
	const reader = "submit 1 rests-on\nvote ann 0 right\nvote bob 0 right drawn\nvote cy 0 right drawn\nfinish\nrecount\n"
	s := scriptOf(t, archivedVouchedJob+archivedWrongJob+reader+"ban eve\n")
	for job, want := range map[uint64]uint64{1: 0, 2: 1, 3: 1} {
		if got := s.rechecking(job); got != want {
			t.Errorf("job %d is owed a recheck of %d shards, want %d", job, got, want)
		}
	}
}

func TestAJobIsInDoubtBeforeItsVotesAreCountedAgain(t *testing.T) {
	s := scriptOf(t, "rule RecountBudget 1\nnovice eve mal moe\n"+archivedWrongJob+archivedWrongJob+"ban eve\n")
	if s.ledger.Job(2).Unsettled() > 0 || s.rechecking(2) == 0 {
		t.Errorf("%d shards are reopened, and %d in doubt", s.ledger.Job(2).Unsettled(), s.rechecking(2))
	}
}

func TestVolunteersDisputeAnArchivedVouchedJobOnlyOnceItsVouchedVotesAreVoid(t *testing.T) {
	const recheckedByAnn = "vouch ann\nban old\nlead\nattach ann bob cy\nstart\nwait 11\nwork\nsubmit 1\nvote ann 0 right\nvote bob 0 right drawn\nvote cy 0 right drawn\nfinish\nrecount\nrecount\n"
	for name, c := range map[string]struct{ before, arbiter string }{
		"it has left":                    {"leave old\n", "old"},
		"it is no longer vouched for":    {"unvouch old\n", "old"},
		"it voted in an earlier recheck": {recheckedByAnn + "leave ann\n", "ann"},
	} {
		t.Run(name, func(t *testing.T) {
			s := scriptOf(t, archivedVouchedJob+c.before)
			if !s.ledger.Job(1).VotesDropped() {
				t.Fatalf("the job is %s, with %d shards in doubt", describeJob(s.ledger.Job(1)), s.ledger.Job(1).Unsettled())
			}
			s.steps("ban vic\nlead\nattach eve mal moe\nstart\nwait 11\nwork eve=wrong mal=wrong moe=wrong\n")
			if j := s.ledger.Job(1); j.Dispute() != nil || j.Unsettled() == 0 {
				t.Fatalf("while the vouched vote stands, the job is %s", describeJob(j))
			}
			s.dispatcher = nil
			s.reload()
			s.steps("job 1\nvote cy 0 wrong drawn awaited\n")
			if s.ledger.Job(1).Dispute() != nil {
				t.Fatal("the vouched vote was not stored")
			}
			s.steps("ban " + c.arbiter + "\nlead\nstart\nwait 11\n")
			if s.ledger.Job(1).Dispute() == nil {
				t.Error("a void vote still overrules the volunteers")
			}
		})
	}
}

func TestEachRecalledBlockHasItsOwnVouchedVote(t *testing.T) {
	const shards, newcomers = 40, 17
	s := scriptOf(t, fmt.Sprintf("rule RecheckBlocks 1\nrule RecountBudget 7\nnovice old new vic eve mal moe\nvouch old\nvouch new\nsubmit %d vouched\n", shards))
	for shard := range shards {
		arbiter := map[bool]string{false: "old", true: "new"}[shard == newcomers]
		s.steps(fmt.Sprintf("vote vic %d right\nvote %s %[1]d right drawn\n", shard, arbiter))
	}
	s.steps("finish\nleave old new\nlead\nattach eve mal moe\nstart\nwait 11\nban vic\nwait 5\nwork eve=wrong mal=wrong moe=wrong\n")
	if j := s.ledger.Job(1); j.Snapshot().ArchiveParts < 2 || j.Dispute() != nil || j.Unsettled() != shards {
		t.Fatalf("the job is %s, with %d shards in doubt and an archive of %d parts", describeJob(j), j.Unsettled(), j.Snapshot().ArchiveParts)
	}
	s.steps("ban new\nwait 5\nwork eve=wrong mal=wrong moe=wrong\n")
	if dispute := s.ledger.Job(1).Dispute(); dispute.GetStart() != newcomers {
		t.Errorf("the dispute is %v", dispute)
	}
}

func TestAJobIsNotSealedOnAnArchivedSourceThatIsOwedARecheck(t *testing.T) {
	const reader = "submit 1 rests-on\nvote ann 0 right\nvote bob 0 right drawn\nvote cy 0 right drawn\n"
	for banned, mustWait := range map[string]bool{"eve": true, "vic": false} {
		s := scriptOf(t, archivedVouchedJob+archivedWrongJob+reader+"ban "+banned)
		j := s.ledger.Job(s.job)
		s.must(&schema.Command{Op: &schema.Command_Folds{Folds: &schema.Folds{Job: s.job, Pages: []*schema.Fold{foldOf(j, s.ledger.FoldPlans(j, 1, 1)[0])}}}})
		var search ledger.SourceSearch
		for done := false; !done; {
			var recall *schema.Recall
			if recall, done = s.ledger.SearchSources(j, &search); recall != nil {
				s.must(&schema.Command{Op: &schema.Command_Recall{Recall: recall}})
			}
		}
		if err := s.finish(); (err != nil) != mustWait {
			t.Errorf("after the ban of %s, its seal gives the error %v", banned, err)
		}
	}
}
