package flood

import (
	"cmp"
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/reduce"
)

func TestTheLossSoFarComesEarlyAndEndsAsTheStudys(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for mode, years := range map[string]int64{sim.Fast: 40_000, sim.Full: 256} {
		s := load(t, brook.New(), func(f *study.File) { f.Mode, f.Years, f.YearsPerShard = mode, years, years/8 })
		tracker, seen := NewTracker(s), []Outlook(nil)
		tracker.Runner = runnerFunc(func(ctx context.Context, job *Job) error {
			if read := job.interim; read != nil {
				job.interim = func(outputs reduce.Outputs, shards uint64) {
					read(outputs, shards)
					read(outputs, shards+1) // as if a machine had left out some rows
					seen = append(seen, tracker.Outlook())
				}
			}
			if look := job.interimFiles; look != nil {
				job.interimFiles = func(read func(uint64) ([]byte, error)) {
					look(func(shard uint64) ([]byte, error) {
						file, err := read(0)
						return file[:len(file)-int(shard)], err // as if a machine had cut the second short
					})
					seen = append(seen, tracker.Outlook())
				}
			}
			return Local{}.Run(ctx, job)
		})
		results, err := Run(t.Context(), s, t.TempDir(), tracker)
		if err != nil {
			t.Fatal(err)
		}
		want, first, last := results.Scenarios[0], seen[0], tracker.Outlook()
		if first.Years != s.Years/8 || math.Abs(first.Loss-want.AverageAnnualLoss) > first.Margin || last.Loss != want.AverageAnnualLoss || last.Margin != z95*want.StandardError {
			t.Errorf("%s mode: first %+v and last %+v, of %v ± %v", mode, first, last, want.AverageAnnualLoss, want.StandardError)
		}
	}
}

func TestTheTimeLeftCountsTheJobsThatAreNotWrittenYet(t *testing.T) {
	s := load(t, brook.New(), func(f *study.File) { f.Mode, f.Years = sim.Full, 1000 })
	references := len(sim.LikeliestPeriods(sim.Full))
	job := &Job{cost: 1, File: &jobfile.Job{Contract: &contract.Contract{Shards: uint64(references), Args: []string{sim.Maps}}}}
	before := time.Duration(references-5+len(sim.SplitPeriods)*(splitCost+1)) * time.Minute
	for _, c := range []struct {
		runner Runner
		want   Outlook
	}{{Local{}, Outlook{Left: before + 1000*time.Minute}}, {new(Pool), Outlook{Left: before, AtLeast: true}}} {
		tracker, now := NewTracker(s), time.Now()
		tracker.Runner, tracker.now = c.runner, func() time.Time { return now }
		for done := uint64(2); done <= 5; done++ { // the first two were done in an earlier run
			now = now.Add(time.Minute)
			tracker.Note(job, done)
		}
		got := tracker.Outlook()
		if got.Left = got.Left.Round(time.Second); got != c.want {
			t.Errorf("%T: %+v, want %+v", c.runner, got, c.want)
		}
	}
}

func TestTheTimeLeftOnAPoolCountsThePricing(t *testing.T) {
	tracker, now := NewTracker(load(t, brook.New(), func(f *study.File) { f.Mode, f.Years = sim.Full, 1000 })), time.Now()
	tracker.Runner, tracker.now = new(Pool), func() time.Time { return now }
	note := func(job *Job, shards ...uint64) Outlook {
		for _, done := range shards {
			now = now.Add(time.Minute)
			tracker.Note(job, done)
		}
		outlook := tracker.Outlook()
		outlook.Left = outlook.Left.Round(time.Second)
		return outlook
	}
	solving := &Job{File: &jobfile.Job{Contract: &contract.Contract{Shards: 1000, Args: []string{sim.Solve, "1"}}}}
	pricing := &Job{File: &jobfile.Job{Contract: &contract.Contract{Shards: 50, Args: []string{sim.Price, "20"}}}}
	if got, want := note(solving, 0, 250, 500), (Outlook{Left: 2 * time.Minute, AtLeast: true}); got != want {
		t.Errorf("while solving: %+v, want %+v", got, want)
	}
	note(solving, 750, 1000)
	if got, want := note(pricing, 0, 10, 20), (Outlook{Left: 3 * time.Minute}); got != want {
		t.Errorf("while pricing: %+v, want %+v", got, want)
	}
}

func TestAStudysFloodsAreForetold(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	small := brook.New().Replace("study.toml", "[flows]", "[flows]\nsizes = 4").Append("study.toml", scenarios)
	for name, site := range map[string]brook.Site{"a wall": small, "a reach": brook.Leveed(), "a sub-grid": brook.Fine(4).Replace("study.toml", "[hydraulics]", "[hydraulics]\nsubgrid = 2")} {
		s := load(t, site, func(f *study.File) { f.Years = 32 })
		var mu sync.Mutex
		solved := 0.0
		_, err := Run(t.Context(), s, t.TempDir(), runnerFunc(func(ctx context.Context, job *Job) error {
			if job.NeedsWater() {
				mu.Lock()
				solved += job.cost * float64(job.File.Contract.Shards)
				mu.Unlock()
			}
			return Local{}.Run(ctx, job)
		}))
		work, unforetold := planner{s, t.TempDir(), Local{}}.withPastFits(t.Context(), workloadOf(s))
		if foretold, err := work.before, cmp.Or(err, unforetold); err != nil || math.Abs(foretold/solved-1) > 0.1 {
			t.Errorf("with %s, %v floods were foretold and %v solved: %v", name, foretold, solved, err)
		}
	}
}
