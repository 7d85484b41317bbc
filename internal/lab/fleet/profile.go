package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tidepool-compute/tidepool/internal/tomltext"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/sandbox"
)

const (
	// maxAgents is far more than any set of machines can host, and bounds the plan's memory.
	maxAgents = 10_000_000
	// maxSigma already spreads speeds over ten orders of magnitude.
	maxSigma = 4
	// maxPerHour is an event every millisecond.
	maxPerHour = 3_600_000
	// Each office needs an invitation.
	maxOffices = 10_000
	// Past these, costs are all but equal, or the first shards cost nothing.
	maxCostPareto, maxCostRise = 100, 1_000_000
	maxMbit                    = 1e12
	// roundingError allows for 0.07 × 100 being a little over 7.
	roundingError = 1e-12
)

// Profile is a fleet file. Omitted numbers are zero.
type Profile struct {
	Agents int   `toml:"agents"`
	Seed   int64 `toml:"seed"`
	// Lean stand-ins cost far less than real agents, and run only the benchmarks' own kernels.
	Lean bool `toml:"lean,omitempty"`
	// A shard takes ShardTime × cost ÷ speed, or the kernel's own time if that is longer.
	ShardTime Duration `toml:"shard_time"`
	// Each agent draws one of Slots. With none it has one slot.
	Slots []int `toml:"slots,omitempty"`
	// Speeds are log-normal with median 1, and costs with mean 1.
	SpeedSigma float64 `toml:"speed_sigma"`
	CostSigma  float64 `toml:"cost_sigma"`
	// Costs are also multiplied by a Pareto factor with the index CostPareto, and by
	// one that grows CostRise times from a job's first shard to its last. Each has mean 1.
	CostPareto float64 `toml:"cost_pareto,omitempty"`
	CostRise   float64 `toml:"cost_rise,omitempty"`
	// Rates for each agent. One that leaves goes silent, and a newcomer takes its seat.
	LeavePerHour float64  `toml:"leave_per_hour"`
	StallPerHour float64  `toml:"stall_per_hour"`
	StallFor     Duration `toml:"stall_for"`
	// StallNetworkOnly lets a stalled agent go on computing, so that its answers come late.
	StallNetworkOnly bool `toml:"stall_network_only,omitempty"`
	// A volunteer's own pauses come at this rate while its agent is not paused.
	PausePerHour float64  `toml:"pause_per_hour,omitempty"`
	PauseFor     Duration `toml:"pause_for,omitempty"`
	// A speed is multiplied by a log-normal factor with median 1, which is drawn again every DriftEvery on average.
	DriftSigma float64  `toml:"drift_sigma,omitempty"`
	DriftEvery Duration `toml:"drift_every,omitempty"`
	// Agents report one of this many classes of platform, or their machine's own if it is zero.
	Platforms int `toml:"platforms,omitempty"`
	// PlatformShares, if set in its place, are the sizes of the classes, in any unit.
	PlatformShares []float64 `toml:"platform_shares,omitempty"`
	// These shares of the agents are built [WithoutCgo], and are [Older].
	WithoutCgo float64 `toml:"without_cgo,omitempty"`
	Older      float64 `toml:"older,omitempty"`

	Offices Offices  `toml:"offices,omitempty"`
	Links   Links    `toml:"links,omitempty"`
	Rush    Rush     `toml:"rush,omitempty"`
	Exodus  []Exodus `toml:"exodus,omitempty"`
	Liars   []Liars  `toml:"liars,omitempty"`

	// SpeedUp is the product of the factors that [Profile.SpedUp] has been given, or zero. The pool's rules are to be as much faster.
	SpeedUp float64 `toml:"-"`

	jobSalt uint64 // see [Profile.ForJob]
}

// Offices are owners with many machines. All other agents have their own.
type Offices struct {
	Count int `toml:"count"`
	// Share of the agents are in all offices together, and Largest in the first. Sizes fall on a Zipf curve.
	Share   float64 `toml:"share"`
	Largest float64 `toml:"largest"`
}

// Rush is a share of the agents that the fleet starts without. They join as newcomers, evenly over a time.
type Rush struct {
	After Duration `toml:"after"`
	Share float64  `toml:"share"`
	Over  Duration `toml:"over"`
}

// Exodus is a share of the agents that vanish together, and are not replaced.
type Exodus struct {
	After Duration `toml:"after"`
	Share float64  `toml:"share"`
	// Over spreads their going evenly over so long.
	Over Duration `toml:"over,omitempty"`
	// AwayFor, if set, has each only sleep for so long, as a laptop does that is shut.
	AwayFor Duration `toml:"away_for,omitempty"`
}

// absence returns when a seat goes and when it is back. Either may be never.
func (e *Exodus) absence() (from, until time.Duration) {
	if e == nil {
		return never, never
	}
	return e.After.Duration, e.After.Duration + cmp.Or(e.AwayFor.Duration, never)
}

// Liars is a share of the agents that are honest until After.
type Liars struct {
	Kind  Kind    `toml:"kind"`
	Share float64 `toml:"share"`
	// Rate is the share of shards that [Flaky] and [SameBug] get wrong.
	Rate  float64  `toml:"rate"`
	After Duration `toml:"after"`
	// Engine, if set, is the only one that they are wrong on. With [SameBug] that is a miscompile, and with [Always] a liar who blames its engine.
	Engine sandbox.Engine `toml:"engine,omitempty"`
	// OnePlatform makes these liars exactly the machines of one more class of platform.
	OnePlatform bool `toml:"one_platform,omitempty"`
}

// Kind is a way of giving well-formed wrong answers.
type Kind string

// The kinds.
const (
	// Always gets every shard wrong, in the same way as the others.
	Always Kind = "always"
	// Flaky gets a shard wrong now and then, in its own way.
	Flaky Kind = "flaky"
	// SameBug gets the same few shards wrong as the others, in the same way.
	SameBug Kind = "same-bug"
	// Plotter works with the others to get a wrong answer sealed.
	Plotter Kind = "plotter"
)

// Duration is written as in "200ms". It is a struct so that a bare number is refused.
type Duration struct{ time.Duration }

// MarshalText implements [encoding.TextMarshaler].
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil || d.Duration < 0 {
		return fmt.Errorf("%.40q is not a length of time such as \"200ms\"", text)
	}
	return nil
}

// Load reads a fleet file.
func Load(path string) (Profile, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Profile{}, err
	}
	profile, err := parse(text)
	if err != nil {
		return Profile{}, fmt.Errorf("%s: %w", path, err)
	}
	return profile, nil
}

func parse(text []byte) (p Profile, err error) {
	if err := tomltext.Decode(text, &p); err != nil {
		return p, err
	}
	return p, p.Validate()
}

// Save writes a fleet file.
func (p Profile) Save(path string) error {
	text, err := toml.Marshal(p)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// Validate returns an error that names the first impossible key.
func (p Profile) Validate() error {
	errs := []error{
		within("agents", float64(p.Agents), 1, maxAgents),
		within("speed_sigma", p.SpeedSigma, 0, maxSigma),
		within("cost_sigma", p.CostSigma, 0, maxSigma),
		within("leave_per_hour", p.LeavePerHour, 0, maxPerHour),
		within("stall_per_hour", p.StallPerHour, 0, maxPerHour),
		within("pause_per_hour", p.PausePerHour, 0, maxPerHour),
		within("drift_sigma", p.DriftSigma, 0, maxSigma),
		within("cost_rise", p.CostRise, 0, maxCostRise),
		within("platforms", float64(p.Platforms), 0, maxAgents),
		within("without_cgo", p.WithoutCgo, 0, 1),
		within("older", p.Older, 0, 1),
		within("rush.share", p.Rush.Share, 0, 1),
		p.Offices.validate(),
		within("links.gateways_mbit", p.Links.GatewaysMbit, 0, maxMbit),
		within("links.office_mbit", p.Links.OfficeMbit, 0, maxMbit),
		within("links.agent_mbit", p.Links.AgentMbit, 0, maxMbit),
	}
	for _, slots := range p.Slots {
		errs = append(errs, within("slots", float64(slots), 1, wire.MaxSlots))
	}
	for _, share := range p.PlatformShares {
		if !(share > 0 && share <= maxAgents) {
			errs = append(errs, fmt.Errorf("platform_shares has %v, but each must be over 0 and at most %d", share, maxAgents))
		}
	}
	if len(p.PlatformShares) > 0 && p.Platforms != 0 && p.Platforms != len(p.PlatformShares) {
		errs = append(errs, fmt.Errorf("platforms is %d, but platform_shares has %d: leave one of them out", p.Platforms, len(p.PlatformShares)))
	}
	if p.CostPareto != 0 && !(p.CostPareto > 1 && p.CostPareto <= maxCostPareto) {
		errs = append(errs, fmt.Errorf("cost_pareto is %v, but must be over 1, for costs to have a mean, and at most %d", p.CostPareto, maxCostPareto))
	}
	if p.DriftSigma > 0 && p.DriftEvery.Duration < time.Millisecond {
		errs = append(errs, errors.New("drift_sigma needs a drift_every of at least 1ms"))
	}
	if p.Lean && p.Links.Limited() {
		errs = append(errs, errors.New("lean stand-ins fetch no inputs, so they take no [links]"))
	}
	for _, exodus := range p.Exodus {
		errs = append(errs, within("exodus.share", exodus.Share, 0, 1))
	}
	liars := 0
	for _, group := range p.Liars {
		if !slices.Contains([]Kind{Always, Flaky, SameBug, Plotter}, group.Kind) {
			errs = append(errs, fmt.Errorf("liars.kind is %.40q, but must be %s, %s, %s or %s", group.Kind, Always, Flaky, SameBug, Plotter))
		}
		if group.Engine != "" && !slices.Contains(WithCgo.Engines(), group.Engine) {
			errs = append(errs, fmt.Errorf("liars.engine is %.40q, but must be one of %v", group.Engine, WithCgo.Engines()))
		}
		errs = append(errs, within("liars.share", group.Share, 0, 1), within("liars.rate", group.Rate, 0, 1))
		liars += p.headCount(group.Share)
	}
	if liars > p.Agents {
		errs = append(errs, fmt.Errorf("the liars' shares, each rounded up, make %d of %d agents", liars, p.Agents))
	}
	return cmp.Or(errs...)
}

func (o Offices) validate() error {
	err := cmp.Or(within("offices.count", float64(o.Count), 0, maxOffices), within("offices.share", o.Share, 0, 1), within("offices.largest", o.Largest, 0, 1))
	switch even := o.Share / float64(o.Count); {
	case err != nil || o.Share == 0:
		return err
	case o.Count == 0:
		return errors.New("offices.share needs an offices.count")
	case o.Largest != 0 && (o.Largest < even*(1-roundingError) || o.Largest > o.Share):
		return fmt.Errorf("offices.largest is %v, but must be from %.3g, when all are equal, to offices.share", o.Largest, even)
	}
	return nil
}

func within(key string, value, least, most float64) error {
	if least <= value && value <= most {
		return nil
	}
	return fmt.Errorf("%s is %v, but must be from %.0f to %.0f", key, value, least, most)
}

// FirstAgents returns how many the fleet starts with.
func (p Profile) FirstAgents() int { return p.Agents - p.headCount(p.Rush.Share) }

// headCount returns a share of the agents, rounded up.
func (p Profile) headCount(share float64) int {
	return int(math.Ceil(share * float64(p.Agents) * (1 - roundingError)))
}

// Classes returns how many classes of platform the agents report, or zero if each reports its machine's own.
func (p Profile) Classes() int { return max(p.Platforms, len(p.PlatformShares)) }
