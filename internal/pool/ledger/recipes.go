package ledger

import (
	"iter"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Recipes say how lost packs can be cut from those of other states of the pool, which have all their chunks.
type Recipes struct {
	lost map[contract.Hash][]*schema.Pack // by their first chunks
	// cuts has the places of each lost pack's chunks, by the object that has them and then by the pack's id.
	cuts map[ObjectName]map[uint64][]Place
}

// RecipesFor returns nil if none of the objects is a pack.
func (book *fileBook) RecipesFor(objects map[ObjectName]bool) *Recipes {
	r := &Recipes{map[contract.Hash][]*schema.Pack{}, map[ObjectName]map[uint64][]Place{}}
	for _, pack := range book.packs {
		if objects[NameOf(pack.Object)] && chunksIn(pack) > 0 {
			first := Place{pack: pack}.Hash()
			r.lost[first] = append(r.lost[first], pack)
		}
	}
	if len(r.lost) == 0 {
		return nil
	}
	return r
}

// Learn takes any record of any store.
func (r *Recipes) Learn(key, value []byte) {
	pack := &schema.Pack{}
	if key[0] != packKind || pack.UnmarshalVT(value) != nil {
		return
	}
	places := map[contract.Hash]Place{}
	for place := range placesIn(pack) {
		places[place.Hash()] = place
	}
	for hash := range places {
		for _, lost := range r.lost[hash] {
			r.learnCut(lost, NameOf(pack.Object), places)
		}
	}
}

func (r *Recipes) learnCut(lost *schema.Pack, from ObjectName, places map[contract.Hash]Place) {
	var cut []Place
	for chunk := range placesIn(lost) {
		place, found := places[chunk.Hash()]
		if !found {
			return
		}
		cut = append(cut, place)
	}
	if r.cuts[from] == nil {
		r.cuts[from] = map[uint64][]Place{}
	}
	r.cuts[from][lost.Id] = cut
}

// Uses reports whether a lost pack can be cut from an object.
func (r *Recipes) Uses(name ObjectName) bool { return r.cuts[name] != nil }

// Cut yields the bytes of each such pack, given the object's.
func (r *Recipes) Cut(name ObjectName, data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, cut := range r.cuts[name] {
			var pack []byte
			for _, place := range cut {
				pack = append(pack, data[place.Offset():][:place.Size()]...)
			}
			if !yield(pack) {
				return
			}
		}
	}
}
