package api_test

import (
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func TestAPairedJobIsNotSealedUntilItsPairsHaveAThirdVote(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	p.join(paced(8, 0), "")
	path := writeJob(t, kernels.Job{Shards: 2000, Assurance: "paired"})
	job := p.analyst.job("wait", p.analyst.job("submit", path).ID)
	if job.State != client.Screened || job.ResultHash != (contract.Hash{}) || job.Progress() != job.Shards || job.Accepted > job.Shards/2 || len(job.Outputs) == 0 {
		t.Fatalf("got %+v", job)
	}
	contains(t, p.analyst.run("status", job.ID), "NOT sealed")
	p.analyst.refused("only a sealed job", "export", job.ID, "-o", filepath.Join(t.TempDir(), "job.zip"))

	p.analyst.run("seal", job.ID)
	if sealed := p.analyst.sealsRightly(job.ID, path); sealed.Runs < 3*job.Shards || *sealed.TwoVoteShards > 0 || sealed.Assurance != "standard" {
		t.Errorf("got %+v", sealed)
	}
	if again := p.analyst.job("submit", path); again.Assurance != "paired" {
		t.Errorf("got %+v", again)
	}
}

func TestFinishedPairedJobsLeaveRoomForMore(t *testing.T) {
	tier.Long(t)
	const limit, atOnce = 1000, 20
	p := startPool(t, smallPool(0))
	p.join(paced(8, 0), "")
	file := must(jobfile.Load(writeJob(t, kernels.Job{Shards: 1, Assurance: "paired"})))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for range limit + atOnce {
		group.Go(func() error {
			job, err := p.analyst.Submit(t.Context(), file, client.SubmitOptions{})
			if err == nil {
				_, err = p.analyst.Wait(t.Context(), job.ID, nil)
			}
			return err
		})
	}
	must(0, group.Wait())
}
