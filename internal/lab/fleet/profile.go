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
)

const (
	// maxAgents is far more than any set of machines can host, and bounds the plan's memory.
	maxAgents = 10_000_000
	// maxSigma already spreads speeds over ten orders of magnitude.
	maxSigma = 4
	// maxPerHour is an event every millisecond.
	maxPerHour = 3_600_000
)

// Profile is a fleet file. Omitted numbers are zero.
type Profile struct {
	Agents int   `toml:"agents"`
	Seed   int64 `toml:"seed"`
	// A shard takes ShardTime × cost ÷ speed, or the kernel's own time if that is longer.
	ShardTime Duration `toml:"shard_time"`
	// Slots is one if it is zero. Only a fleet that runs flat out, and is honest, may have more.
	Slots int `toml:"slots,omitempty"`
	// Speeds are log-normal with median 1, and costs with mean 1.
	SpeedSigma float64 `toml:"speed_sigma"`
	CostSigma  float64 `toml:"cost_sigma"`
	// Rates for each agent. One that leaves goes silent, and a newcomer takes its seat.
	LeavePerHour float64  `toml:"leave_per_hour"`
	StallPerHour float64  `toml:"stall_per_hour"`
	StallFor     Duration `toml:"stall_for"`
	// StallNetworkOnly lets a stalled agent go on computing, so that its answers come late.
	StallNetworkOnly bool `toml:"stall_network_only,omitempty"`

	Exodus []Exodus `toml:"exodus,omitempty"`
	Liars  []Liars  `toml:"liars,omitempty"`
}

// Exodus is a share of the agents that vanish together, and are not replaced.
type Exodus struct {
	After Duration `toml:"after"`
	Share float64  `toml:"share"`
}

// Liars is a share of the agents that are honest until After.
type Liars struct {
	Kind  Kind    `toml:"kind"`
	Share float64 `toml:"share"`
	// Rate is the share of shards that [Flaky] and [SameBug] get wrong.
	Rate  float64  `toml:"rate"`
	After Duration `toml:"after"`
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
		within("slots", float64(p.Slots), 0, wire.MaxSlots),
		within("speed_sigma", p.SpeedSigma, 0, maxSigma),
		within("cost_sigma", p.CostSigma, 0, maxSigma),
		within("leave_per_hour", p.LeavePerHour, 0, maxPerHour),
		within("stall_per_hour", p.StallPerHour, 0, maxPerHour),
	}
	for _, exodus := range p.Exodus {
		errs = append(errs, within("exodus.share", exodus.Share, 0, 1))
	}
	if p.Slots > 1 && (p.ShardTime.Duration > 0 || len(p.Liars) > 0) {
		errs = append(errs, errors.New("a fleet with several slots can have neither a shard_time nor liars"))
	}
	liars := 0
	for _, group := range p.Liars {
		if !slices.Contains([]Kind{Always, Flaky, SameBug, Plotter}, group.Kind) {
			errs = append(errs, fmt.Errorf("liars.kind is %.40q, but must be %s, %s, %s or %s", group.Kind, Always, Flaky, SameBug, Plotter))
		}
		errs = append(errs, within("liars.share", group.Share, 0, 1), within("liars.rate", group.Rate, 0, 1))
		liars += p.headCount(group.Share)
	}
	if liars > p.Agents {
		errs = append(errs, fmt.Errorf("the liars' shares, each rounded up, make %d of %d agents", liars, p.Agents))
	}
	return cmp.Or(errs...)
}

func within(key string, value, least, most float64) error {
	if least <= value && value <= most {
		return nil
	}
	return fmt.Errorf("%s is %v, but must be from %.0f to %.0f", key, value, least, most)
}

// headCount returns a share of the agents, rounded up.
func (p Profile) headCount(share float64) int {
	const roundingError = 1e-12 // 0.07 × 100 is a little over 7
	return int(math.Ceil(share * float64(p.Agents) * (1 - roundingError)))
}
