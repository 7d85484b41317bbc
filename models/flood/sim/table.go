package sim

import (
	"encoding/binary"
	"errors"
	"math"
)

// EncodeDepths makes DepthsInput of rows of DepthsOutput, by rising size.
//
// Most buildings are dry in most floods, and every shard reads this input whole. So after the number of rows
// (u32) and their sizes (f64), each building has only the number of rows from its first wet one on (u32)
// and its water in those (f32), all little-endian.
func EncodeDepths(rows [][]float64) []byte {
	data := binary.LittleEndian.AppendUint32(nil, uint32(len(rows)))
	for _, row := range rows {
		data = binary.LittleEndian.AppendUint64(data, math.Float64bits(row[0]))
	}
	for column := 1; column < len(rows[0]); column++ {
		wet := rows
		for len(wet) > 0 && wet[0][column] <= 0 {
			wet = wet[1:]
		}
		data = binary.LittleEndian.AppendUint32(data, uint32(len(wet)))
		for _, row := range wet {
			data = binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(row[column])))
		}
	}
	return data
}

// table is DepthsInput. Its rows cut the sizes into bands: band 0 is below the first,
// and the last is above the last.
type table struct {
	BandYears []int64

	sizes    []float64
	columns  []byte  // read in place
	starts   []int32 // of each building's column, and the end of the last
	firstWet int     // the lowest row in which any building is

	groups []group
	water  []float32 // the last column that was read, by row
}

// group is the arranged years that fall in one band.
type group struct{ band, from, to int }

var errTable = errors.New("the table of depths is not for these buildings")

func newTable(data []byte, buildings, fewestRows int) (table, error) {
	if len(data) < 4 {
		return table{}, errTable
	}
	rows := int(binary.LittleEndian.Uint32(data))
	if rows < fewestRows || 4+8*rows > len(data) {
		return table{}, errTable
	}
	t := table{
		BandYears: make([]int64, rows+1), sizes: make([]float64, rows), water: make([]float32, rows),
		columns: data[4+8*rows:], starts: make([]int32, buildings+1), firstWet: rows,
	}
	for row := range rows {
		t.sizes[row] = math.Float64frombits(binary.LittleEndian.Uint64(data[4+8*row:]))
	}
	at := 0
	for building := range buildings {
		if at+4 > len(t.columns) {
			return t, errTable
		}
		wet := int(binary.LittleEndian.Uint32(t.columns[at:]))
		at, t.firstWet = at+4+4*wet, min(t.firstWet, rows-wet)
		t.starts[building+1] = int32(at)
	}
	if at != len(t.columns) || t.firstWet < 0 {
		return t, errTable
	}
	return t, nil
}

// arrange sorts the years by falling band, without those below the lowest band that matters.
func (t *table) arrange(sizes []float64, lowest int) (order []int) {
	lowest = max(lowest, t.firstWet)
	bands, next := make([]int32, len(sizes)), make([]int, len(t.BandYears))
	for i, size := range sizes {
		band := bandOf(size, t.sizes)
		bands[i] = int32(band)
		next[band]++
	}
	t.groups = t.groups[:0]
	arranged := 0
	for band := len(next) - 1; band >= 0; band-- {
		count := next[band]
		t.BandYears[band] += int64(count)
		if count > 0 && band >= lowest {
			t.groups = append(t.groups, group{band, arranged, arranged + count})
			next[band], arranged = arranged, arranged+count
		}
	}
	order = make([]int, arranged)
	for i, band := range bands {
		if int(band) >= lowest {
			order[next[band]] = i
			next[band]++
		}
	}
	return order
}

//go:noinline
func bandOf(size float64, sizes []float64) int {
	for band, above := range sizes {
		if size < above {
			return band
		}
	}
	return len(sizes)
}

// read puts a building's column in t.water, unless it is dry in all the arranged years.
// It returns the groups in which it may be wet.
func (t *table) read(building int) []group {
	column := t.columns[t.starts[building]+4 : t.starts[building+1]]
	firstWet, wet := len(t.sizes)-len(column)/4, 0
	for len(column) > 0 && wet < len(t.groups) && t.groups[wet].band >= firstWet {
		wet++
	}
	if wet > 0 {
		clear(t.water[:firstWet])
		readFloats(t.water[firstWet:], column)
	}
	return t.groups[:wet]
}

//go:noinline
func readFloats(into []float32, data []byte) {
	for i := 0; i < len(into) && len(data) >= 4; i, data = i+1, data[4:] {
		into[i] = math.Float32frombits(binary.LittleEndian.Uint32(data))
	}
}
