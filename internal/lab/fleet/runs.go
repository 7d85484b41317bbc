package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A Run is a fleet and the jobs that stretch is measured on. Real pools and the simulator share these.
type Run struct {
	Name string
	// Fleet has the times of a real day. A measurement makes them SpeedUp times as short.
	Fleet   Profile
	SpeedUp float64
	Shards  uint64
	// InputBytes is the size of each job's own input, which every shard needs whole.
	InputBytes uint64
	// Jobs are run one after another, on a new pool.
	Jobs int
}

// Runs lists them all.
func Runs() []Run {
	return []Run{Quick(), Full(), InOffices(), Field(), Desktops(), Brisk(), Noisy(), Terrain()}
}

// Full has shards of a minute, on machines with one slot and their own owner. Each
// hour 2% of them leave and 10% stall for two minutes. One in 500 lies.
func Full() Run {
	const liars, lieRate = 1.0 / 500, 0.01
	return Run{Name: "full", SpeedUp: 30, Shards: 2_000_000, Jobs: 2, Fleet: Profile{
		Agents: 40_000, Seed: 1, ShardTime: Duration{time.Minute}, SpeedSigma: 0.5, CostSigma: 0.5,
		LeavePerHour: 0.02, StallPerHour: 0.1, StallFor: Duration{2 * time.Minute},
		Liars: []Liars{
			{Kind: Flaky, Share: liars / 2, Rate: lieRate},
			{Kind: SameBug, Share: liars / 4, Rate: lieRate},
			{Kind: Always, Share: liars / 4},
		},
	}}
}

// Quick is a twentieth of [Full], ten times as fast.
func Quick() Run {
	r := Full()
	r.Name, r.SpeedUp, r.Shards, r.Fleet.Agents = "quick", 300, 100_000, 2_000
	return r
}

// Maps is a tenth of [Full], ten times as fast, so that its coordinators see the whole fleet's rate.
func Maps() Run {
	r := Full()
	r.Name, r.SpeedUp, r.Shards, r.Fleet.Agents = "maps", 10, 200_000, 4_000
	return r
}

// InOffices is [Full] on machines of eight platforms, which pause and drift. Most belong to 40 offices.
func InOffices() Run {
	r := Full()
	r.Name, r.Jobs = "offices", 5
	r.Fleet.Offices, r.Fleet.Platforms = Offices{Count: 40, Share: 0.8, Largest: 0.2}, 8
	r.Fleet.PausePerHour, r.Fleet.PauseFor = 4, Duration{2 * time.Minute}
	r.Fleet.DriftSigma, r.Fleet.DriftEvery = 0.5, Duration{15 * time.Minute}
	return r
}

// Field is [InOffices] on machines with several slots: the fleet as it really is.
func Field() Run {
	r := InOffices()
	r.Name, r.SpeedUp, r.Fleet.Slots = "field", 6, []int{2, 4, 4, 8}
	return r
}

// Desktops is [Field] with nine machines in ten on one platform.
func Desktops() Run {
	r := Field()
	r.Name, r.Fleet.Platforms, r.Fleet.PlatformShares = "desktops", 0, []float64{90, 10}
	return r
}

// Brisk is [Field] at its true pace, with shards as short as a flood at Muncie.
func Brisk() Run {
	r := Field()
	r.Name, r.SpeedUp, r.Fleet.ShardTime = "brisk", 1, Duration{240 * time.Millisecond}
	return r
}

// Surge is [Field] at its true pace, with shards of 2 s. Newcomers make it ten times as large within ten minutes.
func Surge() Run {
	r := Field()
	r.Name, r.SpeedUp, r.Fleet.ShardTime, r.Fleet.Agents, r.Fleet.Lean = "surge", 1, Duration{2 * time.Second}, 400_000, true
	r.Fleet.Rush = Rush{After: Duration{time.Minute}, Over: Duration{10 * time.Minute}, Share: 0.9}
	return r
}

// Noisy is [Field] with no liars, but every machine is wrong on one run in 500.
func Noisy() Run {
	r := Field()
	r.Name, r.Fleet.Liars = "noisy", []Liars{{Kind: Flaky, Share: 1, Rate: 0.002}}
	return r
}

// FieldMaps has the size and pace of [Maps], on the machines of [Field].
func FieldMaps() Run {
	r, maps := Field(), Maps()
	r.Name, r.SpeedUp, r.Shards, r.Fleet.Agents = "field-maps", maps.SpeedUp, maps.Shards, maps.Fleet.Agents
	return r
}

// Terrain is [InOffices] with a new input of 1 GB for each job, and a cache in each office.
func Terrain() Run {
	r := InOffices()
	r.Name, r.InputBytes = "terrain", 1e9
	r.Fleet.Links = Links{GatewaysMbit: 10_000, OfficeMbit: 1_000, AgentMbit: 50, OfficeCaches: true}
	return r
}

// The name of a new pool's first job is Cold. Those of the jobs that give its warm stretch start with Warm.
const (
	Cold = "cold"
	Warm = "warm"
)

// JobNames names the run's jobs. Of two, the second is warm. Of more, those from the third on are.
func (r Run) JobNames() []string {
	if r.Jobs <= 2 {
		return []string{Cold, Warm}[:r.Jobs]
	}
	names := []string{Cold, "second"}
	for len(names) < r.Jobs {
		names = append(names, fmt.Sprint(Warm, "-", len(names)-1))
	}
	return names
}

// SpedUp returns the same fleet, with all its times shorter by a factor.
func (p Profile) SpedUp(factor float64) Profile {
	p.Exodus, p.Liars = slices.Clone(p.Exodus), slices.Clone(p.Liars)
	p.SpeedUp = cmp.Or(p.SpeedUp, 1) * factor
	times := []*Duration{&p.ShardTime, &p.StallFor, &p.PauseFor, &p.DriftEvery, &p.Rush.After, &p.Rush.Over}
	for i := range p.Exodus {
		times = append(times, &p.Exodus[i].After, &p.Exodus[i].Over, &p.Exodus[i].AwayFor)
	}
	for i := range p.Liars {
		times = append(times, &p.Liars[i].After)
	}
	for _, t := range times {
		t.Duration = time.Duration(float64(t.Duration) / factor)
	}
	p.Links.GatewaysMbit, p.Links.OfficeMbit, p.Links.AgentMbit = p.Links.GatewaysMbit*factor, p.Links.OfficeMbit*factor, p.Links.AgentMbit*factor
	p.LeavePerHour, p.StallPerHour, p.PausePerHour = p.LeavePerHour*factor, p.StallPerHour*factor, p.PausePerHour*factor
	return p
}
