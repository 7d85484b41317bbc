// Package resident keeps track of which of a store's records are in memory.
//
// The rules may use it, though it has locks and weak pointers: those change only what is in memory, and never what a record says.
package resident

import (
	"maps"
	"sync"
	"sync/atomic"
	"weak"
)

// Identities gives each record one object for as long as anybody holds it. So a cache can drop
// an object without asking who else has it, and those holders still see its later changes.
// It is not safe for concurrent use. The zero value is empty.
type Identities[Key comparable, T any] struct {
	objects map[Key]weak.Pointer[T]
	// added counts the entries since the last Prune.
	added    int
	shrinker Shrinker[Key, weak.Pointer[T]]
}

// Held returns the key's object, or nil if it has been collected.
func (ids *Identities[Key, T]) Held(key Key) *T { return ids.objects[key].Value() }

// Of returns the key's object. If it has none, that is fresh from now on.
func (ids *Identities[Key, T]) Of(key Key, fresh *T) *T {
	if held := ids.Held(key); held != nil {
		return held
	}
	if ids.added++; ids.added == pruneEvery {
		ids.Prune()
	}
	if ids.objects == nil {
		ids.objects = map[Key]weak.Pointer[T]{}
	}
	ids.objects[key] = weak.Make(fresh)
	return fresh
}

const pruneEvery = 1024

// Prune forgets some of the objects that have been collected. It looks at more than can have been added since the last call.
func (ids *Identities[Key, T]) Prune() {
	budget := pruneEvery + 2*ids.added
	for key, object := range ids.objects {
		if budget--; budget < 0 {
			break
		}
		if object.Value() == nil {
			delete(ids.objects, key)
		}
	}
	ids.added, ids.objects = 0, ids.shrinker.Shrunk(ids.objects)
}

// A Shrinker gives back the room of a map that has lost most of its entries, which Go never does by itself.
type Shrinker[Key comparable, Value any] struct{ largest int }

// Shrunk returns the map, or a smaller copy of it.
func (s *Shrinker[Key, Value]) Shrunk(m map[Key]Value) map[Key]Value {
	if s.largest = max(s.largest, len(m)); len(m) >= s.largest/2 {
		return m
	}
	s.largest = len(m)
	return maps.Collect(maps.All(m))
}

// Slots has a place for each of some records that are numbered from zero. Get and Fill are safe for concurrent use.
type Slots[T any] struct {
	slots   []atomic.Pointer[T]
	filling sync.Mutex
}

// Len returns the number of places.
func (s *Slots[T]) Len() int { return len(s.slots) }

// Grow adds so many empty places.
func (s *Slots[T]) Grow(more int) { s.slots = append(s.slots, make([]atomic.Pointer[T], more)...) }

// Get returns nil if the place is empty.
func (s *Slots[T]) Get(place int) *T { return s.slots[place].Load() }

// Set puts an object, or nil, in a place.
func (s *Slots[T]) Set(place int, object *T) { s.slots[place].Store(object) }

// Fill returns a place's object, which read makes if there is none. Only one read runs at a time.
func (s *Slots[T]) Fill(place int, read func() *T) *T {
	s.filling.Lock()
	defer s.filling.Unlock()
	if s.Get(place) == nil {
		s.Set(place, read())
	}
	return s.Get(place)
}

// Exclusively calls do while no Fill reads.
func (s *Slots[T]) Exclusively(do func()) {
	s.filling.Lock()
	defer s.filling.Unlock()
	do()
}
