package flood

import (
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// firstYears prices the first files of a floods job on this machine, since its years job must wait for all. No result depends on that.
type firstYears struct {
	priced  *sim.Priced
	follows yearsJobs
	shards  uint64 // so far
	spoilt  bool
}

func newFirstYears(s *study.Study, scenario *study.Scenario, follows yearsJobs) *firstYears {
	source := chance.NewSource((&contract.Contract{Seed: s.Seed}).JobSeed())
	return &firstYears{priced: sim.NewPriced(source, &scenario.Portfolio, scenario.Site.Plots, len(scenario.Site.Draws.Reaches)), follows: follows}
}

// goOn prices further files for a moment. It returns all the years so far, or nil if there are no new ones.
func (f *firstYears) goOn(shards uint64, read func(shard uint64) ([]byte, error)) (all *weightedYears) {
	defer func() { f.spoilt = recover() != nil || f.spoilt }() // a file may be any machine's mistake
	before := f.shards
	for began := time.Now(); !f.spoilt && f.shards < shards && time.Since(began) < time.Second/4; f.shards++ {
		file, err := read(f.shards)
		if err != nil {
			break
		}
		years, floods := f.priced.YearRows, f.priced.FloodRows
		if f.priced.Price(file) != nil { // it may yet be replaced
			f.priced.YearRows, f.priced.FloodRows = years, floods
			break
		}
	}
	if f.spoilt || f.shards == before {
		return nil
	}
	years := slices.AppendSeq(f.follows.rows(sim.WeightedYearsOutput), slices.Chunk(f.priced.YearRows, sim.WeightedYearLength))
	floods := slices.AppendSeq(f.follows.rows(sim.WeightedFloodsOutput), slices.Chunk(f.priced.FloodRows, sim.WeightedFloodLength))
	return newWeightedYears(years, floods, float64(len(years)))
}
