package coordinator

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

type metrics struct {
	c        *Coordinator
	votes    prometheus.Counter
	voteWait prometheus.Histogram
	steps    prometheus.Histogram
}

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("tidepool_"+name, help, labels, nil)
}

var (
	leadingDesc  = describe("coordinator_leading", "1 on the coordinator that leads.")
	haltedDesc   = describe("halted", "1 if the pool has stopped because it was rolled back.")
	rulesDesc    = describe("rules_version", "The version of the rules in force.")
	differedDesc = describe("state_differences", "Coordinators whose state has differed from the others', as far as this one knows.")
	// Only the leader reports these.
	agentsDesc    = describe("agents", "Connected agents.", "standing")
	slotsDesc     = describe("slots", "Shards that the connected agents can run at once.")
	busyDesc      = describe("busy_slots", "Slots that hold a lease.")
	runningDesc   = describe("running_jobs", "Jobs that have not ended.")
	waitingDesc   = describe("waiting_jobs", "Running jobs that lack agents to run them.")
	unsettledDesc = describe("unsettled_shards", "Shards of running jobs that still need votes.")
	disputedDesc  = describe("disputed_jobs", "Sealed jobs on which a recheck disagreed.")
	expiredDesc   = describe("expired_lease_shards_total", "Shards whose leases expired, since this leader began.")
	lateDesc      = describe("late_answers_total", "Answers that came after their lease had ended, since this leader began.")
)

var (
	diskDesc        = describe("disk_bytes", "The size of the disk that holds the data folder.")
	roomDesc        = describe("disk_room_bytes", "What that disk has free beyond its reserve.")
	objectBytesDesc = describe("object_bytes", "The bulk data that this coordinator holds.")
	missingDesc     = describe("missing_objects", "Objects that this coordinator has yet to fetch.")
	lostDesc        = describe("lost_objects", "Objects of which it finds no copy anywhere.")
	cannotStoreDesc = describe("cannot_store", "1 if its last write of an object failed, other than for want of room.")
	// These are zero on all but the leader.
	fullDesc      = describe("disks_full", "1 while all work is paused because the disks are full.")
	stalledDesc   = describe("stalled", "1 while the pool has work and makes no progress.")
	overruledDesc = describe("overruled_servers", "Servers that have got a value wrong in the last week.")
	hinderedDesc  = describe("hindered_jobs", "Running jobs that are slowed or stopped by storage.")
)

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
	differed := map[string]bool{}
	for _, member := range m.c.host.Status().Members {
		if member.Differences > 0 || member.Disagrees {
			differed[member.Name] = true
		}
	}
	collected := []prometheus.Metric{m.votes, m.voteWait, m.steps, gauge(differedDesc, len(differed))}
	collected = append(collected, storageMetrics(m.c.objects.Report(), m.c.Health())...)
	m.c.locked(func() {
		l, dispatcher, err := m.c.core.Leader()
		collected = append(collected, flag(leadingDesc, err == nil), flag(haltedDesc, m.c.core.ledger.Pool().Halted != ""))
		collected = append(collected, gauge(rulesDesc, int(m.c.core.ledger.RulesVersion())))
		if err == nil {
			collected = append(collected, leaderMetrics(l, dispatcher)...)
		}
	})
	for _, metric := range slices.Concat(collected, m.fleetMetrics(), m.jobMetrics()) {
		out <- metric
	}
}

// fleetMetrics returns none unless this coordinator leads.
func (m *metrics) fleetMetrics() []prometheus.Metric {
	fleet, err := m.c.Fleet("")
	if err != nil {
		return nil
	}
	collected := []prometheus.Metric{gauge(slotsDesc, fleet.Slots), gauge(busyDesc, fleet.BusySlots)}
	for _, standing := range []ledger.Standing{ledger.Novice, ledger.Trusted, ledger.Caught} {
		collected = append(collected, gauge(agentsDesc, fleet.Standings[standing], string(standing)))
	}
	return collected
}

// jobMetrics returns none unless this coordinator leads.
func (m *metrics) jobMetrics() []prometheus.Metric {
	var running, waiting, unsettled int
	err := m.c.WalkJobs(func(j *ledger.Job, d *dispatch.Dispatcher) bool {
		if j.Running() {
			running++
			unsettled += int(j.Unsettled())
			if !j.Settings().Paused && d.Waiting(j.ID()) != "" {
				waiting++
			}
		}
		return true
	})
	if err != nil {
		return nil
	}
	return []prometheus.Metric{gauge(runningDesc, running), gauge(waitingDesc, waiting), gauge(unsettledDesc, unsettled)}
}

func leaderMetrics(l *ledger.Ledger, dispatcher *dispatch.Dispatcher) []prometheus.Metric {
	disputed := 0
	for _, j := range l.DisputedJobs() {
		if !j.Deleted() {
			disputed++
		}
	}
	expired, late := dispatcher.Losses()
	return []prometheus.Metric{
		gauge(disputedDesc, disputed),
		prometheus.MustNewConstMetric(expiredDesc, prometheus.CounterValue, float64(expired)),
		prometheus.MustNewConstMetric(lateDesc, prometheus.CounterValue, float64(late)),
	}
}

func storageMetrics(report objects.Report, health *Health) []prometheus.Metric {
	return []prometheus.Metric{
		gauge(diskDesc, int(report.TotalBytes)), gauge(roomDesc, int(report.Room())), gauge(objectBytesDesc, int(report.HeldBytes)),
		gauge(missingDesc, report.Missing), gauge(lostDesc, report.Lost), flag(cannotStoreDesc, report.Trouble != ""),
		flag(fullDesc, health.Full), flag(stalledDesc, health.Stall != ""), gauge(hinderedDesc, len(health.Hindrances)), gauge(overruledDesc, health.Overruled),
	}
}

func gauge(desc *prometheus.Desc, value int, labels ...string) prometheus.Metric {
	return prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...)
}

func flag(desc *prometheus.Desc, set bool) prometheus.Metric {
	if set {
		return gauge(desc, 1)
	}
	return gauge(desc, 0)
}
