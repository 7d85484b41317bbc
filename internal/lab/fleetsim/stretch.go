package fleetsim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A Race measures stretch: a new pool runs one job after another.
type Race struct {
	Run
	Policy Policy
	Tuning dispatch.Tuning
	// AtOnce, if it is over 1, splits each job among so many analysts, each with an input of its own.
	AtOnce int
	// OnJob, if set, hears of each job as it ends. Seeds run at once.
	OnJob func(seed int64, name string, stretch, runsPerShard float64)
	// MapDiskBytes and MapsPerSecond are as in [Config].
	MapDiskBytes  uint64
	MapsPerSecond float64
	// VoteTime is [Delays.Vote].
	VoteTime time.Duration
	// AnyPairs is as in [ledger.Rules].
	AnyPairs bool
	// Screening adds a last job, at that assurance.
	Screening bool
	// AwaitChecks lets the pool finish its later checks after the last job.
	AwaitChecks bool
	// Upset, if set, befalls the pool when half of each warm job is done.
	Upset Upset
}

// An Upset is a fault in mid-job.
type Upset string

// The upsets.
const (
	// LeaderDies and another takes over.
	LeaderDies Upset = "fail-over"
	// ManyVanish without a word, and nobody replaces them.
	ManyVanish Upset = "exodus"
	// LongStalls outlast leases, again and again.
	LongStalls Upset = "long-stalls"
)

const (
	vanishingShare = 0.3
	// In long stalls a gateway waits stallPatience shard times, and a machine is frozen for stalledShare of its time.
	stallPatience, stalledShare = 3, 0.08
)

// Lap is one of a race's jobs, over many seeds.
type Lap struct {
	Job string `json:"job"`
	// Stretch is against the capacity that the volunteers offered from moment to moment.
	Stretch Spread `json:"stretch"`
	// Bound is the stretch that the job's longest shard alone forces. See [Job.Bound].
	Bound        Spread `json:"bound"`
	Seconds      Spread `json:"seconds"`
	RunsPerShard Spread `json:"runs_per_shard"`
	// RunsWithChecks adds the runs since its seal, the last of which came CheckedSeconds after its submission.
	RunsWithChecks Spread `json:"runs_with_checks"`
	CheckedSeconds Spread `json:"checked_seconds"`
	// Catches are those on its blocks. Each may cost its later blocks a third vote.
	Catches Spread `json:"catches"`
	// TailSeconds is the time from 99% to the result.
	TailSeconds Spread `json:"tail_seconds"`
	// Provisional is the share of its shards that provisional outputs covered at half of its wait. Its worst is the least.
	Provisional Spread `json:"provisional"`
	// Messages are the answers, leases and cancellations that the leader handled: in all, and in its busiest shard time.
	Messages      Spread `json:"messages"`
	PeakMessages  Spread `json:"peak_messages"`
	ExpiredShards Spread `json:"expired_shards"`
	LateAnswers   Spread `json:"late_answers"`
	// DownloadBytes are those of the inputs that the gateways sent.
	DownloadBytes Spread `json:"download_bytes"`
	// DiskBytes is the most that a coordinator's objects took.
	DiskBytes Spread `json:"disk_bytes"`
	Wrong     int    `json:"wrong"`
}

// Spread sums up one figure over seeds.
type Spread struct {
	Median float64 `json:"median"`
	Mean   float64 `json:"mean"`
	Worst  float64 `json:"worst"`
}

func spreadOf[T any](items []T, figure func(T) float64) (s Spread) {
	values := make([]float64, len(items))
	for i, item := range items {
		values[i] = figure(item)
		s.Mean += values[i] / float64(len(items))
	}
	slices.Sort(values)
	s.Median, s.Worst = (values[len(values)/2]+values[(len(values)-1)/2])/2, values[len(values)-1]
	return s
}

type timing struct {
	*Job
	stretch, downloaded, provisional    float64
	messages, peak, expired, late, disk uint64
	catches                             int
}

// Repeat runs the race once for each of some seeds.
func (r Race) Repeat(ctx context.Context, firstSeed int64, seeds int) ([]Lap, error) {
	if _, own := assurances[r.Policy]; !own && (r.Upset == LeaderDies || r.AtOnce > 1) {
		return nil, errors.New("a rival has no leader to lose, and runs one job at a time")
	}
	names := slices.Clone(r.Jobs)
	if r.Screening {
		names = append(names, string(Screening))
	}
	timings := make([][]timing, max(seeds, 0)) // by seed, and then by job
	err := forSeeds(ctx, firstSeed, seeds, func(seed int64) error {
		config := NewConfig(r.Fleet)
		config.Fleet.Seed, config.Tuning, config.Cancelled, config.Delays.Vote = seed, r.Tuning, ctx.Err, r.VoteTime
		config.Rules.AnyPairs = r.AnyPairs
		if config.MapDiskBytes = r.MapDiskBytes; r.MapDiskBytes > 0 {
			config.Delays.Tick, config.MapsPerSecond = mapTick, r.MapsPerSecond
		}
		order := Order{Shards: r.Shards, InputBytes: r.InputBytes, Assurance: r.Policy.apply(&config)}
		s := New(config)
		for _, name := range names {
			var upset Upset
			if strings.HasPrefix(name, fleet.Warm) {
				upset = r.Upset
			} else if name == string(Screening) {
				order.Assurance = schema.Assurance_ASSURANCE_SCREENING
			}
			t := s.time(order, max(r.AtOnce, 1), upset)
			if !t.Done() {
				return stuck(seed)
			}
			if r.OnJob != nil {
				r.OnJob(seed, name, t.stretch, t.RunsPerShard())
			}
			timings[seed-firstSeed] = append(timings[seed-firstSeed], t)
		}
		if r.AwaitChecks {
			s.awaitChecks()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return lapsOf(names, timings), nil
}

// lapsOf returns a lap for each job. If several are warm, one more has each seed's median of those.
func lapsOf(names []string, timings [][]timing) (laps []Lap) {
	var warmJobs []int
	for job, name := range names {
		var seeds []timing
		for _, jobs := range timings {
			seeds = append(seeds, jobs[job])
		}
		if laps = append(laps, lapOf(name, seeds)); strings.HasPrefix(name, fleet.Warm) {
			warmJobs = append(warmJobs, job)
		}
	}
	if len(warmJobs) < 2 {
		return laps
	}
	var medians []timing
	for _, jobs := range timings {
		slices.SortFunc(warmJobs, func(a, b int) int { return cmp.Compare(jobs[a].stretch, jobs[b].stretch) })
		medians = append(medians, jobs[warmJobs[len(warmJobs)/2]])
	}
	return append(laps, lapOf(fleet.Warm, medians))
}

func lapOf(name string, timings []timing) Lap {
	lap := Lap{
		Job:            name,
		Stretch:        spreadOf(timings, func(t timing) float64 { return t.stretch }),
		Bound:          spreadOf(timings, timing.Bound),
		Seconds:        spreadOf(timings, func(t timing) float64 { return t.Took().Seconds() }),
		RunsPerShard:   spreadOf(timings, timing.RunsPerShard),
		RunsWithChecks: spreadOf(timings, func(t timing) float64 { return float64(t.Runs+t.LaterRuns) / float64(t.Shards) }),
		CheckedSeconds: spreadOf(timings, func(t timing) float64 { return (max(t.Checked, t.Ended) - t.Submitted).Seconds() }),
		Catches:        spreadOf(timings, func(t timing) float64 { return float64(t.catches) }),
		TailSeconds:    spreadOf(timings, func(t timing) float64 { return (t.Ended - t.Nearly).Seconds() }),
		Provisional:    spreadOf(timings, func(t timing) float64 { return t.provisional }),
		Messages:       spreadOf(timings, func(t timing) float64 { return float64(t.messages) }),
		PeakMessages:   spreadOf(timings, func(t timing) float64 { return float64(t.peak) }),
		ExpiredShards:  spreadOf(timings, func(t timing) float64 { return float64(t.expired) }),
		DownloadBytes:  spreadOf(timings, func(t timing) float64 { return t.downloaded }),
		DiskBytes:      spreadOf(timings, func(t timing) float64 { return float64(t.disk) }),
		LateAnswers:    spreadOf(timings, func(t timing) float64 { return float64(t.late) }),
	}
	lap.Provisional.Worst = lap.Provisional.Median
	for _, t := range timings {
		lap.Provisional.Worst = min(lap.Provisional.Worst, t.provisional)
		if t.Wrong {
			lap.Wrong++
		}
	}
	return lap
}

// time runs a job, and watches the pool one shard time after another.
func (s *Sim) time(order Order, parts int, upset Upset) timing {
	t := timing{Job: s.submitParts(order, parts), downloaded: -s.downloads.Bytes}
	expired, late := s.losses()
	if upset == LongStalls {
		s.beginLongStalls()
	}
	s.After(t.Ideal, func() { s.befall(upset) })
	firstShards := []uint64{0} // after each shard time
	for !t.Done() && s.now < s.deadline(t.Job) && !s.cancelled() {
		before := s.messageCount
		s.RunUntil(s.config.Fleet.ShardTime.Duration, t.Done)
		t.messages, t.peak = t.messages+s.messageCount-before, max(t.peak, s.messageCount-before)
		s.countLaterRuns()
		firstShards = append(firstShards, s.firstShards(t.Job))
	}
	t.provisional = float64(firstShards[(len(firstShards)-1)/2]) / float64(t.Shards)
	t.stretch, t.downloaded, t.disk = t.Stretch(), t.downloaded+s.downloads.Bytes, s.takeDiskPeak()
	if s.leader != nil && s.Ledger().Job(t.ID) != nil {
		t.catches = len(s.Ledger().CatchesIn(s.Ledger().Job(t.ID)))
	}
	if upset != LeaderDies { // a new dispatcher counts afresh
		t.expired, t.late = s.losses()
		t.expired, t.late = t.expired-expired, t.late-late
	}
	return t
}

// countLaterRuns brings the ended jobs' checks up to date.
func (s *Sim) countLaterRuns() {
	for _, j := range s.jobs {
		if s.leader == nil || !j.Done() {
			continue
		}
		if stored := s.Ledger().Job(j.ID); stored != nil && stored.Runs() > j.Runs+j.LaterRuns {
			j.LaterRuns, j.Checked = stored.Runs()-j.Runs, s.now
		}
	}
}

// awaitChecks lets time pass until no seal needs any, or none has been answered for ten shard times.
func (s *Sim) awaitChecks() {
	step := s.config.Fleet.ShardTime.Duration + time.Millisecond
	for last := s.now; s.leader != nil && s.now < last+10*step && !s.cancelled() && len(s.Ledger().JobsToCheck(math.MaxUint64, 1)) > 0; {
		s.Run(step)
		s.countLaterRuns()
		for _, j := range s.jobs {
			last = max(last, j.Checked)
		}
	}
}

// submitParts splits an order among some analysts, and returns a job that stands for all of them.
func (s *Sim) submitParts(order Order, parts int) *Job {
	if parts == 1 {
		return s.Submit(order)
	}
	whole, left := &Job{Order: order, Submitted: s.now, sim: s}, parts
	order.Shards = max(order.Shards/uint64(parts), 1)
	for i := range parts {
		order.Analyst = fmt.Sprint("analyst", i)
		j := s.Submit(order)
		whole.work, whole.longest, whole.Ideal = whole.work+j.work, max(whole.longest, j.longest), whole.Ideal+j.Ideal
		j.OnEnd = func() {
			whole.Runs, whole.Wrong, whole.Nearly = whole.Runs+j.Runs, whole.Wrong || j.Wrong, max(whole.Nearly, j.Nearly)
			if left--; left == 0 {
				whole.end(s.now)
			}
		}
	}
	return whole
}

func (s *Sim) losses() (expiredShards, lateAnswers uint64) {
	if s.leader == nil || s.Dispatcher() == nil {
		return 0, 0
	}
	return s.Dispatcher().Losses()
}

func (s *Sim) befall(upset Upset) {
	switch upset {
	case LeaderDies:
		s.FailOver()
	case ManyVanish:
		for _, number := range s.random.Perm(len(s.seats))[:int(vanishingShare*float64(len(s.seats)))] {
			s.vacate(&s.seats[number])
		}
	}
}

func (s *Sim) beginLongStalls() {
	shardTime := s.config.Fleet.ShardTime.Duration
	s.config.Delays.Silence = stallPatience * shardTime
	length := s.config.Delays.Silence + dispatch.ReconnectSeconds*time.Second + shardTime
	s.atRandom(stalledShare*float64(time.Hour)/float64(length), func(m *machine) { m.freeze(length) })
}

// firstShards returns how many of a job's first shards its provisional outputs cover.
func (s *Sim) firstShards(j *Job) uint64 {
	if s.leader == nil || s.Ledger().Job(j.ID) == nil || s.Ledger().Job(j.ID).Blank() {
		return 0
	}
	pieces := s.Ledger().FirstPieces(s.Ledger().Job(j.ID))
	if len(pieces) == 0 {
		return 0
	}
	return pieces[len(pieces)-1].Span.End()
}
