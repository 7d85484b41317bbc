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

// inCells returns a warm pool of honest machines that all stay, unless change says otherwise.
func inCells(t *testing.T, agents int, layout Layout, change func(*Config)) *Sim {
	t.Helper()
	profile := Quick().Fleet
	profile.Agents, profile.Liars, profile.LeavePerHour, profile.StallPerHour, profile.Platforms = agents, nil, 0, 0, 4
	config := NewConfig(profile)
	config.Warm, config.Overseen = true, true
	config.Lay(layout)
	change(&config)
	s := New(config)
	if s.AwaitCells(); s.Ledger().Cells() != max(layout.Cells, 1) {
		t.Fatalf("the pool has %d cells", s.Ledger().Cells())
	}
	return s
}

func asItIs(*Config) {}

func (s *Sim) vouchFor(id ledger.WorkerID) {
	s.Do(&schema.Command{Op: &schema.Command_Vouch{Vouch: &schema.Vouch{Worker: uint32(id), Vouched: true}}})
}

func (s *Sim) formGroup(name string, machines []*machine) {
	hash := contract.HashOf([]byte(name))
	s.Do(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: hash[:], Owner: name, Group: name, MaxUses: 1000}}})
	for _, m := range machines {
		s.Do(&schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: m.publicKey(), InvitationHash: hash[:]}}})
	}
}

func checkBooks(t *testing.T, s *Sim) {
	t.Helper()
	for cell, dispatcher := range s.Dispatchers() {
		if err := dispatcher.CheckBooks(); err != nil {
			t.Fatalf("cell %d, at %v: %v", cell, s.Now(), err)
		}
	}
}

// Whatever befalls the cells, the oversight finds no rule broken, jobs end rightly, and their checks get done.
func FuzzCellsUnderFaults(f *testing.F) {
	tier.Long(f)
	for seed := range int64(60) {
		f.Add(seed)
	}
	f.Fuzz(runCellsUnderFaults)
}

func runCellsUnderFaults(t *testing.T, seed int64) {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	layout := Layout{Cells: 2 + random.IntN(5)}
	layout.Followers = random.IntN(layout.Cells)
	agents := max(layout.Cells*[]int{3, 8, 20}[random.IntN(3)], 12)
	s := inCells(t, agents, layout, func(c *Config) {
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
		case random.IntN(20) == 0:
			s.FailOver()
		case random.IntN(30) == 0:
			s.Do(&schema.Command{Op: &schema.Command_SetCells{SetCells: s.Ledger().PlanCells(1+random.IntN(layout.Cells), 1+random.IntN(12))}})
		case layout.Followers > 0 && random.IntN(3) == 0:
			s.Strike(random.IntN(layout.Followers), CellFault(random.IntN(int(CellFaults))), s.exponential(time.Second))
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
