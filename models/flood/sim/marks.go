package sim

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
)

// Code is a depth in 16 bits. It goes with the root, so its step is 1 mm at a depth of 1 m, and it reaches 1,000 m.
type Code uint16

const codesPerRoot = 2048

// code returns that of a cell's depth, which is 0 if it counts as dry.
func (f Flood) code(cell int) Code {
	return codeOf(f.Flooded(cell))
}

func codeOf(depth float64) Code {
	return Code(min(math.Round(codesPerRoot*math.Sqrt(depth)), math.MaxUint16))
}

// Depth returns metres.
func (c Code) Depth() float64 { return float64(c) * float64(c) / (codesPerRoot * codesPerRoot) }

// MapWords returns the length of a row of MapOutput.
func MapWords(cells int) int { return (cells + 3) / 4 }

// Map returns a row of MapOutput.
func (f Flood) Map() []int64 {
	words := make([]int64, MapWords(len(f.site.River.Terrain.Bed)))
	for cell := range f.Wet {
		words[cell/4] |= int64(f.code(cell)) << (cell % 4 * 16)
	}
	return words
}

// Map is the bytes of a row of MapOutput.
type Map []byte

// At returns a cell's depth.
func (m Map) At(cell int) Code { return Code(binary.LittleEndian.Uint16(m[2*cell:])) }

// Append adds a cell of some depth.
func (m Map) Append(depth float64) Map {
	return binary.LittleEndian.AppendUint16(m, uint16(codeOf(depth)))
}

// Len returns the number of cells, rounded up.
func (m Map) Len() int { return len(m) / 2 }

// Marks is MarksInput: for each cell, the depths between which its years are counted.
//
// A histogram that was fine enough over all depths would be too large for a value. But the reference floods span a cell's
// own depths, and land that seldom floods has few that differ. Its years may lie anywhere between two of them: behind
// a breach it is dry or deep. So more marks divide each wide step, and a map is out by no more than what is left.
//
// A cell is the number of its marks and then those, rising, all as little-endian u16. It has one counter
// for the years in which it was wet up to its first mark, and one for those above each.
type Marks []byte

// WidestStep is the most that two of a cell's marks lie apart, in gaps.
const WidestStep = 4

// NewMarks takes the marks from some maps, leaves out those within a gap of the one below, and divides wide steps.
// The first lies a gap under the cell's least depth, so that water which is the same in every year has a narrow bin.
// The last lies at least a gap over its greatest, so that few years pass it.
func NewMarks(maps []Map, cells int, gap float64) (marks Marks) {
	codes := make([]Code, len(maps))
	for cell := range cells {
		for i, m := range maps {
			codes[i] = m.At(cell)
		}
		slices.Sort(codes)
		head, last := len(marks), 0.0
		marks = append(marks, 0, 0)
		add := func(depth float64) {
			code := codeOf(depth)
			marks, last = binary.LittleEndian.AppendUint16(marks, uint16(code)), code.Depth()
		}
		if len(codes) > 0 && codes[0].Depth() > 2*gap {
			add(codes[0].Depth() - gap)
		}
		for _, code := range codes {
			from, rise := last, code.Depth()-last
			for step, steps := 1.0, math.Ceil(rise/(WidestStep*gap)); rise > gap && step <= steps; step++ {
				add(from + float64(rise*step)/steps)
			}
		}
		if len(codes) > 0 && codes[len(codes)-1] > 0 {
			add(last + gap + gap)
		}
		binary.LittleEndian.PutUint16(marks[head:], uint16((len(marks)-head)/2-1))
	}
	return marks
}

var errMarks = errors.New("the marks are not for this terrain")

// Check returns an error unless the marks are of so many cells.
func (m Marks) Check(cells int) error {
	at := 0
	for ; cells > 0 && at+1 < len(m); cells-- {
		at += 2 + 2*int(Map(m).At(at/2))
	}
	if cells > 0 || at != len(m) {
		return errMarks
	}
	return nil
}

// Cell returns the marks of the cell whose first counter has a number. The next cell's is Len + 1 further.
func (m Marks) Cell(counter int) Map { return Map(m[2*counter+2:][:2*int(Map(m).At(counter))]) }

// Counters returns how many the cells have.
func (m Marks) Counters() int { return len(m) / 2 }

// SampledCells is enough to tell a map's typical error. Counting every cell by replicate would take 16 times the output.
const SampledCells = 128

// Sample is some cells, evenly spread among those that ever flood, whose years each replicate counts apart.
type Sample struct {
	Cells []int
	Marks Marks
}

// Sample returns the cells'.
func (m Marks) Sample() (s Sample) {
	const goldenRatio = 0x9e3779b9 // over 2³², whose multiples fall in step with no grid
	flooded := 0
	for counter := 0; counter < m.Counters(); counter += 1 + m.Cell(counter).Len() {
		flooded += min(m.Cell(counter).Len(), 1)
	}
	count, cell, counter, passed := min(flooded, SampledCells), 0, 0, 0
	for i := range count {
		from, to := i*flooded/count, (i+1)*flooded/count
		for at := from + int(uint64(uint32(i)*goldenRatio)*uint64(to-from)>>32); passed < at || m.Cell(counter).Len() == 0; cell++ {
			passed, counter = passed+min(m.Cell(counter).Len(), 1), counter+1+m.Cell(counter).Len()
		}
		s.Cells, s.Marks = append(s.Cells, cell), append(s.Marks, m[2*counter:][:2+len(m.Cell(counter))]...)
	}
	return s
}

// Counters returns how many SampleWeightOutput has: those of the cells, for one replicate after another. An output cannot be empty.
func (s Sample) Counters() int { return max(chance.Replicates*s.Marks.Counters(), 1) }

func (s Sample) of(all []Code) []Code {
	codes := make([]Code, len(s.Cells))
	for i, cell := range s.Cells {
		codes[i] = all[cell]
	}
	return codes
}

// Counters is DepthWeightOutput. Sums are exact, so two counters share a word, as long as neither can overflow.
type Counters struct {
	Words   []int64
	perWord int
}

// CountersPerWord returns how many share a word in a job of so many years.
func CountersPerWord(years uint64) int {
	const mostMeanWeight = 2 // it is 1, to within a percent, in nearly so many years
	if years <= 1<<31/(mostMeanWeight*WeightUnit) {
		return 2
	}
	return 1
}

// NewCounters returns so many, at zero.
func NewCounters(count, perWord int) Counters {
	return Counters{make([]int64, (count+perWord-1)/perWord), perWord}
}

func (c Counters) shift(counter int) int { return counter % c.perWord * (63 / c.perWord) }

// At returns a count.
func (c Counters) At(counter int) int64 {
	return c.Words[counter/c.perWord] >> c.shift(counter) & (1<<(63/c.perWord) - 1)
}

// count adds a flood's weight to the counters from the first on.
func (c Counters) count(first int, codes []Code, marks Marks, weight int64) {
	counter := 0
	for _, code := range codes {
		own := marks.Cell(counter)
		if code > 0 {
			bin := first + counter + sort.Search(own.Len(), func(i int) bool { return own.At(i) >= code })
			c.Words[bin/c.perWord] += weight << c.shift(bin)
		}
		counter += 1 + own.Len()
	}
}
