package pool

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// vouchedPool returns a rig with the vouched machine "ours" and some others, and a job of one shard that asks for its vote.
func vouchedPool(t *testing.T, others ...string) *rig {
	r := newRig(t, ledger.DefaultRules())
	r.must(&schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: uint32(r.enrol("ours", "", true).ID()), Vouched: true}}})
	for _, name := range others {
		r.enrol(name, "", true)
	}
	if err := r.submit(1, "vouched"); err != nil {
		t.Fatal(err)
	}
	r.leadWithAll()
	return r
}

func TestVolunteersRecheckAVouchedJobOnceItsMachineIsBanned(t *testing.T) {
	for _, banned := range [][]string{{"ours"}, {"ours", "eve"}} {
		for sealed, disputed := range map[string]bool{"wrong": true, "right": false} {
			r := vouchedPool(t, "eve")
			r.answerFor(time.Minute, func(string) string { return sealed })
			if err := r.finish(); err != nil {
				t.Fatal(err)
			}
			for i := range 20 {
				r.connection("attach", r.enrol(fmt.Sprint("sound", i), "", true).ID())
			}
			for _, name := range banned {
				r.setBanned(name, true)
			}
			for range 40 {
				r.wait(time.Second)
				for _, w := range r.ledger.Workers() {
					for _, lease := range slices.Clone(r.holds[w.ID()]) {
						r.answer(w.ID(), lease.Span, "right", 1)
					}
				}
			}
			if j := r.ledger.Job(r.job); (j.Dispute() != nil) != disputed || j.Runs() > 12 {
				t.Errorf("sealed %s, and %v banned: the dispute is %v after %d runs", sealed, banned, j.Dispute(), j.Runs())
			}
		}
	}
}

func TestAWrongVouchedSealCatchesNobodyAndIsReported(t *testing.T) {
	r := vouchedPool(t, "eve")
	r.must(&schema.Command{Op: &schema.Command_Cancel{Cancel: r.job}})
	if err := r.submit(40, "vouched", "takes-a-minute"); err != nil {
		t.Fatal(err)
	}
	r.answerFor(time.Hour, func(string) string { return "wrong" })
	if err := r.finish(); err != nil {
		t.Fatal(err)
	}
	for i := range 20 {
		r.connection("attach", r.enrol(fmt.Sprint("sound", i), "", true).ID())
	}
	for range 2 {
		if caught, objections := r.caughtAfterAMinute(), r.ledger.Worker(r.ids["ours"]).Objections(); caught > 0 || len(objections) != 1 {
			t.Fatalf("the checks had %d of 20 sound machines caught, and the objections are %v", caught, objections)
		}
		r.leadWithAll()
	}
	r.setBanned("ours", true)
	r.setBanned("eve", true)
	if caught, dispute := r.caughtAfterAMinute(), r.ledger.Job(r.job).Dispute(); caught > 0 || dispute == nil {
		t.Errorf("after the ban, %d sound machines are caught, and the dispute is %v", caught, dispute)
	}
}

// caughtOnAVouchedWord returns a pool whose job is sealed wrong, and whose three sound machines were caught before that.
func caughtOnAVouchedWord(t *testing.T, version uint32) *rig {
	r := vouchedPool(t, "ann", "bob", "cy")
	r.ledger.Pool().Rules = version
	answer := func(name string) string {
		if name == "ours" || name == "eve" {
			return "wrong"
		}
		return "right"
	}
	r.answerFor(10*time.Second, answer)
	r.connection("attach", r.enrol("eve", "", true).ID())
	r.answerFor(time.Minute, answer)
	r.wait(time.Minute) // for the fault search
	if err := r.finish(); err != nil {
		t.Fatal(err)
	}
	if caught := r.caughtAfterAMinute(); caught != 3 {
		t.Fatalf("%d machines are caught", caught)
	}
	return r
}

func TestABanClearsThoseWhoContradictedAVouchedMachine(t *testing.T) {
	r := caughtOnAVouchedWord(t, schema.Version)
	r.setBanned("ours", true)
	r.setBanned("eve", true)
	if caught, dispute := r.caughtAfterAMinute(), r.ledger.Job(r.job).Dispute(); caught > 0 || dispute == nil {
		t.Errorf("after the ban, %d sound machines are caught, and the dispute is %v", caught, dispute)
	}
}

func TestABanClearsThemEvenIfTheJobIsGone(t *testing.T) {
	for _, version := range []uint32{5, schema.Version} {
		r := caughtOnAVouchedWord(t, version)
		r.must(&schema.Command{Op: &schema.Command_Delete{Delete: r.job}})
		r.setBanned("eve", true)
		if caught := r.caughtAfterAMinute(); caught != 3 {
			t.Errorf("rules %d: a volunteer's ban left %d machines caught", version, caught)
		}
		r.setBanned("ours", true)
		r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}})
		if caught := r.caughtAfterAMinute(); caught > 0 {
			t.Errorf("rules %d: %d sound machines are still caught", version, caught)
		}
	}
}

func (r *rig) caughtAfterAMinute() int {
	for end := r.now + time.Minute; r.now < end; {
		r.answerRightlyForATick()
	}
	return len(slices.DeleteFunc(slices.Clone(r.ledger.Workers()), func(w *ledger.Worker) bool { return r.ledger.Standing(w) != ledger.Caught }))
}

func TestAJobFailsIfTheOnlyMachinesThatItNeedsCannotFinishAShard(t *testing.T) {
	volunteers := []string{"ann", "bob", "cy", "dee", "eve"}
	r := vouchedPool(t, volunteers...)
	r.answerFor(10*time.Minute, crashing(map[string]int{"ours": 3}))
	r.wantSettled()

	for _, once := range []string{"nobody", "ann"} {
		r = vouchedPool(t, volunteers...)
		r.connection("detach", r.ids["ours"])
		r.answerFor(time.Second, crashing(map[string]int{once: 1}))
		r.connection("attach", r.ids["ours"])
		r.answerFor(10*time.Minute, crashing(map[string]int{"ours": math.MaxInt}))
		if j := r.ledger.Job(r.job); !j.WorkKept() {
			t.Errorf("the vouched job is %v: %s", j.State(), r.dispatcher.Waiting(r.job))
		}
	}

	r = newRig(t, ledger.DefaultRules())
	for _, name := range volunteers {
		r.enrol(name, "", true)
	}
	r.enrol("mac.arm", "", true)
	r.enrol("mini.arm", "mac.arm", true)
	r.leadWithAll()
	for _, name := range []string{"mac.arm", "mini.arm"} { // so that the others' class may not confirm itself
		capacity := dispatch.Capacity{Slots: 4, MemoryBytes: math.MaxUint32, DiskBytes: math.MaxUint32}
		r.dispatcher.SetCapacity(r.now, r.ids[name], capacity)
	}
	if err := r.submit(1); err != nil {
		t.Fatal(err)
	}
	r.answerFor(10*time.Minute, crashing(map[string]int{"mac.arm": math.MaxInt, "mini.arm": math.MaxInt}))
	if j := r.ledger.Job(r.job); !j.WorkKept() {
		t.Errorf("the job that needs another class is %v: %s", j.State(), r.dispatcher.Waiting(r.job))
	}
}

func TestUnvouchingAFaultyMachineCatchesNobody(t *testing.T) {
	s := scriptOf(t, "trusted lab eve ann bob cy")
	s.do("vouch lab; submit 1 vouched; vote lab 0 wrong; vote eve 0 wrong drawn; finish; vote ann 0 right drawn; vote bob 0 right drawn; vote cy 0 right drawn")
	for _, wantNamed := range []int{1, 0} {
		s.do("unvouch lab")
		if s.wantCaught(""); len(s.ledger.Pool().ObjectedTo) != wantNamed {
			t.Errorf("the operator is told of the workers %v", s.ledger.Pool().ObjectedTo)
		}
	}
	if s.do("ban lab"); s.ledger.Job(1).Dispute() == nil {
		t.Error("its ban leaves the wrong seal undisputed")
	}
}

func TestASourcesDisputeGetsNobodyCaughtOnAVouchedMachinesWord(t *testing.T) {
	s := scriptOf(t, "trusted lab eve mal moe max ann bob cy dee fay")
	s.do("vouch lab; submit 1; vote mal 0 wrong; vote moe 0 wrong drawn; vote max 0 wrong drawn; finish")
	s.do("submit 1 vouched rests-on; vote lab 0 wrong; vote eve 0 wrong drawn; finish")
	s.do("job 1; vote ann 0 right; vote bob 0 right drawn; vote cy 0 right drawn")
	if s.do("job 2; vote dee 0 right drawn; vote fay 0 right drawn"); s.ledger.Job(2).Dispute() == nil {
		t.Fatal("the reader does not share the dispute")
	}
	s.wantCaught("")
}
