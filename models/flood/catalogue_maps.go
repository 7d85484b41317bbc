package flood

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/portable"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// seasons say how likely a year is to see something at least once, such as a cell's being wet.
//
// If storms have rates, a season is one flood, and its weight is how often that comes. Floods then come independently. In a catalogue
// of years, a season is all the floods of a year, and its weight is how many years have just those.
type seasons struct {
	all     []season
	years   float64
	ofYears bool
}

type season struct {
	floods []floodOf
	weight float64 // over all the study's years
}

// floodOf is one of a storm's floods.
type floodOf struct {
	storm *floodedStorm
	index int
}

func seasonsOf(s *study.Study, c *study.Catalogue, storms []floodedStorm) seasons {
	found, floods := seasons{years: float64(s.Years), ofYears: c.Span > 0}, []floodOf(nil)
	for i := range storms {
		for index, flood := range storms[i].floods {
			floods = append(floods, floodOf{&storms[i], index})
			found.all = append(found.all, season{floods[len(floods)-1:], storms[i].Rate * flood.chance * found.years})
		}
	}
	if found.ofYears {
		found.all = likeYears(floods, s.Years)
	}
	return found
}

func likeYears(floods []floodOf, years uint64) (all []season) {
	lists, numbers := make([][]byte, years), map[string]int{}
	for i, f := range floods {
		for _, year := range f.storm.floods[f.index].years {
			lists[year] = binary.LittleEndian.AppendUint32(lists[year], uint32(i))
		}
	}
	for _, list := range lists {
		if _, known := numbers[string(list)]; !known {
			var next season
			for word := range slices.Chunk(list, 4) {
				next.floods = append(next.floods, floods[binary.LittleEndian.Uint32(word)])
			}
			numbers[string(list)], all = len(all), append(all, next)
		}
		all[numbers[string(list)]].weight++
	}
	return all
}

// chance returns that of a year having any of the seasons that have some weight between them.
func (s seasons) chance(weight float64) float64 {
	if s.ofYears || weight == 0 {
		return min(weight/s.years, 1)
	}
	return 1 - portable.Exp(-weight/s.years)
}

// weightOf undoes chance.
func (s seasons) weightOf(chance float64) float64 {
	if s.ofYears {
		return chance * s.years
	}
	return -portable.Log(1-chance) * s.years
}

// chancesOfLoss takes how many occurrences damaged each building. In a catalogue of years, as large a share of those is taken to be the first of their year as with central curves.
func (s seasons) chancesOfLoss(hits []float64, portfolio *damage.Portfolio) []float64 {
	type tally struct {
		hits, years float64
		season      *season
	}
	central := make([]tally, len(hits))
	for i := 0; s.ofYears && i < len(s.all); i++ {
		season := &s.all[i]
		for _, f := range season.floods {
			for building, depth := range f.storm.floods[f.index].Wet.All {
				if t := &central[building]; roughBuildingLoss(float64(depth), building, portfolio) > 0 {
					if t.hits += season.weight; t.season != season {
						t.years, t.season = t.years+season.weight, season
					}
				}
			}
		}
	}
	for building, t := range central {
		if t.hits > 0 {
			hits[building] = hits[building] * t.years / t.hits
		}
		hits[building] = s.chance(hits[building])
	}
	return hits
}

// A stormMapper goes through each season's deepest water in the solver's cells.
type stormMapper struct {
	seasons
	cells int
	bed   []float64 // nil if no storm is solved
	// read has the floods that have been unpacked, as far as there is room.
	read map[floodOf][]wetCell
	room int
}

// A wetCell has its depth in steps of sim.LevelStep, of which 16 bits hold 64 m.
type wetCell struct {
	cell  int32
	steps uint16
}

func (m *stormMapper) wetCells(f floodOf) []wetCell {
	wet, known := m.read[f]
	if known {
		return wet
	}
	var water *sim.WetCells
	if f.storm.job != nil {
		water = f.storm.job.keptStorm(f.storm.shard)[f.index].AtEnd
	} else {
		water, _ = sim.DecodeWetCells(f.storm.Grid.Cells) // the study has just packed them
	}
	wet = make([]wetCell, 0, water.Len())
	for cell, depth := range water.Levels {
		if f.storm.job != nil {
			depth -= m.bed[cell]
		}
		wet = append(wet, wetCell{int32(cell), uint16(min(max(math.Round(depth/sim.LevelStep), 1), math.MaxUint16))})
	}
	if len(wet) <= m.room {
		m.read[f], m.room = wet, m.room-len(wet)
	}
	return wet
}

// visit lends see each season's wet cells, in no order.
func (m *stormMapper) visit(see func(wet []wetCell, weight float32)) {
	deepest, merged := make([]uint16, m.cells), []wetCell(nil)
	for _, season := range m.all {
		merged = merged[:0]
		for _, f := range season.floods {
			for _, w := range m.wetCells(f) {
				if deepest[w.cell] == 0 {
					merged = append(merged, w)
				}
				deepest[w.cell] = max(deepest[w.cell], w.steps)
			}
		}
		for i, w := range merged {
			merged[i].steps, deepest[w.cell] = deepest[w.cell], 0
		}
		see(merged, float32(season.weight))
	}
}

// depthsPassed returns, for each of some cells and then each weight, the greatest depth that seasons of so much weight reach.
//
// Sorting a cell's depths would need all floods in memory at once. So it finds four bits of each answer at a time, from a histogram of those bits.
func (m *stormMapper) depthsPassed(cells []int32, weights []float32) []uint16 {
	const bitsAtOnce, bins = 4, 16
	places := make([]int32, m.cells)
	for i, cell := range cells {
		places[cell] = int32(i + 1)
	}
	depths, wanted := make([]uint16, len(cells)*len(weights)), slices.Repeat(weights, len(cells))
	histograms := make([][bins]float32, len(depths))
	for shift := 16 - bitsAtOnce; shift >= 0; shift -= bitsAtOnce {
		clear(histograms)
		m.visit(func(wet []wetCell, weight float32) {
			for _, w := range wet {
				for i := max(int(places[w.cell])-1, 0) * len(weights); i < int(places[w.cell])*len(weights); i++ {
					if bin := (w.steps ^ depths[i]) >> shift; bin < bins {
						histograms[i][bin] += weight
					}
				}
			}
		})
		for i := range depths {
			bin := bins - 1
			for ; bin > 0 && histograms[i][bin] < wanted[i]; bin-- {
				wanted[i] -= histograms[i][bin]
			}
			depths[i] |= uint16(bin) << shift
		}
	}
	return depths
}

// mapStorms gives a scenario its chances of being wet, and its maps of depth.
func (s *Scenario) mapStorms(of *study.Study, seasons seasons) {
	const keptCells = 32 << 20 // which take 256 MiB
	m := &stormMapper{seasons: seasons, cells: of.Frame.Cells(), read: map[floodOf][]wetCell{}, room: keptCells}
	periods := slices.DeleteFunc(mappedPeriods(of), func(period float64) bool { return period > LongestPeriod(of) || of.NoDepthMaps })
	var chances []float64
	for _, period := range periods {
		chances = append(chances, 1/period)
	}
	if s.layout != nil {
		if m.bed, m.cells = s.layout.Coarse.Bed, len(s.layout.Coarse.Bed); s.layout.Size > 1 {
			chances = append(chances, 0.99, 0.9, 0.8, 0.7, 0.6, 0.5, 0.4, 0.3, 0.2, 0.14, 0.065, 3e-4, 1e-4, 1e-6)
		}
	}
	found := m.maps(chances)
	for i, period := range periods {
		s.DepthMaps = append(s.DepthMaps, DepthMap{int(period), found.maps[i].depths})
	}
	slices.SortStableFunc(found.maps, func(a, b chanceMap) int { return cmp.Compare(b.chance, a.chance) })
	s.WetChance, s.passed = found.wet, found
}

// maps returns one for each chance, in their order.
func (m *stormMapper) maps(chances []float64) stormMaps {
	const (
		slack      = 1 - 1e-5 // so that rounding drops no storm which is just common enough
		histograms = 4 << 20  // which take 256 MiB
	)
	found, weights := stormMaps{wet: make([]float64, m.cells)}, []float32(nil)
	m.visit(func(wet []wetCell, weight float32) {
		for _, w := range wet {
			found.wet[w.cell] += float64(weight)
		}
	})
	for _, chance := range chances {
		weights, found.maps = append(weights, float32(slack*m.weightOf(chance))), append(found.maps, chanceMap{chance, make([]float32, m.cells)})
	}
	var mapped []int32
	for cell, weight := range found.wet {
		if found.wet[cell] = m.chance(weight); len(weights) > 0 && float32(weight) >= slices.Min(weights) {
			mapped = append(mapped, int32(cell))
		}
	}
	for cells := range slices.Chunk(mapped, histograms/max(len(weights), 1)) {
		for i, steps := range m.depthsPassed(cells, weights) {
			found.maps[i%len(weights)].depths[cells[i/len(weights)]] = float32(steps) * sim.LevelStep
		}
	}
	return found
}

// stormMaps has each cell's chance of being wet, and the depths that it passes with some others.
type stormMaps struct {
	wet  []float64
	maps []chanceMap
}

type chanceMap struct {
	chance float64
	depths []float32
}

// chance is for a sub-grid's finer cells. It takes the likeliest map first, and falls evenly from one's depth to the next.
func (s stormMaps) chance(cell int, depth float64) float64 {
	lastDepth, lastChance := 0.0, s.wet[cell]
	for _, m := range s.maps {
		if reached := float64(m.depths[cell]); reached > max(depth, 0) {
			return lastChance + (m.chance-lastChance)*max(depth-lastDepth, 0)/(reached-lastDepth)
		} else if reached > 0 {
			lastDepth, lastChance = reached, m.chance
		}
	}
	return 0
}
