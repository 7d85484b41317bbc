package flood

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

type runnerFunc func(context.Context, *Job) error

func (f runnerFunc) Run(ctx context.Context, job *Job) error { return f(ctx, job) }

func TestAScenarioWaitsForNoOtherButTheBaseline(t *testing.T) {
	t.Parallel()
	s := load(t, brook.New().Append("study.toml", scenarios), func(f *study.File) { f.Flows.Sizes = 4 })
	wetterDone := make(chan struct{})
	_, err := Run(t.Context(), s, t.TempDir(), runnerFunc(func(ctx context.Context, job *Job) error {
		switch job.Label {
		case "levee-flows":
			select {
			case <-wetterDone:
			case <-ctx.Done():
			}
		case "wetter-years":
			defer close(wetterDone)
		}
		return Local{}.Run(ctx, job)
	}))
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheCheckOfTheCellsWaitsForNoOtherJob(t *testing.T) {
	t.Parallel()
	s, begun := load(t, brook.New(), nil), errors.New("it has begun")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := Run(ctx, s, t.TempDir(), runnerFunc(func(ctx context.Context, job *Job) error {
		if job.Label == "split" {
			return begun
		}
		<-ctx.Done()
		return ctx.Err()
	}))
	if !errors.Is(err, begun) {
		t.Error(err)
	}
}

// roundsOf runs a study as a boundless pool would, if every job of floods took as long. It returns the labels of each round's.
func roundsOf(t *testing.T, s *study.Study) (rounds [][]string) {
	dir := t.TempDir()
	run(t, s, dir, nil)
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		began := time.Now()
		_, err := Run(t.Context(), s, dir, runnerFunc(func(ctx context.Context, job *Job) error {
			if job.keepsWater() || job.task() == sim.Observed {
				mu.Lock()
				round := int(time.Since(began) / time.Hour)
				rounds = append(rounds, make([][]string, max(round+1-len(rounds), 0))...)
				rounds[round] = append(rounds[round], job.Label)
				mu.Unlock()
				time.Sleep(time.Hour)
			}
			return Local{}.Run(ctx, job)
		}))
		if err != nil {
			t.Error(err)
		}
	})
	return rounds
}

func TestAStudyHasThreeRoundsOfFloods(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const barge = "barge,850,450,,HOME,0.3,300000,1000\n"
	small := func() brook.Site {
		return brook.New().Replace("study.toml", "[flows]", "[flows]\nsizes = 4\nrecord_years = 30")
	}
	for last, site := range map[string]brook.Site{
		"levee-halved_after2": small().Append("study.toml", scenarios+"[[scenario]]\nname = 'drier'\nflow_factor = 0.5").Append("buildings.csv", barge),
		"calm":                small().Append("buildings.csv", barge),
		"baseline-floods":     brook.Leveed(),
	} {
		rounds := roundsOf(t, load(t, site, func(f *study.File) { f.Years = 32 }))
		if len(rounds) > 3 || !slices.Contains(rounds[len(rounds)-1], last) {
			t.Errorf("the rounds are %q", rounds)
		}
	}
}
