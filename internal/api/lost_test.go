package api_test

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

func TestABackupSaysThatItLacksObjectsAndReplacesNoOther(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	p.analyst.finish(kernels.Job{Shards: 1, Input: noise(1<<20, 1)})
	whole, lacking := filepath.Join(p.Dir, "whole.backup"), filepath.Join(p.Dir, "lacking.backup")
	p.operator.run("backup", whole)
	must(0, os.RemoveAll(filepath.Join(p.Nodes[0].Data, objects.FolderName)))
	before := must(os.ReadFile(whole))
	p.operator.refused("has lost", "backup", whole)
	if !bytes.Equal(must(os.ReadFile(whole)), before) {
		t.Error("the last copy of the lost objects was overwritten")
	}

	p.operator.refused("has lost", "backup", lacking)
	p.Stop()
	must(0, os.RemoveAll(p.Nodes[0].Data))
	p.operator.refused("--accept-loss", "restore", lacking, "--config", filepath.Join(p.Dir, launch.ConfigDir, p.Nodes[0].Name))
	p.operator.run("restore", lacking, "--accept-loss", "--config", filepath.Join(p.Dir, launch.ConfigDir, p.Nodes[0].Name))
}

func TestARestoreNamesASealedJobWhoseObjectsAFolderLacks(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(3))
	job := p.analyst.finish(kernels.Job{Shards: 4, Input: noise(1<<20, 1)})
	var want, got bytes.Buffer
	must(0, p.analyst.Export(t.Context(), job.ID, &want))
	p.Stop()
	data, whole, lacking := p.Nodes[0].Data, filepath.Join(p.Dir, "whole"), filepath.Join(p.Dir, "lacking")
	must(0, errors.Join(os.CopyFS(lacking, os.DirFS(data)), os.RemoveAll(filepath.Join(lacking, objects.FolderName)), os.Rename(data, whole)))

	config := filepath.Join(p.Dir, launch.ConfigDir, p.Nodes[0].Name)
	p.operator.refused(job.ID, "restore", lacking, "--config", config)
	p.operator.run("restore", lacking, whole, "--config", config)
	p = resumePool(t, launch.Options{Dir: p.Dir})
	pooltest.Eventually(t, "the job was exported as before", func() bool {
		got.Reset()
		return p.analyst.Export(t.Context(), job.ID, &got) == nil && bytes.Equal(got.Bytes(), want.Bytes())
	})
}

// poolWithALaggard has three coordinators, of which the first can store no object while obstacle is there.
func poolWithALaggard(t *testing.T) (p testPool, obstacle string) {
	p = startPool(t, launch.Options{Coordinators: 3, Agents: 3})
	obstacle = filepath.Join(p.Nodes[0].Data, objects.FolderName)
	must(0, os.WriteFile(obstacle, nil, 0o600))
	p.analyst.finish(kernels.Job{Shards: 1, Input: noise(1<<20, 1)})
	return p, obstacle
}

func (p testPool) awaitRemoval(name string) {
	pooltest.Eventually(p.t, "it was removed", func() bool {
		_, _ = p.operator.RemoveCoordinator(p.t.Context(), name) // its answer may be lost with its leadership
		pool, err := p.operator.Pool(p.t.Context())
		return err == nil && len(pool.Coordinators) == 2
	})
}

func TestACoordinatorIsNotRemovedUntilTheRestHaveItsObjects(t *testing.T) {
	tier.Long(t)
	p, obstacle := poolWithALaggard(t)
	p.operator.refused("not yet copied", "pool", "remove-coordinator", p.Nodes[1].Name)
	must(0, os.Remove(obstacle))
	p.awaitRemoval(p.Nodes[1].Name)
}

func TestADeadCoordinatorIsRemovedOnceTheRestShareTheirObjects(t *testing.T) {
	tier.Long(t)
	p, obstacle := poolWithALaggard(t)
	kill(t, p.Nodes[1])
	pooltest.Eventually(t, "its removal was refused", func() bool {
		_, err := p.operator.RemoveCoordinator(t.Context(), p.Nodes[1].Name)
		return err != nil && strings.Contains(err.Error(), "not yet copied")
	})
	must(0, os.Remove(obstacle))
	p.awaitRemoval(p.Nodes[1].Name)
}

func TestFilesThatThePoolHasLostAreUploadedAgain(t *testing.T) {
	tier.Long(t)
	p, job := startPool(t, smallPool(3)), kernels.Job{Shards: 1, Input: noise(5<<20, 1)}
	first := p.analyst.finish(job)
	var want, got bytes.Buffer
	must(0, p.analyst.Export(t.Context(), first.ID, &want))
	p.Stop()
	must(0, os.RemoveAll(filepath.Join(p.Nodes[0].Data, objects.FolderName)))
	p = resumePool(t, launch.Options{Dir: p.Dir, Agents: 3})
	pooltest.Eventually(t, "doctor named the loss", func() bool {
		return strings.Contains(pooltest.Run(t, p.operator.path, "doctor").Stdout, "finds no copy")
	})

	if second := p.addAccount("colleague").finish(job); second.ResultHash != first.ResultHash {
		t.Errorf("the job gave %v, and then %v", first.ResultHash, second.ResultHash)
	}
	if err := p.analyst.Export(t.Context(), first.ID, &got); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Errorf("the first job's export differs, or %v", err)
	}
	p.analyst.finish(job)
}

func TestSubmittingAJobAgainReplacesAllThatItLost(t *testing.T) { submitAgainAfterALoss(t) }

func TestSubmittingAJobAgainWithItsKeyReplacesAllThatItLost(t *testing.T) {
	tier.Long(t)
	submitAgainAfterALoss(t, "--key", "one")
}

func submitAgainAfterALoss(t *testing.T, flags ...string) {
	p := startPool(t, smallPool(3))
	submit := append([]string{"submit", writeJob(t, kernels.Job{Shards: 1, Input: noise(10<<20, 1)}), "--wait"}, flags...)
	first := p.analyst.job(submit...)
	folder := filepath.Join(p.Nodes[0].Data, objects.FolderName)
	must(0, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Remove(path)
	}))
	p.operator.refused("has lost", "backup", filepath.Join(p.Dir, "lacking.backup")) // so the leader notices
	pooltest.Eventually(t, "doctor named the loss", func() bool {
		return strings.Contains(pooltest.Run(t, p.operator.path, "doctor").Stdout, "finds no copy")
	})

	p.analyst.job(submit...)
	must(0, p.analyst.Export(t.Context(), first.ID, io.Discard))
	p.operator.run("backup", filepath.Join(p.Dir, "whole.backup"))
}

func TestAJobCanBeSubmittedAgainAtOnceAfterItsFilesWereDeleted(t *testing.T) {
	tier.Long(t)
	p, job := startPool(t, smallPool(3)), kernels.Job{Shards: 1, Input: noise(1<<20, 1)}
	p.analyst.run("job", "delete", p.analyst.finish(job).ID)
	contains(t, p.operator.run("account", "quota", "analyst", "1GiB"), " 0 B ")
	p.analyst.finish(job)
}

func TestSubmissionsOutliveTheDeletionOfJobsWithTheSameFiles(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	file := must(jobfile.Load(writeJob(t, kernels.Job{Shards: 1, Input: noise(5<<20, 1)})))
	var loops sync.WaitGroup
	for _, analyst := range []user{p.analyst, p.analyst, p.addAccount("colleague")} {
		loops.Go(func() {
			for range 10 {
				job, err := analyst.Submit(t.Context(), file, client.SubmitOptions{})
				if err == nil {
					_, err = analyst.Cancel(t.Context(), job.ID)
				}
				if err = cmp.Or(err, analyst.Delete(t.Context(), job.ID)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	loops.Wait()
}

func TestARunningJobSaysThatItsFilesAreLost(t *testing.T) {
	tier.Long(t)
	p := startPool(t, smallPool(0))
	submit := []string{"submit", writeJob(t, kernels.Job{Shards: 1, Input: noise(5<<20, 1)})}
	job := p.analyst.job(submit...)
	saysLost := func() bool {
		return strings.Contains(p.analyst.job("status", job.ID).Waiting, "lost some of its files")
	}
	if saysLost() {
		t.Error("nothing is lost yet")
	}
	must(0, os.RemoveAll(filepath.Join(p.Nodes[0].Data, objects.FolderName)))
	p.operator.refused("has lost", "backup", filepath.Join(p.Dir, "lacking.backup")) // so the leader notices
	pooltest.Eventually(t, "it named the loss", saysLost)
	pooltest.Eventually(t, "a new submission mended it", func() bool {
		pooltest.Run(t, p.analyst.path, submit...) // the leader may not have noticed every loss yet
		return !saysLost()
	})
}
