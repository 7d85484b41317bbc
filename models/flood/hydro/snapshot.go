package hydro

import (
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/vec"
)

// A snapshot is a flood as it was just before a whole survey. It leaves out the faces and the bands, which that survey makes anew.
type snapshot struct {
	flood       Flood
	solver      solver
	all, spread set
	values      []float32 // of the reached blocks, for one plane after another
}

// lastingPlanes returns those that a whole survey does not fill in.
func (f *Flood) lastingPlanes() [][]float32 {
	s := f.solver
	planes := [][]float32{s.depth, s.before, s.speed[eastward], s.speed[southward], s.flow[eastward], s.flow[southward], s.brought, s.charge[eastward], s.charge[southward]}
	if s.terrain.Subgrid.Size > 0 {
		planes = append(planes, s.water)
	}
	if !f.river.Steady {
		planes = append(planes, f.highest)
	}
	if f.fastest != nil {
		planes = append(planes, f.fastest)
	}
	return planes
}

// snapshotLength returns how many values a snapshot would hold now.
func (f *Flood) snapshotLength() int {
	return len(f.lastingPlanes()) * vec.Lanes * len(f.solver.reached.list())
}

// snapshot takes room for that many.
func (f *Flood) snapshot(room []float32) *snapshot {
	r := &f.solver.reached
	for i, plane := range f.lastingPlanes() {
		gather(vec.Over(room).From(i*vec.Lanes*len(r.list())), vec.Over(plane), r.list())
	}
	return &snapshot{f.apart(), *f.solver, slices.Clone(r.all), slices.Clone(r.spread), room}
}

// resume returns the flood again, to go on as one of another river's. It takes over the planes of the flood that it was taken from.
func (shot *snapshot) resume(river *River) *Flood {
	f := new(shot.flood.apart())
	s, planes := f.solver, f.lastingPlanes()
	for _, plane := range append(planes, s.seen) {
		wipe(vec.Over(plane), s.reached.list())
	}
	*s = shot.solver
	copy(s.reached.all, shot.all)
	copy(s.reached.spread, shot.spread)
	s.reached.stale = true
	for i, plane := range planes {
		scatter(vec.Over(plane), vec.Over(shot.values).From(i*vec.Lanes*len(s.reached.list())), s.reached.list())
	}
	f.river, f.edges.river, f.SharedSteps = river, river, f.Steps
	return f
}

// apart returns a copy that shares with the flood only its solver, its planes and what no step changes.
func (f *Flood) apart() Flood {
	c := *f
	c.History, c.Breaches, c.Culverts, c.edges.drains = slices.Clip(c.History), slices.Clone(c.Breaches), slices.Clone(c.Culverts), slices.Clone(c.edges.drains)
	c.structures = structures{}
	for _, links := range f.structures.breaches {
		c.structures.breaches = append(c.structures.breaches, slices.Clone(links))
	}
	for _, links := range f.structures.culverts {
		c.structures.culverts = append(c.structures.culverts, slices.Clone(links))
	}
	return c
}

func gather(packed, plane vec.Plane, blocks []int32) {
	for i, block := range blocks {
		packed.Store(i*vec.Lanes, plane.Load(int(block)))
	}
}

func scatter(plane, packed vec.Plane, blocks []int32) {
	for i, block := range blocks {
		plane.Store(int(block), packed.Load(i*vec.Lanes))
	}
}

func wipe(plane vec.Plane, blocks []int32) {
	for _, block := range blocks {
		plane.Store(int(block), vec.Of(0))
	}
}
