package sim

import (
	"encoding/binary"
	"errors"
	"math"
)

// table is DepthsInput: rows of a flood's size and each building's water, by rising size.
// The rows cut the sizes into bands: band 0 is below the first, and the last is above the last.
type table struct {
	BandYears []int64

	data     []byte // read in place: a short shard needs little of it
	rowBytes int
	sizes    []float64
	groups   []group
}

// group is the arranged years that fall in one band.
type group struct{ band, from, to int }

func newTable(data []byte, buildings, fewestRows int) (table, error) {
	t := table{data: data, rowBytes: 8 * (1 + buildings)}
	rows := len(data) / t.rowBytes
	if rows < fewestRows || len(data)%t.rowBytes != 0 {
		return t, errors.New("the table of depths is not for these buildings")
	}
	t.BandYears, t.sizes = make([]int64, rows+1), make([]float64, rows)
	for row := range rows {
		t.sizes[row] = t.depth(row, -1)
	}
	return t, nil
}

func (t *table) depth(row, building int) float64 {
	return math.Float64frombits(binary.LittleEndian.Uint64(t.data[row*t.rowBytes+8*(1+building):]))
}

// Batch implements Water. So many years' numbers fit the processor's nearest cache.
func (t *table) Batch() int { return 2000 }

// arrange sorts the years by falling band, without those below the lowest band that matters.
func (t *table) arrange(sizes []float64, lowest int) (order []int) {
	bands, next := make([]int, len(sizes)), make([]int, len(t.BandYears))
	for i, size := range sizes {
		band := 0
		for band < len(t.sizes) && size >= t.sizes[band] {
			band++
		}
		bands[i] = band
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
		if band >= lowest {
			order[next[band]] = i
			next[band]++
		}
	}
	return order
}

// wetGroups returns the groups down to the last in which a building may be wet.
func (t *table) wetGroups(building int) []group {
	groups, top := t.groups, len(t.sizes)-1
	for ; len(groups) > 0; groups = groups[:len(groups)-1] {
		band := groups[len(groups)-1].band
		if t.depth(max(band-1, 0), building) > 0 || t.depth(min(band, top), building) > 0 {
			break
		}
	}
	return groups
}
