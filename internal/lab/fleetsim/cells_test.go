package fleetsim

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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

var threeCoordinators = Layout{Cells: 3, Followers: 2}

func TestConfirmersComeFromEveryCellAlike(t *testing.T) {
	t.Parallel()
	s := inCells(t, 90, Layout{Cells: 3}, asItIs)
	j := finish(t, s, s.Submit(Order{Shards: 2000, MaxBlock: 1}))
	l := s.Ledger()
	var pairs [3][3]float64
	for _, b := range s.leader.oversight.jobs[j.ID] {
		pairs[l.CellOf(l.Worker(b.votes[0].worker))][l.CellOf(l.Worker(b.votes[1].worker))]++
	}
	for first, seconds := range pairs {
		for second, blocks := range seconds {
			if share := blocks / (seconds[0] + seconds[1] + seconds[2]); !(math.Abs(share-l.ShareOfCell(second)) < 0.08) {
				t.Errorf("cell %d confirmed %.2f of the first votes of cell %d, with %.2f of the machines", second, share, first, l.ShareOfCell(second))
			}
		}
	}
}

func TestAFaultSearchReachesEveryCellBeforeTheSeal(t *testing.T) {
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
		s := inCells(t, 150, threeCoordinators, func(c *Config) {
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

// It applies again the first votes that it has drawn for, while the table still has its name.
func TestAFollowerThatRestartsAtOnceDrawsForNoBlockTwice(t *testing.T) {
	t.Parallel()
	s := inCells(t, 60, threeCoordinators, asItIs)
	j := s.Submit(Order{Shards: 600, Cost: 5})
	f := s.leader.followers[0]
	if s.RunUntil(time.Minute, func() bool { return f.ticks > checkpointTicks*3/2 }); j.Done() {
		t.Fatal("the job ended too soon")
	}
	s.Strike(0, Crash, time.Millisecond)
	finish(t, s, j)
}

func TestAFollowerLosesItsCellAndGetsOneBack(t *testing.T) {
	t.Parallel()
	for fault := range CellFaults {
		s := inCells(t, 60, threeCoordinators, asItIs)
		holdsACell := func() bool {
			return slices.ContainsFunc(s.Ledger().Pool().Cells.Cells, func(cell *schema.Cell) bool { return cell.Holder == "c2" })
		}
		j := s.Submit(Order{Shards: 400, Cost: 10, Assurance: schema.Assurance_ASSURANCE_STRICT})
		s.Run(j.Ideal)
		s.Strike(0, fault, 5*time.Second)
		if !holdsACell() || !s.RunUntil(2*time.Second, func() bool { return !holdsACell() }) || !s.RunUntil(15*time.Second, holdsACell) {
			t.Errorf("after fault %d, the cell did not move away and back", fault)
		}
		// A third of the machines would each run two shards again, twice, if they lost their leases.
		if finish(t, s, j); j.Computed > 3*j.Shards+30 {
			t.Errorf("after fault %d, %d shards took %d runs", fault, j.Shards, j.Computed)
		}
	}
}

func TestCellsSlowNoSmallJobOrGroup(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	orders := []Order{{Shards: 1}, {Shards: 30}, {Shards: 30, Group: "lab"}}
	times := func(layout Layout) (took, slowest []time.Duration) {
		s := inCells(t, 800, layout, asItIs)
		took, slowest = make([]time.Duration, len(orders)), make([]time.Duration, len(orders))
		run := func(i int) {
			one := finish(t, s, s.Submit(orders[i])).Took()
			took[i], slowest[i] = took[i]+one, max(slowest[i], one)
		}
		s.formGroup("lab", s.machines[len(s.machines)-5:])
		for i := range 30 * len(orders) {
			run(i % len(orders))
		}
		for range 400 { // the sum of 30 single shards differs by a fifth from their costs alone
			run(0)
		}
		return took, slowest
	}
	one, slowestInOne := times(Layout{})
	eight, slowestInEight := times(Layout{Cells: 8})
	for i, order := range orders {
		if slowestInEight[i] > 2*slowestInOne[i] { // the slowest of each is mostly a dear shard on a slow machine
			t.Errorf("a job like %+v took %v in eight cells, and at most %v in one", order, slowestInEight[i], slowestInOne[i])
		}
		if eight[i] > scale(one[i], 1.15) {
			t.Errorf("jobs like %+v took %v in eight cells, and %v in one", order, eight[i], one[i])
		}
	}
}

func TestSharesAreFairAcrossCells(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	ratio := func(layout Layout) float64 {
		s := inCells(t, 240, layout, asItIs)
		large := s.Submit(Order{Analyst: "a", Shards: 20_000})
		var sweep []*Job
		for range 400 {
			sweep = append(sweep, s.Submit(Order{Analyst: "b", Shards: 20}))
		}
		s.RunUntil(time.Hour, func() bool { return large.Accepted > 4000 })
		var accepted uint64
		for _, j := range sweep {
			accepted += j.Accepted
		}
		return float64(accepted) / float64(large.Accepted)
	}
	if one, three := ratio(Layout{}), ratio(threeCoordinators); math.Abs(three/one-1) > 0.15 {
		t.Errorf("a sweep got %.2f times as much as a large job, and %.2f times in one cell", three, one)
	}
}

func TestMapsReachTheKeepersFromEveryCell(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s := inCells(t, 60, threeCoordinators, func(c *Config) { c.MapDiskBytes, c.Delays.Tick = 1<<40, mapTick })
	j := s.Submit(Order{Shards: 300})
	s.After(j.Ideal, func() { s.Strike(0, Crash, time.Second) })
	finish(t, s, j)
}

func TestASeedWithCellsRepeatsExactly(t *testing.T) {
	t.Parallel()
	var digests [2]uint64
	for i := range digests {
		s := inCells(t, 45, threeCoordinators, asItIs)
		s.After(time.Second, func() { s.Strike(1, CutOff, 2*time.Second) })
		finish(t, s, s.Submit(Order{Shards: 500}))
		digests[i] = s.Ledger().Digest(0)
	}
	if digests[0] != digests[1] {
		t.Error("one seed ran in two ways")
	}
}

func TestChecksRechecksAndTrialsWorkAcrossCells(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const jobs = 3
	for kind, share := range map[fleet.Kind]float64{Miscompile: 0, Turncoat: 0.1, Accomplice: 0} {
		trial := trialOf(Standard, kind, share)
		trial.Agents, trial.Shards, trial.BadShards, trial.Layout, trial.Day.Fleet.Platforms = 90, 600, 1, threeCoordinators, 8
		if kind == Accomplice {
			trial.Day = fleet.InOffices()
		}
		risk := riskOf(t, trial, jobs)
		if risk.UndisputedByTwo+risk.Slandered+risk.Stuck > 0 || kind == Miscompile && (risk.Undisputed > 0 || risk.Blamed["wasmtime"] != jobs) || kind != Miscompile && risk.Caught == 0 {
			t.Errorf("%s: %+v", kind, risk)
		}
	}
}

func TestWorkLeavesACellWhoseMachinesHaveGone(t *testing.T) {
	t.Parallel()
	s := inCells(t, 90, Layout{Cells: 3}, func(c *Config) { c.Delays.Silence = time.Second })
	j := s.Submit(Order{Shards: 1500})
	s.Run(j.Ideal)
	for _, m := range s.machines {
		if m.cell == 1 {
			s.vacate(m.seat)
		}
	}
	if finish(t, s, j); s.Ledger().Cells() != 3 {
		t.Error("it took a new layout")
	}
}

// One cell draws two of them for about a hundredth of the blocks.
func TestASmallGroupFillsNoMoreQuorumsForBeingInOneCell(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const agents, shards = 400, 24_000 // so that few draws are near the end, and prefer the idle
	s := inCells(t, agents, Layout{Cells: 4}, func(c *Config) { c.Fleet.Offices, c.Fleet.Platforms = fleet.Offices{}, 1 })
	s.formGroup("plot", s.machines[:agents/10])
	j, filled := finish(t, s, s.Submit(Order{Shards: shards, MaxBlock: 1})), 0
	for _, b := range s.leader.oversight.jobs[j.ID] {
		if b.votes[1].worker <= agents/10 && b.votes[2].worker <= agents/10 {
			filled++
		}
	}
	if filled > most(shards, 0.01) {
		t.Errorf("a tenth of the machines gave both confirmations of %d blocks in %d", filled, shards)
	}
}

// A cell that begins anew meets the jobs in another order than the first cell did.
func TestCellsAgreeWhichJobWaitsForRoom(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s := inCells(t, 30, threeCoordinators, func(c *Config) { c.MapDiskBytes, c.Delays.Tick = 1<<30, mapTick })
	first := s.Submit(Order{Analyst: "a", Shards: 200})
	pause := func(paused bool) {
		s.Do(&schema.Command{Op: &schema.Command_Configure{Configure: &schema.Configure{Job: first.ID, Fields: []string{"paused"}, Settings: &schema.Settings{Paused: paused}}}})
		s.Run(time.Second)
	}
	s.RunUntil(time.Minute, func() bool { return first.Runs > 0 })
	pause(true)
	second := s.Submit(Order{Analyst: "b", Shards: 200, Cost: 3})
	s.RunUntil(time.Minute, func() bool { return second.Runs > 0 })
	pause(false)
	runs := first.Runs
	s.Strike(0, Crash, time.Minute)
	if finish(t, s, second); first.Runs > runs+20 {
		t.Errorf("the job that had no room got %d runs", first.Runs-runs)
	}
	finish(t, s, first)
}
