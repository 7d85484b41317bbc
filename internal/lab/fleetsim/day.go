package fleetsim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A Day is a warm pool's working day. Sweeps keep the fleet full, while analysts send jobs of all sizes. After a quarter
// of the day the leader dies. After half of it most machines go silent, and they come back for the last sixth.
type Day struct {
	Run
	Analysts int
	// The first Sweeps of the analysts each run a sweep of Variants jobs, which has half of the largest job's shards.
	Sweeps, Variants int
	// Stored jobs have ended before the day begins.
	Stored int
	// ShardTimes is how long it is watched.
	ShardTimes int
	Tuning     dispatch.Tuning
	// VoteTime is [Delays.Vote].
	VoteTime time.Duration
}

const (
	// An analyst sends a job in every askEvery shard times, on average. It is small if it has up to smallShards.
	askEvery, smallShards = 4, 100
	// In the evening leavingShare of the machines go silent, within leavingFor shard times.
	leavingShare, leavingFor = 0.7, 3
	// Sizes follow a Zipf curve with this exponent. Nine jobs in ten are then small, and the rest have most of the shards.
	zipfExponent = 1.5
	// A small job that has not ended longestWait shard times after the day is counted as if it ended then.
	longestWait = 50
	// The ids of sets and stored jobs count from these, which those of [Sim.Submit] never reach.
	firstSetID, firstStoredID = 1 << 40, 1 << 41
)

// A DayReport is how a pool fared in a [Day].
type DayReport struct {
	// Busy is the share of the working machines' slots that ran a shard, and LeastBusy the same in the worst shard time.
	Busy      float64 `json:"busy"`
	LeastBusy float64 `json:"least_busy"`
	// RunsPerShard is the shard runs that were computed, for each shard that was accepted.
	RunsPerShard float64 `json:"runs_per_shard"`
	// InExodus has the small jobs that were under way at any time from when the first machine left until the last was given up. Small has all others.
	Small    Waits `json:"small_jobs"`
	InExodus Waits `json:"small_jobs_in_exodus"`
	// Wrong counts the jobs that ended with a wrong result.
	Wrong int `json:"wrong"`
	// The accepted shards of the variants that came least far and furthest, in the sweep where those differ most.
	LeastVariant uint64 `json:"least_variant_shards"`
	MostVariant  uint64 `json:"most_variant_shards"`
	// The real time that the leader's core took: for a tick and a submission on average, to take over, and in all.
	Tick       time.Duration `json:"tick_ns"`
	Submission time.Duration `json:"submission_ns"`
	TakeOver   time.Duration `json:"take_over_ns"`
	Leader     time.Duration `json:"leader_ns"`
	// MostJobs is the most that the dispatcher had in hand at once.
	MostJobs int `json:"most_jobs_in_hand"`
}

// Waits are the times from asking for a job to its seal, in shard times.
type Waits struct {
	Jobs   int     `json:"jobs"`
	Median float64 `json:"median"`
	P99    float64 `json:"p99"`
	Worst  float64 `json:"worst"`
}

func waitsOf(times []float64) Waits {
	if len(times) == 0 {
		return Waits{}
	}
	slices.Sort(times)
	return Waits{len(times), times[len(times)/2], times[(len(times)*99-1)/100], times[len(times)-1]}
}

// A workday is a [Day] under way.
type workday struct {
	Day
	sim    *Sim
	random *rand.Rand
	report DayReport
	sweeps [][]*Job
	asked  []*Job
	// How many of each the report's times add up.
	ticks, submissions int
}

// Watch runs the day.
func (day Day) Watch(ctx context.Context, seed int64) (DayReport, error) {
	if day.Analysts < max(day.Sweeps, 1) || min(day.Sweeps, day.Stored) < 0 || min(day.Variants, day.ShardTimes) < 1 {
		return DayReport{}, errors.New("a day needs an analyst for each sweep, and at least one analyst, variant and shard time")
	}
	d := &workday{Day: day, random: rand.New(rand.NewPCG(uint64(seed), 3))}
	config := NewConfig(day.Fleet)
	config.Fleet.Seed, config.Warm, config.Tuning, config.Cancelled, config.Delays.Vote = seed, true, day.Tuning, ctx.Err, day.VoteTime
	length := d.shardTimes(float64(day.ShardTimes))
	evening := d.shardTimes(settleFor) + length/2
	config.Fleet.Exodus = []fleet.Exodus{{
		Share: leavingShare, After: fleet.Duration{Duration: evening}, Over: fleet.Duration{Duration: d.shardTimes(leavingFor)}, AwayFor: fleet.Duration{Duration: length / 3},
	}}
	d.sim = New(config)
	s := d.sim

	d.storeJobs()
	for number := range day.Sweeps {
		d.submitSweep(number)
	}
	d.keepAsking()
	s.Run(d.shardTimes(settleFor))

	d.asked, s.config.OnStep = nil, d.timeSteps()
	s.After(length/4, s.FailOver)
	d.watchFleet()
	s.config.OnStep = nil
	d.report.Tick /= time.Duration(max(d.ticks, 1))
	d.report.Submission /= time.Duration(max(d.submissions, 1))
	d.compareVariants()
	d.awaitSmallJobs(evening, evening+d.shardTimes(leavingFor)+config.Delays.Silence)
	for _, j := range s.jobs {
		if j.Wrong {
			d.report.Wrong++
		}
	}
	return d.report, ctx.Err()
}

func (d *workday) shardTimes(count float64) time.Duration {
	return scale(d.Fleet.ShardTime.Duration, count)
}

func analystName(number int) string { return fmt.Sprint("analyst", number) }

// storeJobs leaves cancelled jobs in the ledger, which is far cheaper than running them.
func (d *workday) storeJobs() {
	terms := contractOf(1).Encode()
	for number := range d.Stored {
		order := &schema.Order{Id: firstStoredID + uint64(number), Analyst: analystName(number % d.Analysts), Contract: terms, SubmittedKernel: kernel[:]}
		d.sim.Do(&schema.Command{Op: &schema.Command_Submit{Submit: &schema.Submit{Order: order, Settings: &schema.Settings{Paused: true}}}})
		d.sim.Do(&schema.Command{Op: &schema.Command_Cancel{Cancel: order.Id}})
	}
}

func (d *workday) submitSweep(number int) {
	set := &schema.Set{Id: firstSetID + uint64(number), Analyst: analystName(number), Kind: schema.SetKind_SET_KIND_SWEEP, Key: "sweep", Places: uint32(d.Variants)}
	d.sim.Do(&schema.Command{Op: &schema.Command_OpenSet{OpenSet: &schema.OpenSet{Set: set}}})
	variants := make([]*Job, d.Variants)
	for i := range variants {
		variants[i] = d.sim.Submit(Order{Analyst: set.Analyst, Shards: max(d.Shards/2/uint64(d.Variants), 1), InputBytes: d.InputBytes, Sweep: set.Id, Variant: strconv.Itoa(i + 1)})
	}
	d.sweeps = append(d.sweeps, variants)
}

func (d *workday) keepAsking() {
	d.sim.After(d.shardTimes(d.random.ExpFloat64()*askEvery/float64(d.Analysts)), func() {
		shards := 1 + rand.NewZipf(d.random, zipfExponent, 1, d.Shards-1).Uint64()
		d.asked = append(d.asked, d.sim.Submit(Order{Analyst: analystName(d.random.IntN(d.Analysts)), Shards: shards}))
		d.keepAsking()
	})
}

// timeSteps returns a [Config.OnStep] that adds up the leader's time.
func (d *workday) timeSteps() func(kind string, took time.Duration) {
	r, next := &d.report, uint64(len(d.sim.jobs)+1)
	return func(kind string, took time.Duration) {
		switch r.Leader += took; {
		case kind == "tick":
			r.Tick, d.ticks = r.Tick+took, d.ticks+1
		case kind == "lead" || kind == "report":
			r.TakeOver += took
		case kind == "apply" && next <= uint64(len(d.sim.jobs)) && d.sim.Ledger().Job(next) != nil:
			r.Submission, d.submissions, next = r.Submission+took, d.submissions+1, next+1
		}
	}
}

// watchFleet lets the day pass.
func (d *workday) watchFleet() {
	const looksPerShardTime = 8
	s, r, before := d.sim, &d.report, d.sim.usage()
	var allBusy, allSlots float64
	r.LeastBusy = 1
	for range d.ShardTimes {
		var busy, slots float64
		for range looksPerShardTime {
			s.Run(d.shardTimes(1.0 / looksPerShardTime))
			for i := range s.seats {
				if m := s.seats[i].occupant; m != nil && !m.paused && !m.frozen() {
					busy, slots = busy+float64(m.running), slots+float64(m.Slots)
				}
			}
			if dispatcher := s.Dispatcher(); dispatcher != nil {
				r.MostJobs = max(r.MostJobs, dispatcher.Effort().Jobs)
			}
		}
		allBusy, allSlots, r.LeastBusy = allBusy+busy, allSlots+slots, min(r.LeastBusy, busy/max(slots, 1))
	}
	after := s.usage()
	r.Busy, r.RunsPerShard = allBusy/max(allSlots, 1), (after.all-before.all)/max(after.allAccepted-before.allAccepted, 1)
}

func (d *workday) compareVariants() {
	byProgress := func(a, b *Job) int { return cmp.Compare(a.Accepted, b.Accepted) }
	for _, variants := range d.sweeps {
		least, most := slices.MinFunc(variants, byProgress).Accepted, slices.MaxFunc(variants, byProgress).Accepted
		if r := &d.report; most-least >= r.MostVariant-r.LeastVariant {
			r.LeastVariant, r.MostVariant = least, most
		}
	}
}

// awaitSmallJobs lets those of the day end, on a pool that stays as busy.
func (d *workday) awaitSmallJobs(exodusFrom, exodusTo time.Duration) {
	s, end := d.sim, d.sim.now+d.shardTimes(longestWait)
	var usual, inExodus []float64
	for _, j := range slices.Clone(d.asked) {
		if j.Shards > smallShards {
			continue
		}
		s.RunUntil(end-s.now, j.Done)
		ended := cmp.Or(j.Ended, s.now)
		if wait := float64(ended-j.Submitted) / float64(d.shardTimes(1)); j.Submitted < exodusTo && ended > exodusFrom {
			inExodus = append(inExodus, wait)
		} else {
			usual = append(usual, wait)
		}
	}
	d.report.Small, d.report.InExodus = waitsOf(usual), waitsOf(inExodus)
}
