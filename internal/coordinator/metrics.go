package coordinator

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

type metrics struct {
	c        *Coordinator
	votes    prometheus.Counter
	voteWait prometheus.Histogram
	steps    prometheus.Histogram
}

func newMetrics(c *Coordinator) *metrics {
	return &metrics{
		c:     c,
		votes: prometheus.NewCounter(prometheus.CounterOpts{Name: "tidepool_votes_total", Help: "Votes made durable while leading."}),
		voteWait: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "tidepool_vote_commit_seconds", Help: "From a batch's first vote arriving to its acknowledgement.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
		steps: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "tidepool_step_seconds", Help: "How long each step kept the coordinator from all others. The sum grows by 1 a second at its limit.",
			Buckets: []float64{0.001, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1},
		}),
	}
}

// Collector returns the coordinator's metrics.
func (c *Coordinator) Collector() prometheus.Collector { return c.metrics }

func (m *metrics) observeVotes(count int, waited time.Duration) {
	m.votes.Add(float64(count))
	m.voteWait.Observe(waited.Seconds())
}

// Describe sends nothing, since which metrics there are depends on who leads.
func (m *metrics) Describe(chan<- *prometheus.Desc) {}

func (m *metrics) Collect(out chan<- prometheus.Metric) {
	all := samples{m.votes, m.voteWait, m.steps}
	m.collectState(&all)
	m.collectStorage(&all)
	m.collectFleet(&all)
	m.collectJobs(&all)
	for _, metric := range all {
		out <- metric
	}
}

type samples []prometheus.Metric

func (s *samples) add(kind prometheus.ValueType, name, help string, value int, labels prometheus.Labels) {
	*s = append(*s, prometheus.MustNewConstMetric(prometheus.NewDesc("tidepool_"+name, help, nil, labels), kind, float64(value)))
}

func (s *samples) gauge(name, help string, value int) {
	s.add(prometheus.GaugeValue, name, help, value, nil)
}

func (s *samples) flag(name, help string, set bool) {
	if set {
		s.gauge(name, help, 1)
	} else {
		s.gauge(name, help, 0)
	}
}

func (m *metrics) collectState(s *samples) {
	differed := map[string]bool{}
	for _, member := range m.c.host.Status().Members {
		if member.Differences > 0 || member.Disagrees {
			differed[member.Name] = true
		}
	}
	s.gauge("state_differences", "Coordinators whose state has differed from the others', as far as this one knows.", len(differed))
	m.c.locked(func() {
		l, dispatcher, notLeading := m.c.core.Leader()
		s.flag("coordinator_leading", "1 on the coordinator that leads.", notLeading == nil)
		s.flag("halted", "1 if the pool has stopped because it was rolled back.", m.c.core.ledger.Pool().Halted != "")
		s.flag("sped_up", "1 if a benchmark has shortened the waits in the rules.", m.c.core.config.Tuning.SpeedUp > 1)
		s.gauge("rules_version", "The version of the rules in force.", int(m.c.core.ledger.RulesVersion()))
		if notLeading != nil {
			return
		}
		expired, late := dispatcher.Losses()
		s.add(prometheus.CounterValue, "expired_lease_shards_total", "Shards whose leases expired, since this leader began.", int(expired), nil)
		s.add(prometheus.CounterValue, "late_answers_total", "Answers that came after their lease had ended, since this leader began.", int(late), nil)
		s.gauge("disputed_jobs", "Sealed jobs on which a recheck disagreed.", len(slices.DeleteFunc(slices.Clone(l.DisputedJobs()), (*ledger.Job).Deleted)))
	})
}

func (m *metrics) collectStorage(s *samples) {
	report, health := m.c.objects.Report(), m.c.Health()
	s.gauge("disk_bytes", "The size of the disk that holds the data folder.", int(report.TotalBytes))
	s.gauge("disk_room_bytes", "What that disk has free beyond its reserve.", int(report.Room()))
	s.gauge("object_bytes", "The bulk data that this coordinator holds.", int(report.HeldBytes))
	s.gauge("missing_objects", "Objects that this coordinator has yet to fetch.", report.Missing)
	s.gauge("lost_objects", "Objects of which it finds no copy anywhere.", report.Lost)
	s.flag("cannot_store", "1 if its last write of an object failed, other than for want of room.", report.Trouble != "")
	// These are zero on all but the leader.
	s.flag("disks_full", "1 while all work is paused because the disks are full.", health.Full)
	s.flag("stalled", "1 while the pool has work and makes no progress.", health.Stall != "")
	s.gauge("overruled_servers", "Servers that have got a value wrong in the last week.", health.Overruled)
	s.gauge("hindered_jobs", "Running jobs that are slowed or stopped by storage.", len(health.Hindrances))
}

func (m *metrics) collectFleet(s *samples) {
	fleet, _, notLeading := m.c.Fleet("", 0)
	if notLeading != nil {
		return
	}
	s.gauge("slots", "Shards that the connected agents can run at once.", fleet.Slots)
	s.gauge("busy_slots", "Slots that hold a lease.", fleet.BusySlots)
	for _, standing := range []ledger.Standing{ledger.Novice, ledger.Trusted, ledger.Caught} {
		s.add(prometheus.GaugeValue, "agents", "Connected agents.", fleet.Standings[standing], prometheus.Labels{"standing": string(standing)})
	}
}

func (m *metrics) collectJobs(s *samples) {
	var running, waiting, unsettled int
	notLeading := m.c.WalkJobs(func(j *ledger.Job, d *dispatch.Dispatcher) bool {
		if j.Running() {
			running++
			unsettled += int(j.Unsettled())
			if !j.Settings().Paused && d.Waiting(j.ID()) != "" {
				waiting++
			}
		}
		return true
	})
	if notLeading == nil {
		s.gauge("running_jobs", "Jobs that have not ended.", running)
		s.gauge("waiting_jobs", "Running jobs that lack agents to run them.", waiting)
		s.gauge("unsettled_shards", "Shards of running jobs that still need votes.", unsettled)
	}
}
