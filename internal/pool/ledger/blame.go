package ledger

import (
	"bytes"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Once a trial finds an engine faulty, the blocks outside the sample are as likely to be wrong. So the job distrusts that
// engine: all its votes are void, and its machines vote again on another. So do the kernel's other unsealed jobs, and its next ones.
//
// To void the votes of the kernel's other sealed jobs could run the pool's whole past three times more, on a slower engine.
// Those only avoid the engine. The votes behind their seals stand, but no new one counts, and their sample becomes
// the whole job. If that shows a difference, a trial follows as after any sample.

// A fault is remembered for faultSeconds. A release may have mended it by then, and if not the next sample finds it again.
const faultSeconds, mostFaults = 30 * 24 * 3600, 64

// FaultyEngines returns those that have been found to get the job's kernel wrong.
func (j *Job) FaultyEngines() quorum.EngineSet { return quorum.EngineSet(j.record.FaultyEngines) }

// DistrustsAnEngine reports whether there are any.
func (j *Job) DistrustsAnEngine() bool { return j.record.FaultyEngines != 0 }

// RunsAgainWhole reports whether a faulty engine's blocks all get new votes, so that no sample is needed.
// An archive has no votes to void. So a job that shows a fault only by then has every block checked, as the kernel's other seals do.
func (j *Job) RunsAgainWhole() bool {
	return j.DistrustsAnEngine() && (!j.record.Archived || !j.ranOn(quorum.EngineSet(j.record.AvoidedEngines)))
}

// Distrusts reports whether votes on an engine count for nothing in the job. One that is not known may be a faulty one.
func (j *Job) Distrusts(e quorum.Engine) bool {
	return j.DistrustsAnEngine() && (e == quorum.NoEngine || j.FaultyEngines().Has(e))
}

// EngineFaults returns those that were found in the month before a date, in Unix seconds, oldest first.
func (c *clerk) EngineFaults(date int64) []*schema.EngineFault {
	return slices.DeleteFunc(slices.Clone(c.pool.EngineFaults), func(f *schema.EngineFault) bool { return f.Time < date-faultSeconds })
}

// inheritFaults is for a job that has no votes yet, or is to count them all again.
func (c *clerk) inheritFaults(j *Job) { j.record.FaultyEngines |= uint32(c.faultsOf(j)) }

func (c *clerk) faultsOf(j *Job) (faulty quorum.EngineSet) {
	for _, f := range c.EngineFaults(c.time) {
		if bytes.Equal(f.Kernel, j.contract.Kernel[:]) {
			faulty = faulty.With(quorum.Engine(f.Engine))
		}
	}
	return faulty
}

// blameEngine is for an engine that a trial has found wrong on a block.
func (book *voteBook) blameEngine(e quorum.Engine, j *Job, span reduce.Block) {
	fault := &schema.EngineFault{
		Engine: uint32(e), Kernel: bytes.Clone(j.contract.Kernel[:]), Job: j.ID(), Start: span.Start, Level: uint32(span.Level), Time: book.time,
	}
	isNew := !book.faultsOf(j).Has(e)
	faults := slices.DeleteFunc(book.EngineFaults(book.time), func(f *schema.EngineFault) bool {
		return f.Engine == fault.Engine && bytes.Equal(f.Kernel, fault.Kernel)
	})
	faults = append(faults, fault)
	book.pool.EngineFaults = faults[max(len(faults)-mostFaults, 0):]
	if isNew {
		book.beginWarningSeals()
	}
	if j.record.Archived {
		book.warnSeal(j)
	}
	book.distrust(e, j)
	for _, other := range book.open { // one that has ended may yet be sealed, resumed or stopped
		if other.contract.Kernel == j.contract.Kernel {
			book.distrust(e, other)
		}
	}
}

func (book *voteBook) distrust(e quorum.Engine, j *Job) {
	if j.FaultyEngines().Has(e) {
		return
	}
	if e == j.UsualEngine() {
		j.record.ShardSeconds = 0 // it was measured on that engine
	}
	j.record.FaultyEngines = uint32(j.FaultyEngines().With(e))
	book.announce(j)
	book.recountSince(j, 0)
}

// AvoidedEngines returns those that the job takes no new vote from.
func (j *Job) AvoidedEngines() quorum.EngineSet {
	return quorum.EngineSet(j.record.FaultyEngines | j.record.AvoidedEngines)
}

// SampleEdition changes whenever the job's sample may have begun afresh. A report of checks must carry it.
func (j *Job) SampleEdition() uint32 { return j.record.AvoidedEngines }

// Avoids is like [Job.Distrusts], for new votes.
func (j *Job) Avoids(e quorum.Engine) bool {
	return j.AvoidedEngines() != 0 && (e == quorum.NoEngine || j.AvoidedEngines().Has(e))
}

// discounts reports whether a vote is void for its engine's sake.
func (j *Job) discounts(b *block, v vote) bool {
	return j.Avoids(v.Engine) && (j.Distrusts(v.Engine) || !isRight(b, v))
}

// ranOn reports whether any of the job's votes may have been run on one of some engines.
func (j *Job) ranOn(engines quorum.EngineSet) bool {
	for e, runs := range j.record.EngineRuns {
		if runs > 0 && engines.Has(quorum.Engine(e)) {
			return true
		}
	}
	return engines != 0 && j.UsualEngine() == quorum.NoEngine
}

// beginWarningSeals has Recount commands go through all jobs, since the index has no list of a kernel's.
// At the rise to version 6, that pass also finds the old jobs that have had no checks.
func (c *clerk) beginWarningSeals() {
	if c.RulesVersion() >= 6 {
		c.pool.NextToWarn = 1
	}
}

// goOnWarningSeals goes as far as the command's budget does.
func (book *voteBook) goOnWarningSeals() {
	if book.pool.NextToWarn == 0 {
		return
	}
	for j := range book.JobsAfter(book.pool.NextToWarn - 1) {
		if book.recountBudget <= 0 {
			book.pool.NextToWarn = j.Serial()
			return
		}
		book.recountBudget -= jobCost
		book.oweChecksIfOld(j)
		book.warnSeal(j)
		if j.record.Parked && book.faultsOf(j)&^j.FaultyEngines() != 0 { // the pool may have forgotten the fault by its seal
			book.saveJob(j)
			book.inheritFaults(j)
		}
	}
	book.pool.NextToWarn = 0
}

// warnSeal has a sealed job avoid the engines that are known to get its kernel wrong.
func (book *voteBook) warnSeal(j *Job) {
	if !j.hasVotes() || book.RulesVersion() < 6 {
		return
	}
	news := book.faultsOf(j) &^ j.AvoidedEngines()
	if news == 0 {
		return
	}
	j.record.AvoidedEngines |= uint32(news)
	book.announce(j)
	if j.ranOn(news) && !j.DistrustsAnEngine() && (!j.Deleted() || len(j.record.Checks) > 0) {
		book.sampleWholeJob(j)
	}
	if j.Unsettled() > 0 {
		book.recountSince(j, 0)
	}
}
