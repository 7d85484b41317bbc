package pool

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (r *rig) uphold(id uint64) error {
	return r.apply(&schema.Command{Op: &schema.Command_Uphold{Uphold: id}}).Err
}

func TestOnlyALaterVouchedSealOfTheSameResultUpholdsADisputedOne(t *testing.T) {
	const (
		votes    = "vote ann 0 right\nvote bob 0 right drawn\nvote cy 0 right drawn\nfinish\n"
		pair     = "submit 1\nvote ann 0 right\nvote bob 0 right drawn\nfinish\n"
		dissent  = "job 1\nvote eve 0 wrong drawn owners=4\nvote mal 0 wrong drawn owners=4\n"
		fleet    = "trusted ann bob eve mal\n"
		vouching = "trusted cy\nvouch cy\n"
	)
	for name, room := range map[string]string{"with its votes": "", "once newer jobs have taken their room": "rule RecheckBlocks 2\n"} {
		t.Run(name, func(t *testing.T) {
			s := scriptOf(t, room+fleet+pair+dissent+strings.Repeat(pair, 3))
			if err := s.uphold(1); err == nil || len(s.ledger.DisputedJobs()) != 1 {
				t.Fatalf("with no vouched job it gave %v, and %d jobs are disputed", err, len(s.ledger.DisputedJobs()))
			}
			s = scriptOf(t, room+fleet+pair+dissent+strings.Repeat(pair, 3)+vouching+"submit 1 vouched\n"+votes)
			if len(s.ledger.DisputedJobs()) != 1 {
				t.Fatal("the dispute was lifted, though no operator asked")
			}
			if err := s.uphold(1); err != nil {
				t.Fatal(err)
			}
			s.steps("ban ann\nrecount\nrecount")
			if s.reload(); len(s.ledger.DisputedJobs()) > 0 || !s.ledger.Job(1).Sealed() {
				t.Error("the dispute is back")
			}
			s.checkBooks()
		})
	}
}

func TestDeletingAStudyTakesOnlyTheRunsThatAreNamed(t *testing.T) {
	for runs, stay := range map[schema.Runs][3]bool{
		schema.Runs_RUNS_ALL: {}, schema.Runs_RUNS_EARLIER: {false, true, true}, schema.Runs_RUNS_LATEST: {true, true, false},
	} {
		r := newSetRig(t)
		r.open(&schema.Set{Kind: study, Places: 2})
		shared, originals := r.mustComplete(r.add("floods", "a", 2), "water"), r.mustComplete(r.add("years", "b", 2), "loss")
		r.open(&schema.Set{Kind: study, Places: 2})
		r.add("floods", "a", 2)
		clones := r.mustComplete(r.add("years", "c", 2), "other loss")
		if err := r.remove(r.set); err == nil || !strings.Contains(err.Error(), "--runs") {
			t.Fatalf("naming no runs gave %v", err)
		}
		r.must(&schema.Command{Op: &schema.Command_DeleteRuns{DeleteRuns: &schema.DeleteRuns{Set: r.set, Runs: runs}}})
		for i, id := range []uint64{originals, shared, clones} {
			if r.ledger.Job(id).Deleted() == stay[i] {
				t.Errorf("%v: of the original's job, the shared one and the clone's, number %d should stay: %v", runs, i+1, stay[i])
			}
		}
		r.checkBooks()
	}
}

// tryToUphold runs a disputed job again on the operator's machines, and has the operator ask.
func (l *life) tryToUphold(j *ledger.Job) {
	if j.Contract() == nil || j.Deleted() {
		return
	}
	order := j.Order().CloneVT()
	order.Id, order.Key, order.Set, order.Place, order.Vouched = l.newID(), "", 0, "", true
	twin := l.ledger.Job(l.apply(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}}).Job)
	if twin == nil {
		return
	}
	if l.uphold(j.ID()) == nil && !j.Sealed() {
		l.t.Fatalf("job %d was upheld without a seal", j.ID())
	}
	arbiter := l.enrol(fmt.Sprint("w", l.newID()), "", false)
	vouch := func(vouched bool) {
		l.must(&schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: uint32(arbiter.ID()), Vouched: vouched}}})
	}
	vouch(true)
	for shard := uint64(0); twin.Running() && shard < twin.Contract().Shards; shard++ {
		v := l.voteFor(twin, shard, "right")
		v.Worker = uint32(arbiter.ID())
		l.countChecked(twin, v)
	}
	l.runToItsEnd(twin)
	result := j.Result().GetHash()
	if l.uphold(j.ID()) == nil {
		if j.Dispute() != nil || !bytes.Equal(j.Result().GetHash(), result) {
			l.t.Fatalf("job %d was upheld, and is now %v", j.ID(), j.Snapshot())
		}
	}
	vouch(false)
}

func TestAnUpheldSealIsDisputedAgainWithTheJobThatUpheldIt(t *testing.T) {
	const dissent = "vote eve 0 wrong drawn owners=4\nvote mal 0 wrong drawn owners=4\n"
	s := scriptOf(t, "trusted ann bob eve mal\nsubmit 1\nvote ann 0 right\nvote bob 0 right drawn\nfinish\n"+dissent+
		"trusted cy\nvouch cy\nsubmit 1 vouched\nvote ann 0 right\nvote bob 0 right drawn\nvote cy 0 right drawn\nfinish")
	if err := s.uphold(1); err != nil {
		t.Fatal(err)
	}
	if s.reload(); s.apply(&schema.Command{Op: &schema.Command_Delete{Delete: 2}}).Err == nil {
		t.Fatal("the only evidence for the seal was deleted")
	}
	s.steps("ban cy\nban ann\nban bob\nrecount\njob 2\n" + dissent)
	if s.ledger.Job(2).Dispute() == nil {
		t.Fatal("the vouched job is not disputed")
	}
	if s.reload(); s.ledger.Job(1).Dispute() == nil {
		t.Error("the seal stands, though the only evidence for it is disputed")
	}
	if s.uphold(1) == nil {
		t.Error("the disputed job has upheld it again")
	}
	s.checkBooks()
}

func TestAStudyThatTwoCopiesBeganAtOnceIsNotDeletedUnasked(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study, Places: 1})
	r.open(&schema.Set{Kind: study, Places: 1})
	r.mustComplete(r.add("years", "the original's", 2), "loss")
	r.mustComplete(r.add("years", "the clone's", 2), "other loss")
	if err := r.remove(r.set); err == nil || !strings.Contains(err.Error(), "--runs") {
		t.Errorf("naming no runs gave %v", err)
	}
}

func TestAScreenedRunIsDeletedThoughItsJobsRestOnEachOther(t *testing.T) {
	for _, runs := range []schema.Runs{schema.Runs_RUNS_EARLIER, schema.Runs_RUNS_LATEST} {
		r := newSetRig(t)
		for _, seed := range []string{"a", "b"} {
			r.open(&schema.Set{Kind: study, Places: 2, Assurance: screening})
			floods := r.mustComplete(r.add("floods", seed, 2), "water"+seed)
			r.mustComplete(r.add("years", seed+"2", 2, reading(floods, "water"+seed)), "loss"+seed)
		}
		r.does(r.apply(&schema.Command{Op: &schema.Command_DeleteRuns{DeleteRuns: &schema.DeleteRuns{Set: r.set, Runs: runs}}}).Err)
		if left := len(r.ledger.Set(r.set).Jobs()); left != 2 {
			t.Errorf("%v left %d jobs", runs, left)
		}
		r.checkBooks()
	}
}

func TestEarlierRunsStayWhileTheLatestMayYetUseThem(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study, Places: 2})
	r.mustComplete(r.add("floods", "a", 2), "water")
	years := r.mustComplete(r.add("years", "b", 2), "loss")
	r.open(&schema.Set{Kind: study, Places: 2})
	r.add("floods", "a", 2)
	prune := &schema.Command{Op: &schema.Command_DeleteRuns{DeleteRuns: &schema.DeleteRuns{Set: r.set, Runs: schema.Runs_RUNS_EARLIER}}}
	if err := r.apply(prune.CloneVT()).Err; err == nil || r.ledger.Job(years).Deleted() {
		t.Fatalf("a sealed job that the run has yet to reach was not spared: %v", err)
	}
	r.does(r.cancel(r.set))
	r.must(prune)
}
