package coordinator

import (
	"context"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

// The leader samples the pool, and each coordinator asks the others for the samples that it lacks. So the last day
// survives while any of them runs, and costs the log nothing. Longer records are for the metrics' collector.
const (
	// SamplesPath is for [Coordinator.AnswerSamples].
	SamplesPath = "/samples"

	sampleEvery, samplesLast = 10 * time.Second, 24 * time.Hour
	// shownSamples is about as many as a chart has pixels.
	shownSamples = 288
)

// A Sample is the pool at one time.
type Sample struct {
	Time            time.Time `json:"time"`
	Connected       int       `json:"connected"`
	BusyShare       float64   `json:"busy_share"`
	ShardsPerSecond float64   `json:"shards_per_second"`
	// Half of the RunningJobs were submitted at least WaitSeconds before.
	RunningJobs int     `json:"running_jobs"`
	WaitSeconds float64 `json:"wait_seconds"`
	StoredBytes uint64  `json:"stored_bytes"`
}

// A SampledSpan is from a coordinator's first sample to its last.
type SampledSpan struct{ From, To time.Time }

func (s SampledSpan) has(sample Sample) bool {
	return !sample.Time.Before(s.From) && !sample.Time.After(s.To)
}

type lastDay struct {
	mu   sync.Mutex
	kept []Sample // in order
}

// add drops samples from the future too, which a wrong clock may have left.
func (d *lastDay) add(now time.Time, more ...Sample) {
	d.mu.Lock()
	defer d.mu.Unlock()
	day := SampledSpan{now.Add(-samplesLast), now.Add(time.Minute)}
	d.kept = slices.DeleteFunc(append(d.kept, more...), func(s Sample) bool { return !day.has(s) })
	slices.SortFunc(d.kept, func(a, b Sample) int { return a.Time.Compare(b.Time) })
}

func (d *lastDay) span() SampledSpan {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.kept) == 0 {
		return SampledSpan{}
	}
	return SampledSpan{d.kept[0].Time, d.kept[len(d.kept)-1].Time}
}

func (d *lastDay) outside(span SampledSpan) []Sample {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(d.kept), span.has)
}

// thinned stands the last sample of each run for all of it, with the run's mean rates.
func (d *lastDay) thinned() []Sample {
	all, shown := d.outside(SampledSpan{}), []Sample{}
	for run := range slices.Chunk(all, 1+max(len(all)-1, 0)/shownSamples) {
		last := run[len(run)-1]
		last.BusyShare, last.ShardsPerSecond = 0, 0
		for _, s := range run {
			last.BusyShare += s.BusyShare / float64(len(run))
			last.ShardsPerSecond += s.ShardsPerSecond / float64(len(run))
		}
		shown = append(shown, last)
	}
	return shown
}

// LastDay returns a few hundred samples at most.
func (c *Coordinator) LastDay() []Sample { return c.lastDay.thinned() }

// AnswerSamples returns those that another coordinator lacks.
func (c *Coordinator) AnswerSamples(_ *http.Request, has SampledSpan) ([]Sample, error) {
	return c.lastDay.outside(has), nil
}

func (c *Coordinator) keepSampling(ctx context.Context) {
	var before shardCount
	for c.borrowSamples(ctx); wait.For(ctx, sampleEvery); {
		c.borrowSamples(ctx)
		sample, count, notLeading := c.takeSample(before)
		if before = count; notLeading == nil {
			c.lastDay.add(sample.Time, sample)
		}
	}
}

func (c *Coordinator) borrowSamples(ctx context.Context) {
	const patience = time.Second
	status := c.host.Status()
	for _, m := range status.Members {
		asking, stop := context.WithTimeout(ctx, patience)
		var theirs []Sample
		if m.Name != status.Name && c.peers.To(m.Name).Call(asking, m.Address+SamplesPath, c.lastDay.span(), &theirs) == nil {
			c.lastDay.add(time.Now(), theirs...)
		}
		stop()
	}
}

// A shardCount is of all jobs' accepted shards. inherited is the part of jobs that have come since the last count, and began with another's work.
type shardCount struct {
	at                  time.Time
	accepted, inherited uint64
	lastSerial          uint64
}

func countShards(l *ledger.Ledger, before shardCount) shardCount {
	count := shardCount{at: time.Now(), accepted: l.JobCounts().Accepted, lastSerial: l.LastSerial()}
	if before.at.IsZero() {
		return count
	}
	for j := range l.JobsAfter(min(before.lastSerial, count.lastSerial)) {
		if j.Order().Extends != 0 || j.StoppedFrom() != 0 {
			count.inherited += j.Accepted()
		}
	}
	return count
}

// perSecondSince is zero for a leader's first count. Deleting a job takes its shards out of the count.
func (c shardCount) perSecondSince(before shardCount) float64 {
	if before.at.IsZero() {
		return 0
	}
	return float64(c.accepted-min(before.accepted+c.inherited, c.accepted)) / c.at.Sub(before.at).Seconds()
}

func (c *Coordinator) takeSample(before shardCount) (sample Sample, count shardCount, err error) {
	fleet, err := c.Survey(Question{})
	if err != nil {
		return sample, count, err
	}
	var submitted []int64
	err = c.Peek(func(l *ledger.Ledger, _ *dispatch.Dispatcher) error {
		count = countShards(l, before)
		for _, bytes := range l.StoredBytes() {
			sample.StoredBytes += bytes
		}
		for _, j := range l.OpenJobs() {
			if j.Running() && !j.Settings().Paused {
				submitted = append(submitted, j.Submitted())
			}
		}
		return nil
	})
	sample.Time, sample.ShardsPerSecond = count.at.Round(0), count.perSecondSince(before)
	sample.Connected, sample.BusyShare = fleet.Agents, float64(fleet.BusySlots)/math.Max(float64(fleet.Slots), 1)
	if sample.RunningJobs = len(submitted); len(submitted) > 0 {
		sample.WaitSeconds = float64(max(count.at.Unix()-submitted[(len(submitted)-1)/2], 0))
	}
	return sample, count, err
}
