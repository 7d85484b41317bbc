package pool

import (
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestATicketFromBeforeTheRequestToSealGivesNoThirdVote(t *testing.T) {
	s := scriptOf(t, "trusted ann bob cy\nsubmit 1 paired\nvote ann 0 right\nvote bob 0 right drawn\nfinish\n")
	right := answerOf("right").Hash
	hoarded := &schema.Vote{Worker: uint32(s.ids["cy"]), Job: s.job, Hash: right[:], Drawn: s.ledger.Pool().Applied, Awaited: true}
	s.steps("seal\n")
	for range 2 {
		if s.count(hoarded); s.ledger.Job(s.job).Block(reduce.Block{}).Settled() {
			t.Fatal("the old ticket has settled the block")
		}
	}
	if s.steps("vote cy 0 right drawn\nfinish\n"); !s.ledger.Job(s.job).Sealed() {
		t.Error("a new draw of the same worker has not")
	}
}

func TestARestartedCoordinatorAgreesOnAJobThatStartsAgain(t *testing.T) {
	wantAgreementOnAnOldScreenedJob(t, "5")
}

func TestARestartedCoordinatorAgreesOnAParkedJob(t *testing.T) {
	wantAgreementOnAnOldScreenedJob(t, "6")
}

func wantAgreementOnAnOldScreenedJob(t *testing.T, version string) {
	before := "rule RecheckBlocks 1\nrule RecountBudget 1\nversion " + version + "\ntrusted ann bob cy dee\nsubmit 3 paired\n" +
		"vote ann 0-1 right\nvote bob 0-1 right drawn\nvote ann 2 right\nvote bob 2 right drawn\nfinish\n" +
		"submit 1 paired\nvote cy 0 right\nvote dee 0 right drawn\nfinish\nversion 6\njob 1\n"
	steady, restarted := scriptOf(t, before), scriptOf(t, before)
	if restarted.reload(); !steady.ledger.Job(1).VotesDropped() {
		t.Fatal("the job has kept its votes")
	}
	for _, s := range []*script{steady, restarted} {
		s.steps("seal\nrecount\nrecount\nvote ann 0 right\nban ann\n")
	}
	if round := steady.ledger.Pool().Applied; steady.ledger.Digest(round) != restarted.ledger.Digest(round) {
		t.Errorf("one has %v, and the other %v", steady.ledger.Job(1).Snapshot().Recounts, restarted.ledger.Job(1).Snapshot().Recounts)
	}
}
