package ledger

import (
	"cmp"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/keyvalue"
	"github.com/tidepool-compute/tidepool/internal/lab/memstore"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

type unwritten struct{ Writer }

func (unwritten) Set(_, _ []byte)     {}
func (unwritten) DeletePrefix([]byte) {}

func TestALostJobKeepsTheDisputeThatAnySourceHas(t *testing.T) {
	having := func(dispute *schema.Verdict) donor {
		r := &schema.Job{Serial: 1, Order: &schema.Order{Id: 7}, Settings: &schema.Settings{}, Result: &schema.Result{Hash: []byte("hash")}, Dispute: dispute}
		return func(visit func(key, value []byte)) { visit(numberKey(jobKind, 1), marshal(r)) }
	}
	monday, tuesday := having(nil), having(&schema.Verdict{Job: 7})
	for _, donors := range [][]donor{{monday, tuesday}, {tuesday, monday}} {
		p := &patcher{gaps: keyvalue.Gaps{{From: []byte{jobKind}}}, donors: donors, pool: &schema.Pool{Applied: 9}, jobs: map[uint64]*schema.Job{}}
		p.earlierJobs = map[uint64]bool{}
		if err := p.takeJobs(unwritten{}); err != nil || p.jobs[7].GetDispute() == nil {
			t.Errorf("the job came back as %v: %v", p.jobs[7], err)
		}
	}
}

func TestTheAuditLogNamesTheJobThatAStopMade(t *testing.T) {
	for action, want := range map[string]uint64{
		"submitted job " + JobName(7): 7, "stopped job " + JobName(7) + " early, as job " + JobName(8): 8, "cancelled job " + JobName(7): 0,
	} {
		if got := jobsMadeBy(&schema.AuditEntry{Action: action}); len(got) > 1 || cmp.Or(got...) != want {
			t.Errorf("%q made job %d", action, got)
		}
	}
}

func TestARestoreNamesACancelledJobThatLacksItsInput(t *testing.T) {
	r := newPackRig(t)
	pack := r.add("ann", 1, "ab")
	if err := r.submit("ann", 1, pack); err != nil {
		t.Fatal(err)
	}
	r.must("ann", &schema.Command{Op: &schema.Command_Cancel{Cancel: 1}})
	if named := r.JobsNeeding(map[ObjectName]bool{NameOf(r.pack(pack).Object): true}, nil); len(named) != 1 {
		t.Errorf("it names %v", named)
	}
}

func TestALostJobGetsNoDisputeBackThatTheAuditLogHasLifted(t *testing.T) {
	for disputedAt, stands := range map[uint64]bool{1: false, 1000: true} {
		r := newPackRig(t)
		if err := r.submit("ann", 1); err != nil {
			t.Fatal(err)
		}
		j := r.Job(1)
		earlier, key := j.record.CloneVT(), numberKey(jobKind, j.Serial())
		earlier.Result, earlier.Dispute = &schema.Result{}, &schema.Verdict{Job: 1, Index: disputedAt}
		r.store, r.index = r.records, r.pool.Applied
		r.liftDispute(j, "it was right")
		r.records.Delete(key)
		donors := []donor{func(visit func(key, value []byte)) { visit(key, marshal(earlier)) }}
		_, err := patchRecords(memoryDraft{r.records}, keyvalue.Gaps{{From: key, To: keyvalue.After(key)}}, donors)
		taken := &schema.Job{}
		if err = cmp.Or(err, taken.UnmarshalVT(r.records[string(key)])); err != nil || taken.Order == nil || (taken.Dispute != nil) != stands {
			t.Errorf("a dispute of entry %d came back as %v: %v", disputedAt, taken.Dispute, err)
		}
	}
}

type memoryDraft struct{ memstore.Store }

func (d memoryDraft) Change(change func(Writer)) error { change(d.Store); return nil }
