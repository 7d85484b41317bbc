package coordinator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestEveryReaderEndsAndItsSourcesKeepTheirFiles(t *testing.T) {
	tier.Long(t)
	for seed := range *fileSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFilesRig(t, 1, 1, 2, 3, 4), rand.New(rand.NewPCG(seed, 1))
			if rules := &f.core.config.Rules; seed%2 == 0 {
				rules.RecheckBlocks, rules.Cache = 150, ledger.Cache{}
			}
			f.restart()
			for range 120 {
				if random.IntN(2) == 0 {
					f.doAnything(random)
				} else {
					f.readOrFail(random)
				}
				f.pass([]time.Duration{0, 0, 30, 100, 400, 2000}[random.IntN(6)] * time.Millisecond)
				f.reload()
			}
			f.until("every job had ended, with all the files that it rests on", func() bool {
				f.pass(time.Second)
				f.doWhatJobsWaitFor()
				return !slices.ContainsFunc(f.listedJobs(), func(j *ledger.Job) bool { return j.Running() || j.Sealed() && f.lacksFiles(j) })
			})
			for _, j := range slices.Backward(f.listedJobs()) {
				f.try(&schema.Command{Op: &schema.Command_Delete{Delete: j.ID()}})
			}
			f.wantNothingKept()
		})
	}
}

func TestNoReaderWaitsForFilesThatCannotComeBack(t *testing.T) {
	for name, strand := range map[string]func(f *filesRig, source, reader *ledger.Job) string{
		"its source ran out of time, and was deleted": func(f *filesRig, source, reader *ledger.Job) string {
			f.fail(source, new(uint64))
			f.delete(source)
			return string(reader.Failure().GetText())
		},
		"it was stopped after a failure": func(f *filesRig, source, reader *ledger.Job) string {
			f.fail(reader, nil)
			f.do(&schema.Command{Op: &schema.Command_Cancel{Cancel: source.ID()}})
			var refusal error
			stop := &schema.Stop{Job: reader.ID(), NewId: f.lastID + 1, Shards: 900}
			f.core.Propose(&schema.Command{Op: &schema.Command_Stop{Stop: stop}}, func(outcome ledger.Outcome) { refusal = outcome.Err })
			f.commit()
			return fmt.Sprint(refusal)
		},
	} {
		f := newFilesRig(t, 1, 1, 2, 3)
		source := f.submit(50, &schema.Order{Assurance: schema.Assurance_ASSURANCE_SCREENING})
		f.wantEndedWithItsFiles(source)
		read := f.readerOf(source, 1000, schema.Assurance_ASSURANCE_SCREENING)
		read.GetSubmit().Order.Analyst = "colleague" // or the pool would refuse to end its source
		f.do(read)
		reader := f.core.ledger.Job(f.lastID)
		f.until("some were done", func() bool { return reader.SettledPrefix() > 0 })
		f.do(&schema.Command{Op: &schema.Command_Seal{Seal: source.ID()}})
		if reason := strand(f, source, reader); !strings.Contains(reason, "no longer has them") || reader.Unfinished() {
			t.Errorf("%s, and it is %v", name, reader.State())
		}
		f.delete(reader) // which has kept its first shards
		f.wantNothingKept()
	}
}

func (f *filesRig) readOrFail(random *rand.Rand) {
	jobs := slices.DeleteFunc(f.listedJobs(), func(j *ledger.Job) bool { return j.Result() == nil && !j.Running() })
	if len(jobs) == 0 {
		return
	}
	if j := jobs[len(jobs)-1-random.IntN(min(len(jobs), 3))]; j.Running() {
		f.fail(j, []*uint64{nil, new(uint64)}[random.IntN(2)])
	} else {
		f.try(f.readerOf(j, 1+random.Uint64N(40), schema.Assurance(random.IntN(4))))
	}
}

// fail is for lack of time if it names a shard.
func (f *filesRig) fail(j *ledger.Job, shard *uint64) {
	f.try(&schema.Command{Op: &schema.Command_Fail{Fail: &schema.Fail{Job: j.ID(), Failure: &schema.Failure{Shard: shard, Text: []byte("no good\n")}}}})
}

func (f *filesRig) readerOf(source *ledger.Job, shards uint64, assurance schema.Assurance) *schema.Command {
	terms, id := *f.contract, []uint64{source.ID()}
	terms.Inputs = []contract.Input{inputs.KeptInput(source.Contract(), "cells", contract.Digest{})}
	terms.Inputs[0].Name, terms.Shards, f.lastID = "from", shards, f.lastID+1
	order := &schema.Order{Id: f.lastID, Analyst: "ana", Contract: terms.Encode(), SubmittedKernel: terms.Kernel[:], Assurance: assurance, RestsOn: id, KeptBy: id}
	order.Readings = []*schema.Reading{{Job: source.ID(), Root: source.Result().Root}}
	return &schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order}}}
}

// doWhatJobsWaitFor does all that an analyst could.
func (f *filesRig) doWhatJobsWaitFor() {
	for _, j := range f.listedJobs() {
		switch {
		case j.Running():
		case j.Order().Mends != 0:
			f.try(&schema.Command{Op: &schema.Command_Delete{Delete: j.ID()}})
		case j.WorkKept():
			f.try(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: j.ID(), Fields: []string{"paused"}}}})
		case j.Screening() && f.core.ledger.Awaited(j):
			f.try(&schema.Command{Op: &schema.Command_Seal{Seal: j.ID()}})
		}
	}
}

func (f *filesRig) lacksFiles(j *ledger.Job) bool {
	return j.Contract() == nil || f.wrongFiles(j, j.Contract().Shards) > 0 ||
		slices.ContainsFunc(j.Order().KeptBy, func(id uint64) bool { return f.lacksFiles(f.core.ledger.Job(id)) })
}
