package flood

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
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
