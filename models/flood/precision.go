package flood

import (
	"context"
	"fmt"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
)

// spareYears makes it likely that a round is the last.
const spareYears = 1.2

// mostGrowth bounds the next round, in times the last, while much of the error is from floods that no year has met.
const mostGrowth = 10

// nilChance is about the least that full mode's rare years can tell from none. A loss that no year has
// met, and that is rarer still, ends the rounds: a share of nothing is never reached.
const nilChance = 1.0 / 50_000

// reachPrecision runs the baseline with ever more years, until the 95% interval of its average annual
// loss is as narrow as the study asks. The last round is the baseline's years job, and sets the other scenarios' years.
// The rounds depend only on their outputs, so a check can follow them.
func (p planner) reachPrecision(ctx context.Context, plan *Plan, prepare func() error) error {
	if p.study.Precision == 0 {
		return nil
	}
	if err := prepare(); err != nil {
		return err
	}
	sized := new(*p.study)
	for {
		job, err := yearsJob(sized, &sized.Scenarios[0], p.dir, fmt.Sprint("-years", sized.Years), &plan.Scenarios[0])
		if err == nil {
			err = p.runYears(ctx, &sized.Scenarios[0], job)
		}
		if err != nil {
			return err
		}
		found := readYears(sized, job, plan.Scenarios[0].Rare, stratify(job.File.Contract.JobSeed(), int(min(sized.Years, sim.TabledYears))))
		margin, wanted := z95*found.StandardError, sized.Precision*found.AverageAnnualLoss
		if margin <= wanted || found.AverageAnnualLoss == 0 && found.rare.chanceOfLoss() < nilChance {
			plan.Study, plan.Scenarios[0].Years = sized, job
			return nil
		}
		plan.Pilots = append(plan.Pilots, job)
		needed := spareYears * float64(sized.Years) * (margin / wanted) * (margin / wanted)
		if 2*found.unseenError > found.StandardError { // more years will meet those floods, and then the error falls far faster
			needed = min(needed, mostGrowth*float64(sized.Years))
		}
		sized.Years = (roundYears(needed, sized.Mode) + sized.YearsPerShard - 1) / sized.YearsPerShard * sized.YearsPerShard
		if sized.Scenarios[0].Site.Draws.Any() && sized.Years > sim.DrawnYears {
			return fmt.Errorf("a precision of %v takes about %.2g years, and a study that solves so varied floods may have %d; raise precision", sized.Precision, needed, sim.DrawnYears)
		}
		if sized.Years/sized.YearsPerShard > contract.MaxShards {
			return fmt.Errorf("a precision of %v takes about %.2g years, which are more shards than a job may have; raise precision or years_per_shard", sized.Precision, needed)
		}
	}
}

// roundYears returns the next number in 1, 2, 5, 10, 20, …, which are stratified best. In full mode,
// where each year costs a flood, it returns the next that has one digit before its zeros.
func roundYears(least float64, mode string) uint64 {
	digits := []uint64{1, 2, 5}
	if mode == sim.Full {
		digits = []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9}
	}
	for power := uint64(1); ; power *= 10 {
		for _, digit := range digits {
			if float64(digit*power) >= min(least, 1e18) {
				return digit * power
			}
		}
	}
}
