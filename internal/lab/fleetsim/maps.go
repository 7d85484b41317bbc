package fleetsim

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/lab/kernels"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// The leader really fetches, checks, merges and stores flood maps. So that a full-sized job fits
// in memory, the maps and the disk are both mapScale times as small as they are said to be.
const (
	mapScale           = 30
	mapCells, wetCells = kernels.Map / mapScale, kernels.MapWet / mapScale
	// mapVariants is how many different maps the blocks of one size have between them.
	mapVariants = 16
	// Storing and merging begin only at a tick, so those must be frequent however long a shard is.
	mapTick = 20 * time.Millisecond
)

// mapOutputs follow a job's one sum. The last stays empty, but makes the job keep as few subtrees as one of whole maps does.
var mapOutputs = []contract.Output{
	{Name: "maps", Type: contract.F64, Length: mapCells, Reduce: contract.Sum},
	{Name: "unused", Type: contract.F64, Length: 64, Reduce: contract.Top, Keep: (kernels.Map - mapCells) / 64},
}

type floodMap struct {
	value
	packed []byte
}

type mapKey struct {
	level   uint8
	variant uint64
	twist   twist
}

// mapOf returns a block's value. Each shard floods more of one bank or the other, so a larger block has more wet cells.
func (j *Job) mapOf(span reduce.Block, t twist) floodMap {
	key := mapKey{span.Level, span.Start >> span.Level % mapVariants, t}
	if known, ok := j.maps[key]; ok {
		return known
	}
	random := rand.New(rand.NewPCG(uint64(key.level), key.variant))
	first, last := wetCells, 0
	for range span.Size() {
		shift := random.IntN(wetCells)
		first, last = min(first, shift), max(last, shift)
	}
	depths := make([]byte, mapCells*contract.ValueBytes)
	for cell := first; cell < last+wetCells; cell++ {
		binary.LittleEndian.PutUint64(depths[cell*contract.ValueBytes:], math.Float64bits(4*random.Float64()))
	}
	v := j.leaf(t, depths, nil)
	made := floodMap{v, wire.Pack(v.encoded)}
	if t == 0 {
		j.maps[key] = made
	}
	return made
}

func (l *leader) sendMap(m *machine, lease dispatch.Lease, r *run) {
	packed := l.sim.job(lease.Job).mapOf(lease.Span, r.twist).packed
	l.tell(m, &wire.Event{Pieces: []*wire.Piece{{Block: wireLease(lease).Block, Size: uint64(len(packed)), Data: packed}}})
}

// A shelf is the objects on a coordinator's disk. It implements [coordinator.Objects] and [keeper.Objects].
type shelf struct {
	disk      objects.Space
	inventory *objects.Inventory
	data      map[objects.Name][]byte
	// peakBytes is the most that it has held, at full scale.
	peakBytes uint64
}

func newShelf(diskBytes uint64) *shelf {
	return &shelf{disk: objects.Space{TotalBytes: diskBytes, FreeBytes: diskBytes}, inventory: objects.NewInventory(), data: map[objects.Name][]byte{}}
}

func (h *shelf) space() objects.Space {
	room := h.disk.Room() / mapScale
	return objects.Space{TotalBytes: h.disk.TotalBytes, FreeBytes: h.disk.Reserve() + room - min(room, h.inventory.Counts().HeldBytes)}
}

func (h *shelf) PutSparing(name objects.Name, data []byte, _ string) (spared bool, err error) {
	if h.space().Room() < name.Size {
		return false, objects.ErrFull
	}
	h.data[name] = data
	h.inventory.SetHeld(true, name)
	h.peakBytes = max(h.peakBytes, mapScale*h.inventory.Counts().HeldBytes)
	return false, nil
}

// ReadParts leaves it all to Get.
func (h *shelf) ReadParts(parts []objects.Part) [][]byte { return make([][]byte, len(parts)) }

func (h *shelf) Get(name objects.Name) ([]byte, error) {
	if data, ok := h.data[name]; ok {
		return data, nil
	}
	return nil, objects.ErrNotFound
}

func (h *shelf) Reports() []objects.Report { return []objects.Report{{Space: h.space()}} }

func (h *shelf) deleteDead() {
	for _, name := range h.inventory.Dead() {
		delete(h.data, name)
		h.inventory.SetHeld(false, name)
	}
}

// takeDiskPeak returns the most that the objects have taken since it was last called.
func (s *Sim) takeDiskPeak() (bytes uint64) {
	if s.leader != nil && s.leader.shelf != nil {
		bytes, s.leader.shelf.peakBytes = s.leader.shelf.peakBytes, 0
	}
	return bytes
}
