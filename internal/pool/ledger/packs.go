package ledger

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// An analyst uploads chunks several megabytes at a time. Each such batch is stored as one
// object, a pack, and only its table of hashes goes through the log. Kernels, whole inputs
// and indexes are blobs, which list their chunks. A job lists the packs that hold the
// chunks which its indexes name. A pack is deleted once it has long been listed by neither.
//
// A chunk counts as uploaded only for the analyst who sent its bytes. Otherwise naming
// a hash would fetch another's data, or show that they have it.

const (
	// MaxPackChunks keeps a pack's table small in the log.
	MaxPackChunks = 1024
	// leastChunkCharge makes tiny chunks pay for their room in every coordinator's memory.
	leastChunkCharge = 4 << 10

	hashBytes, tableRowBytes = len(contract.Hash{}), hashBytes + 4
)

// A Place is where one chunk is stored. Nothing that it refers to ever changes.
type Place struct {
	pack           *schema.Pack
	number, offset uint32
}

// Pack returns the id of the chunk's pack.
func (p Place) Pack() uint64 { return p.pack.Id }

// Object returns the object that holds the chunk.
func (p Place) Object() *schema.Object { return p.pack.Object }

// Offset returns where the chunk starts in its object.
func (p Place) Offset() uint64 { return uint64(p.offset) }

// Hash returns the chunk's hash.
func (p Place) Hash() contract.Hash { return contract.Hash(p.row()) }

// Size returns the chunk's size.
func (p Place) Size() uint64 { return uint64(binary.BigEndian.Uint32(p.row()[hashBytes:])) }

func (p Place) row() []byte { return p.pack.Table[int(p.number)*tableRowBytes:] }

// AppendToTable adds a chunk to a pack's table.
func AppendToTable(table []byte, hash contract.Hash, size int) []byte {
	return binary.BigEndian.AppendUint32(append(table, hash[:]...), uint32(size))
}

// AppendToExtents adds a chunk to a blob's extents.
func AppendToExtents(extents []*schema.Extent, p Place) []*schema.Extent {
	if n := len(extents); n > 0 && extents[n-1].Pack == p.Pack() && extents[n-1].First+extents[n-1].Count == p.number {
		extents[n-1].Count++
		return extents
	}
	return append(extents, &schema.Extent{Pack: p.Pack(), First: p.number, Count: 1})
}

func placesIn(pack *schema.Pack) iter.Seq[Place] {
	return func(yield func(Place) bool) {
		for p := (Place{pack: pack}); int(p.number) < chunksIn(pack) && yield(p); p.number++ {
			p.offset += uint32(p.Size())
		}
	}
}

func chunksIn(pack *schema.Pack) int { return len(pack.GetTable()) / tableRowBytes }

func chargeFor(pack *schema.Pack) uint64 {
	return max(pack.Object.Size, uint64(chunksIn(pack))*leastChunkCharge)
}

// A shelf is one analyst's chunks. It is derived from the packs, and not stored.
type shelf struct {
	places map[contract.Hash][]Place
	bytes  uint64
}

// Chunk finds a chunk that an analyst has uploaded, in a pack that is not lost.
func (book *fileBook) Chunk(analyst string, hash contract.Hash, isLost func(*schema.Object) bool) (Place, bool) {
	if s := book.shelves[analyst]; s != nil {
		for _, p := range s.places[hash] {
			if !isLost(p.Object()) {
				return p, true
			}
		}
	}
	return Place{}, false
}

// AnyChunk finds a chunk whoever uploaded it, for a caller that has checked who may have it.
func (book *fileBook) AnyChunk(hash contract.Hash, isLost func(*schema.Object) bool) (Place, bool) {
	for analyst := range book.shelves {
		if p, ok := book.Chunk(analyst, hash, isLost); ok {
			return p, true
		}
	}
	return Place{}, false
}

// BlobIsLost reports whether any of a blob's packs is.
func (book *fileBook) BlobIsLost(blob *schema.Blob, isLost func(*schema.Object) bool) bool {
	return slices.ContainsFunc(blob.Extents, func(extent *schema.Extent) bool { return isLost(book.pack(extent.Pack).Object) })
}

// FilesAreLost reports whether any of the kernel and inputs of a job that has not ended is.
func (book *fileBook) FilesAreLost(j *Job, isLost func(*schema.Object) bool) bool {
	return slices.ContainsFunc(j.Order().Packs, func(id uint64) bool { return book.pack(id) != nil && isLost(book.pack(id).Object) }) ||
		slices.ContainsFunc(j.sources(), func(hash contract.Hash) bool {
			return book.blobs[hash] != nil && book.BlobIsLost(book.blobs[hash], isLost)
		})
}

// PlacesOf returns the chunks that extents stand for, or false if some are gone.
func (book *fileBook) PlacesOf(extents []*schema.Extent) (places []Place, ok bool) {
	for _, extent := range extents {
		pack := book.pack(extent.Pack)
		if uint64(extent.First)+uint64(extent.Count) > uint64(chunksIn(pack)) {
			return nil, false
		}
		for p := range placesIn(pack) {
			if p.number >= extent.First && p.number-extent.First < extent.Count {
				places = append(places, p)
			}
		}
	}
	return places, true
}

func (book *fileBook) pack(id uint64) *schema.Pack {
	if i, ok := slices.BinarySearchFunc(book.packs, id, func(pack *schema.Pack, id uint64) int { return cmp.Compare(pack.Id, id) }); ok {
		return book.packs[i]
	}
	return nil
}

func (book *fileBook) addPack(analyst string, added *schema.Pack) error {
	var size uint64
	for p := range placesIn(added) {
		size += p.Size()
	}
	switch {
	case !book.admits(added.Object):
		return ErrStaleObject
	case size != added.Object.Size || chunksIn(added) > MaxPackChunks:
		return refuse("the pack's table does not describe its object")
	}
	pack := &schema.Pack{Id: book.index, Object: added.Object.CloneVT(), Table: slices.Clone(added.Table), Analyst: analyst, Upload: added.Upload}
	book.indexPack(pack)
	book.save(numberKey(packKind, pack.Id), pack)
	book.outcome.Pack = pack.Id
	return nil
}

func (book *fileBook) indexPack(pack *schema.Pack) {
	s := book.shelves[pack.Analyst]
	if s == nil {
		s = &shelf{places: map[contract.Hash][]Place{}}
		book.shelves[pack.Analyst] = s
	}
	for p := range placesIn(pack) {
		s.places[p.Hash()] = append(s.places[p.Hash()], p)
	}
	s.bytes += chargeFor(pack)
	book.packs = append(book.packs, pack)
	book.holdObject(pack.Object)
}

func (book *fileBook) dropPack(pack *schema.Pack) {
	s := book.shelves[pack.Analyst]
	for p := range placesIn(pack) {
		s.places[p.Hash()] = slices.DeleteFunc(s.places[p.Hash()], func(other Place) bool { return other == p })
		if len(s.places[p.Hash()]) == 0 {
			delete(s.places, p.Hash())
		}
	}
	s.bytes -= chargeFor(pack)
	if len(s.places) == 0 {
		delete(book.shelves, pack.Analyst)
	}
	book.save(numberKey(packKind, pack.Id), nil)
	book.releaseObject(pack.Object)
	book.tighten(pack.Id)
}

// checkPacks refuses a job that lists a pack which is gone, or is not its analyst's.
func (book *fileBook) checkPacks(order *schema.Order) error {
	for _, id := range order.Packs {
		if pack := book.pack(id); pack == nil || pack.Analyst != order.Analyst {
			return ErrFilesGone
		}
	}
	return nil
}

// An upload is the packs in which an analyst has sent one file.
type upload struct {
	analyst string
	name    uint64
}

// sweepPacks ages the packs that nothing lists. Those of one upload go together, once
// the newest is old, so that an upload which takes all day does not lose its start.
func (book *fileBook) sweepPacks() {
	listed, underWay := book.listedPacks(), map[upload]bool{}
	for _, pack := range book.packs {
		switch {
		case listed[pack.Id] && pack.IdleSweeps > 0:
			pack.IdleSweeps = 0
		case !listed[pack.Id] && pack.IdleSweeps < maxIdleSweeps:
			pack.IdleSweeps++
			underWay[upload{pack.Analyst, pack.Upload}] = true
		default:
			continue
		}
		book.save(numberKey(packKind, pack.Id), pack)
	}
	book.packs = slices.DeleteFunc(book.packs, func(pack *schema.Pack) bool {
		unused := !listed[pack.Id] && !underWay[upload{pack.Analyst, pack.Upload}]
		if unused {
			book.dropPack(pack)
		}
		return unused
	})
}

func (book *fileBook) listedPacks() map[uint64]bool {
	listed := map[uint64]bool{}
	for _, blob := range book.blobs {
		for _, extent := range blob.Extents {
			listed[extent.Pack] = true
		}
	}
	for _, j := range book.jobs {
		if j.mayHaveResult() {
			for _, id := range j.record.Order.Packs {
				listed[id] = true
			}
		}
	}
	for packs := range book.absent[packsTotal] {
		for _, id := range packsIn(packs) {
			listed[id] = true
		}
	}
	return listed
}
