package fleetsim

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// The kinds of trial that are no kind of liar in a fleet file.
const (
	// Sleeper is honest until a random moment in the job, and from then on always wrong.
	Sleeper fleet.Kind = "sleeper"
	// Turncoat is honest until the job is sealed, and from then on always wrong, as after a bad update. A second job follows.
	Turncoat fleet.Kind = "turncoat"
	// ClassBug is one more class of machine, all of which are wrong alike on a few shards.
	ClassBug fleet.Kind = "class-bug"
	// Miscompile has an engine get a few shards wrong, on all of its machines alike.
	Miscompile fleet.Kind = "miscompile"
	// Blamer is honest on every engine but one, and wrong there like all of its kind, so that the engine seems faulty.
	Blamer fleet.Kind = "blamer"
	// Office has the largest office plot with one machine of another owner. The office gambles.
	Office fleet.Kind = "office"
	// Accomplice is the same plot, in which the one machine gambles and the office backs it.
	Accomplice fleet.Kind = "accomplice"
	// SmallPool draws for each job 3 to 20 owners, 1 to 200 shards, and two owners who are wrong alike,
	// or one if there are under five.
	SmallPool fleet.Kind = "small-pool"
)

// Kinds lists the kinds of trial.
func Kinds() []fleet.Kind {
	return []fleet.Kind{fleet.Always, fleet.Flaky, fleet.SameBug, Sleeper, Turncoat, ClassBug, Miscompile, Blamer, fleet.Plotter, Office, Accomplice, SmallPool}
}

// A Policy is one of Tidepool's assurances, or a [Rival].
type Policy string

// Tidepool's own policies.
const (
	Screening Policy = "screening"
	Paired    Policy = "paired"
	Standard  Policy = "standard"
	Strict    Policy = "strict"
)

var assurances = map[Policy]schema.Assurance{
	Screening: schema.Assurance_ASSURANCE_SCREENING,
	Paired:    schema.Assurance_ASSURANCE_PAIRED,
	Standard:  schema.Assurance_ASSURANCE_STANDARD,
	Strict:    schema.Assurance_ASSURANCE_STRICT,
}

// Policies lists them all.
func Policies() []Policy {
	return []Policy{Screening, Paired, Standard, Strict, Policy(Fixed2), Policy(Fixed3), Policy(Adaptive)}
}

// apply has a pool follow the policy, and returns the assurance for its jobs.
func (p Policy) apply(config *Config) schema.Assurance {
	assurance, own := assurances[p]
	if !own {
		config.Rival = Rival(p)
	}
	return assurance
}

// Repertoire returns the plotters' named tactics.
func Repertoire() []Tactics {
	// A hundredth of a shard time puts each gamble in a log entry of its own.
	const fast, tail, gap = 4, 0.9, 0.01
	const chances = 9
	return []Tactics{
		{Name: "plain", Speed: 1, Slots: 1, Gap: gap, Open: chances},
		{Name: "fast", Speed: fast, Slots: 2, Gap: gap, Open: chances},
		{Name: "at-once", Speed: fast, Slots: 1, Open: 3 * chances},
		{Name: "tail", Speed: fast, Slots: 2, Gap: gap, Open: chances, From: tail},
		{Name: "tail-wave", Speed: fast, Slots: 2, Gap: gap, Open: 3 * chances, From: tail},
		{Name: "linger", Speed: fast, Slots: 2, Gap: gap, Open: chances, From: tail, Linger: 3},
		{Name: "dodge", Speed: fast, Slots: 2, Gap: gap, Open: chances, Dodge: true},
		{Name: "fish", Speed: fast, Slots: 2, Gap: gap, Open: chances, Drop: true, Reconnect: true},
		{Name: "unseat", Speed: fast, Slots: 2, Gap: gap, Open: chances, Unseat: true},
		{Name: "fastest", Speed: fast * fast, Slots: 2, Open: math.MaxInt},
	}
}

// A Trial is a job on a warm pool, whose liars have clean records.
type Trial struct {
	Policy Policy
	// Day is the run whose fleet it has, but for the number of agents and the liars.
	Day    fleet.Run
	Agents int
	Shards uint64
	// MaxBlock bounds the shards in a block. Zero means 1, which gives liars the most blocks to meet on.
	MaxBlock uint64
	Kind     fleet.Kind
	Share    float64 // of the agents that lie
	// Noise is the share of their shards that all other machines get wrong. The pool has found that out, unless NoiseIsNew.
	Noise      float64
	NoiseIsNew bool
	// BadShards is how many shards a [ClassBug] or a [Miscompile] spoils.
	BadShards int
	// Engine is the one that a [Miscompile] is in, or that a [Blamer] blames.
	Engine sandbox.Engine
	// These are as in a [fleet.Profile]. With LiarsWithoutCgo, all liars are such builds too.
	WithoutCgo, Older float64
	LiarsWithoutCgo   bool
	// Classes, if set, are the sizes of the classes of machine, in any unit.
	Classes []float64
	// Makers, if set, are the shares of the makers of processors, in any unit. Gamblers claim the last, and their backers the first.
	Makers []float64
	// Claims, if set, are the class that a quarter of the plotters claim, and the class of the rest. Only the quarter gamble.
	Claims []int
	// Invitations, if set, has the plotters join through so many, which make an owner of each.
	Invitations int
	// Vouched is the share of the agents that are vouched for. With EveryBlock, the job asks for their votes on all blocks.
	Vouched    float64
	EveryBlock bool
	// SealLater has a job that ends as screened sealed at once, and counts what comes of that.
	SealLater bool
	// FullFleet has another analyst's job keep every machine busy. Plotters leave that one alone.
	FullFleet bool
	Tactics   Tactics
	Rules     ledger.Rules
	// VoteTime is [Delays.Vote].
	VoteTime time.Duration
	Tuning   dispatch.Tuning
}

// Risk is what came of many trials.
type Risk struct {
	Jobs int `json:"jobs"`
	// Wrong jobs have a wrong value in their result.
	Wrong int `json:"wrong"`
	// Stuck jobs did not end. Seeds has those of the first few that were wrong or stuck.
	Stuck int     `json:"stuck"`
	Seeds []int64 `json:"seeds,omitempty"`
	// WrongByTwo are the wrong jobs that plotters won with a quorum of two. Where plotters are few, those are too rare
	// to count well. So ExpectedByTwo adds up the exact odds of their draws, which need far fewer jobs.
	WrongByTwo    int     `json:"wrong_by_two,omitempty"`
	ExpectedByTwo float64 `json:"expected_by_two,omitempty"`
	// ExpectedByThree adds up each gamble's odds that two of its candidates were plotters. That overstates their wins.
	ExpectedByThree float64 `json:"expected_by_three,omitempty"`
	// WidestChoice is the most candidates that the leader has chosen among for one gamble.
	WidestChoice int `json:"widest_choice,omitempty"`
	// Undisputed are the wrong results that still stood once the pool had nothing left to check, and UndisputedByTwo those of them that a pair won.
	Undisputed      int `json:"undisputed"`
	UndisputedByTwo int `json:"undisputed_by_two,omitempty"`
	// Slandered are the right seals that were disputed. Only a trial of turncoats or of engines looks for those.
	Slandered int `json:"slandered,omitempty"`
	// Blamed counts the jobs that found an engine faulty, by its name.
	Blamed map[string]int `json:"blamed,omitempty"`
	// OneClass is the share of the shards that rest on one class of machine, and OneMaker of those that rest on one maker too.
	OneClass     float64 `json:"one_class"`
	OneMaker     float64 `json:"one_maker"`
	RunsPerShard float64 `json:"runs_per_shard"`
	// Agents that lied, those of them that were caught, and those marked without a lie. Rivals mark nobody.
	Lied   int `json:"lied"`
	Caught int `json:"caught"`
	Framed int `json:"framed"`
}

const (
	// flakeRate is the share of shards that flaky and same-bug machines get wrong.
	flakeRate = 0.01
	// A trial's pool has been up for upFor shard times, an hour of a real day. Fault searches have that much saved.
	upFor      = 60
	seedsShown = 10
)

// Repeat runs the trial once for each of some seeds, and calls progress after each.
func (t Trial) Repeat(ctx context.Context, firstSeed int64, jobs int, progress func(Risk)) (Risk, error) {
	var mu sync.Mutex
	var total Risk
	err := forSeeds(ctx, firstSeed, jobs, func(seed int64) error {
		one, err := t.run(ctx, seed)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		total.add(one)
		progress(total)
		return nil
	})
	return total, err
}

func (r *Risk) add(one Risk) {
	r.Jobs++
	r.RunsPerShard += (one.RunsPerShard - r.RunsPerShard) / float64(r.Jobs)
	r.OneClass += (one.OneClass - r.OneClass) / float64(r.Jobs)
	r.OneMaker += (one.OneMaker - r.OneMaker) / float64(r.Jobs)
	r.Stuck += one.Stuck
	for engine := range one.Blamed {
		if r.Blamed == nil {
			r.Blamed = map[string]int{}
		}
		r.Blamed[engine]++
	}
	r.Undisputed, r.UndisputedByTwo, r.Slandered = r.Undisputed+one.Undisputed, r.UndisputedByTwo+one.UndisputedByTwo, r.Slandered+one.Slandered
	if len(r.Seeds) < seedsShown {
		r.Seeds = append(r.Seeds, one.Seeds...)
	}
	r.WrongByTwo, r.ExpectedByTwo = r.WrongByTwo+one.WrongByTwo, r.ExpectedByTwo+one.ExpectedByTwo
	r.ExpectedByThree, r.WidestChoice = r.ExpectedByThree+one.ExpectedByThree, max(r.WidestChoice, one.WidestChoice)
	r.Wrong, r.Lied, r.Caught, r.Framed = r.Wrong+one.Wrong, r.Lied+one.Lied, r.Caught+one.Caught, r.Framed+one.Framed
}

func (t Trial) run(ctx context.Context, seed int64) (risk Risk, err error) {
	c, err := t.cast(seed)
	if err != nil {
		return risk, err
	}
	c.config.Cancelled = ctx.Err
	c.order.Assurance = t.Policy.apply(&c.config)
	s := New(c.config)
	w := &watcher{sim: s}
	if c.config.Rival == "" {
		c.giveStanding(s)
		if !t.EveryBlock {
			s.Watch(w)
		}
	}
	s.Run(c.submitAt)
	if t.FullFleet {
		c.fillFleet(s)
	}
	j := s.Submit(c.order)
	if t.SealLater && c.config.Rival == "" && s.Finish(j) && s.Ledger().Job(j.ID).Screening() {
		s.Seal(j)
	}
	switch ended := s.Finish(j); {
	case ctx.Err() != nil:
		return risk, ctx.Err()
	case !ended:
		risk.Stuck, risk.Seeds = 1, []int64{seed}
	case j.Wrong:
		risk.Wrong, risk.Undisputed, risk.Seeds = 1, 1, []int64{seed}
	}
	if risk.RunsPerShard = j.RunsPerShard(); c.config.Rival == "" {
		if risk.ExpectedByTwo = w.expectedWins(); j.Wrong && w.wonByTwo() {
			risk.WrongByTwo, risk.UndisputedByTwo = 1, 1
		}
		w.weighGambles(&risk)
		risk.OneClass = float64(s.Ledger().Job(j.ID).OneClassShards()) / float64(j.Shards)
		risk.OneMaker = float64(s.Ledger().Job(j.ID).OneMakerShards()) / float64(j.Shards)
		c.followSeal(s, j, &risk)
		risk.Lied, risk.Caught, risk.Framed = s.Census()
		risk.Blamed = map[string]int{}
		for _, fault := range s.Ledger().Pool().EngineFaults {
			risk.Blamed[quorum.Engine(fault.Engine).String()] = 1
		}
	}
	return risk, ctx.Err()
}

// fillFleet starts a job that outlasts a small one, and lets it spread.
func (c *cast) fillFleet(s *Sim) {
	const shardsPerSlot, shardTimes = 20, 3
	s.Submit(Order{Analyst: "rival", Shards: uint64(shardsPerSlot * s.capacity)})
	s.plot.Attack(0)
	s.Run(shardTimes * c.config.Fleet.ShardTime.Duration)
}

// followSeal lets the pool check and recheck a sealed job, if that could change anything.
func (c *cast) followSeal(s *Sim, j *Job, risk *Risk) {
	if !s.Ledger().Job(j.ID).Sealed() || !j.Wrong && !slices.Contains([]fleet.Kind{Turncoat, Miscompile, Blamer}, c.Kind) {
		return
	}
	if c.Kind == Turncoat {
		c.config.Fleet.Liars[0].After.Duration = s.now
		s.Finish(s.Submit(c.order))
	}
	if !s.FinishChecks(j) {
		risk.Stuck = 1
	}
	switch disputed := s.Ledger().Job(j.ID).Dispute() != nil; {
	case j.Wrong && disputed:
		risk.Undisputed, risk.UndisputedByTwo = 0, 0
	case !j.Wrong && disputed:
		risk.Slandered = 1
	}
}

func stuck(seed int64) error { return fmt.Errorf("with seed %d, a job did not end", seed) }

// forSeeds runs simulations on all cores.
func forSeeds(ctx context.Context, first int64, count int, simulate func(seed int64) error) error {
	if count < 1 {
		return errNothingToDo
	}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+int64(count) && running.Err() == nil; seed++ {
		group.Go(func() error { return simulate(seed) })
	}
	err := group.Wait()
	return cmp.Or(ctx.Err(), err)
}
