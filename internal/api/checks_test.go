package api_test

import (
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
)

// pairedShards is so many that a job has a risk budget.
const pairedShards = 600

func TestIdleMachinesGiveEachPairAThirdVote(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.join(paced(4, 0), "")
	p.analyst.refused("operator", "pool", "idle-checks", "off")
	p.operator.refused("on or off", "pool", "idle-checks", "never")
	contains(t, p.operator.run("pool", "idle-checks", "off"), "idle checks")
	job := p.analyst.finish(kernels.Job{Shards: pairedShards})
	export := p.analyst.export(job.ID)
	if check, stands := p.checkSeal(export); !stands || *job.TwoVoteShards == 0 || *check.TwoVoteShards != *job.TwoVoteShards {
		t.Fatalf("%d shards rest on two votes, and the check says %+v", *job.TwoVoteShards, check)
	}
	contains(t, p.analyst.run("status", job.ID), "shards rest on two votes")

	p.operator.run("pool", "idle-checks", "on")
	checked := p.analyst.await(job.ID, func(job client.Job) bool { return *job.TwoVoteShards == 0 })
	if check, stands := p.checkSeal(export); !stands || *check.TwoVoteShards+check.Rechecking > 0 || checked.Runs < job.Runs+*job.TwoVoteShards {
		t.Errorf("after %d more runs, the check says %+v", checked.Runs-job.Runs, check)
	}
	contains(t, p.operator.run("audit-log"), "checks of sealed jobs off", "checks of sealed jobs on")
}

func TestAThirdVoteDisputesAWrongSealThoughNobodyWasBanned(t *testing.T) {
	p := startPool(t, smallPool(0))
	p.operator.run("pool", "idle-checks", "off")
	word := p.operator.run("invite", "create", "liars", "--uses", "3", "--owner-each")
	profile := fleet.Profile{Agents: 3, Liars: []fleet.Liars{{Kind: fleet.Always, Share: 1}}}
	liars := must(fleet.Start(t.Context(), fleet.Config{Profile: profile, Invite: must(pki.ParseInvite(word)), Salt: []byte(word)}))
	job := p.analyst.finish(kernels.Job{Shards: pairedShards})
	liars.Stop()

	p.join(fleet.Profile{Agents: 16, Seed: 1}, "")
	p.operator.run("pool", "idle-checks", "on")
	p.analyst.await(job.ID, func(job client.Job) bool { return job.Dispute != nil })
	pooltest.Eventually(t, "a pair was caught", func() bool {
		return len(must(p.operator.Workers(t.Context(), client.WorkerFilter{Standing: client.Caught})).Workers) >= 2
	})
}

func TestChecksStayInTheGroupToWhichAStudyHasBeenKeptSince(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.join(paced(4, 0), "")
	p.operator.run("pool", "idle-checks", "off")
	other := p.analyst.finish(kernels.Job{Shards: pairedShards, Seed: "2"})
	_, members := p.analyst.study("river", kernels.Job{Name: "years", Shards: pairedShards})
	sealed := p.analyst.job("wait", members[0])
	keepTo := func(group string) {
		must(p.analyst.OpenSet(t.Context(), client.NewSet{Kind: client.Study, Key: "river", Group: group}))
	}
	isChecked := func(job client.Job) bool { return *job.TwoVoteShards == 0 }

	keepTo("insurer")
	p.operator.run("pool", "idle-checks", "on")
	p.analyst.await(other.ID, isChecked) // the newer job would have had the first turn
	if now := p.analyst.job("status", sealed.ID); isChecked(now) || *now.TwoVoteShards != *sealed.TwoVoteShards {
		t.Errorf("of %d shards on two votes, machines outside the group have left %d", *sealed.TwoVoteShards, *now.TwoVoteShards)
	}
	keepTo("")
	p.analyst.await(sealed.ID, isChecked)
}

func TestAnExportOrARequestStartsAJobsChecks(t *testing.T) {
	p := startPool(t, smallPool(0))
	stopMachines := p.join(paced(4, 0), "")
	p.operator.run("pool", "idle-checks", "off")
	exported, asked := p.analyst.finish(kernels.Job{Shards: pairedShards}), p.analyst.finish(kernels.Job{Shards: pairedShards + 1})
	p.analyst.refused("turned the checks of sealed jobs off", "start-checks", asked.ID)
	stopMachines()
	p.operator.run("pool", "idle-checks", "on")
	contains(t, p.analyst.run("status", asked.ID), "0 of", "tidepool start-checks "+asked.ID)
	if check, stands := p.checkSeal(p.analyst.export(exported.ID)); !stands || !check.Checks.Asked || check.Checks.Left != exported.Checks.Left {
		t.Errorf("after an export the checks are %+v", check.Checks)
	}
	contains(t, p.analyst.run("start-checks", asked.ID), "the rest are under way")
	contains(t, p.operator.run("audit-log"), "asked for the checks of")
}

func TestTheCountOfChecksCoversWhatAJobRestsOn(t *testing.T) {
	p := startPool(t, smallPool(0))
	stopMachines := p.join(paced(4, 0), "")
	p.operator.run("pool", "idle-checks", "off")
	source := p.analyst.finish(kernels.Job{Shards: pairedShards})
	reader := p.analyst.job("wait", p.analyst.job("submit", writeReader(t, source, p.analyst.export(source.ID))).ID)
	if reader.Checks.Left < source.Checks.Left {
		t.Errorf("a job has the checks %+v, and its source %+v", reader.Checks, source.Checks)
	}
	stopMachines()
	p.operator.run("pool", "idle-checks", "on")
	contains(t, p.analyst.run("start-checks", reader.ID), "the rest are under way")
	p.operator.run("pool", "idle-checks", "off")
	if checks := p.analyst.job("status", reader.ID).Checks; checks.Asked {
		t.Errorf("checks are off, but are said to be under way: %+v", checks)
	}
}
