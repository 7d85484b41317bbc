package pool

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// newCrowdedRig has room in memory for the votes of ten blocks.
func newCrowdedRig(t *testing.T) *setRig {
	r := newSetRig(t)
	r.rules.RecheckBlocks = 10
	r.reload()
	return r
}

func (r *setRig) screenForAColleague() {
	for range 20 {
		r.mustComplete(r.add("", fmt.Sprint(r.newID()), 1, assured(schema.Assurance_ASSURANCE_PAIRED), byColleague), "outputs")
	}
}

// screenWithQuorums ends a job whose shards are all accepted, since its voters are novices.
func (r *setRig) screenWithQuorums(shards uint64, changes ...func(*schema.Submit)) uint64 {
	for _, name := range []string{"dee", "eve", "fay"} {
		r.enrol(name, "", false)
	}
	job := r.add("", "a", shards, append(changes, assured(screening))...)
	r.compute(job, shards, "right", "dee", "eve", "fay")
	return r.mustComplete(job, "sums")
}

func TestAColleaguesScreeningCostsAScreenedJobNoRun(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"at once": func(*rig) {}, "evicted": (*rig).evict, "restarted": (*rig).reload,
		"indexed anew": func(r *rig) { r.rewriteJobs(func(*schema.Job) {}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newCrowdedRig(t)
			job := r.screenWithQuorums(6)
			stored := r.ledger.Job(job).StoredBytes()
			r.screenForAColleague()
			meanwhile(r.rig)
			if j := r.ledger.Job(job); j.Open() || j.StoredBytes() != stored {
				t.Errorf("it is still open: %v, and its quota went from %d bytes to %d", j.Open(), stored, j.StoredBytes())
			}
			r.does(r.seal(job))
			r.job = job
			if err := r.finishWith([]byte("sums")); err != nil {
				t.Errorf("%d shards must run again: %v", r.ledger.Job(job).Unsettled(), err)
			}
			r.checkBooks()
		})
	}
}

func TestABanReachesAParkedJobOnceItIsAskedToSeal(t *testing.T) {
	for _, steps := range [][]string{{"ban", "seal"}, {"evict", "ban", "seal"}, {"seal", "ban"}, {"evict", "seal", "ban"}} {
		r := newCrowdedRig(t)
		job := r.screenWithQuorums(6)
		r.screenForAColleague()
		for _, step := range steps {
			map[string]func(){"evict": r.evict, "ban": func() { r.setBanned("eve", true) }, "seal": func() { r.does(r.seal(job)) }}[step]()
		}
		if left := r.ledger.Job(job).Unsettled(); left != 6 {
			t.Fatalf("%v: %d shards lack a vote", steps, left)
		}
		r.compute(job, 6, "right", "ann")
		r.job = job
		r.does(r.finishWith([]byte("sums")))
	}
}

func TestAJobThatIsReadBackForASealStaysInMemoryForAnHour(t *testing.T) {
	r := newCrowdedRig(t)
	job := r.screenWithQuorums(6)
	r.screenForAColleague()
	r.evict()
	r.must(&schema.Command{Op: &schema.Command_Unpark{Unpark: job}})
	for _, wantParked := range []bool{false, true} {
		r.screenForAColleague()
		if j := r.ledger.Job(job); j.Parked() != wantParked || j.State() != schema.State_STATE_SCREENED {
			t.Errorf("after %v it is %s, and parked: %v", r.now, describeJob(j), j.Parked())
		}
		r.checkBooks()
		r.now += time.Hour
	}
}

func TestAParkedExtensionKeepsItsBase(t *testing.T) {
	r := newCrowdedRig(t)
	base := r.mustComplete(r.add("", "a", 2), "first sums")
	longer := r.screenWithQuorums(7, extending(base))
	r.screenForAColleague()
	r.reload()
	r.refuses(r.remove(base), ledger.JobName(longer))
	r.does(r.seal(longer))
	r.checkBooks()
	r.job = longer
	r.does(r.finishWith([]byte("sums")))
}

func TestAParkedJobsValuesAreInterimAndGoWithIt(t *testing.T) {
	r := newCrowdedRig(t)
	job := r.screenWithQuorums(6)
	r.must(&schema.Command{Op: &schema.Command_AddBatch{AddBatch: &schema.AddBatch{Job: job, Object: &schema.Object{Hash: testKernel[:], Size: 1}}}})
	r.screenForAColleague()
	if r.reload(); len(r.ledger.InterimObjects()) != 1 {
		t.Error("a backup would need its batch")
	}
	for _, j := range slices.Clone(r.ledger.Jobs()) {
		r.does(r.remove(j.ID()))
	}
	r.reload()
	for key := range r.store {
		if key[0] == pageKind || key[0] == ledger.ValueKey(0, 0, testKernel)[0] {
			t.Fatalf("%q stays", key)
		}
	}
	if objects := slices.Collect(r.ledger.Objects()); len(objects) > 0 {
		t.Errorf("%d objects stay", len(objects))
	}
}

func TestAParkedJobTakesLittleMemory(t *testing.T) {
	tier.Long(t)
	const jobs, shards, mostBytes = 50, 200, 4 << 10
	r := newCrowdedRig(t)
	for i := range jobs {
		r.mustComplete(r.add("", fmt.Sprint(i), shards, assured(screening)), "sums")
	}
	r.screenForAColleague()
	r.evict()
	held := heapBytes()
	r.ledger = nil
	if each := (held - heapBytes()) / jobs; each > mostBytes {
		t.Errorf("each job takes %d bytes", each)
	}
	runtime.KeepAlive(r)
}

// TestLivesOfParkedJobs is [TestLives] in a pool that mostly screens, and seals old jobs.
func TestLivesOfParkedJobs(t *testing.T) {
	tier.Numerical(t)
	for seed := range *lives / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newLife(t, 2*seed, schema.Version) // which has little room
			for range 40 {
				l.runToItsEnd(l.ledger.Job(l.add("", fmt.Sprint(l.newID()), 1+l.random.Uint64N(12), func(s *schema.Submit) {
					s.Order.Set, s.Order.Assurance = 0, oneOf(l.random, screening, schema.Assurance_ASSURANCE_PAIRED)
				})))
				l.checkedStep((*life).step)
				parked := slices.DeleteFunc(l.unburied(), func(j *ledger.Job) bool { return !j.Parked() })
				if len(parked) > 0 && l.random.IntN(2) == 0 {
					id := oneOf(l.random, parked...).ID()
					l.apply(oneOf(l.random, &schema.Command{Op: &schema.Command_Seal{Seal: id}}, &schema.Command{Op: &schema.Command_Unpark{Unpark: id}}))
					l.operate()
				}
			}
			l.checkStores()
			l.deleteEverything()
		})
	}
}
