package fleetsim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// overseen returns a warm pool of honest machines that all stay, unless change says otherwise.
func overseen(t *testing.T, agents int, change func(*Config)) *Sim {
	t.Helper()
	profile := Quick().Fleet
	profile.Agents, profile.Liars, profile.LeavePerHour, profile.StallPerHour, profile.Platforms = agents, nil, 0, 0, 4
	config := NewConfig(profile)
	config.Warm, config.Overseen = true, true
	change(&config)
	return New(config)
}

func (s *Sim) formGroup(name string, machines []*machine) {
	hash := contract.HashOf([]byte(name))
	s.Do(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: hash[:], Owner: name, Group: name, MaxUses: uint64(len(machines))}}})
	for _, m := range machines {
		s.Do(&schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: m.publicKey(), InvitationHash: hash[:]}}})
	}
}

func (s *Sim) vouchFor(id ledger.WorkerID) {
	s.Do(&schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: uint32(id), Vouched: true}}})
}

func checkBooks(t *testing.T, s *Sim) {
	t.Helper()
	if dispatcher := s.Dispatcher(); dispatcher != nil {
		if err := dispatcher.CheckBooks(); err != nil {
			t.Fatalf("at %v: %v", s.Now(), err)
		}
	}
}

// Whatever befalls the leader and the machines, the oversight finds no rule broken, jobs end rightly, and their checks get done.
func FuzzPoolUnderFaults(f *testing.F) {
	tier.Long(f)
	for seed := range int64(60) {
		f.Add(seed)
	}
	f.Fuzz(runPoolUnderFaults)
}

func runPoolUnderFaults(t *testing.T, seed int64) {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	agents := max((2+random.IntN(5))*[]int{3, 8, 20}[random.IntN(3)], 12)
	s := overseen(t, agents, func(c *Config) {
		c.Fleet.Seed, c.Fleet.Platforms, c.Warm, c.Durable = seed, 1+random.IntN(4), random.IntN(4) > 0, true
		c.Fleet.Offices, c.Fleet.StallPerHour, c.Fleet.LeavePerHour, c.LiarsStay = fleet.Offices{}, 30, 10, true
		c.Fleet.Liars = []fleet.Liars{{Kind: []fleet.Kind{fleet.SameBug, fleet.Flaky, fleet.Always}[random.IntN(3)], Share: 1 / float64(agents), Rate: 0.05}}
	})
	s.formGroup("lab", s.machines[:7])
	vouched := random.IntN(2) == 0
	for _, m := range s.machines[7:11] {
		if vouched && m.Liars == nil {
			s.vouchFor(m.id)
		}
	}
	calmAt := s.Now() + 40*time.Second
	s.every(time.Second, func() {
		switch checkBooks(t, s); {
		case s.Now() > calmAt:
			return
		case random.IntN(5) == 0:
			s.FailOver()
		}
		s.Suffer(random.IntN(agents), Mishap(random.IntN(int(Mishaps))), s.exponential(2*time.Second))
	})
	assurance := []schema.Assurance{schema.Assurance_ASSURANCE_STRICT, schema.Assurance_ASSURANCE_SCREENING, schema.Assurance_ASSURANCE_PAIRED}[random.IntN(3)]
	jobs := []*Job{
		s.Submit(Order{Analyst: "a", Shards: 1 + random.Uint64N(100), Assurance: assurance}),
		s.Submit(Order{Analyst: "b", Shards: 600, Cost: float64(agents) / 100}),
		s.Submit(Order{Analyst: "c", Shards: 1 + random.Uint64N(20), Group: "lab"}),
		s.Submit(Order{Analyst: "c", Shards: 1 + random.Uint64N(10), Vouched: vouched}),
	}
	for _, j := range jobs {
		if s.Finish(j) && s.Ledger().Job(j.ID).Screening() {
			s.Seal(j)
		}
		if finish(t, s, j); j.Group == "" && !s.FinishChecks(j) {
			t.Errorf("the checks of job %d did not end", j.ID)
		}
	}
	if _, _, framed := s.Census(); framed > 0 {
		t.Errorf("%d honest machines were marked", framed)
	}
}

func TestAFaultSearchFindsAllWithTheBugBeforeTheSeal(t *testing.T) {
	t.Parallel()
	t.Run("liars in one office", func(t *testing.T) { checkFaultSearches(t, 1, 0.2, 50) })
	t.Run("scattered liars", func(t *testing.T) { checkFaultSearches(t, 0, 0.1, 100) })
}

// checkFaultSearches seats the liars in an office, or with 0 gives each an owner of its own.
func checkFaultSearches(t *testing.T, office int, rate float64, shards uint64) {
	t.Helper()
	const faulty, seeds = 9, 12
	searches := 0
	for seed := range int64(seeds) {
		s := overseen(t, 150, func(c *Config) {
			c.Fleet.Seed, c.Fleet.Liars, c.Fleet.PausePerHour = seed, []fleet.Liars{{Kind: fleet.SameBug, Share: faulty / 150.0, Rate: rate}}, 0
			c.Fleet.Offices = fleet.Offices{Count: 1}
			c.Reseat = func(seat *fleet.Seat) {
				if seat.Office = 0; seat.Liars != nil {
					seat.Office = office
				}
			}
		})
		s.Run(time.Minute) // searches are paid from savings
		finish(t, s, s.Submit(Order{Shards: shards}))
		if _, caught, _ := s.Census(); caught == faulty {
			searches++
		} else if caught > 0 {
			t.Errorf("seed %d: %d of %d machines with one bug were caught", seed, caught, faulty)
		}
	}
	if searches < seeds/2 {
		t.Errorf("only %d seeds had a search", searches)
	}
}

func TestChecksRechecksAndTrialsWorkTogether(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const jobs = 3
	for kind, share := range map[fleet.Kind]float64{Miscompile: 0, Turncoat: 0.1, Accomplice: 0} {
		trial := trialOf(Standard, kind, share)
		trial.Agents, trial.Shards, trial.BadShards, trial.Day.Fleet.Platforms = 90, 600, 1, 8
		if kind == Accomplice {
			trial.Day = fleet.InOffices()
		}
		risk := riskOf(t, trial, jobs)
		if risk.UndisputedByTwo+risk.Slandered+risk.Stuck > 0 || kind == Miscompile && (risk.Undisputed > 0 || risk.Blamed["wasmtime"] != jobs) || kind != Miscompile && risk.Caught == 0 {
			t.Errorf("%s: %+v", kind, risk)
		}
	}
}
