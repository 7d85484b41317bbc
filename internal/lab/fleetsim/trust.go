package fleetsim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Sleeper is honest until a random moment in the job, and from then on always wrong.
const Sleeper fleet.Kind = "sleeper"

// A Policy is one of Tidepool's assurances, or a [Rival].
type Policy string

// Tidepool's own policies.
const (
	Screening Policy = "screening"
	Standard  Policy = "standard"
	Strict    Policy = "strict"
)

var assurances = map[Policy]schema.Assurance{
	Screening: schema.Assurance_ASSURANCE_SCREENING,
	Standard:  schema.Assurance_ASSURANCE_STANDARD,
	Strict:    schema.Assurance_ASSURANCE_STRICT,
}

// Policies lists them all.
func Policies() []Policy {
	return []Policy{Screening, Standard, Strict, Policy(Fixed2), Policy(Fixed3), Policy(Adaptive)}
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
	}
}

// A Trial is a job on a warm pool, whose liars have clean records.
type Trial struct {
	Policy  Policy
	Agents  int
	Shards  uint64
	Kind    fleet.Kind
	Share   float64 // of the agents that lie
	Tactics Tactics
	Rules   ledger.Rules
	Tuning  dispatch.Tuning
}

// Risk is what came of many trials.
type Risk struct {
	Jobs int `json:"jobs"`
	// Wrong jobs have a wrong value in their result.
	Wrong        int     `json:"wrong"`
	RunsPerShard float64 `json:"runs_per_shard"`
	// Agents that lied, those of them that were caught, and those marked without a lie. Rivals mark nobody.
	Lied   int `json:"lied"`
	Caught int `json:"caught"`
	Framed int `json:"framed"`
}

const (
	// flakeRate is the share of shards that flaky and same-bug machines get wrong.
	flakeRate = 0.01
	// A trial's pool has been up for upFor shard times, an hour of a real day. Hunts have that much saved.
	upFor = 60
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
	r.Wrong, r.Lied, r.Caught, r.Framed = r.Wrong+one.Wrong, r.Lied+one.Lied, r.Caught+one.Caught, r.Framed+one.Framed
}

func (t Trial) run(ctx context.Context, seed int64) (risk Risk, err error) {
	profile := Full().Fleet
	up := upFor * profile.ShardTime.Duration
	liars := fleet.Liars{Kind: t.Kind, Share: t.Share, Rate: flakeRate}
	if t.Kind == Sleeper {
		busy := scale(profile.ShardTime.Duration, 2*float64(t.Shards)/float64(max(t.Agents, 1)))
		liars.Kind, liars.After.Duration = fleet.Always, up+time.Duration(rand.New(rand.NewPCG(uint64(seed), 1)).Int64N(int64(busy)+1))
	}
	profile.Agents, profile.Seed, profile.Liars = t.Agents, seed, []fleet.Liars{liars}

	if err := (Run{Fleet: profile, Shards: t.Shards}).Validate(); err != nil {
		return risk, err
	}

	config := NewConfig(profile)
	config.Cancelled = ctx.Err
	config.Warm, config.Tactics, config.Rules, config.Tuning = true, t.Tactics, t.Rules, t.Tuning
	assurance := t.Policy.apply(&config)
	s := New(config)
	s.Run(up)
	// Single shards give liars the most blocks to meet on.
	j := s.Submit(Order{Shards: t.Shards, Assurance: assurance, MaxBlock: 1})
	if !s.Finish(j) {
		return risk, stuck(seed)
	}
	if risk.RunsPerShard = j.RunsPerShard(); j.Wrong {
		risk.Wrong = 1
	}
	if config.Rival == "" {
		risk.Lied, risk.Caught, risk.Framed = s.Census()
	}
	return risk, nil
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
