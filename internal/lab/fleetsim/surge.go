package fleetsim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
)

// A Surge is the model of [fleet.Surge]. Analysts keep large jobs running while newcomers make the fleet ten times as large, and then the leader dies.
//
// A smaller fleet stands for the whole one. Its leader is as much slower, and is told to plan for as many fewer votes, so it needs the same blocks.
// The model charges the leader for votes, for looks at leases, and for meeting agents and their leases. It leaves out sockets, Raft, values, and the time to enrol agents.
type Surge struct {
	Agents int
	// Rush is how long the newcomers take to join.
	Rush time.Duration
	// VoteTime is the leader's time for a vote, and Tuning its tuning, both at the full size.
	VoteTime time.Duration
	Tuning   dispatch.Tuning
	// OnPart, if set, is told of each part as it ends.
	OnPart func(SurgePart)
}

// A SurgeReport has its rates at the full size.
type SurgeReport struct {
	Parts []SurgePart `json:"parts"`
	// The analysts' jobs all have their results by the end. Tail is their median time from 99% to that.
	Jobs        int     `json:"jobs"`
	Wrong       int     `json:"wrong"`
	TailSeconds float64 `json:"tail_seconds"`
	// DrainSeconds is how long the last of them took, from when no more were sent.
	DrainSeconds float64 `json:"drain_seconds"`
	// SmallSeconds is the median time of the small jobs that visitors sent to the whole fleet.
	SmallSeconds float64 `json:"small_seconds"`
	// From the leader's death, the time until a vote was committed, and until a second had nine tenths of the former votes.
	StandstillSeconds float64 `json:"standstill_seconds"`
	RecoverySeconds   float64 `json:"recovery_seconds"`
	// LostSeconds is the whole fleet's time by which it has been less busy since then.
	LostSeconds float64 `json:"lost_seconds"`
}

// A SurgePart is one span of a surge.
type SurgePart struct {
	Name string `json:"name"`
	// Busy is the share of the working machines' slots that ran a shard.
	Busy           float64 `json:"busy"`
	VotesPerSecond float64 `json:"votes_per_second"`
	ShardsPerVote  float64 `json:"shards_per_vote"`
	// OfferedPerShard is the offered time that went into each accepted shard, in runs of it.
	OfferedPerShard float64 `json:"offered_per_shard"`
	// QueueSeconds is the most of the leader's time that answers waited for in the gateway.
	QueueSeconds float64 `json:"queue_seconds"`
}

const (
	surgeAnalysts, visitorShards = 60, 100
	// A smaller fleet has smaller jobs, so that they take as long. But a block is at most a page, which is a 4,096th
	// of its job. So a job keeps leastSurgeShards, and there are fewer analysts instead.
	leastSurgeShards = 270_000
	// Fleets of over hugeFleet agents have a [Config.ShardsAtOnce].
	hugeFleet, hugeFleetAtOnce = 50_000, 6
	// The whole fleet is watched for wholeFleetTakes, and then for two spans after the leader's death.
	wholeFleetTakes, deathTakes, aftermathTakes = 5 * time.Minute, 15 * time.Second, 2 * time.Minute
)

// Watch runs the surge, and then lets its jobs end.
func (u Surge) Watch(ctx context.Context, seed int64) (report SurgeReport, err error) {
	full := RunOf(fleet.Surge())
	share := float64(u.Agents) / float64(full.Fleet.Agents)
	if u.Agents < 100 || u.Rush <= 0 {
		return report, errors.New("a surge needs at least 100 agents, and some time for its rush")
	}
	config := NewConfig(full.Fleet)
	config.Fleet.Agents, config.Fleet.Seed, config.Fleet.Rush.Over.Duration = u.Agents, seed, u.Rush
	config.Warm, config.Tuning, config.Cancelled = true, u.Tuning, ctx.Err
	config.Tuning.VotesPerSecond *= share
	delays := &config.Delays
	delays.Vote, delays.Tick, delays.RoundTrip, delays.Gather = scale(u.VoteTime, 1/share), coordinator.TickInterval, 50*time.Millisecond, 5*time.Millisecond
	if u.Agents > hugeFleet {
		config.ShardsAtOnce = hugeFleetAtOnce
	}
	s := New(config)

	shards := max(uint64(share*float64(full.Shards)), leastSurgeShards)
	analysts := uint64(max(math.Round(surgeAnalysts*share*float64(full.Shards)/float64(shards)), 2))
	var large, small []*Job
	isOver := false
	var keepAsking func(analyst string, size uint64)
	keepAsking = func(analyst string, size uint64) {
		if !isOver {
			j := s.Submit(Order{Analyst: analyst, Shards: size})
			j.OnEnd, large = func() { keepAsking(analyst, shards) }, append(large, j)
		}
	}
	for i := range analysts { // each begins with a part of a job, as if they had begun at different times
		keepAsking(fmt.Sprint("analyst", i), shards*(i+1)/analysts)
	}

	watch := func(name string, span time.Duration) SurgePart {
		part := s.watchSurgePart(name, span, share)
		if report.Parts = append(report.Parts, part); u.OnPart != nil {
			u.OnPart(part)
		}
		return part
	}
	watch("first fleet", config.Fleet.Rush.After.Duration)
	watch("rush", u.Rush)
	for at := time.Duration(0); at < wholeFleetTakes; at += wholeFleetTakes / 30 {
		s.After(at, func() {
			small = append(small, s.Submit(Order{Analyst: fmt.Sprint("visitor", len(small)), Shards: visitorShards}))
		})
	}
	whole := watch("whole fleet", wholeFleetTakes)
	s.FailOver()
	s.timeRecovery(&report, whole.VotesPerSecond*share)
	report.LostSeconds = (whole.Busy - watch("leader dies", deathTakes).Busy) * deathTakes.Seconds()
	report.LostSeconds += (whole.Busy - watch("aftermath", aftermathTakes).Busy) * aftermathTakes.Seconds()

	isOver = true
	overAt := s.now
	for _, j := range s.jobs {
		if !s.Finish(j) {
			return report, cmp.Or(ctx.Err(), stuck(seed))
		}
		if j.Wrong {
			report.Wrong++
		}
	}
	report.DrainSeconds = (s.now - overAt).Seconds()
	report.Jobs, report.SmallSeconds = len(large), medianSeconds(small, (*Job).Took)
	report.TailSeconds = medianSeconds(large, func(j *Job) time.Duration { return j.Ended - j.Nearly })
	return report, nil
}

// timeRecovery counts the committed votes ten times a second, from the leader's death until they are back.
func (s *Sim) timeRecovery(report *SurgeReport, formerVotesPerSecond float64) {
	const looksPerSecond = 10
	died, counts := s.now, []int{s.leader.votes}
	var look func()
	look = func() {
		votes, since := s.leader.votes, (s.now - died).Seconds()
		if report.RecoverySeconds = since; counts[len(counts)-1] == counts[0] {
			report.StandstillSeconds = since
		}
		if counts = append(counts, votes); float64(votes-counts[max(len(counts)-1-looksPerSecond, 0)]) < 0.9*formerVotesPerSecond {
			s.After(time.Second/looksPerSecond, look)
		}
	}
	s.After(time.Second/looksPerSecond, look)
}

func medianSeconds(jobs []*Job, of func(*Job) time.Duration) float64 {
	jobs = slices.SortedFunc(slices.Values(jobs), func(a, b *Job) int { return cmp.Compare(of(a), of(b)) })
	return of(jobs[len(jobs)/2]).Seconds()
}

// watchSurgePart lets a span pass, on a fleet that is some share of the full one.
func (s *Sim) watchSurgePart(name string, span time.Duration, share float64) SurgePart {
	part, began, before, answersBefore := SurgePart{Name: name}, s.now, s.usage(), s.answerCount
	busy, slots := 0, 0
	for s.now < began+span && !s.cancelled() {
		s.Run(time.Second)
		for i := range s.seats {
			if m := s.seats[i].occupant; m != nil && !m.paused && !m.frozen() {
				busy, slots = busy+m.running, slots+m.Slots
			}
		}
		waiting := 0
		for _, event := range s.leader.gathered {
			waiting += len(event.Answers)
		}
		part.QueueSeconds = max(part.QueueSeconds, float64(waiting)*s.config.Delays.Vote.Seconds())
	}
	after, answers := s.usage(), float64(s.answerCount-answersBefore)
	part.Busy, part.VotesPerSecond = float64(busy)/float64(max(slots, 1)), answers/span.Seconds()/share
	part.ShardsPerVote = (after.all - before.all) / max(answers, 1)
	part.OfferedPerShard = s.offered(began, s.now) / s.config.Fleet.ShardTime.Seconds() / max(after.allAccepted-before.allAccepted, 1)
	return part
}
