package hydro

import "math"

const (
	// A stream that keeps mildestThroat of its width has no throat. The limit fades in until it keeps only fullThroat.
	mildestThroat, fullThroat = 0.95, 0.85
	// A stream is followed back for at least so many metres, to see past a side street.
	leastLookBack = 60
	// No throat limits water whose Froude number has a smaller square than 8/27. It is looked for well before that, from swift on.
	swift = 0.1
	// loose is a multiple of a speed's square that, as b², limits nothing.
	loose = 2
)

// Throats finds where a swift stream's whole section is narrower than it was, as at a bridge, and not just at a corner of its cells.
// There the water brings only the speed that it had in the wider section, whatever the limit on speed leaves free elsewhere.
//
// Its planes have rows of Stride cells, inside a dry frame.
type Throats struct {
	Depth    []float32
	Water    []float32    // as in the solver
	Flow     [2][]float32 // as in the solver
	Stride   int
	CellSize float64
	Film     float32 // the depth of a cell that counts as dry

	sections []section
	found    [2][]int32 // for each axis, 1 + the index of each cell's section, or zero
}

// section is a line of cells whose water all crosses it one way, along an axis.
type section struct {
	first, last, axis int32
	middle            int32   // the cell that halves its flow
	flow, width       float32 // the mean by flow of that per metre, and the cells that the stream would fill with it
	tightness         float32 // negative until it is known
}

// Forget must be called whenever the water has moved.
func (t *Throats) Forget() {
	for _, s := range t.sections {
		for at := int(s.first); at <= int(s.last); at += t.aside(int(s.axis)) {
			t.found[s.axis][at] = 0
		}
	}
	t.sections = t.sections[:0]
}

// Tightness returns 2 less the square of the share of its speed that a cell's water had in the wider stream. It fades to zero outside a throat.
func (t *Throats) Tightness(at int) float32 {
	if h := t.Depth[at]; !(h > t.Film && squared(t.flowIn(at)) > swift*gravity*h*t.Water[at]*t.Water[at]) {
		return 0
	}
	i := t.sectionAt(at)
	if t.sections[i].tightness < 0 {
		share, tightness := t.shareKept(t.sections[i]), float32(0)
		if share < mildestThroat {
			faded := max(share-fullThroat, 0) / (mildestThroat - fullThroat)
			tightness = loose - (float32(share*share) + float32(faded*faded))
		}
		t.sections[i].tightness = tightness
	}
	return t.sections[i].tightness
}

// shareKept returns a section's width as a share of the least on the way to it, leaving out the funnel just before it.
// A stream that has only gained water, or only lost it, has not narrowed.
func (t *Throats) shareKept(here section) (share float32) {
	at, funnel := int(here.middle), int(1.5*here.width)+2
	var owed [2]float32 // how far the way back has strayed from the cell's middle
	for i := range funnel + max(funnel, int(leastLookBack/t.CellSize)) {
		flow := t.flowIn(at)
		most, next := max(flow[0], -flow[0], flow[1], -flow[1]), at
		for axis, ahead := range [...]int{1, t.Stride} {
			way := 0
			if owed[axis] -= flow[axis] / most; owed[axis] >= 0.5 {
				way = 1
			} else if owed[axis] <= -0.5 {
				way = -1
			}
			if owed[axis] -= float32(way); t.Depth[next+way*ahead] > t.Film {
				next += way * ahead
			}
		}
		if next == at || !(squared(t.flowIn(next)) > 0) || share >= mildestThroat {
			break
		}
		if at = next; i >= funnel {
			before := t.sectionAt(at)
			share = max(share, t.sections[before].flow/here.flow, here.width/t.sections[before].width)
		}
	}
	if share == 0 {
		return 1
	}
	return share
}

// sectionAt returns the index of the section through a cell whose water moves, across the axis that it mostly follows.
func (t *Throats) sectionAt(at int) int32 {
	flow, axis := t.flowIn(at), eastward
	if flow[southward]*flow[southward] > flow[eastward]*flow[eastward] {
		axis = southward
	}
	if t.found[axis] == nil {
		t.found[axis] = make([]int32, len(t.Depth))
	}
	if t.found[axis][at] > 0 {
		return t.found[axis][at] - 1
	}
	way, aside, first, last := float32(math.Copysign(1, float64(flow[axis]))), t.aside(axis), at, at
	passes := func(at int) float32 { return float32(way * t.flowIn(at)[axis]) }
	for t.Depth[first-aside] > t.Film && passes(first-aside) > 0 {
		first -= aside
	}
	for t.Depth[last+aside] > t.Film && passes(last+aside) > 0 {
		last += aside
	}
	var whole, weighted float32
	for cell := first; cell <= last; cell += aside {
		perMetre := float32(math.Sqrt(float64(squared(t.flowIn(cell))))) * (t.Depth[cell] / t.Water[cell])
		whole, weighted = whole+passes(cell), weighted+float32(passes(cell)*perMetre)
		t.found[axis][cell] = int32(len(t.sections) + 1)
	}
	middle := first
	for sum := passes(first); sum < whole/2; sum += passes(middle) {
		middle += aside
	}
	mean := max(weighted/whole, thinnest)
	t.sections = append(t.sections, section{int32(first), int32(last), int32(axis), int32(middle), mean, whole / mean, -1})
	return int32(len(t.sections) - 1)
}

func (t *Throats) aside(axis int) int { return [...]int{t.Stride, 1}[axis] }

// flowIn returns that in a cell's middle, along each axis.
func (t *Throats) flowIn(at int) [2]float32 {
	return [...]float32{float32((t.Flow[eastward][at] + t.Flow[eastward][at-1]) / 2), float32((t.Flow[southward][at] + t.Flow[southward][at-t.Stride]) / 2)}
}

func squared(flow [2]float32) float32 { return float32(flow[0]*flow[0]) + float32(flow[1]*flow[1]) }
