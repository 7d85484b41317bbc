package fleetsim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A Race measures stretch: a new pool runs one job cold, one warm, and one at screening.
type Race struct {
	Run
	Policy Policy
	Tuning dispatch.Tuning
	// Upset, if set, befalls the pool when half of the warm job is done.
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
	// Stretch is against the capacity that the fleet had from moment to moment.
	Stretch      Spread `json:"stretch"`
	Seconds      Spread `json:"seconds"`
	RunsPerShard Spread `json:"runs_per_shard"`
	// TailSeconds is the time from 99% to the result.
	TailSeconds Spread `json:"tail_seconds"`
	// Messages are the answers, leases and cancellations that the leader handled: in all, and in its busiest shard time.
	Messages      Spread `json:"messages"`
	PeakMessages  Spread `json:"peak_messages"`
	ExpiredShards Spread `json:"expired_shards"`
	LateAnswers   Spread `json:"late_answers"`
	Wrong         int    `json:"wrong"`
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
	stretch                       float64
	messages, peak, expired, late uint64
}

// Repeat runs the race once for each of some seeds.
func (r Race) Repeat(ctx context.Context, firstSeed int64, seeds int) ([]Lap, error) {
	if _, own := assurances[r.Policy]; !own && r.Upset == LeaderDies {
		return nil, errors.New("a rival has no leader to lose")
	}
	names := []string{"cold", "warm", "screening"}
	if r.Policy != Standard || r.Upset != "" {
		names = names[:2]
	}
	timings := make([][]timing, len(names))
	for i := range timings {
		timings[i] = make([]timing, max(seeds, 0))
	}
	err := forSeeds(ctx, firstSeed, seeds, func(seed int64) error {
		config := NewConfig(r.Fleet)
		config.Fleet.Seed, config.Tuning, config.Cancelled = seed, r.Tuning, ctx.Err
		order := Order{Shards: r.Shards, Assurance: r.Policy.apply(&config)}
		s := New(config)
		for lap, upset := range []Upset{"", r.Upset, ""}[:len(names)] {
			if names[lap] == "screening" {
				order.Assurance = schema.Assurance_ASSURANCE_SCREENING
			}
			if timings[lap][seed-firstSeed] = s.time(order, upset); !timings[lap][seed-firstSeed].Done() {
				return stuck(seed)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	laps := make([]Lap, len(names))
	for i, name := range names {
		laps[i] = lapOf(name, timings[i])
	}
	return laps, nil
}

func lapOf(name string, timings []timing) Lap {
	lap := Lap{
		Job:           name,
		Stretch:       spreadOf(timings, func(t timing) float64 { return t.stretch }),
		Seconds:       spreadOf(timings, func(t timing) float64 { return t.Took().Seconds() }),
		RunsPerShard:  spreadOf(timings, timing.RunsPerShard),
		TailSeconds:   spreadOf(timings, func(t timing) float64 { return (t.Ended - t.Nearly).Seconds() }),
		Messages:      spreadOf(timings, func(t timing) float64 { return float64(t.messages) }),
		PeakMessages:  spreadOf(timings, func(t timing) float64 { return float64(t.peak) }),
		ExpiredShards: spreadOf(timings, func(t timing) float64 { return float64(t.expired) }),
		LateAnswers:   spreadOf(timings, func(t timing) float64 { return float64(t.late) }),
	}
	for _, t := range timings {
		if t.Wrong {
			lap.Wrong++
		}
	}
	return lap
}

// time runs a job, and watches the pool one shard time after another.
func (s *Sim) time(order Order, upset Upset) timing {
	t := timing{Job: s.Submit(order)}
	work, shardTime := float64(t.Ideal)*s.Capacity(), s.config.Fleet.ShardTime.Duration
	expired, late := s.losses()
	if upset == LongStalls {
		s.beginLongStalls()
	}
	s.After(t.Ideal, func() { s.befall(upset) })
	for !t.Done() && s.now < s.deadline(t.Job) && !s.cancelled() {
		began, before, capacity := s.now, s.messageCount, s.Capacity()
		s.RunUntil(shardTime, t.Done)
		t.stretch += float64(s.now-began) * capacity / work
		t.messages, t.peak = t.messages+s.messageCount-before, max(t.peak, s.messageCount-before)
	}
	if upset != LeaderDies { // a new leader counts afresh
		t.expired, t.late = s.losses()
		t.expired, t.late = t.expired-expired, t.late-late
	}
	return t
}

func (s *Sim) losses() (expiredShards, lateAnswers uint64) {
	if s.leader == nil || s.leader.dispatcher == nil {
		return 0, 0
	}
	return s.leader.dispatcher.Losses()
}

func (s *Sim) befall(upset Upset) {
	switch upset {
	case LeaderDies:
		s.FailOver()
	case ManyVanish:
		everyone := s.random.Perm(len(s.seats))
		vanish(s.deal(&everyone, vanishingShare))
	}
}

func (s *Sim) beginLongStalls() {
	shardTime := s.config.Fleet.ShardTime.Duration
	s.config.Delays.Silence = stallPatience * shardTime
	length := s.config.Delays.Silence + s.config.Tuning.ReconnectGrace + shardTime
	s.atRandom(stalledShare*float64(time.Hour)/float64(length), func(m *machine) { m.freeze(length) })
}
