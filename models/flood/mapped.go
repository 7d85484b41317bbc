package flood

import (
	"math"
	"sort"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/ord"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
	"github.com/tidepool-compute/tidepool/reduce"
)

// MapLoss is the mean loss of the flood that one map shows.
type MapLoss struct {
	ReturnPeriod  float64 `json:"return_period"`
	File          string  `json:"file"`
	Loss          float64 `json:"loss"`
	StandardError float64 `json:"standard_error"`
}

// mappedFloods returns a scenario's maps as floods whose sizes are their return periods.
func mappedFloods(maps *study.Maps) (floods []solved) {
	for _, m := range maps.Floods {
		floods = append(floods, solved{standing: standing{depths: append([]float64{m.Period}, m.Depths...)}})
	}
	return floods
}

// firstLeap is the period at which a study of maps starts to lose, and about the least that any of endless years would lose from there on.
type firstLeap struct{ period, leastLoss float64 }

func firstLeapOf(maps []MapLoss) *firstLeap {
	const luckiest = 5 // deviations of the buildings' draws
	leap := &firstLeap{maps[0].ReturnPeriod, maps[0].Loss}
	for _, m := range maps {
		leap.leastLoss = min(leap.leastLoss, max(m.Loss-float64(luckiest*m.StandardError*math.Sqrt(sim.MapDraws)), 0))
	}
	return leap
}

// mappedCurve is that of a study of maps. Its loss leaps from nothing at the first map's period. A count of
// the years puts that leap a rank or two to either side, and a line across it gives a loss that no year can have.
type mappedCurve struct {
	ord.Ranking
	firstPeriod float64
	flooded     int // the years that pass it, or 1 if there are none
}

func newMappedCurve(ranking ord.Ranking, first float64, seed [32]byte) mappedCurve {
	peaks, flooded := chance.NewSource(seed).Peaks(), 0
	for year := range ranking {
		if periodOf(peaks, year) >= first {
			flooded++
		}
	}
	return mappedCurve{ranking, first, max(flooded, 1)}
}

// Loss implements ord.Curve.
func (c mappedCurve) Loss(period float64) float64 {
	if period < c.firstPeriod {
		return 0
	}
	return max(c.Ranking.Loss(period), c.Ranking[c.flooded-1])
}

func periodOf(peaks *chance.Peaks, year int) float64 { return 1 / (1 - peaks.Chance(uint64(year))) }

// depthsBetween returns the maps of depth whose periods lie among the study's own. Between two of those, depth is linear in the logarithm of the period.
func depthsBetween(maps *study.Maps) (between []DepthMap) {
	floods := maps.Given()
	for _, period := range sim.MapPeriods {
		next := sort.Search(len(floods), func(i int) bool { return floods[i].Period >= period })
		if period < floods[0].Period || next == len(floods) || floods[0].Cells == nil {
			continue
		}
		low, high := floods[max(next, 1)-1], floods[max(next, 1)]
		along, depths := float32(portable.Log(period/low.Period)/portable.Log(high.Period/low.Period)), make([]float32, len(low.Cells))
		for cell := range depths {
			depths[cell] = float32((1-along)*low.Cells[cell]) + float32(along*high.Cells[cell])
		}
		between = append(between, DepthMap{int(period), depths})
	}
	return between
}

// mapLosses takes a years job's sim.MapLossOutput.
func mapLosses(maps *study.Maps, priced reduce.Table) (losses []MapLoss) {
	for row, flood := range maps.Floods {
		moments := ord.MomentsOf(priced.Floats(row))
		losses = append(losses, MapLoss{flood.Period, flood.File, moments.Mean / cents, moments.SD / cents / math.Sqrt(sim.MapDraws)})
	}
	return losses
}
