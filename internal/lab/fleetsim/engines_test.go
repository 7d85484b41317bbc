package fleetsim

import (
	"maps"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/sandbox"
)

func TestNoMiscompileStandsAndNobodyIsCaughtForIt(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const jobs = 3
	for name, fleetOf := range map[string]func(*Trial){
		"in wasmtime, on every machine": func(*Trial) {},
		"in wazero, which only checks":  func(trial *Trial) { trial.Engine = sandbox.Wazero },
		"in wazero, on most machines":   func(trial *Trial) { trial.Engine, trial.WithoutCgo = sandbox.Wazero, 0.8 },
		"beside other builds":           func(trial *Trial) { trial.WithoutCgo, trial.Older = 0.1, 0.3 },
		"in a vouched job":              func(trial *Trial) { trial.Vouched, trial.EveryBlock = 0.3, true },
	} {
		trial := trialOf(Standard, Miscompile, 0)
		trial.Agents, trial.Shards, trial.BadShards, trial.Engine = 60, 600, 1, sandbox.Wasmtime
		fleetOf(&trial)
		risk := riskOf(t, trial, jobs)
		if risk.Undisputed+risk.Slandered+risk.Stuck+risk.Caught+risk.Framed > 0 || !maps.Equal(risk.Blamed, map[string]int{string(trial.Engine): jobs}) {
			t.Errorf("%s: %+v", name, risk)
		}
	}
}

// If two of the three vanish without a word, the trial of a sealed job waits for them for days. No other wait is allowed.
func TestNoMiscompileStandsAmongThreeOwners(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const jobs = 30
	for _, mayVanish := range []bool{false, true} {
		trial := trialOf(Standard, Miscompile, 0)
		trial.Agents, trial.Shards, trial.BadShards, trial.Engine = 3, 30, 1, sandbox.Wasmtime
		mayWait := 1
		if !mayVanish {
			trial.Day.Fleet.LeavePerHour, mayWait = 0, 0
		}
		risk := riskOf(t, trial, jobs)
		blamed := map[string]int{string(trial.Engine): jobs - risk.Stuck}
		if risk.Stuck > mayWait || risk.Undisputed > risk.Stuck || risk.Slandered+risk.Caught+risk.Framed > 0 || !maps.Equal(risk.Blamed, blamed) {
			t.Errorf("with machines that may vanish (%v): %+v", mayVanish, risk)
		}
	}
}

func TestACommonMiscompileIsMendedBeforeALargeJobIsSealed(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	s := warmPool(fleet.Full(), 100, 1, func(p *fleet.Profile) {
		p.Liars = []fleet.Liars{{Kind: fleet.SameBug, Share: 1, Rate: 0.5, Engine: sandbox.Wasmtime}}
	})
	s.config.Durable = true
	j := s.Submit(Order{Shards: 12_000})
	for _, at := range []time.Duration{j.Ideal / 2, j.Ideal, 4 * j.Ideal} {
		s.After(at, s.FailOver)
	}
	finish(t, s, j)
	if _, caught, framed := s.Census(); caught+framed > 0 || !s.Ledger().Job(j.ID).Distrusts(quorum.Wasmtime) {
		t.Errorf("%d are caught", caught+framed)
	}
}

func TestLiarsWhoBlameAnEngineAreCaught(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, ownEngine := range []bool{false, true} {
		trial := trialOf(Standard, Blamer, 0.01)
		trial.Shards, trial.LiarsWithoutCgo = 1000, ownEngine
		if risk := riskOf(t, trial, 5); risk.Wrong+risk.Slandered+risk.Stuck+risk.Framed+len(risk.Blamed) > 0 || risk.Caught == 0 || risk.Caught < risk.Lied {
			t.Errorf("%+v", risk)
		}
	}
}

func TestTheSampleHasItsSize(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for shards, want := range map[uint64]uint64{1: 1, 1000: 1000, 1001: 1000, 7777: 1000, 400_000: 2000} {
		s := warmPool(fleet.Brisk(), 50, 1, func(p *fleet.Profile) { p.Liars, p.LeavePerHour = nil, 0 })
		j := finish(t, s, s.Submit(Order{Shards: shards}))
		if !s.FinishChecks(j) {
			t.Fatalf("the sample of %d shards does not end", shards)
		}
		confirmed, left := s.Ledger().Job(j.ID).SecondEngineShards()
		// Whole blocks are run, and a window may lie across two.
		if ran := j.Assigned[quorum.Wazero]; confirmed < want || left > 0 || ran < confirmed || ran > 4*want || j.Assigned[quorum.Interpreter] > 0 {
			t.Errorf("of %d shards, %d were run on wazero, %d are confirmed and %d left", shards, ran, confirmed, left)
		}
	}
}
