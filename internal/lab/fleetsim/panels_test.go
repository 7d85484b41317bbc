package fleetsim

import (
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// panelPool has its every ticket and seal checked against the rules.
func panelPool(seed int64, change func(*Config)) *Sim {
	config := steadyConfig(200, seed)
	config.Overseen, config.Durable, config.Tuning.PanelMachines = true, true, 100
	change(&config)
	return New(config)
}

func (s *Sim) panelsOf(j *Job) (panels int) {
	for _, b := range s.leader.oversight.jobs[j.ID] {
		panels += min(b.panel, 1)
	}
	return panels
}

func TestOnlyASmallJobOnALargeIdlePoolHasPanels(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		order         Order
		machines      int
		beside, wants bool
	}{
		"a narrow panel": {order: Order{Shards: 10}, wants: true},
		"a wide panel":   {order: Order{Shards: 2}, wants: true},
		"paired":         {order: Order{Shards: 10, Assurance: schema.Assurance_ASSURANCE_PAIRED}, wants: true},
		"screening":      {order: Order{Shards: 10, Assurance: schema.Assurance_ASSURANCE_SCREENING}},
		"a larger job":   {order: Order{Shards: 30}},
		"a small pool":   {order: Order{Shards: 10}, machines: 1000},
		"a full fleet":   {order: Order{Shards: 2}, beside: true},
	} {
		s := panelPool(1, func(config *Config) { config.Tuning.PanelMachines = max(c.machines, 100) })
		if c.beside {
			s.Submit(Order{Analyst: "rival", Shards: 10_000})
			s.Run(2 * time.Second)
		}
		j := s.Submit(c.order)
		if !s.Finish(j) || j.Wrong {
			t.Fatalf("%s: the job is stuck or wrong", name)
		}
		if panels := s.panelsOf(j); c.wants && panels != int(j.Shards) || !c.wants && panels > 0 {
			t.Errorf("%s: %d of its shards had panels", name, panels)
		}
		if onTwo, _ := s.Ledger().TwoVoteShards(s.Ledger().Job(j.ID)); c.wants && (onTwo > 0 || s.Ledger().Job(j.ID).Accepted() != j.Shards) {
			t.Errorf("%s: not all of its shards have a full quorum", name)
		}
	}
}

func TestPanelsHoldThroughFaults(t *testing.T) {
	t.Parallel()
	faults := []func(*Sim, *Job){
		func(s *Sim, _ *Job) { s.FailOver() },
		func(s *Sim, j *Job) {
			s.configure(j, "paused", &schema.Settings{Paused: true})
			s.After(time.Second/10, func() { s.configure(j, "paused", &schema.Settings{}) })
		},
		func(s *Sim, _ *Job) {
			for seat := range len(s.seats) * 3 / 4 {
				s.Suffer(seat, Mishap(s.random.IntN(int(Mishaps))), s.exponential(time.Minute))
			}
		},
	}
	for seed := range int64(36) {
		s := panelPool(seed, func(c *Config) {
			c.Tactics = Repertoire()[1]
			c.Fleet.Liars = []fleet.Liars{{Kind: []fleet.Kind{fleet.Flaky, fleet.SameBug, fleet.Plotter, fleet.Always}[seed%4], Share: 0.02, Rate: 0.3}}
		})
		j := s.Submit(Order{Shards: []uint64{2, 12}[seed/12%2]})
		s.After(time.Second/50+scale(time.Second/2, s.random.Float64()), func() { faults[seed%3](s, j) })
		ended := s.RunUntil(time.Hour, func() bool {
			if d := s.Dispatcher(); d != nil && s.random.IntN(20) == 0 {
				if err := d.CheckBooks(); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			return j.Done()
		})
		if !ended || j.Wrong || s.panelsOf(j) == 0 {
			t.Errorf("seed %d: ended is %v and wrong is %v, with %d panels", seed, ended, j.Wrong, s.panelsOf(j))
		}
	}
}

// A new leader draws no panel, but goes on with those that sit.
func TestANewLeaderWaitsForAPanel(t *testing.T) {
	t.Parallel()
	s := panelPool(1, func(*Config) {})
	j := s.Submit(Order{Shards: 10, Cost: 20})
	s.After(time.Second, s.FailOver)
	if !s.Finish(j) {
		t.Fatal("the job is stuck")
	}
	for span, b := range s.leader.oversight.jobs[j.ID] {
		for _, v := range b.votes {
			if b.seats[s.Ledger().Worker(v.worker).Owner()] != v.worker {
				t.Errorf("%v has a vote from outside its panel", span)
			}
		}
	}
}
