package fleetsim

import (
	"math"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/reduce"
)

func trialOf(policy Policy, kind fleet.Kind, share float64) Trial {
	return Trial{
		Policy: policy, Day: fleet.Full(), Agents: 200, Shards: 2000, Kind: kind, Share: share,
		Tactics: Repertoire()[0], Rules: ledger.DefaultRules(), Tuning: dispatch.DefaultTuning(),
	}
}

func riskOf(t *testing.T, trial Trial, jobs int) Risk {
	risk, err := trial.Repeat(t.Context(), 1, jobs, func(Risk) {})
	if err != nil {
		t.Fatal(err)
	}
	return risk
}

func TestLiarsSpoilRivalsJobsButNotOurs(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const jobs, share = 8, 0.03
	for kind, rival := range map[fleet.Kind]Rival{fleet.Always: Fixed2, Sleeper: Adaptive, fleet.Flaky: Adaptive, fleet.SameBug: Adaptive} {
		if risk := riskOf(t, trialOf(Policy(rival), kind, share), jobs); risk.Wrong == 0 {
			t.Errorf("%s liars spoil nothing under %s, so the trial shows nothing", kind, rival)
		}
		if risk := riskOf(t, trialOf(Standard, kind, share), jobs); risk.Wrong+risk.Stuck > 0 || risk.Framed > 0 || risk.Caught == 0 {
			t.Errorf("%s: %+v", kind, risk)
		}
	}
}

// Two faulty machines cannot fill a quorum of three, so here every wrong job would be the work of a pair.
func TestTwoMachinesOfOneClassWithOneBugSealNothingWrong(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	trial := trialOf(Standard, fleet.SameBug, 2.0/12)
	trial.Agents, trial.Shards, trial.Day.Fleet.LeavePerHour = 12, 510, 0
	if risk := riskOf(t, trial, 400); risk.Wrong+risk.Stuck+risk.Framed > 0 || risk.Caught == 0 {
		t.Errorf("%+v", risk)
	}
}

// most returns three standard deviations above what so many tries at a chance should give.
func most(tries int, chance float64) int {
	mean := float64(tries) * chance
	return int(mean + 3*math.Sqrt(mean))
}

// riskBound is the most that plotters can win of a trial's jobs at a quorum of two.
func riskBound(trial Trial) float64 {
	return float64(draw.Budget(trial.Shards, trial.Agents, 0)) / draw.FairPrice * trial.Share
}

func TestPlottersWinNoMoreThanTheAllowance(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	checkPlottersWins(t, 8)
}

func TestPlottersWinNoPairsOnOneClass(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	if all := checkPlottersWins(t, 1); all.WrongByTwo > 0 || all.ExpectedByTwo > 0 {
		t.Errorf("%+v", all)
	}
}

func checkPlottersWins(t *testing.T, classes int) (all Risk) {
	const jobs = 40
	trial := trialOf(Standard, fleet.Plotter, 0.02)
	trial.Agents, trial.Shards, trial.Day.Fleet.Platforms = 300, 700, classes
	for number, tactics := range Repertoire() {
		trial.Tactics, trial.Tactics.Open = tactics, 3 // more would leave too few to back them
		risk, err := trial.Repeat(t.Context(), int64(number*jobs), jobs, func(Risk) {})
		if all.add(risk); err != nil || risk.Stuck > 0 {
			t.Fatalf("%s: %+v, %v", tactics.Name, risk, err)
		}
	}
	tries := jobs * len(Repertoire())
	if all.Wrong == 0 && classes > 1 || all.Wrong > most(tries, riskBound(trial)) {
		t.Errorf("plotters spoiled %d of %d jobs, and may win %.1f%%", all.Wrong, tries, 100*riskBound(trial))
	}
	if odds := all.ExpectedByTwo / float64(tries); odds > riskBound(trial) || all.WrongByTwo > most(tries, odds) {
		t.Errorf("their draws gave them odds of %.1f%%, and they won %d jobs by those", 100*odds, all.WrongByTwo)
	}
	return all
}

// A gambler who lingers gets its confirmers taken for late, and drawn again. The limits are those of docs/trust.md.
func TestAGambleIsChosenForAmongNoMoreCandidatesThanTheManualSays(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for policy, limit := range map[Policy]int{Standard: 16, Strict: 6} {
		trial := trialOf(policy, fleet.Plotter, 0.1)
		trial.Day, trial.Tactics = fleet.Field(), Repertoire()[5]
		trial.Rules.Budget = uint32(draw.Budget(2_000_000, trial.Agents, 0))
		if risk := riskOf(t, trial, 12); risk.WidestChoice > limit || risk.WidestChoice <= limit/2 {
			t.Errorf("%s: the leader chose among up to %d candidates, and may among %d", policy, risk.WidestChoice, limit)
		}
	}
}

// Among offices of two classes, one look is worth more to plotters than a job's whole allowance.
func TestPlottersOddsAreNoBetterOnALopsidedFleet(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const jobs = 24
	trial := trialOf(Standard, fleet.Plotter, 0.02)
	trial.Day, trial.Agents, trial.Shards, trial.Classes, trial.Claims = fleet.InOffices(), 400, 700, []float64{1, 1}, []int{0, 1}
	trial.Tactics, trial.Rules.Budget = Repertoire()[1], draw.FairPrice
	// A job's odds are those of one dear look or of none, so their mean needs some slack.
	if odds, bound := riskOf(t, trial, jobs).ExpectedByTwo/jobs, trial.Share; odds == 0 || odds > 1.5*bound {
		t.Errorf("they have odds of %.1f%%, and may have %.1f%%", 100*odds, 100*bound)
	}
}

// Each block that a plotter alone confirms is a gamble that would have won. So one job shows the odds as
// well as hundreds of attacks do. The plotters are what a dispatcher likes best at the end of a job.
func TestPlottersConfirmNoMoreThanTheirShareOfLooks(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	t.Run("eight classes", func(t *testing.T) { checkPlottersLooks(t, 8, false) })
	t.Run("one class, in a job that began before version 4", func(t *testing.T) { checkPlottersLooks(t, 1, true) })
}

func checkPlottersLooks(t *testing.T, classes int, anyPairs bool) {
	trial := trialOf(Standard, fleet.Plotter, 0.02)
	trial.Agents, trial.Shards, trial.Tactics = 2000, 2000, Tactics{Speed: 16, Slots: 8, From: math.Inf(1)}
	trial.Day.Fleet.Platforms, trial.Rules.AnyPairs = classes, anyPairs
	blocks, theirs := 0, 0
	for seed := range int64(3) {
		c, err := trial.cast(seed)
		if err != nil {
			t.Fatal(err)
		}
		s := New(c.config)
		j := s.Submit(c.order)
		if !s.Finish(j) {
			t.Fatal(stuck(seed))
		}
		for shard := range j.Shards {
			count := s.Ledger().Count(s.Ledger().Job(j.ID).Block(reduce.Block{Start: shard}), nil)
			if blocks++; count.Backers == quorum.Trusted && s.machine(count.Voters[len(count.Voters)-1].Worker.ID()).plots() {
				theirs++
			}
		}
	}
	if theirs == 0 || theirs > most(blocks, riskBound(trial)) {
		t.Errorf("plotters alone confirmed %d of %d blocks, and may have %.1f%%", theirs, blocks, 100*riskBound(trial))
	}
}

func TestPlottersWinNothingAgainstVouchedVotes(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	trial := trialOf(Standard, fleet.Plotter, 0.4)
	trial.Agents, trial.Shards, trial.Day.Fleet.Platforms = 50, 600, 8
	trial.Tactics.Open = 1 // with many open, those who win one gamble are caught backing another
	if risk := riskOf(t, trial, 8); risk.Wrong == 0 {
		t.Errorf("they spoil nothing without, so the trial shows nothing: %+v", risk)
	}
	trial.Vouched, trial.EveryBlock = 0.3, true
	for _, trial.Day.Fleet.Platforms = range []int{1, 8} {
		for _, trial.Tactics.Open = range []int{1, Repertoire()[0].Open} {
			if risk := riskOf(t, trial, 8); risk.Wrong+risk.Stuck+risk.Framed > 0 {
				t.Errorf("%d classes, with %d gambles open: %+v", trial.Day.Fleet.Platforms, trial.Tactics.Open, risk)
			}
		}
	}
}

func TestVouchedMachinesClearTheHonestWhenMostLie(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	trial := trialOf(Standard, fleet.Always, 0.6)
	trial.Agents, trial.Shards = 60, 300
	if risk := riskOf(t, trial, 8); risk.Framed == 0 {
		t.Errorf("nobody is framed without, so the trial shows nothing: %+v", risk)
	}
	trial.Vouched = 0.3
	if risk := riskOf(t, trial, 8); risk.Wrong+risk.Stuck+risk.Framed > 0 {
		t.Errorf("%+v", risk)
	}
}

func TestAClassThatSharesABugSealsNothingWrong(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const jobs = 40
	trial := trialOf(Policy(Fixed2), ClassBug, 0.4)
	trial.Agents, trial.Shards, trial.BadShards = 60, 600, 1
	if risk := riskOf(t, trial, jobs); risk.Wrong == 0 {
		t.Errorf("any two votes would do, so the trial shows nothing: %+v", risk)
	}
	trial.Policy, trial.Share = Standard, 0.3
	if risk := riskOf(t, trial, 2*jobs); risk.Wrong+risk.Stuck+risk.Framed > 0 {
		t.Errorf("%+v", risk)
	}
}

func TestSmallPoolsWithLiarsEndRightly(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	if risk := riskOf(t, trialOf(Standard, SmallPool, 0), 500); risk.Wrong+risk.Stuck+risk.Framed > 0 || risk.Caught == 0 {
		t.Errorf("%+v", risk)
	}
}

func TestJobsEndThoughEveryMachineIsWrongNowAndThen(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	// The tiny pool's first job pays for the records that are voided before the noise is noticed.
	for _, c := range []struct {
		agents   int
		shards   uint64
		mostRuns float64
	}{{6, 1200, 5}, {120, 6000, 3.6}} {
		trial := trialOf(Standard, fleet.SameBug, 0.01)
		trial.Agents, trial.Shards, trial.Noise, trial.NoiseIsNew = c.agents, c.shards, 0.002, true
		if risk := riskOf(t, trial, 1); risk.Wrong+risk.Stuck+risk.Framed > 0 || risk.RunsPerShard > c.mostRuns {
			t.Errorf("%d agents: %+v", c.agents, risk)
		}
	}
}

// Without the alarm they win half or more of these jobs. Before the budget of votes they won 23 in 100.
func TestAWaveOfGamblesWinsNoMoreOnALeaderThatIsShortOfVotes(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const jobs = 20
	trial := trialOf(Standard, fleet.Plotter, 0.12)
	trial.Day, trial.Agents, trial.Shards, trial.MaxBlock, trial.Tactics = fleet.Brisk(), 500, 10_000, 16, Repertoire()[4]
	trial.Tuning.VotesPerSecond, trial.Rules.Budget = 750, uint32(draw.Budget(2_000_000, trial.Agents, 0))
	if risk := riskOf(t, trial, jobs); risk.Wrong >= jobs*2/5 || risk.Stuck+len(risk.Blamed) > 0 {
		t.Errorf("%+v", risk)
	}
}
