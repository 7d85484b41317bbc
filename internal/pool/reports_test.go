package pool

import (
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// studyOfVersion5 returns the jobs on which a study's report was written under version 5 of the rules, and one of an earlier run.
func studyOfVersion5(t *testing.T) (r *setRig, earlier, floods, years uint64) {
	r = newSetRig(t)
	r.ledger.Pool().Rules = 5
	r.open(&schema.Set{Kind: study})
	earlier = r.mustComplete(r.add("maps", "a", 2), "maps")
	r.open(&schema.Set{Kind: study, Places: 2})
	floods, years = r.mustComplete(r.add("floods", "b", 2), "water"), r.mustComplete(r.add("years", "c", 2), "loss")
	r.must(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: r.set, Fields: []string{"report"}, Settings: &schema.Settings{Report: testKernel[:]}}}})
	return r, earlier, floods, years
}

func (r *setRig) reportedAfterUpgrade() []uint64 {
	r.must(&schema.Command{Op: &schema.Command_RaiseRules{RaiseRules: schema.Version}})
	r.reload()
	return slices.Sorted(slices.Values(r.ledger.Set(r.set).Record().ReportedJobs))
}

func TestAnOldReportRestsOnTheDeletedJobsThatCanStillBeDisputed(t *testing.T) {
	r, earlier, floods, years := studyOfVersion5(t)
	for _, job := range []uint64{earlier, floods} {
		r.mustComplete(r.add("", "reader", 2, func(s *schema.Submit) { s.Order.Set, s.Order.RestsOn = 0, []uint64{job} }), "read")
		r.does(r.remove(job))
	}
	if got := r.reportedAfterUpgrade(); !slices.Equal(got, []uint64{floods, years}) {
		t.Errorf("the report rests on %v, want %d and %d", got, floods, years)
	}
}

func TestAnOldReportRestsOnADisputedJobWhoseSetWasErased(t *testing.T) {
	r, _, floods, _ := studyOfVersion5(t)
	for _, name := range []string{"dee", "fay", "gus", "hal", "ivy"} {
		r.enrol(name, "", true)
		r.compute(floods, 1, "wrong", name)
	}
	if r.ledger.Job(floods).Dispute() == nil {
		t.Fatal("the job is not disputed")
	}
	r.does(r.remove(floods))
	if !slices.Contains(r.reportedAfterUpgrade(), floods) {
		t.Error("the report does not rest on the disputed job, so it is shown without a notice")
	}
}
