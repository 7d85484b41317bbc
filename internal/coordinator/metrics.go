package coordinator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// metrics are those that are counted as things happen: once for each step, frame or batch, and never for each vote. Package monitor reads the others.
type metrics struct {
	votes                      prometheus.Counter
	voteWait, queueWait, steps prometheus.Histogram
}

func newMetrics() *metrics {
	histogram := func(name, help string, buckets []float64) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	waits := prometheus.ExponentialBuckets(0.001, 2, 17)
	return &metrics{
		votes:     prometheus.NewCounter(prometheus.CounterOpts{Name: "tidepool_votes_total", Help: "Votes made durable while leading."}),
		queueWait: histogram("tidepool_vote_queue_seconds", "How long gateways' frames of votes waited for the leader.", waits),
		voteWait:  histogram("tidepool_vote_commit_seconds", "From a batch's first vote arriving to its acknowledgement.", waits),
		steps: histogram("tidepool_step_seconds", "How long each step kept the coordinator from all others. The sum grows by 1 a second at its limit.",
			[]float64{0.001, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1}),
	}
}

// Collectors returns the metrics that the coordinator counts itself.
func (c *Coordinator) Collectors() []prometheus.Collector {
	return []prometheus.Collector{c.metrics.votes, c.metrics.voteWait, c.metrics.queueWait, c.metrics.steps}
}

func (m *metrics) observeVotes(count int, waited time.Duration) {
	m.votes.Add(float64(count))
	m.voteWait.Observe(waited.Seconds())
}

func (m *metrics) observeFrame(waited time.Duration) { m.queueWait.Observe(waited.Seconds()) }

// Totals are what any coordinator's ledger says of the pool, whether it leads or not.
type Totals struct {
	Rules uint32
	// These two are since the ledger was loaded.
	AcceptedShards  uint64
	AcceptedSeconds float64
	// LastBackup is in Unix seconds, or zero.
	LastBackup int64
	SpedUp     bool
}

// Totals holds the lock only to copy them.
func (c *Coordinator) Totals() (t Totals) {
	c.locked(func() {
		l := c.core.ledger
		t = Totals{l.RulesVersion(), l.JobCounts().Computed, l.JobCounts().ComputedSeconds, l.Pool().LastBackup, c.core.config.Tuning.SpeedUp > 1}
	})
	return t
}
