package sim

import (
	"math"

	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// Kept is one flood in a file of WaterOutput.
type Kept struct {
	Size float64
	// Later is the water had the flood gone on until it settled. It is AtEnd itself if it had, or was not run on.
	AtEnd, Later *WetCells
}

// WetCells returns the cells in which a building could be wet.
func (f Flood) WetCells() *WetCells {
	const furthestSpot = 2 // cells from its owner's middle, whose edges may follow a crest
	t, depthOf := &f.site.River.Terrain, f.Depth
	w := NewWetCells(t.Columns, f.site.WetDepth())
	for cell, depth := range f.Wet {
		surface, least := t.Surface(cell, depthOf), f.wetDepth(cell)
		if depth > least { // rounding must not dry it, since a loss can leap there
			surface.Level = max(surface.Level, t.Bed[cell]+least+0.51*LevelStep)
		}
		if depth+furthestSpot*(math.Abs(surface.East)+math.Abs(surface.South)) > least {
			w.Add(cell, surface, least == damage.WetDepth)
		}
	}
	return w
}

// KeptBytes returns the memory that it takes to keep a flood which wets all of a terrain, at its end and later.
func KeptBytes(t *hydro.Terrain) uint64 {
	const perPlane = 12
	if t.Subgrid.Size > 0 {
		return 3 * perPlane * uint64(len(t.Bed))
	}
	return perPlane * uint64(len(t.Bed))
}

// Keep returns a file of WaterOutput. With later it runs the flood on, so all else must be read first.
func (f Flood) Keep(later bool) []byte { return Encode(new(f.kept(later))) }

func (f Flood) kept(later bool) Kept {
	atEnd, ended := f.WetCells(), f.Seconds
	if later {
		f.RunOn()
	}
	if f.Seconds == ended {
		return Kept{f.Size, atEnd, atEnd}
	}
	return Kept{f.Size, atEnd, f.WetCells()}
}

// ReadKept undoes Keep.
func ReadKept(file []byte) (k Kept, err error) {
	err = Decode(file, &k)
	return k, err
}

// A file of a Solve job is the header, and then for each year a keptYear, and each of its floods. The first is the one in which all
// levees hold. Each flood follows a word of 1, and a 0 follows the last.
type keptYear struct {
	number    uint64
	replicate int
	weight    float64
	scores    [MostPeaks]float64
}

type keptFlood struct {
	Kept
	chance   float64 // within its year; the first has what the others leave
	breaches []keptBreach
}

// A keptBreach is one that passed any water.
type keptBreach struct {
	reach   int
	peak    float64 // flow
	flooded cellSet // where its water came
}

func (c *codec) kept(k *Kept) {
	ranOn := k.Later != k.AtEnd
	c.float(&k.Size)
	c.bool(&ranOn)
	store(c, &k.AtEnd, new(WetCells))
	store(c, &k.Later, k.AtEnd)
	if c.packed(k.AtEnd); ranOn {
		store(c, &k.Later, new(WetCells))
		c.packed(k.Later)
	}
}

func (c *codec) keptYear(y *keptYear) {
	store(c, &y.number, c.word(y.number))
	c.int(&y.replicate)
	c.floats(&y.weight, &y.scores[0], &y.scores[1], &y.scores[2])
}

// readYear returns the next in a file of a Solve job.
func (c *codec) readYear() (year keptYear, floods []keptFlood, err error) {
	for c.keptYear(&year); c.word(0) != 0; {
		floods = append(floods, keptFlood{})
		c.keptFlood(&floods[len(floods)-1])
	}
	if c.at > len(c.data) || len(floods) == 0 {
		err = errWater
	}
	return year, floods, err
}

func (c *codec) keptFlood(f *keptFlood) {
	c.kept(&f.Kept)
	c.float(&f.chance)
	list(c, &f.breaches, func(b *keptBreach) { c.int(&b.reach); c.float(&b.peak); c.packed(&b.flooded) })
}

// packed is a count of bytes, and then those.
func (c *codec) packed(value packable) {
	if !c.reading {
		data := pack(value)
		c.word(uint64(len(data)))
		c.data = append(c.data, data...)
	} else if size := c.word(0); c.at > len(c.data) || size > uint64(len(c.data)-c.at) || !unpack(c.data[c.at:][:size], value) {
		c.at = len(c.data) + 1
	} else {
		c.at += int(size)
	}
}

// MostSolvedBytes bounds a file of a Solve job. A pool sizes its blocks of shards by that bound, so a small site should not claim the limit.
func MostSolvedBytes(cells, reaches int, years uint64) float64 {
	const perNumber, fixed = 9, 1024 // a packed number has at most 65 bits
	// A flood is kept at its end and later, each time with two numbers for a cell's run and three for its surface. Each breach has runs too.
	perFlood := float64(perNumber*cells+fixed) * float64(2*5+2*reaches)
	// A flood that first loads k reaches leads to k more, which have k fewer left to load. So each reach at most doubles a year's floods.
	return float64(years) * math.Ldexp(perFlood, reaches)
}
