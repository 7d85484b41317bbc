package bench

import (
	"cmp"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
)

const (
	tracesFolder = "traces"
	// leastVotes is what any seal needs on each shard.
	leastVotes = 2
)

// The phases of a job are reached shard by shard, but for the last: a machine is done at its last answer before the seal.
const (
	firstLease = "first lease"
	firstVote  = "first vote"
	secondVote = "second vote"
	accepted   = "accepted"
	lastAnswer = "machines done"
)

// Breakdown says where a run's time went. Its times are seconds since the call to submit.
type Breakdown struct {
	// LimitSeconds is the least that the fleet could need: WorkSeconds twice over, at OfferedSpeed.
	LimitSeconds float64 `json:"limit_seconds"`
	// One slot of median speed would run each shard once in WorkSeconds. The fleet offered as much as OfferedSpeed such slots.
	WorkSeconds  float64 `json:"work_seconds"`
	OfferedSpeed float64 `json:"offered_speed"`

	Phases map[string]Spread `json:"phases"`

	SubmitSeconds float64 `json:"submit_seconds"`
	// A machine had had a free slot for at most so long, since the submission, when half of the job's leases came, and 99%.
	LeaseWaitP50Seconds float64 `json:"lease_wait_p50_seconds"`
	LeaseWaitP99Seconds float64 `json:"lease_wait_p99_seconds"`

	// These three are of the time until 90% of the shards were accepted. Slots has the shares of the offered slots' time.
	// OtherJobs is the share of the answered work that was for other jobs: the checks of earlier seals.
	Slots     map[string]float64 `json:"slots"`
	OtherJobs float64            `json:"other_jobs"`
	Load      Load               `json:"load"`

	// LastShards are the 1% whose last answers came last, before all were accepted, and LastShard is the very last.
	LastShards Delays `json:"last_shards"`
	LastShard  Delays `json:"last_shard"`

	// RunsWithChecks counts the answered runs of each shard until the benchmark's end. The last came after LastCheckSeconds.
	RunsWithChecks   float64 `json:"runs_with_checks"`
	LastCheckSeconds float64 `json:"last_check_seconds"`
}

// Spread is when half of some things had happened, 90% of them, and the last.
type Spread struct {
	Half float64 `json:"half"`
	Most float64 `json:"ninety_percent"`
	Last float64 `json:"last"`
}

func spreadOf(times []float64) Spread {
	slices.Sort(times)
	return Spread{percentile(times, 50), percentile(times, 90), percentile(times, 100)}
}

// percentile is zero if there are no times.
func percentile(sorted []float64, percent int) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[(len(sorted)*percent-1)/100]
}

// watched is what a [Breakdown] needs beside the fleet's trace, and is gathered while the job runs.
type watched struct {
	seed                           string
	submitSeconds, acceptedSeconds float64
	census                         fleet.Census
	servers                        func() Load
}

// see is called at each poll.
func (w *watched) see(r *Rig, job client.Job, seconds float64) {
	if 10*job.Progress() < 9*job.Shards {
		w.census = w.census.Plus(r.FleetReport().Census)
	} else {
		go w.servers() // its first call ends the watch, and must not hold up the polls
	}
	if job.Progress() == job.Shards && w.acceptedSeconds == 0 {
		w.acceptedSeconds = seconds
	}
}

// slotUses are the keys of [Breakdown.Slots], in the order of the text.
var slotUses = []struct {
	name string
	uses []fleet.Use
}{
	{"computing", []fleet.Use{fleet.Computing}},
	{"folding, on disk", []fleet.Use{fleet.Folding}},
	{"sending, fetching", []fleet.Use{fleet.Sending, fleet.Downloading}},
	{"stalled, cut off", []fleet.Use{fleet.Stalled, fleet.Unconnected}},
	{"waiting for an ack", []fleet.Use{fleet.AwaitingAck}},
	{"waiting for a lease", []fleet.Use{fleet.AwaitingLease}},
}

// breakDown reads the traces of a fleet that has stopped.
func (r *Rig) breakDown(runs []Run) error {
	paths, err := filepath.Glob(filepath.Join(r.path(tracesFolder), "*"))
	if err != nil || len(paths) == 0 {
		return err
	}
	var leases []fleet.Lease
	for _, path := range paths {
		if err := fleet.ReadTrace(path, func(l fleet.Lease) { leases = append(leases, l) }); err != nil {
			return err
		}
	}
	for i := range runs {
		if r.Profile.ShardTime.Duration > 0 {
			runs[i].Breakdown = breakDown(&runs[i], r.Profile.ForJob(runs[i].watched.seed), leases)
		}
	}
	return nil
}

// A span is a lease on a run's own clock.
type span struct {
	*fleet.Lease
	from, to float64
}

func (s span) shards() uint64 { return 1 << s.Level }

func breakDown(run *Run, profile fleet.Profile, leases []fleet.Lease) *Breakdown {
	b := &Breakdown{
		LimitSeconds: leastVotes * run.IdealSeconds, WorkSeconds: profile.Work(run.job.Shards),
		SubmitSeconds: run.watched.submitSeconds, Slots: map[string]float64{}, Load: run.watched.servers(),
	}
	b.OfferedSpeed = b.WorkSeconds / run.IdealSeconds
	for _, u := range slotUses {
		b.Slots[u.name] = run.watched.census.Share(u.uses...)
	}

	job, _ := strconv.ParseUint(run.Job, 16, 64) // the pool named it
	ninety := run.Tenths[8]
	var spans []span
	var waits []float64
	var early, others float64
	for i := range leases {
		l := &leases[i]
		from := time.Unix(0, l.CameAt).Sub(run.began).Seconds()
		s := span{l, from, from + float64(l.HeldSeconds)}
		if overlap := min(s.to, ninety) - max(s.from, 0); overlap > 0 {
			ran := float64(l.RunSeconds) * overlap / (s.to - s.from)
			if early += ran; l.Job != job {
				others += ran
			}
		}
		if l.Job != job {
			continue
		}
		if l.Fate == fleet.Answered {
			b.RunsWithChecks += float64(s.shards()) / float64(run.job.Shards)
			b.LastCheckSeconds = max(b.LastCheckSeconds, s.to)
		}
		if s.from < run.WallSeconds {
			spans, waits = append(spans, s), append(waits, min(float64(l.IdleSeconds), s.from))
		}
	}
	b.OtherJobs = others / max(early, math.SmallestNonzeroFloat64)
	slices.Sort(waits)
	b.LeaseWaitP50Seconds, b.LeaseWaitP99Seconds = percentile(waits, 50), percentile(waits, 99)

	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.to, b.to) })
	var ends []float64
	b.Phases, ends = phasesOf(spans, run)
	b.LastShards, b.LastShard = delaysOfLast(spans, ends, profile)
	return b
}

// phasesOf takes spans in the order of their ends. It also returns when each shard had its last answer before all were accepted.
func phasesOf(spans []span, run *Run) (phases map[string]Spread, ends []float64) {
	shards := run.job.Shards
	leased, votes, ends := slices.Repeat([]float64{run.WallSeconds}, int(shards)), make([]int, shards), make([]float64, shards)
	var voted [leastVotes][]float64
	machines := map[uint32]float64{}
	for _, s := range spans {
		counts := s.Fate == fleet.Answered && s.to <= run.WallSeconds
		if counts {
			machines[s.Seat] = s.to
		}
		for shard := s.Start; shard < s.Start+s.shards(); shard++ {
			if leased[shard] = min(leased[shard], s.from); !counts {
				continue
			}
			if earlier := votes[shard]; earlier < leastVotes {
				voted[earlier] = append(voted[earlier], s.to)
			}
			if votes[shard]++; s.to <= run.watched.acceptedSeconds {
				ends[shard] = s.to
			}
		}
	}
	return map[string]Spread{
		firstLease: spreadOf(leased), firstVote: spreadOf(voted[0]), secondVote: spreadOf(voted[1]),
		accepted:   {run.Tenths[4], run.Tenths[8], run.watched.acceptedSeconds},
		lastAnswer: spreadOf(slices.Collect(maps.Values(machines))),
	}, ends
}
