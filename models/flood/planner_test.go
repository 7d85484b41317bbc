package flood

import (
	"context"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

type runnerFunc func(context.Context, *Job) error

func (f runnerFunc) Run(ctx context.Context, job *Job) error { return f(ctx, job) }

func TestAScenarioDoesNotWaitForAnother(t *testing.T) {
	t.Parallel()
	s := load(t, brook.New().Append("study.toml", scenarios), func(f *study.File) { f.Flows.Sizes = 4 })
	leveeDone := make(chan struct{})
	_, err := Run(t.Context(), s, t.TempDir(), runnerFunc(func(ctx context.Context, job *Job) error {
		switch job.Label {
		case "baseline-flows":
			select {
			case <-leveeDone:
			case <-ctx.Done():
			}
		case "levee-years":
			defer close(leveeDone)
		}
		return Local{}.Run(ctx, job)
	}))
	if err != nil {
		t.Fatal(err)
	}
}
