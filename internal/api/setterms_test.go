package api_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func TestASweepThatLacksAVariantIsNotSealedUntilItIsSubmittedAgain(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.join(fleet.Profile{Agents: 4, Seed: 1}, "")
	u, file := p.analyst, writeRelay(t, 4, 1, "sweep.size = [1, 2]")
	if err := os.WriteFile(file, bytes.Replace(must(os.ReadFile(file)), []byte("['1']"), []byte("['{size}']"), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	u.run("sweep", "submit", file, "--id", "s")
	sweep := u.job("wait", must(u.FindSet(t.Context(), client.Sweep, "s")).ID)
	u.run("job", "delete", sweep.Members.Jobs[0].ID)
	if now := must(u.Status(t.Context(), sweep.ID)); now.State != client.Failed || !strings.Contains(now.Failure, "1 of its 2 jobs were deleted") {
		t.Errorf("without a variant, it is %+v", now)
	}
	u.run("sweep", "submit", file, "--id", "s")
	if again := u.job("wait", sweep.ID); again.State != client.Sealed || again.Members.Count != 2 {
		t.Errorf("submitted again, it is %+v", again)
	}
}

func TestAnEndedShareGivesNoNewWorkButAKeyStillFindsItsJob(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.join(fleet.Profile{Agents: 4, Seed: 1}, "")
	u, other := p.analyst, p.addAccount("other")
	source := u.job("submit", writeRelay(t, 8, 10), "--wait")
	u.run("job", "share", source.ID, "other")
	sweep := must(other.OpenSet(t.Context(), client.NewSet{Kind: client.Sweep, Key: "s", Assurance: "screening", Places: 1}))
	file := must(jobfile.Load(writeRelay(t, 1, 1)))
	must(other.Submit(t.Context(), file, client.SubmitOptions{})) // which uploads the kernel
	submit := func(seed int) reply {
		return other.send("POST", "/jobs", fmt.Sprintf(`{"key": "k", "set": %q, "place": "1", "kernel": "%v", "inputs": {"salt": "%[2]v"}, "args": ["1"], "seed": %d, "shards": 4,
			"outputs": {"made": {"reduce": "files"}, "x": {"type": "i64", "length": 1, "reduce": "max"}}, "kept_inputs": {"from": {"job": %q, "output": "made"}}}`,
			sweep.ID, file.Contract.Inputs[0].Hash, seed, source.ID))
	}
	reader := decode[client.Job](t, submit(1).body)
	other.job("wait", reader.ID)
	paused := other.job("submit", writeRelay(t, 4, 2, filesOf(source), "group = 'of no machine'"))
	other.run("job", "pause", paused.ID)

	u.run("job", "unshare", source.ID, "other")
	other.refused("no longer shared", "job", "resume", paused.ID)
	other.refused("no longer shared", "stop", paused.ID, "--shards", "3")
	other.refused("no longer shared", "sweep", "stop", "s", "--shards", "2")
	other.refused("no longer shared", "seal", sweep.ID)
	contains(t, submit(1).body, reader.ID, `"screened"`)
	contains(t, submit(2).body, "has another contract")

	u.run("job", "share", source.ID, "other")
	u.run("job", "delete", source.ID)
	other.run("seal", sweep.ID)

	source = u.job("submit", writeRelay(t, 9, 10), "--wait")
	u.run("job", "share", source.ID, "other")
	paused = other.job("submit", writeRelay(t, 4, 2, filesOf(source), "group = 'of no machine'"))
	other.run("job", "pause", paused.ID)
	u.run("job", "unshare", source.ID, "other")
	u.run("job", "delete", source.ID)
	other.refused("no longer shared", "job", "resume", paused.ID)
}

func TestAReaderOfStudiesThatHaveMovedIntoTwoGroupsIsRefused(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.join(fleet.Profile{Agents: 4, Seed: 1}, "")
	u := p.analyst
	var inputs []string
	sets := map[string]string{}
	for i, group := range []string{"north", "south"} {
		sets[group] = must(u.OpenSet(t.Context(), client.NewSet{Kind: client.Study, Key: group, Places: 1})).ID
		source := must(u.Submit(t.Context(), must(jobfile.Load(writeRelay(t, 2+i, 1))), client.SubmitOptions{Set: sets[group], Place: "flows"})).ID
		u.job("wait", source)
		inputs = append(inputs, fmt.Sprintf("inputs.%s = { job = %q }", group, source))
	}
	earlier, export := u.job("submit", writeRelay(t, 4, 1, inputs...), "--wait"), filepath.Join(t.TempDir(), "reader.zip")
	u.run("export", earlier.ID, "-o", export)
	for group, set := range sets {
		must(u.Change(t.Context(), set, client.Change{Group: group}))
	}
	u.refused("kept to a group", "submit", writeRelay(t, 5, 1, inputs...))

	shown := must(u.Status(t.Context(), earlier.ID)).Group
	u.refused("no machine may run", "submit", writeRelay(t, 5, 1, fmt.Sprintf("group = %q", shown)))
	u.refused("no machine may run", "replay", export, "--pool")
}

func TestAnEarlierRunsFailedReaderOfUnsharedFilesHoldsNoStudyUp(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	u, other := p.analyst, p.addAccount("other")
	source := u.job("submit", writeRelay(t, 2, 1), "--wait")
	u.run("job", "share", source.ID, "other")
	file := writeJob(t, kernels.Job{Shards: 40, Trap: []uint64{39}})
	if err := os.WriteFile(file, append([]byte(filesOf(source)+"\n"), must(os.ReadFile(file))...), 0o600); err != nil {
		t.Fatal(err)
	}
	reader := other.job("submit", file)
	river := client.NewSet{Kind: client.Study, Key: "river", Jobs: []string{reader.ID}}
	study := must(other.OpenSet(t.Context(), river)).ID
	other.await(reader.ID, func(job client.Job) bool { return job.State == client.Failed })
	u.run("job", "unshare", source.ID, "other")

	must(other.OpenSet(t.Context(), river))
	other.run("job", "pause", study)
	other.run("job", "resume", study)
}

func TestAJobAndItsReaderShowTheGroupThatTheirStudyHasSinceBeenGiven(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.join(fleet.Profile{Agents: 4, Seed: 1}, "")
	u := p.analyst
	set := must(u.OpenSet(t.Context(), client.NewSet{Kind: client.Study, Key: "river", Places: 1})).ID
	source := must(u.Submit(t.Context(), must(jobfile.Load(writeRelay(t, 2, 1))), client.SubmitOptions{Set: set, Place: "flows"}))
	reader := u.job("submit", writeRelay(t, 3, 1, filesOf(u.job("wait", source.ID))), "--wait")
	must(u.Change(t.Context(), set, client.Change{Group: "insurer"}))
	for _, id := range []string{source.ID, reader.ID} {
		if job := must(u.Status(t.Context(), id)); job.Group != "insurer" { // which `replay --pool` gives its own job
			t.Errorf("job %s shows the group %q", id, job.Group)
		}
	}
}
