package fleetsim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// A cast is one job of a trial: who is in its pool, and who lies.
type cast struct {
	Trial
	random   *rand.Rand
	config   Config
	order    Order
	submitAt time.Duration
}

func (t Trial) cast(seed int64) (*cast, error) {
	c := &cast{Trial: t, random: rand.New(rand.NewPCG(uint64(seed), 1))}
	profile, warm, rate := RunOf(t.Day).Fleet, true, flakeRate
	if t.Kind == SmallPool {
		warm, rate = c.random.IntN(4) > 0, math.Pow(flakeRate, c.random.Float64())
		c.drawSmallPool(&profile)
	}
	c.submitAt = upFor * profile.ShardTime.Duration
	profile.Agents, profile.Seed, profile.Liars = c.Agents, seed, []fleet.Liars{c.liars(profile, rate)}
	profile.WithoutCgo, profile.Older = c.WithoutCgo, c.Older
	if err := cmp.Or(Run{Fleet: profile, Shards: c.Shards}.Validate(), c.validate(profile)); err != nil {
		return nil, err
	}

	c.config = NewConfig(profile)
	c.config.Delays.Vote = t.VoteTime
	c.config.Warm, c.config.Tactics, c.config.Rules, c.config.Tuning = warm, t.Tactics, t.Rules, t.Tuning
	c.config.Reseat, c.config.Tactics.Gambles, c.config.LiarsStay = c.reseat, c.gambles, t.Kind == SmallPool
	c.config.Lab = func(seat fleet.Seat) string {
		if t.Invitations > 0 && seat.Kind() == fleet.Plotter {
			return "plot" + strconv.Itoa(seat.Number%t.Invitations)
		}
		return ""
	}
	for c.spoilsShards() && len(c.config.BadShards) < c.BadShards {
		c.config.BadShards = append(c.config.BadShards, c.random.Uint64N(c.Shards))
	}
	c.order = Order{Shards: c.Shards, MaxBlock: cmp.Or(t.MaxBlock, 1), Vouched: t.EveryBlock}
	return c, nil
}

func (c *cast) spoilsShards() bool { return c.Kind == ClassBug || c.Kind == Miscompile }

func (c *cast) validate(profile fleet.Profile) error {
	switch {
	case len(c.Claims) != 0 && len(c.Claims) != 2:
		return errors.New("plotters claim two classes: the gamblers', and their backers'")
	case c.spoilsShards() && c.BadShards < 1:
		return errors.New("a shared bug must spoil at least one shard")
	case (c.Kind == Office || c.Kind == Accomplice) && profile.Offices.Count == 0:
		return fmt.Errorf("the fleet %q has no offices", c.Day.Name)
	case c.EveryBlock && c.Vouched <= 0:
		return errors.New("a vouched vote on every block needs some vouched machines")
	}
	return nil
}

func (c *cast) drawSmallPool(profile *fleet.Profile) {
	c.Agents, c.Shards = 3+c.random.IntN(18), uint64(math.Round(math.Pow(200, c.random.Float64())))
	c.Kind = []fleet.Kind{fleet.Always, Sleeper, fleet.SameBug, fleet.Flaky, fleet.Plotter}[c.random.IntN(5)]
	if c.Share = 2 / float64(c.Agents); c.Agents <= draw.FewOwners {
		c.Share /= 2
	}
	profile.Offices, profile.PlatformShares, profile.Platforms = fleet.Offices{}, nil, 1+c.random.IntN(4)
}

func (c *cast) liars(profile fleet.Profile, rate float64) fleet.Liars {
	liars := fleet.Liars{Kind: c.Kind, Share: c.Share, Rate: rate}
	switch c.Kind {
	case Sleeper:
		busy := scale(profile.ShardTime.Duration, 2*float64(c.Shards)/float64(max(c.Agents, 1)*usualSlots(profile)))
		liars.Kind, liars.After.Duration = fleet.Always, c.submitAt+time.Duration(c.random.Int64N(int64(busy)+1))
	case Turncoat:
		liars.Kind, liars.After.Duration = fleet.Always, never
	case ClassBug:
		liars.Kind = fleet.SameBug
	case Miscompile:
		liars.Kind, liars.Share, liars.Engine = fleet.SameBug, 1, cmp.Or(c.Engine, sandbox.Wasmtime)
	case Blamer:
		liars.Kind, liars.Engine = fleet.Always, cmp.Or(c.Engine, sandbox.Wazero)
	case Office, Accomplice:
		liars.Kind, liars.Share = fleet.Plotter, 1/float64(max(c.Agents, 1))
	}
	return liars
}

func usualSlots(profile fleet.Profile) int {
	if len(profile.Slots) == 0 {
		return 1
	}
	return slices.Sorted(slices.Values(profile.Slots))[len(profile.Slots)/2]
}

func (c *cast) reseat(seat *fleet.Seat) {
	if seat.Liars != nil && c.LiarsWithoutCgo {
		seat.Build = fleet.WithoutCgo
	}
	if len(c.Classes) > 0 {
		seat.Platform = fleet.DrawShare(c.random, c.Classes)
	}
	if len(c.Makers) > 0 {
		seat.Maker = 1 + fleet.DrawShare(c.random, c.Makers)
	}
	switch {
	case seat.Kind() == fleet.Plotter:
		seat.Office = 0 // a large owner's machines are drawn less
		seat.Slots *= usualSlots(c.config.Fleet)
		if len(c.Claims) > 0 {
			seat.Platform = c.Claims[min(seat.Number%gamblersOneIn, 1)]
		}
		if len(c.Makers) > 0 {
			seat.Maker = []int{len(c.Makers), 1}[min(seat.Number%gamblersOneIn, 1)]
		}
	case seat.Liars != nil && c.Kind == ClassBug:
		seat.Platform = max(c.config.Fleet.Classes(), len(c.Classes), 1)
	case seat.Office == 1 && (c.Kind == Office || c.Kind == Accomplice):
		seat.Liars = &c.config.Fleet.Liars[0]
	case seat.Liars == nil && c.Noise > 0:
		seat.Liars = &fleet.Liars{Kind: fleet.Flaky, Rate: c.Noise}
	}
}

const gamblersOneIn = 4

func (c *cast) gambles(seat fleet.Seat) bool {
	switch c.Kind {
	case Office:
		return seat.Office == 1
	case Accomplice:
		return seat.Office == 0
	}
	return len(c.Claims)+len(c.Makers) == 0 || seat.Number%gamblersOneIn == 0
}

// giveStanding vouches for some honest machines. In a warm pool, it gives plotters a record too long to be doubted.
func (c *cast) giveStanding(s *Sim) {
	const longRecord = 1000
	if c.Noise > 0 && !c.NoiseIsNew {
		s.Ledger().PrimeNoisy()
	}
	for _, seat := range s.seats {
		switch id := seat.occupant.id; {
		case (seat.Liars == nil || c.Kind == Miscompile) && c.random.Float64() < c.Vouched:
			s.Do(&schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: uint32(id), Vouched: true}}})
		case seat.plots() && c.config.Warm:
			s.Ledger().Prime(s.Ledger().Worker(id), longRecord, seat.Speed)
		}
	}
}
