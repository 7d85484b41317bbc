package api_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// withEngines starts a pool whose stand-ins run each shard on the engine that they are assigned.
func withEngines(t *testing.T, profile fleet.Profile) testPool {
	tier.Long(t)
	if !slices.Contains(sandbox.Engines(), sandbox.Wasmtime) {
		t.Skip("this build has one compiler")
	}
	p := startPool(t, smallPool(0))
	p.join(profile, "")
	return p
}

func miscompile(engine sandbox.Engine) []fleet.Liars {
	return []fleet.Liars{{Kind: fleet.SameBug, Share: 1, Rate: 0.2, Engine: engine}}
}

func (p testPool) awaitBlame(engine sandbox.Engine) {
	pooltest.Eventually(p.t, "doctor names the engine", func() bool {
		return strings.Contains(pooltest.Run(p.t, p.operator.path, "doctor").Stdout, string(engine)+" is faulty")
	})
}

func (p testPool) caught() int {
	return len(must(p.operator.Workers(p.t.Context(), client.WorkerFilter{Standing: client.Caught})).Workers)
}

func TestAMiscompileOfTheWholeFleetIsDisputedAndNotRepeated(t *testing.T) {
	p := withEngines(t, fleet.Profile{Agents: 9, Older: 0.2, Liars: miscompile(sandbox.Wasmtime)})
	path := writeJob(t, kernels.Job{Shards: 30})
	job := p.analyst.job("submit", path)
	p.analyst.await(job.ID, func(job client.Job) bool { return job.Dispute != nil })
	p.awaitBlame(sandbox.Wasmtime)
	contains(t, pooltest.Run(t, p.operator.path, "doctor").Stdout, "If a replay with `--engine interpreter`")

	p.analyst.sealsRightly(p.analyst.job("submit", path).ID, path)
	if p.caught() > 0 {
		t.Error("an honest machine is caught")
	}
}

func TestAJobThatRunsAgainTakesNoVotesFromAnEngineThatWasBlamedMeanwhile(t *testing.T) {
	p := withEngines(t, fleet.Profile{Agents: 9, Liars: miscompile(sandbox.Wasmtime)})
	hasEnded := func(job client.Job) bool { return job.State.Ended() }
	paired, failing := kernels.Job{Shards: 30, Assurance: "paired"}, kernels.Job{Shards: 30, Trap: []uint64{29}}
	screened, failed := p.analyst.await(p.analyst.submit(paired).ID, hasEnded), p.analyst.await(p.analyst.submit(failing).ID, hasEnded)
	p.analyst.submit(kernels.Job{Shards: 30})
	p.awaitBlame(sandbox.Wasmtime)

	p.analyst.sealsRightly(p.analyst.job("seal", screened.ID).ID, writeJob(t, paired))
	failing.Shards = 29
	p.analyst.sealsRightly(p.analyst.job("stop", failed.ID, "--shards", "29").ID, writeJob(t, failing))
}

func TestAMiscompileOfTheSecondEngineLeavesTheSeal(t *testing.T) {
	p := withEngines(t, fleet.Profile{Agents: 3, Liars: miscompile(sandbox.Wazero)})
	path := writeJob(t, kernels.Job{Shards: 30})
	job := p.analyst.sealsRightly(p.analyst.job("submit", path).ID, path)
	p.awaitBlame(sandbox.Wazero)
	if job = p.analyst.job("status", job.ID); job.Dispute != nil || p.caught() > 0 {
		t.Errorf("%d are caught, and the job is %+v", p.caught(), job)
	}
}

func TestAMiscompileOfAgentsWithoutCgoIsMendedBeforeTheSeal(t *testing.T) {
	p := withEngines(t, fleet.Profile{Agents: 8, WithoutCgo: 0.5, Liars: miscompile(sandbox.Wazero)})
	path := writeJob(t, kernels.Job{Shards: 30})
	p.analyst.sealsRightly(p.analyst.job("submit", path).ID, path)
	if p.awaitBlame(sandbox.Wazero); p.caught() > 0 {
		t.Error("an honest machine is caught")
	}
}

func TestALiarWhoBlamesItsEngineIsCaught(t *testing.T) {
	p := withEngines(t, fleet.Profile{Agents: 6, Liars: []fleet.Liars{{Kind: fleet.Always, Share: 0.1, Engine: sandbox.Wazero}}})
	path := writeJob(t, kernels.Job{Shards: 200})
	job := p.analyst.sealsRightly(p.analyst.job("submit", path).ID, path)
	pooltest.Eventually(t, "the liar is caught", func() bool { return p.caught() > 0 })
	contains(t, pooltest.Run(t, p.operator.path, "doctor").Stdout, "none has been found to get a kernel wrong")
	if job = p.analyst.job("status", job.ID); job.Dispute != nil || p.caught() != 1 {
		t.Errorf("%d are caught, and the job is %+v", p.caught(), job)
	}
}
