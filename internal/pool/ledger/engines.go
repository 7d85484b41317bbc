package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/reduce"
)

// No vote shows a miscompile that the whole fleet shares. So a secret sample of each job is run on a second engine too.

const secondEngine = schema.CheckKind_CHECK_KIND_SECOND_ENGINE

const (
	// The sample is one shard in sampleOneIn, and at least leastSample. A bug that spoils one shard in 200 shows in those 99 times in 100.
	sampleOneIn, leastSample = 200, 1000
	// One block in earlyOneIn is checked while its job runs, which costs it about a thousandth of its time. Idle machines do the rest after the seal.
	// A job of under leastEarly shards would get too few such checks to show anything, and loses little if it must be run again.
	earlyOneIn, leastEarly = 1000, 10_000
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

// SecondEngine returns the engine that checks most of the job's sample, if it has one. Only a job that is to be sealed does.
func (j *Job) SecondEngine() quorum.Engine {
	usual := j.UsualEngine()
	if usual == quorum.NoEngine && j.AvoidedEngines() == 0 || j.RunsAgainWhole() || j.Screening() {
		return quorum.NoEngine
	}
	unfit := quorum.EngineSet(0).With(usual)
	if j.ranOn(j.AvoidedEngines()) {
		unfit = j.AvoidedEngines()
	}
	return fastestBut(unfit)
}

// SecondEngineFor returns the engine that checks one settled block of the job's sample.
func (j *Job) SecondEngineFor(span reduce.Block) quorum.Engine {
	b, _ := j.lookup(span)
	return j.engineAgainst(soleEngineOf(orUncut(b)))
}

// engineAgainst is for a block whose backers all ran one engine, or none. In a mixed fleet that may be the job's second.
func (j *Job) engineAgainst(sole quorum.Engine) quorum.Engine {
	second, other := j.SecondEngine(), fastestBut(quorum.EngineSet(0).With(sole))
	if second == quorum.NoEngine || second != sole || j.Avoids(other) {
		return second
	}
	return other
}

// soleEngineOf returns the engine that all backers of a block's answer ran, as far as they say, or none.
func soleEngineOf(b *block) (sole quorum.Engine) {
	for _, v := range b.Votes {
		switch {
		case !isRight(b, v) || v.Engine == quorum.NoEngine:
		case sole == quorum.NoEngine:
			sole = v.Engine
		case sole != v.Engine:
			return quorum.NoEngine
		}
	}
	return sole
}

func fastestBut(unfit quorum.EngineSet) quorum.Engine {
	for _, e := range quorum.Engines() {
		if !unfit.Has(e) {
			return e
		}
	}
	return quorum.NoEngine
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
	sample := &schema.EngineSample{From: book.firstOwnShard(j)}
	own, early := j.contract.Shards-sample.From, j.record.EarlySampleShards
	wanted := min(own, max(leastSample, max(own/sampleOneIn, early)-early))
	sample.Width = min(max(own/uint64(j.blocks), 1), wanted)
	sample.Windows = min((wanted+sample.Width-1)/sample.Width, own/sample.Width)
	if wanted+sample.Width > own {
		sample.Width, sample.Windows = own, 1
	}
	j.record.EngineSample = sample
	j.record.Checks = append(j.record.Checks, &schema.Checks{Kind: secondEngine, Shards: sample.Windows * sample.Width})
}

func (book *jobBook) firstOwnShard(j *Job) uint64 {
	if base := book.Job(j.record.Order.Extends); base != nil && base.contract != nil {
		return base.contract.Shards
	}
	return 0
}

// sampleWholeJob has every block of a sealed job checked, even those that have been.
func (book *jobBook) sampleWholeJob(j *Job) {
	r, from := j.record, book.firstOwnShard(j)
	r.EngineSample, r.EarlySampleShards = &schema.EngineSample{From: from, Windows: 1, Width: j.contract.Shards - from}, 0
	r.Checks = slices.DeleteFunc(r.Checks, func(c *schema.Checks) bool { return c.Kind == secondEngine })
	r.Checks = append(r.Checks, &schema.Checks{Kind: secondEngine, Shards: r.EngineSample.Width})
}

// inLateSample returns how many of a block's shards are in the windows of its sealed job's sample.
func (c *clerk) inLateSample(j *Job, span reduce.Block) (shards uint64) {
	s := j.record.EngineSample
	if s == nil || span.End() <= s.From {
		return 0
	}
	own := j.contract.Shards - s.From
	stretch := func(number uint64) uint64 { return s.From + number*own/s.Windows }
	for number := (max(span.Start, s.From) - s.From) * s.Windows / own; number < s.Windows && stretch(number) < span.End(); number++ {
		room := stretch(number+1) - stretch(number) - s.Width
		start := stretch(number) + c.secretNumber(j, forLateSample|number)%(room+1)
		if from, to := max(start, span.Start), min(start+s.Width, span.End()); from < to {
			shards += to - from
		}
	}
	return shards
}

// SecondEngineShards returns how many of the job's shards a second engine has confirmed, and how many of its sample are still to do.
// None that is in doubt counts as confirmed.
func (j *Job) SecondEngineShards() (confirmed, left uint64) {
	s := j.record.EngineSample
	left, _ = j.Unchecked(secondEngine)
	run := min(j.record.EarlySampleShards+s.GetWindows()*s.GetWidth()-left, j.contract.Shards-s.GetFrom())
	return run - min(run, j.record.UntriedShards+bit(j.Sealed())*j.Unsettled()), left
}
