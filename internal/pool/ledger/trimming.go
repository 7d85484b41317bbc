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

// A PackUse is a loose pack, and what needs its chunks.
type PackUse struct {
	Pack    uint64
	Analyst string
	Places  []Place
	// Inputs have the indexes of the jobs that list the pack, and InBlobs the chunks that blobs list.
	Inputs  map[contract.Hash]contract.Input
	InBlobs map[contract.Hash]bool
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
	pack := book.pack(id)
	use = PackUse{id, pack.Analyst, slices.Collect(placesIn(pack)), map[contract.Hash]contract.Input{}, map[contract.Hash]bool{}}
	for _, j := range book.jobsListing(id) {
		for _, input := range j.contract.Inputs {
			if input.Kind != contract.Whole {
				use.Inputs[input.Hash] = input
			}
		}
	}
	for _, blob := range book.blobs {
		for _, extent := range blob.Extents {
			if extent.Pack == id {
				for _, place := range use.Places[extent.First:][:extent.Count] {
					use.InBlobs[place.Hash()] = true
				}
			}
		}
	}
	return use, true
}

func (book *fileBook) jobsListing(pack uint64) (jobs []*Job) {
	for _, j := range book.jobs {
		if j.mayHaveResult() && slices.Contains(j.record.Order.Packs, pack) {
			jobs = append(jobs, j)
		}
	}
	return jobs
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
	old, numbers := book.pack(trim.Pack), map[contract.Hash]uint32{}
	for place := range placesIn(trim.Kept) {
		numbers[place.Hash()] = place.number
	}
	for hash := range use.InBlobs {
		if _, kept := numbers[hash]; !kept {
			return refuse("the new pack lacks a chunk of a file")
		}
	}
	if err := book.addPack(old.Analyst, &schema.Pack{Object: trim.Kept.Object, Table: trim.Kept.Table, Upload: old.Upload}); err != nil {
		return err
	}
	kept := book.pack(book.outcome.Pack)
	book.moveBlobs(use, func(hash contract.Hash) Place { return Place{pack: kept, number: numbers[hash]} })
	for _, j := range book.jobsListing(old.Id) {
		j.record.Order.Packs = slices.DeleteFunc(slices.Concat(j.record.Order.Packs, []uint64{kept.Id}), func(id uint64) bool { return id == old.Id })
		book.saveJob(j)
	}
	book.packs = slices.DeleteFunc(book.packs, func(pack *schema.Pack) bool { return pack == old })
	book.dropPack(old)
	return nil
}

func (book *fileBook) moveBlobs(from PackUse, to func(contract.Hash) Place) {
	for _, blob := range book.blobs {
		if !slices.ContainsFunc(blob.Extents, func(extent *schema.Extent) bool { return extent.Pack == from.Pack }) {
			continue
		}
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
		book.save(nameKey(blobKind, blob.Hash), blob)
	}
}
