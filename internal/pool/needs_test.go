package pool

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func assured(assurance schema.Assurance) func(*schema.Submit) {
	return func(s *schema.Submit) { s.Order.Assurance = assurance }
}

func byColleague(s *schema.Submit) { s.Order.Analyst = "colleague" }

// failAfter computes a job's first shards, and fails it for good.
func (r *setRig) failAfter(job, shards uint64) uint64 {
	r.compute(job, shards, "right")
	r.must(&schema.Command{Op: &schema.Command_Fail{Fail: &schema.Fail{Job: job, Failure: &schema.Failure{}}}})
	return job
}

func (r *setRig) stopsAt(job, want uint64) {
	r.t.Helper()
	shorter := r.must(&schema.Command{Op: &schema.Command_Stop{Stop: &schema.Stop{Job: job, NewId: r.newID()}}}).Job
	if got := r.ledger.Job(shorter).Contract().Shards; got != want {
		r.t.Errorf("the stop kept %d shards, not %d", got, want)
	}
}

func TestAFailedJobKeepsItsShardsThroughOthersScreeningAndABan(t *testing.T) {
	r := newSetRig(t)
	r.rules.RecheckBlocks = 10
	r.reload()
	failed := r.failAfter(r.add("", "a", 9), 5)
	for i := range 20 {
		r.mustComplete(r.add("", fmt.Sprint(i), 1, assured(screening), byColleague), "outputs")
	}
	r.setBanned("ann", true)
	if own, others := r.ledger.JobsKeepingShards("analyst"), r.ledger.JobsKeepingShards("colleague"); own != 1 || others != 0 {
		t.Errorf("%d and %d jobs keep their shards", own, others)
	}
	r.stopsAt(failed, 5)
}

func TestABaseOutlivesItsFailedExtension(t *testing.T) {
	r := newSetRig(t)
	base := r.mustComplete(r.add("", "a", 2), "sums")
	longer := r.failAfter(r.add("", "a", 9, extending(base)), 5)
	r.refuses(r.remove(base), ledger.JobName(longer))
	r.stopsAt(longer, 5)
}

func TestEndingASourceCostsNoLaterJobItsShards(t *testing.T) {
	for _, beingSealed := range []bool{false, true} {
		r := newSetRig(t)
		floods := r.mustComplete(r.add("", "a", 1, assured(screening)), "depths")
		losses := r.mustComplete(r.add("", "b", 1, assured(screening), reading(floods, "depths"), byColleague), "losses")
		own, others := r.add("", "c", 3, reading(losses, "losses")), r.add("", "d", 3, reading(losses, "losses"), byColleague)
		r.compute(own, 3, "right")
		r.compute(others, 2, "right")
		end := r.remove
		if beingSealed {
			r.does(r.seal(floods))
			end = r.cancel
		}
		r.refuses(end(floods), ledger.JobName(own)+" waits for job")
		r.does(r.cancel(own))
		r.does(end(floods))
		r.failed(others, "can no longer be sealed")
		r.refuses(r.apply(&schema.Command{Op: &schema.Command_Stop{Stop: &schema.Stop{Job: others, NewId: r.newID()}}}).Err, "can no longer be sealed")
		if kept := len(r.ledger.FirstPieces(r.ledger.Job(others))); kept != 2 {
			t.Errorf("the colleague's job shows %d shards", kept)
		}
	}
}

// link seals a job that keeps files. It may rest on another, and read that one's.
func (l *life) link(source *ledger.Job, readsFiles bool) *ledger.Job {
	j := l.ledger.Job(l.add("", "a", 2, func(s *schema.Submit) {
		c, _ := contract.Decode(s.Order.Contract)
		c.Outputs = []contract.Output{{Name: "f", Reduce: contract.Files, MaxBytes: 100}}
		if source != nil {
			s.Order.RestsOn = []uint64{source.ID()}
		}
		if readsFiles {
			c.Inputs, s.Order.KeptBy = filesFrom(source), s.Order.RestsOn
		}
		s.Order.Contract = c.Encode()
	}))
	for j.Running() {
		l.runToItsEnd(j)
	}
	return j
}

func TestADeletedJobKeepsWhatItsRecheckWouldRead(t *testing.T) {
	l := newLife(t, 1, schema.Version)
	floods := l.link(nil, false)
	losses := l.link(floods, true)
	summary := l.link(losses, false)
	l.does(l.remove(losses.ID()))
	l.does(l.remove(floods.ID()))
	if needs := l.ledger.NeedsOf(floods); needs != (ledger.Needs{Inputs: true, Votes: true, Outputs: true}) || floods.CrateBytes() == 0 || losses.CrateBytes() > 0 {
		t.Errorf("the first job needs %+v. It has %d bytes of files, and the second %d", needs, floods.CrateBytes(), losses.CrateBytes())
	}
	l.does(l.remove(summary.ID()))
	if objects := slices.Collect(l.ledger.Objects()); len(objects) > 0 || len(l.unburied()) > 0 {
		t.Errorf("%d objects and %d jobs stay", len(objects), len(l.unburied()))
	}
}

func TestADeletedJobIsNotCheckedOutsideItsStudysGroup(t *testing.T) {
	for _, steps := range [][]string{{"group", "job"}, {"job", "group"}, {"group", "study"}} {
		r := newSetRig(t)
		r.open(&schema.Set{Kind: study})
		first := r.add("floods", "a", 1)
		hash := answerOf("right").Hash
		r.count(&schema.Vote{Worker: 1, Job: first, Hash: hash[:], Value: &schema.Tail{}, Engine: uint32(quorum.Wasmtime)})
		r.mustComplete(first, "depths")
		r.mustComplete(r.add("years", "b", 1), "")
		r.mustComplete(r.add("", "c", 1, reading(first, "depths"), func(s *schema.Submit) { s.Order.Set = 0 }), "")
		isChecked := func() bool {
			j := r.ledger.Job(first)
			return slices.ContainsFunc(ledger.CheckKinds[:], j.NeedsChecks) && r.ledger.GroupOf(j) != "insurer"
		}
		if !isChecked() {
			t.Fatal("it is owed no check")
		}
		for _, step := range steps {
			switch step {
			case "group":
				r.open(&schema.Set{Kind: study, Group: "insurer"})
			case "job":
				r.does(r.remove(first))
			case "study":
				r.does(r.removeAllRuns())
			}
		}
		if isChecked() {
			t.Errorf("%v: any volunteer may check it", steps)
		}
	}
}
