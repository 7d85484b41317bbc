package flood

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A solved is one flood of a job whose water the study reads.
type solved struct {
	standing
	tiles  []float64
	chance float64 // of a year passing its size
	wet    []byte  // a row of sim.WetOutput, in a flows job
}

// floodsOf returns the floods that some jobs have solved, smallest first.
func floodsOf(jobs []*Job) (floods []solved) {
	for _, job := range jobs {
		floods = append(floods, job.solved()...)
	}
	slices.SortStableFunc(floods, func(a, b solved) int { return cmp.Compare(a.flow(), b.flow()) })
	return floods
}

// solved returns each shard's flood, with what the job's outputs say of it.
func (j *Job) solved() []solved {
	outputs, floods := j.Result.Outputs, make([]solved, len(j.water))
	var wet [][]byte
	if table, ofFlows := outputs[sim.WetOutput]; ofFlows {
		wet = bytesByRow(table)
	}
	for row, water := range j.water {
		floods[row].standing = water
		if tiles, found := outputs[sim.TilesOutput]; found {
			floods[row].tiles = tiles.Floats(row)
		}
		if chances, found := outputs[sim.ChanceOutput]; found {
			floods[row].chance = chances.Float(row, 0)
		}
		if wet != nil {
			floods[row].wet = wet[row]
		}
	}
	return floods
}

func bytesByRow(table reduce.Table) [][]byte {
	file, _ := table.File() // only a sum can pass 64 bits
	return slices.Collect(slices.Chunk(file, contract.ValueBytes*table.Length()))
}

// shallowestInput gives a years job the least water with which each building is wet, by the rule of the first flood that wets it.
func shallowestInput(site *sim.Site, floods []solved) []byte {
	shallowest := make([]float32, len(site.Plots))
	for i, plot := range site.Plots {
		first := slices.IndexFunc(floods, func(flood solved) bool { return flood.depths[1+i] > 0 })
		if first < 0 {
			continue
		}
		least := plot.Bed - plot.Ground + damage.WetDepth
		if floods[first].filmed[i] {
			least = plot.Bed - plot.Ground + site.Film
		}
		for _, flood := range floods[first:] {
			least = min(least, cmp.Or(flood.depths[1+i], least))
		}
		shallowest[i] = float32(max(least, 0))
	}
	return sim.EncodeShallowest(shallowest)
}

// depthsInput returns the floods' rows as a years job reads them.
func depthsInput(floods []solved) []byte {
	rows := make([][]float64, len(floods))
	for i, flood := range floods {
		rows[i] = flood.depths
	}
	return sim.EncodeDepths(rows)
}

// extraFlows places count more flows where a line between the floods fits worst. Up to one for every two floods go by that
// alone, as to where a levee starts to overtop, which decides the rare losses. The rest go where the most years meet
// a misfit, which decides the average. They enter a contract, so no operation here may be fused.
func extraFlows(floods []solved, count int) (flows []float64) {
	bends := make([]float64, len(floods))
	for i := 1; i+1 < len(floods); i++ {
		bends[i] = bend(floods[i-1], floods[i], floods[i+1])
	}
	added := make([]int, len(floods)-1)
	place := func(count int, weight func(band int, parts float64) float64) {
		misfit := func(band int) float64 { return max(bends[band], bends[band+1]) * weight(band, float64(1+added[band])) }
		for range count {
			worst := 0
			for band := range added {
				if cmp.Or(cmp.Compare(misfit(band), misfit(worst)), added[worst]-added[band]) > 0 {
					worst = band
				}
			}
			added[worst]++
		}
	}
	byMisfit := min(count, len(floods)/2)
	place(byMisfit, func(_ int, parts float64) float64 { return 1 / parts })
	place(count-byMisfit, func(band int, parts float64) float64 {
		return (floods[band].chance - floods[band+1].chance) / (parts * parts * parts)
	})
	for band, n := range added {
		low, high := floods[band].flow(), floods[band+1].flow()
		for i := range n {
			flows = append(flows, low+float64((high-low)*float64(i+1))/float64(n+1))
		}
	}
	return flows
}

// bend returns how far the middle flood's water lies from the line between its neighbours', in the tile where
// that is furthest. In a sum, a wide river's gentle curve would hide a small polder's jump.
// It must not look at the buildings, or one's loss would depend on which others there are.
func bend(low, middle, high solved) (cubicMetres float64) {
	along := (middle.flow() - low.flow()) / (high.flow() - low.flow())
	for i, volume := range middle.tiles {
		cubicMetres = max(cubicMetres, math.Abs(volume-low.tiles[i]-float64(along*(high.tiles[i]-low.tiles[i]))))
	}
	return cubicMetres
}

// flowsBeyond goes on from one end of a ladder of some rungs, in about its own steps, to a multiple of that end.
func flowsBeyond(floods []solved, rungs int, multiple float64) (flows []float64) {
	bottom, top := floods[0].flow(), floods[len(floods)-1].flow()
	end, distance := top, math.Abs(portable.Log(multiple))
	if multiple < 1 {
		end = bottom
	}
	steps := math.Ceil(float64(float64(rungs)*distance) / max(portable.Log(top/bottom), distance))
	for step := 1.0; step <= steps; step++ {
		flows = append(flows, end*portable.Pow(multiple, step/steps))
	}
	return flows
}
