package coordinator

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

var fileSeeds = flag.Uint64("file-seeds", 12, "seeds for the test of kept files under random commands")

func TestEveryResultKeepsItsFilesWhateverIsAskedOrLost(t *testing.T) {
	tier.Long(t)
	for seed := range *fileSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFilesRig(t, 1, 1, 2, 3, 4), rand.New(rand.NewPCG(seed, 0))
			if rules := &f.core.config.Rules; seed%2 == 0 { // ended jobs are soon archived, and leave the memory
				rules.RecheckBlocks, rules.Cache = 50, ledger.Cache{}
			}
			f.restart()
			for range 80 {
				f.doAnything(random)
				f.pass([]time.Duration{0, 30, 100, 400, 3000}[random.IntN(5)] * time.Millisecond)
				f.reload()
			}
			f.until("all was mended", func() bool {
				f.pass(time.Second)
				for _, j := range slices.Clone(f.core.ledger.Jobs()) {
					if !j.Deleted() && !j.Running() && j.Order().Mends != 0 {
						f.delete(j) // it was cancelled
					}
				}
				return !slices.ContainsFunc(f.core.ledger.Jobs(), func(j *ledger.Job) bool {
					return j.Running() || !j.Deleted() && j.Result() != nil && f.wrongFiles(j, j.Contract().Shards) > 0
				})
			})
			for id := f.lastID; id > testJob; id-- {
				f.try(&schema.Command{Op: &schema.Command_Delete{Delete: id}})
			}
			f.wantNothingKept()
		})
	}
}

// try is for a command that may rightly be refused.
func (f *filesRig) try(command *schema.Command) {
	f.core.Propose(command, nil)
	f.commit()
}

func (f *filesRig) restart() {
	f.depose()
	f.core.Checkpoint(f.store)
	if err := f.core.Load(f.store); err != nil {
		f.Fatal(err)
	}
	for _, name := range f.inventory.Missing(1000, false) {
		f.inventory.SetLost(name)
	}
	f.newLeader()
	for _, session := range f.sessions {
		f.inbox(session)
		f.attach(session)
	}
}

func (f *filesRig) listedJobs() []*ledger.Job {
	return slices.DeleteFunc(slices.Clone(f.core.ledger.Jobs()), func(j *ledger.Job) bool { return j.Deleted() || j.ID() == testJob })
}

func (f *filesRig) doAnything(random *rand.Rand) {
	jobs := f.listedJobs()
	if len(jobs) == 0 || random.IntN(7) == 0 {
		f.submit(1+random.Uint64N(100), &schema.Order{Assurance: schema.Assurance(random.IntN(4))})
		return
	}
	j := jobs[len(jobs)-1-random.IntN(min(len(jobs), 4))]
	switch terms := *j.Contract(); random.IntN(9) {
	case 0:
		f.lastID++
		f.try(&schema.Command{Op: &schema.Command_Stop{Stop: &schema.Stop{Job: j.ID(), NewId: f.lastID, Shards: random.Uint64N(terms.Shards)}}})
	case 1:
		f.lastID++
		terms.Shards += 1 + random.Uint64N(50)
		order := &schema.Order{Id: f.lastID, Analyst: "ana", Contract: terms.Encode(), SubmittedKernel: terms.Kernel[:], Extends: j.ID(), Assurance: schema.Assurance(random.IntN(4))}
		order.RestsOn, order.KeptBy, order.Readings = j.Order().RestsOn, j.Order().KeptBy, j.Order().Readings
		f.try(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}})
	case 2:
		f.try(&schema.Command{Op: &schema.Command_Seal{Seal: j.ID()}})
	case 3:
		f.try(&schema.Command{Op: &schema.Command_Cancel{Cancel: j.ID()}})
	case 4:
		f.try(&schema.Command{Op: &schema.Command_Delete{Delete: j.ID()}})
	case 5:
		f.restart()
	default:
		if runs := f.core.ledger.CratedRuns(j, 0, terms.Shards); len(runs) > 0 {
			f.loseCrateOf(j, runs[random.IntN(len(runs))].Start)
		}
	}
}
