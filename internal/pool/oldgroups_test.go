package pool

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestASourceThatHasLostItsGroupIsNotTakenForAPublicOne(t *testing.T) {
	for _, poolHasGroups := range []bool{true, false} {
		r := newSetRig(t)
		if r.ledger.Pool().Rules = 4; poolHasGroups {
			r.must(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: testKernel[:], Owner: "it", Group: "insurer", MaxUses: 1}}})
		}
		source := r.mustComplete(r.add("", "source", 1), "root")
		r.does(r.remove(source))
		r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}})
		reader := &schema.Order{RestsOn: []uint64{source}}
		if unknown := r.ledger.SourceOfUnknownGroup(reader) != nil; unknown != poolHasGroups {
			t.Errorf("the pool has groups: %v, and the source's is unknown: %v", poolHasGroups, unknown)
		}
		if r.mustComplete(r.add("", "source", 1), "root"); r.ledger.SourceOfUnknownGroup(reader) != nil {
			t.Error("a public job with the same result does not stand for it")
		}
	}
}

func TestAStudyFromBeforeSetsKeepsToTheGroupThatItMovedInto(t *testing.T) {
	r := newSetRig(t)
	r.ledger.Pool().Rules = 4
	run := func(name, seed, group string) uint64 {
		named := func(s *schema.Submit) { s.Settings = &schema.Settings{Name: name, Labels: []string{"flood"}} }
		return r.mustComplete(r.add("", seed, 1, named, inGroup(group)), "")
	}
	want := map[uint64]string{run("river: flows", "a", ""): "insurer", run("draft: years", "b", ""): "insurer", run("coast: flows", "c", ""): ""}
	run("river: years", "b", "insurer")
	want[run("river: flows", "public again", "")] = ""
	r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}})
	r.reload()
	for id, group := range want {
		if j := r.ledger.Job(id); r.ledger.GroupOf(j) != group {
			t.Errorf("%s may run in %q, want %q", j.Settings().Name, r.ledger.GroupOf(j), group)
		}
		if rerun, err := r.ledger.GroupOfRerun(r.ledger.Job(id)); rerun != group || err != nil {
			t.Errorf("a job of %q is run again in %q: %v", group, rerun, err)
		}
	}
}

func TestAnUpgradeFindsAnOldStudyBehindManyJobs(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	r := newSetRig(t)
	r.ledger.Pool().Rules = 5
	for range 100_000 {
		r.add("", "other", 1)
	}
	named := func(s *schema.Submit) { s.Settings = &schema.Settings{Name: "river: flows", Labels: []string{"flood"}} }
	public := r.mustComplete(r.add("", "a", 1, named), "")
	r.add("", "b", 1, named, inGroup("insurer"))
	r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}})
	if group := r.ledger.GroupOf(r.ledger.Job(public)); group != "insurer" {
		t.Errorf("the study's earlier job may run in %q", group)
	}
}

func TestAJobThatWasDeletedKeepsToTheGroupThatItsStudyGetsLater(t *testing.T) {
	for _, rules := range []uint32{5, schema.Version} {
		r := newSetRig(t)
		r.ledger.Pool().Rules = rules
		r.open(&schema.Set{Kind: study})
		source := r.mustComplete(r.add("flows", "a", 1), "")
		r.mustComplete(r.add("years", "b", 1), "")
		reader := r.mustComplete(r.add("", "c", 1, func(s *schema.Submit) { s.Order.Set, s.Order.RestsOn = 0, []uint64{source} }), "")
		r.does(r.remove(source))
		r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}})
		r.reload()
		r.open(&schema.Set{Kind: study, Group: "insurer"})
		r.does(r.removeAllRuns())
		if r.reload(); r.ledger.GroupOf(r.ledger.Job(reader)) != "insurer" {
			t.Errorf("the reader of a job that rules %d deleted may be checked outside the group", rules)
		}
	}
}

// keepTo gives all jobs a group that their orders lack, as when their study has got one since.
func (r *rig) keepTo(group string, members ...string) {
	for _, name := range members {
		r.enrolIn(group, name)
	}
	r.rewriteJobs(func(j *schema.Job) { j.GroupOfSet = group })
}

func TestADisputeDoesNotWaitForAVouchedMachineOutsideItsGroup(t *testing.T) {
	s := scriptOf(t, "")
	s.do("novice old vic far; vouch old; vouch far; submit 1 vouched; vote old 0 wrong; vote vic 0 wrong drawn; finish")
	s.keepTo("insurer", "ann", "bob", "cy")
	if s.do("ban vic; vote ann 0 right; vote bob 0 right drawn; vote cy 0 right drawn; ban old"); s.ledger.Job(1).Dispute() == nil {
		t.Error("the wrong seal is not disputed")
	}
}

func TestOutsidersDoNotCountAmongTheOwnersOfALaterGroup(t *testing.T) {
	r := newRig(t, ledger.DefaultRules())
	for i := range 20 {
		r.enrol(fmt.Sprint("outsider", i), "", true)
	}
	if r.run(64, rightly); r.finish() != nil || r.submit(16) != nil {
		t.Fatal("the first job was not sealed, or the second not taken")
	}
	r.dispatcher = nil
	r.keepTo("insurer", "eve", "mal", "ann", "bob", "cy", "dee")
	if r.outvoteAConfirmedLie("eve", "mal", "ann", "bob", "cy", "dee", "outsider0"); r.ledger.Job(r.job).Alarmed() {
		t.Error("every block needs all four honest owners of the group")
	}
}

func TestAStudysEarlierSealsAreCheckedInsideItsNewGroup(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		r := newGroupRig(t, schema.Version)
		r.engines = true
		r.changeLeader()
		r.must(&schema.Command{Op: &schema.Command_ChecksOff{ChecksOff: true}})
		r.open(&schema.Set{Kind: study})
		first := r.add("flows", "a", 8)
		for range 10 {
			r.work()
		}
		r.open(&schema.Set{Kind: study, Group: "north"})
		r.add("years", "b", 1, inGroup("north"), func(s *schema.Submit) { s.Order.RestsOn = []uint64{first} })
		if clear(r.issued); deleted {
			r.does(r.remove(first))
		}
		r.must(&schema.Command{Op: &schema.Command_ChecksOff{}})
		for range 60 {
			r.work()
		}
		if confirmed, _ := r.ledger.Job(first).SecondEngineShards(); confirmed != 8 || r.ledger.Job(first).Runs() < 4*8 {
			t.Errorf("deleted: %v. %d shards are confirmed, after %d runs", deleted, confirmed, r.ledger.Job(first).Runs())
		}
		for id := range r.issued {
			if r.ledger.Worker(id).Group() != "north" {
				t.Errorf("worker %d is no member, and got %v", id, r.issued[id])
			}
		}
	}
}

func TestAStudysEarlierScreenedJobIsSealedInsideItsNewGroup(t *testing.T) {
	r := newGroupRig(t, schema.Version)
	r.open(&schema.Set{Kind: study, Assurance: screening})
	first := r.add("flows", "a", 200)
	for range 100 {
		r.work()
	}
	r.open(&schema.Set{Kind: study, Assurance: screening, Group: "north"})
	clear(r.issued)
	r.does(r.seal(first))
	r.open(&schema.Set{Kind: study, Assurance: screening, Group: "north"}) // its next run
	for range 200 {
		r.work()
	}
	if j := r.ledger.Job(first); len(r.issued) == 0 || !j.Sealed() {
		t.Errorf("it is %s, and %d machines have run it", describeJob(j), len(r.issued))
	}
	if leak := r.leak(); leak != "" {
		t.Error(leak)
	}
}

func TestAJobOfAStudysFormerGroupIsNotSealedAndNobodyWaitsForThat(t *testing.T) {
	r := newSetRig(t)
	r.open(&schema.Set{Kind: study, Assurance: screening, Group: "north"})
	first := r.mustComplete(r.add("flows", "a", 1), "depths")
	alone := func(s *schema.Submit) { s.Order.Set, s.Order.Assurance = 0, standard }
	earlier := r.add("", "b", 1, reading(first, "depths"), alone)
	r.open(&schema.Set{Kind: study, Assurance: screening, Group: "south"})
	r.refuses(r.seal(first), "outside the group")
	r.refuses(r.offer("", "c", 1, reading(first, "depths"), alone).Err, "can no longer be sealed")
	r.failed(earlier, "can no longer be sealed")
}

// An extension may have its group only through its base.
func TestAnExtensionsLostFilesAreMadeAgainInItsBasesGroup(t *testing.T) {
	l := &life{setRig: newGroupRig(t, 5).setRig, random: rand.New(rand.NewPCG(1, 2))}
	l.must(&schema.Command{Op: &schema.Command_AddBlob{AddBlob: &schema.Blob{Hash: testKernel[:]}}})
	run := func(shards uint64, change func(*schema.Submit)) *ledger.Job {
		terms := contract.Contract{Kernel: testKernel, Shards: shards, MemoryBytes: contract.PageBytes, Outputs: []contract.Output{{Name: "f", Reduce: contract.Files, MaxBytes: 100}}}
		j := l.ledger.Job(l.add("", "", shards, change, func(s *schema.Submit) { s.Order.Contract = terms.Encode() }))
		l.runToItsEnd(j)
		return j
	}
	longer := run(4, extending(run(2, inGroup("north")).ID()))
	for _, loss := range l.ledger.JobsLackingCrates(func(*schema.Object) bool { return true }) {
		loss.NewId = l.newID()
		l.must(&schema.Command{Op: &schema.Command_LoseCrates{LoseCrates: loss}})
	}
	if got := l.ledger.GroupOf(l.ledger.MenderOf(longer)); got != "north" {
		t.Errorf("they are made again in %q", got)
	}
}
