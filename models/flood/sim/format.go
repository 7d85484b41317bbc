package sim

import (
	"encoding/binary"
	"errors"
	"math"
	"unsafe"

	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/damage"
	"github.com/tidepool-compute/tidepool/models/flood/hydro"
)

// An input is this header, then little-endian 8-byte words in the order that the
// methods below visit them. A list is its length, then its items.
const header = "flood/4\n"

var errFormat = errors.New("not an input in the format flood/4")

// Input is what can be handed to the kernel.
type Input interface {
	Site | Plots | Kept | Pilots | Event | Ladder | Peaks | damage.Portfolio
}

// Encode returns an input's bytes.
func Encode[T Input](input *T) []byte {
	c := codec{data: []byte(header)}
	c.input(input)
	return c.data
}

// Decode fills in an input from its bytes.
func Decode[T Input](data []byte, input *T) error {
	c, err := reader(data)
	if err != nil {
		return err
	}
	c.input(input)
	if c.at != len(data) {
		return errFormat
	}
	return nil
}

func reader(data []byte) (*codec, error) {
	if len(data) < len(header) || string(data[:len(header)]) != header {
		return nil, errFormat
	}
	return &codec{data: data, reading: true, at: len(header)}, nil
}

// codec reads or writes, so that each layout is spelt once.
type codec struct {
	data    []byte
	reading bool
	at      int // past the end once a read has run short
}

func (c *codec) word(w uint64) uint64 {
	if !c.reading {
		c.data = binary.LittleEndian.AppendUint64(c.data, w)
		return w
	}
	if c.at += 8; c.at > len(c.data) {
		return 0
	}
	return binary.LittleEndian.Uint64(c.data[c.at-8:])
}

// store sets a field only when reading: scenarios share what they encode, and do so at once.
func store[T any](c *codec, field *T, value T) {
	if c.reading {
		*field = value
	}
}

func (c *codec) int(v *int) { store(c, v, int(c.word(uint64(*v)))) }

func (c *codec) float(v *float64) { store(c, v, math.Float64frombits(c.word(math.Float64bits(*v)))) }

func (c *codec) bool(v *bool) {
	var word uint64
	if *v {
		word = 1
	}
	store(c, v, c.word(word) != 0)
}

func (c *codec) floats(values ...*float64) {
	if end := c.at + 8*len(values); c.reading && end <= len(c.data) {
		readWords(values, c.data[c.at:end])
		c.at = end
		return
	}
	for _, v := range values {
		c.float(v)
	}
}

// readWords spares a short shard a call for each number.
func readWords(values []*float64, data []byte) {
	for i := 0; i < len(values) && len(data) >= 8; i, data = i+1, data[8:] {
		*values[i] = math.Float64frombits(binary.LittleEndian.Uint64(data))
	}
}

func list[T any](c *codec, items *[]T, visit func(*T)) {
	count := c.word(uint64(len(*items)))
	if c.reading {
		if count > uint64(max(len(c.data)-c.at, 0)/8) {
			c.at, count = len(c.data)+1, 0
		}
		if *items = nil; count > 0 {
			*items = make([]T, count)
		}
	}
	for i := range *items {
		visit(&(*items)[i])
	}
}

// array is list for a grid or for plots, which is read in place: a copy would double a shard's memory. Every
// processor that Tidepool runs on is little-endian. There must be a whole number of words.
func array[T float32 | float64 | Plot](c *codec, items *[]T) {
	size := uint64(unsafe.Sizeof(*new(T)))
	count := c.word(uint64(len(*items)))
	if !c.reading {
		c.data = append(c.data, unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(*items))), count*size)...)
		return
	}
	*items = nil
	if count > uint64(max(len(c.data)-c.at, 0))/size || count*size%8 != 0 {
		c.at = len(c.data) + 1
	} else if count > 0 {
		*items = unsafe.Slice((*T)(unsafe.Pointer(&c.data[c.at])), count)
		c.at += int(count * size)
	}
}

func (c *codec) input(input any) {
	switch v := input.(type) {
	case *Site:
		c.river(&v.River)
		c.float(&v.Film)
		c.bool(&v.Runoff)
		c.draws(&v.Draws)
	case *Plots:
		array(c, (*[]Plot)(v))
	case *Kept:
		c.kept(v)
	case *Event:
		c.floats(&v.Size, &v.Companions[0], &v.Companions[1], &v.Roughness, &v.Length, &v.Shift, &v.Infiltration)
		list(c, &v.Strengths, c.float)
	case *Pilots:
		list(c, (*[]Pilot)(v), func(p *Pilot) { c.float(&p.Period); c.int((*int)(&p.Kind)); c.tuning(&p.Tuning) })
	case *Ladder:
		c.gauge(&v.Gauge)
		c.int(&v.Rungs)
		c.int(&v.Under)
		c.floats(&v.Lowest, &v.Highest)
		list(c, &v.Chosen, c.float)
	case *Peaks:
		c.gauge(&v.Gauge)
		c.triangle(&v.Factor)
		c.bool(&v.Mapped)
	case *damage.Portfolio:
		list(c, &v.Occupancies, c.occupancy)
		list(c, &v.Buildings, c.building)
	}
}

func (c *codec) river(r *hydro.River) {
	c.int(&r.Terrain.Columns)
	c.int(&r.Terrain.Rows)
	c.float(&r.Terrain.CellSize)
	array(c, &r.Terrain.Bed)
	list(c, &r.Terrain.Weirs, func(w *hydro.Weir) { c.int(&w.Face); c.floats(&w.Crest, &w.Slant) })
	c.int(&r.Terrain.Subgrid.Size)
	array(c, &r.Terrain.Subgrid.Table)
	array(c, &r.Settings.Roughness)
	c.tuning(&r.Settings.Tuning)
	c.floats(&r.Settings.Manning, &r.Settings.Alpha, &r.Settings.DryDepth, &r.Seconds, &r.MostSeconds)
	c.bool(&r.Steady)
	list(c, &r.Inflows, func(in *hydro.Inflow) { list(c, &in.Cells, c.int); c.series(&in.Flow) })
	list(c, &r.Outlets, func(o *hydro.Outlet) { c.int(&o.Cell); c.floats(&o.Slope, &o.Above, &o.Fall) })
	list(c, &r.Sea.Cells, c.int)
	list(c, &r.Sea.Floors, c.float)
	c.series(&r.Sea.Level)
	c.series(&r.Sea.Surge)
	c.float(&r.Sea.Rise)
	list(c, &r.Sea.Pools, c.int)
	c.float(&r.Sea.PoolLevel)
	c.series(&r.Rain)
	c.structures(r)
}

func (c *codec) tuning(t *hydro.Tuning) {
	c.floats(&t.Rougher, &t.Turning)
}

func (c *codec) series(s *hydro.Series) {
	list(c, (*[]hydro.Point)(s), func(p *hydro.Point) { c.floats(&p.Seconds, &p.Base, &p.PerSize) })
}

func (c *codec) gauge(g *Gauge) {
	c.int((*int)(&g.Frequency.Family))
	c.floats(&g.Frequency.Location, &g.Frequency.Scale, &g.Frequency.Shape, &g.Unit)
	list(c, &g.Record, c.float)
	c.int(&g.Years)
	c.bool(&g.Levels)
}

func (c *codec) triangle(t *chance.Triangle) { c.floats(&t.Min, &t.Mode, &t.Max) }

func (c *codec) occupancy(o *damage.Occupancy) {
	c.curve(&o.Structure)
	c.curve(&o.Contents)
	c.float(&o.FloorSD)
	c.triangle(&o.Value)
}

func (c *codec) curve(curve *damage.Curve) {
	list(c, &curve.Points, func(p *damage.Point) {
		c.floats(&p.Depth, &p.Share.Min, &p.Share.Mode, &p.Share.Max, &p.SD)
		store(c, &curve.Normal, curve.Normal || p.SD > 0)
	})
}

func (c *codec) building(b *damage.Building) {
	store(c, &b.ID, c.word(b.ID))
	c.int(&b.Occupancy)
	c.floats(&b.Floor, &b.Onset, &b.Structure, &b.Contents)
}

func (c *codec) structures(r *hydro.River) {
	link := func(l *hydro.Link) { c.int(&l.From); c.int(&l.To) }
	list(c, &r.Breaches, func(b *hydro.Breach) {
		list(c, &b.Links, link)
		c.floats(&b.Width, &b.Crest, &b.Bottom, &b.Seconds, &b.Strength)
	})
	list(c, &r.Culverts, func(v *hydro.Culvert) {
		list(c, &v.Links, link)
		c.floats(&v.FromInvert, &v.ToInvert, &v.Width, &v.Height, &v.Barrels, &v.Length, &v.Manning)
		c.bool(&v.Flap)
	})
	c.float(&r.Watch.Seconds)
	list(c, &r.Watch.Cells, c.int)
}

func (c *codec) draws(d *Draws) {
	c.gauge(&d.Lead)
	list(c, &d.Companions, func(v *Companion) {
		c.gauge(&v.Gauge)
		c.floats(&v.Weights[0], &v.Weights[1], &v.Weights[2])
	})
	for _, spread := range [...]*Spread{&d.Roughness, &d.Length, &d.Shift, &d.Infiltration} {
		c.triangle(&spread.Triangle)
		c.bool(&spread.Even)
	}
	list(c, &d.Reaches, func(f *Fragility) {
		list(c, (*[]FragilityPoint)(f), func(p *FragilityPoint) { c.floats(&p.Level, &p.Chance) })
	})
}
