package hydro

import (
	"cmp"
	"container/heap"
	"slices"
)

// Pond is water that would stay in a river's bed after its flow had stopped.
type Pond struct {
	Sill    int     // the cell that it spills over
	Deepest int     // on the river's way through it
	Drop    float64 // from the sill down to the bed just beyond; zero if the sill is an outlet
	Border  []int   // its cells at the grid's edge or beside a wall, lowest first
}

// beyondSill is how many cells of the way count as just beyond a sill.
const beyondSill = 8

// Ponds follows the lowest way from some cells to an outlet, and returns the ponds
// on it, from the outlet upward. It returns false if there is no way.
func (r *River) Ponds(from []int) (ponds []Pond, found bool) {
	way, bed := r.lowestWay(from), r.Terrain.Bed
	for i := 0; i < len(way); {
		pond, end := Pond{Sill: way[i], Deepest: way[i]}, i+1
		for ; end < len(way) && bed[way[end]] < bed[pond.Sill]; end++ {
			if bed[way[end]] < bed[pond.Deepest] {
				pond.Deepest = way[end]
			}
		}
		if end > i+1 {
			for _, cell := range way[max(i-beyondSill, 0):i] {
				pond.Drop = max(pond.Drop, bed[pond.Sill]-bed[cell])
			}
			pond.Border = r.Terrain.borderBelow(pond.Deepest, bed[pond.Sill])
			ponds = append(ponds, pond)
		}
		i = end
	}
	return ponds, len(way) > 0
}

// lowestWay returns the cells from an outlet to the first of some cells, over the lowest
// sills. It grows from the outlets, always into the lowest cell that it touches.
func (r *River) lowestWay(to []int) (way []int) {
	const outlet = -1
	front, cameFrom := &lowestFirst{bed: r.Terrain.Bed}, make([]int32, len(r.Terrain.Bed)) // 1 + the cell
	for _, o := range r.Outlets {
		cameFrom[o.Cell] = outlet
		heap.Push(front, o.Cell)
	}
	goals := slices.Sorted(slices.Values(to))
	for front.Len() > 0 {
		cell, _ := heap.Pop(front).(int)
		if _, arrived := slices.BinarySearch(goals, cell); arrived {
			for ; cell >= 0; cell = int(cameFrom[cell]) - 1 {
				way = append(way, cell)
			}
			slices.Reverse(way)
			return way
		}
		r.Terrain.Neighbours(cell, func(near int) {
			if cameFrom[near] == 0 {
				cameFrom[near] = int32(1 + cell)
				heap.Push(front, near)
			}
		})
	}
	return nil
}

// borderBelow returns the border of the pond that fills a cell's hollow to a level.
func (t *Terrain) borderBelow(start int, level float64) (border []int) {
	seen := map[int]bool{start: true}
	for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
		sides := 0
		t.Neighbours(queue[0], func(near int) {
			if sides++; t.Bed[near] < level && !seen[near] {
				seen[near], queue = true, append(queue, near)
			}
		})
		if sides < 4 {
			border = append(border, queue[0])
		}
	}
	slices.SortStableFunc(border, func(a, b int) int { return cmp.Compare(t.Bed[a], t.Bed[b]) })
	return border
}

// lowestFirst is a heap of cells.
type lowestFirst struct {
	bed   []float64
	cells []int
	beds  []float64 // of the cells, which lie all over a large grid's memory
}

func (h *lowestFirst) Len() int           { return len(h.cells) }
func (h *lowestFirst) Less(i, j int) bool { return h.beds[i] < h.beds[j] }
func (h *lowestFirst) Swap(i, j int) {
	h.cells[i], h.cells[j] = h.cells[j], h.cells[i]
	h.beds[i], h.beds[j] = h.beds[j], h.beds[i]
}

func (h *lowestFirst) Push(x any) {
	cell, _ := x.(int)
	h.cells, h.beds = append(h.cells, cell), append(h.beds, h.bed[cell])
}

func (h *lowestFirst) Pop() any {
	last := h.cells[len(h.cells)-1]
	h.cells, h.beds = h.cells[:len(h.cells)-1], h.beds[:len(h.beds)-1]
	return last
}
