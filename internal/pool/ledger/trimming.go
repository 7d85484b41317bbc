package ledger

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A pack can hold chunks of several files, so it can outlast the job that one of them was sent for.
// Such a pack is loose. Which of its chunks a job needs is in the job's indexes, which the ledger
// cannot read. So the leader does, stores those chunks as a new pack, and has the users moved to it.
//
// The new pack has a new id. A job that was checked against the old one is then refused, and checked again.

// A PackUse is a pack, and what needs its chunks.
type PackUse struct {
	Pack    uint64
	Analyst string
	Places  []Place
	// Inputs have the indexes of the jobs that list the pack, and InBlobs the chunks that blobs list.
	Inputs  map[contract.Hash]contract.Input
	InBlobs map[contract.Hash]bool
	// Jobs have the hashes of each job's indexes, and Blobs those of each blob's chunks in the pack.
	Jobs  map[uint64][]contract.Hash
	Blobs map[contract.Hash][]contract.Hash
}

// Digest changes whenever the chunks that are needed may have.
func (u PackUse) Digest() []byte {
	hasher := sha256.New()
	for _, hash := range slices.SortedFunc(maps.Keys(u.Inputs), func(a, b contract.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		hasher.Write(hash[:])
	}
	for _, place := range u.Places {
		var listed [1]byte
		if u.InBlobs[place.Hash()] {
			listed[0] = 1
		}
		hasher.Write(listed[:])
	}
	return hasher.Sum(nil)
}

// UseOf returns false unless the pack is loose.
func (book *fileBook) UseOf(id uint64) (use PackUse, loose bool) {
	if _, loose = slices.BinarySearch(book.pool.LoosePacks, id); !loose {
		return use, false
	}
	return book.useOf(book.pack(id)), true
}

// UseOfObject returns that of each pack that is stored as an object.
func (book *fileBook) UseOfObject(name ObjectName) (uses []PackUse) {
	for _, pack := range book.packs {
		if NameOf(pack.Object) == name {
			uses = append(uses, book.useOf(pack))
		}
	}
	return uses
}

func (book *fileBook) useOf(pack *schema.Pack) PackUse {
	use := PackUse{
		Pack: pack.Id, Analyst: pack.Analyst, Places: slices.Collect(placesIn(pack)), Inputs: map[contract.Hash]contract.Input{},
		InBlobs: map[contract.Hash]bool{}, Jobs: map[uint64][]contract.Hash{}, Blobs: map[contract.Hash][]contract.Hash{},
	}
	for _, j := range book.jobsWithPack(func(id uint64) bool { return id == pack.Id }) {
		use.Jobs[j.ID()] = j.indexes()
		for _, input := range j.contract.Inputs {
			if input.Kind.HasIndex() {
				use.Inputs[input.Hash] = input
			}
		}
	}
	for hash, blob := range book.blobs {
		for _, extent := range blob.Extents {
			if extent.Pack == pack.Id {
				for _, place := range use.Places[extent.First:][:extent.Count] {
					use.InBlobs[place.Hash()], use.Blobs[hash] = true, append(use.Blobs[hash], place.Hash())
				}
			}
		}
	}
	return use
}

func (book *fileBook) loosen(id uint64) {
	if at, loose := slices.BinarySearch(book.pool.LoosePacks, id); !loose && book.RulesVersion() >= 4 {
		book.pool.LoosePacks = slices.Insert(book.pool.LoosePacks, at, id)
	}
}

func (book *fileBook) loosenListed() {
	for _, id := range slices.Sorted(maps.Keys(book.listedPacks())) {
		if book.pack(id) != nil {
			book.loosen(id)
		}
	}
}

func (book *fileBook) tighten(id uint64) {
	if at, loose := slices.BinarySearch(book.pool.LoosePacks, id); loose {
		book.pool.LoosePacks = slices.Delete(book.pool.LoosePacks, at, at+1)
	}
}

func (book *fileBook) trim(trim *schema.Trim) error {
	use, loose := book.UseOf(trim.Pack)
	if !loose || !bytes.Equal(use.Digest(), trim.Use) {
		return refuse("the pack's users have changed")
	}
	if trim.Kept == nil {
		book.tighten(trim.Pack)
		return nil
	}
	numbers := numbersIn(trim.Kept)
	for hash := range use.InBlobs {
		if _, kept := numbers[hash]; !kept {
			return refuse("the new pack lacks a chunk of a file")
		}
	}
	old := book.pack(trim.Pack)
	if err := book.moveUsers(use, trim.Kept); err != nil {
		return err
	}
	book.packs = slices.DeleteFunc(book.packs, func(pack *schema.Pack) bool { return pack == old })
	book.dropPack(old)
	return nil
}

// rescue is for a pool on earlier copies of its disks, whose pack a later state has trimmed. The users
// that need more than is left stay with the lost pack, so that they are mended when they are submitted again.
func (book *fileBook) rescue(rescue *schema.Rescue) error {
	lost := book.pack(rescue.Pack)
	if lost == nil || rescue.Found == nil {
		return refuse("the pack has gone")
	}
	use, numbers := book.useOf(lost), numbersIn(rescue.Found)
	maps.DeleteFunc(use.Jobs, func(id uint64, _ []contract.Hash) bool { return !slices.Contains(rescue.Jobs, id) })
	maps.DeleteFunc(use.Blobs, func(_ contract.Hash, chunks []contract.Hash) bool {
		return slices.ContainsFunc(chunks, func(hash contract.Hash) bool { _, found := numbers[hash]; return !found })
	})
	if err := book.moveUsers(use, rescue.Found); err != nil {
		return err
	}
	book.free(files{packs: []uint64{lost.Id, book.outcome.Pack}})
	return nil
}

func numbersIn(pack *schema.Pack) map[contract.Hash]uint32 {
	numbers := map[contract.Hash]uint32{}
	for place := range placesIn(pack) {
		numbers[place.Hash()] = place.number
	}
	return numbers
}

// moveUsers adds a pack, which must have all that the use's jobs and blobs need of theirs.
func (book *fileBook) moveUsers(use PackUse, to *schema.Pack) error {
	if err := book.addPack(use.Analyst, &schema.Pack{Object: to.Object, Table: to.Table, Upload: book.pack(use.Pack).Upload}); err != nil {
		return err
	}
	added, numbers := book.pack(book.outcome.Pack), numbersIn(to)
	for hash := range use.Blobs {
		book.moveBlob(book.blobs[hash], use, func(hash contract.Hash) Place { return Place{pack: added, number: numbers[hash]} })
	}
	for _, id := range slices.Sorted(maps.Keys(use.Jobs)) {
		order := book.Job(id).record.Order
		order.Packs = slices.DeleteFunc(slices.Concat(order.Packs, []uint64{added.Id}), func(id uint64) bool { return id == use.Pack })
		book.saveJob(book.Job(id))
	}
	return nil
}

func (book *fileBook) moveBlob(blob *schema.Blob, from PackUse, to func(contract.Hash) Place) {
	var moved []*schema.Extent
	for _, extent := range blob.Extents {
		if extent.Pack != from.Pack {
			moved = append(moved, extent)
			continue
		}
		for _, place := range from.Places[extent.First:][:extent.Count] {
			moved = AppendToExtents(moved, to(place.Hash()))
		}
	}
	blob.Extents = moved
	book.saveBlob(blob)
}
