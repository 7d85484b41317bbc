package flood

import (
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/subgrid"
)

var reachedOutput = output{Type: contract.I64, Length: 1, Reduce: contract.Concat}

// A film says which thin water counts as dry on the terrain's cells of a sub-grid: runoff does, and a river's or the sea's does not.
type film struct {
	depth float64
	// runoff is, for each of the solver's cells, the most that rain alone put there in any solved flood. Deeper water is a
	// river's or the sea's. It is infinite where those never came, and nil if the film holds everywhere.
	runoff []float64
}

// readFilm takes jobs that have sim.ReachedOutput, and a function for a cell's depth in one of their floods.
func readFilm(site *sim.Site, cells int, jobs []*Job, depths func(job *Job) func(flood, cell int) float64) film {
	f, everReached, rowBytes := film{depth: site.WetDepth()}, make([]bool, cells), contract.ValueBytes*sim.BitWords(cells)
	for _, job := range jobs {
		file, _ := job.Result.Outputs[sim.ReachedOutput].File()             // only a sum can pass 64 bits
		if uint64(len(file)) != job.File.Contract.Shards*uint64(rowBytes) { // it is empty unless rain falls on a sub-grid
			return f
		}
		if f.runoff == nil {
			f.runoff = make([]float64, cells)
		}
		depth := depths(job)
		for flood, reached := range slices.Collect(slices.Chunk(file, rowBytes)) {
			for cell := range cells {
				if reached[cell/8]>>(cell%8)&1 != 0 {
					everReached[cell] = true
				} else {
					f.runoff[cell] = max(f.runoff[cell], depth(flood, cell))
				}
			}
		}
	}
	for cell := range f.runoff {
		if !everReached[cell] {
			f.runoff[cell] = math.Inf(1)
		}
	}
	return f
}

// codedDepths reads the floods of a maps job, or of a flows job on a sub-grid.
func codedDepths(job *Job) func(flood, cell int) float64 {
	table, found := job.Result.Outputs[sim.MapOutput]
	if !found {
		table = job.Result.Outputs[sim.WetOutput]
	}
	file, _ := table.File()
	rowBytes := contract.ValueBytes * table.Length()
	return func(flood, cell int) float64 { return sim.Map(file[flood*rowBytes:]).At(cell).Depth() }
}

// depthAt returns that in one of the terrain's cells, given those in the solver's, or zero if it counts as dry.
func (f film) depthAt(layout *subgrid.Layout, at int, depth func(cell int) float64) float64 {
	if owner := layout.Owner(at); f.runoff != nil && float32(depth(owner)) > float32(f.runoff[owner]) { // a map has 32 bits
		return layout.Depth(at, depth, damage.WetDepth)
	}
	return layout.Depth(at, depth, f.depth)
}

// wetAbove returns the depth in its owner above which one of the terrain's cells counts as wet.
func (f film) wetAbove(layout *subgrid.Layout, at int) float64 {
	if f.runoff == nil {
		return layout.WetAbove(at, f.depth)
	}
	return min(layout.WetAbove(at, f.depth), max(layout.WetAbove(at, damage.WetDepth), f.runoff[layout.Owner(at)]))
}
