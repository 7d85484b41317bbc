package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// No vote shows a miscompile that the whole fleet shares. So a secret sample of each job is run on a second engine too.
// If a trial then finds an engine faulty, the blocks outside the sample are as likely to be wrong. So the job distrusts
// that engine: all its votes are void, and its machines vote again on another. So do the kernel's other unsealed jobs, and its next ones.

const (
	// The sample is one shard in sampleOneIn, and at least leastSample. A bug that spoils one shard in 200 shows in those 99 times in 100.
	sampleOneIn, leastSample = 200, 1000
	// One block in earlyOneIn is checked while its job runs, which costs it about a thousandth of its time. Idle machines do the rest after the seal.
	// A job of under leastEarly shards would get too few such checks to show anything, and loses little if it must be run again.
	earlyOneIn, leastEarly = 1000, 10_000
	// A fault is remembered for faultSeconds. A release may have mended it by then, and if not the next sample finds it again.
	faultSeconds, mostFaults = 30 * 24 * 3600, 64
)

// noteEngine counts what a vote was run on.
func (j *Job) noteEngine(v *schema.Vote) {
	if v.Engine != 0 {
		counts := j.record.EngineRuns
		counts = append(counts, make([]uint64, max(int(v.Engine)+1-len(counts), 0))...)
		counts[v.Engine] += SpanOf(v).Size()
		j.record.EngineRuns = counts
	}
}

// UsualEngine returns the engine that most of the job's votes were run on, if any is known.
func (j *Job) UsualEngine() quorum.Engine {
	if len(j.record.EngineRuns) == 0 {
		return quorum.NoEngine
	}
	return quorum.Engine(slices.Index(j.record.EngineRuns, slices.Max(j.record.EngineRuns)))
}

// SecondEngine returns the engine that checks the job's sample, if it has one. Only a job that is to be sealed does.
func (j *Job) SecondEngine() quorum.Engine {
	usual := j.UsualEngine()
	if usual == quorum.NoEngine || j.DistrustsAnEngine() || j.Screening() {
		return quorum.NoEngine
	}
	engines := quorum.Engines()
	return engines[slices.IndexFunc(engines, func(e quorum.Engine) bool { return e != usual })]
}

// secretNumber returns one that no agent can know.
func (c *clerk) secretNumber(j *Job, of uint64) uint64 {
	var text [16]byte
	binary.BigEndian.PutUint64(text[:8], j.firstID())
	binary.BigEndian.PutUint64(text[8:], of)
	c.secret.Encrypt(text[:], text[:])
	return binary.BigEndian.Uint64(text[:])
}

// These keep the numbers of one use apart from those of another, and from a shard's.
const forEarlySample, forLateSample = 1 << 62, 2 << 62

// IsInEarlySample reports whether a block should be checked on a second engine before the seal, if there is time.
func (c *clerk) IsInEarlySample(j *Job, span reduce.Block) bool {
	if !j.Running() || c.pool.ChecksOff || j.contract.Shards < leastEarly || c.secretNumber(j, forEarlySample|span.Start)%earlyOneIn != 0 {
		return false
	}
	b, _ := j.lookup(span)
	return orUncut(b).Trial == nil
}

// oweEngineChecks picks the sample of a job that has just been sealed. Its own shards are divided into equal stretches, and
// each has a window about as wide as a block. So the sample is spread over the whole job, and cannot fall short by chance.
func (book *jobBook) oweEngineChecks(j *Job) {
	if j.SecondEngine() == quorum.NoEngine {
		return
	}
	sample := &schema.EngineSample{}
	if base := book.Job(j.record.Order.Extends); base != nil {
		sample.From = base.contract.Shards
	}
	own, early := j.contract.Shards-sample.From, j.record.EarlySampleShards
	wanted := min(own, max(leastSample, max(own/sampleOneIn, early)-early))
	sample.Width = min(max(own/uint64(j.blocks), 1), wanted)
	sample.Windows = min((wanted+sample.Width-1)/sample.Width, own/sample.Width)
	if wanted+sample.Width > own {
		sample.Width, sample.Windows = own, 1
	}
	j.record.EngineSample = sample
	j.record.Checks = append(j.record.Checks, &schema.Checks{Kind: schema.CheckKind_CHECK_KIND_SECOND_ENGINE, Shards: sample.Windows * sample.Width})
}

// inLateSample returns how many of a block's shards are in the windows of its sealed job's sample.
func (c *clerk) inLateSample(j *Job, span reduce.Block) (shards uint64) {
	s := j.record.EngineSample
	if s == nil || span.Start < s.From {
		return 0
	}
	own := j.contract.Shards - s.From
	stretch := func(number uint64) uint64 { return s.From + number*own/s.Windows }
	for number := (span.Start - s.From) * s.Windows / own; number < s.Windows && stretch(number) < span.End(); number++ {
		room := stretch(number+1) - stretch(number) - s.Width
		start := stretch(number) + c.secretNumber(j, forLateSample|number)%(room+1)
		if from, to := max(start, span.Start), min(start+s.Width, span.End()); from < to {
			shards += to - from
		}
	}
	return shards
}

// SecondEngineShards returns how many of the job's shards a second engine has confirmed, and how many of its sample are still to do.
func (j *Job) SecondEngineShards() (confirmed, left uint64) {
	s := j.record.EngineSample
	left, _ = j.Unchecked(schema.CheckKind_CHECK_KIND_SECOND_ENGINE)
	return min(j.record.EarlySampleShards+s.GetWindows()*s.GetWidth()-left, j.contract.Shards-s.GetFrom()), left
}

// FaultyEngines returns those that have been found to get the job's kernel wrong.
func (j *Job) FaultyEngines() quorum.EngineSet { return quorum.EngineSet(j.record.FaultyEngines) }

// DistrustsAnEngine reports whether there are any.
func (j *Job) DistrustsAnEngine() bool { return j.record.FaultyEngines != 0 }

// Distrusts reports whether votes on an engine count for nothing in the job. One that is not known may be a faulty one.
func (j *Job) Distrusts(e quorum.Engine) bool {
	return j.DistrustsAnEngine() && (e == quorum.NoEngine || j.FaultyEngines().Has(e))
}

// EngineFaults returns those that were found in the month before a date, in Unix seconds, oldest first.
func (c *clerk) EngineFaults(date int64) []*schema.EngineFault {
	return slices.DeleteFunc(slices.Clone(c.pool.EngineFaults), func(f *schema.EngineFault) bool { return f.Time < date-faultSeconds })
}

// inheritFaults is for a job that has no votes yet.
func (c *clerk) inheritFaults(j *Job) {
	for _, f := range c.EngineFaults(c.time) {
		if bytes.Equal(f.Kernel, j.contract.Kernel[:]) {
			j.record.FaultyEngines = uint32(j.FaultyEngines().With(quorum.Engine(f.Engine)))
		}
	}
}

// blameEngine is for an engine that a trial has found wrong on a block.
func (book *voteBook) blameEngine(e quorum.Engine, j *Job, span reduce.Block) {
	fault := &schema.EngineFault{
		Engine: uint32(e), Kernel: bytes.Clone(j.contract.Kernel[:]), Job: j.ID(), Start: span.Start, Level: uint32(span.Level), Time: book.time,
	}
	faults := slices.DeleteFunc(book.EngineFaults(book.time), func(f *schema.EngineFault) bool {
		return f.Engine == fault.Engine && bytes.Equal(f.Kernel, fault.Kernel)
	})
	faults = append(faults, fault)
	book.pool.EngineFaults = faults[max(len(faults)-mostFaults, 0):]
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
