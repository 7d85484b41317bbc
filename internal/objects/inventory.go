package objects

import (
	"maps"
	"slices"
	"sync"
)

type set map[Name]struct{}

func setOf(names []Name) set {
	s := make(set, len(names))
	for _, name := range names {
		s.add(name)
	}
	return s
}

func (s set) has(name Name) bool { _, ok := s[name]; return ok }
func (s set) add(name Name)      { s[name] = struct{}{} }
func (s set) sorted() []Name     { return slices.SortedFunc(maps.Keys(s), compareNames) }

// A need is what the ledger asks of this shelf for one object.
type need uint8

const (
	unwanted need = iota
	spared        // wanted, but it need not be on this shelf
	required
)

// A stock is what this shelf has of one object.
type stock uint8

const (
	absent stock = iota
	// A damaged file was wrong when last read. It is no copy, whatever a listing says. But it is not deleted
	// for that: the read may have been at fault, and there may be no other. A sound one replaces it.
	damaged
	sound
)

// A state is all that an inventory knows of one object. That of one which it has never heard of is zero.
type state struct {
	need  need
	stock stock
	// lost says that it is missing, and that no other holder has it either.
	lost bool
}

// missing holds for a spared object that is damaged too, since a removal may have counted on that copy.
func (s state) missing() bool {
	return s.need == required && s.stock != sound || s.need == spared && s.stock == damaged
}

func (s state) surplus() bool { return s.need == unwanted && s.stock != absent }
func (s state) wanted() bool  { return s.need != unwanted }
func (s state) held() bool    { return s.stock == sound }

// An Inventory compares the objects that a ledger wants with those on a shelf.
// It does no I/O, and is safe for concurrent use.
type Inventory struct {
	mu     sync.Mutex
	states map[Name]state
	// These follow from the states, and only edit changes them. They let a large idle store cost nothing.
	missing, surplus        set
	lost                    int
	heldBytes, surplusBytes uint64

	floor uint64
	epoch uint64
	pins  map[*Pin]bool
	// shelfPerEpoch says that a new epoch starts with an empty shelf, as in a bucket.
	shelfPerEpoch bool
	// Such a shelf must be claimed before anything on it can die, and nothing does once it is forked: see claim.go.
	claimed, forked bool
	kept            set
	// dropped are those that the ledger has named as such, until they are erased. Nothing else dies on such a shelf: see doubt.go.
	dropped set
	// pinnedElsewhere is as [Pin.below], for the backups that the coordinators report.
	pinnedElsewhere uint64
	// loads counts the ledgers that were loaded, and filledAt is the last whose objects were all found in a bucket, or put there.
	loads, filledAt uint64
	questions       map[Name]question
}

// NewInventory returns one that wants and holds nothing.
func NewInventory() *Inventory {
	return &Inventory{states: map[Name]state{}, missing: set{}, surplus: set{}, dropped: set{}, pins: map[*Pin]bool{}, questions: map[Name]question{}}
}

// A Change is what one command did to the ledger's objects.
type Change struct {
	Added, Dropped []Name
	// Spared are those of the added that this shelf need not have.
	Spared []Name
	// Erased were dropped, and are now gone from the bucket.
	Erased []Name
	// Floor and Epoch are the ledger's afterwards.
	Floor, Epoch uint64
}

// Follow takes in a change. All of it shows at once, so that no floor is seen without the objects that came before it.
func (v *Inventory) Follow(change Change) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.follow(change)
}

// Replace takes in a ledger that was loaded afresh. Its dropped objects are those that are yet to be erased.
func (v *Inventory) Replace(all Change) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.setNeed(unwanted, v.where(state.wanted))
	clear(v.dropped)
	v.follow(all)
	v.claimed = false
	v.loads++
}

func (v *Inventory) follow(change Change) {
	if v.shelfPerEpoch && change.Epoch != v.epoch {
		v.setStock(absent, slices.Collect(maps.Keys(v.states))...)
		v.claimed, v.forked = false, false
	}
	if v.shelfPerEpoch {
		for _, name := range change.Dropped {
			v.dropped.add(name)
		}
		v.forget(change.Added, change.Erased)
	}
	v.floor, v.epoch = change.Floor, change.Epoch
	v.setNeed(required, change.Added)
	v.setNeed(spared, change.Spared)
	v.setNeed(unwanted, change.Dropped)
	for pin := range v.pins {
		for _, name := range change.Added {
			if pin.open {
				pin.names.add(name)
			}
		}
	}
}

func (v *Inventory) forget(lists ...[]Name) {
	for _, name := range slices.Concat(lists...) {
		delete(v.dropped, name)
	}
}

func (v *Inventory) setErased(names []Name) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.forget(names)
}

// giveUp lets an object die that the ledger has never named.
func (v *Inventory) giveUp(name Name) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.states[name].wanted() {
		v.dropped.add(name)
	}
}

func (v *Inventory) setNeed(to need, names []Name) {
	for _, name := range names {
		v.edit(name, func(s *state) { s.need, s.lost = to, false })
	}
}

func (v *Inventory) setStock(to stock, names ...Name) {
	for _, name := range names {
		v.edit(name, func(s *state) { s.stock = to })
	}
}

// edit is the one place where an object's state changes.
func (v *Inventory) edit(name Name, change func(*state)) {
	s := v.states[name]
	if s.held() {
		v.heldBytes -= name.Size
	}
	if s.surplus() {
		v.surplusBytes -= name.Size
	}
	if s.lost {
		v.lost--
	}
	delete(v.missing, name)
	delete(v.surplus, name)

	change(&s)
	s.lost = s.lost && s.missing()

	if s.held() {
		v.heldBytes += name.Size
	}
	if s.surplus() {
		v.surplusBytes += name.Size
		v.surplus.add(name)
	}
	if s.missing() {
		v.missing.add(name)
	}
	if s.lost {
		v.lost++
	}
	if v.states[name] = s; s == (state{}) {
		delete(v.states, name)
	}
}

func (v *Inventory) where(holds func(state) bool) (names []Name) {
	for name, s := range v.states {
		if holds(s) {
			names = append(names, name)
		}
	}
	return names
}

func (v *Inventory) all(holds func(state) bool) []Name {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.where(holds)
}

func (v *Inventory) stateOf(name Name) state {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.states[name]
}

// SetHeld notes that the shelf has sound copies of the objects, or no files of them at all.
func (v *Inventory) SetHeld(held bool, names ...Name) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if held {
		v.setStock(sound, names...)
	} else {
		v.setStock(absent, names...)
	}
}

func (v *Inventory) setDamaged(name Name) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.setStock(damaged, name)
}

// setHeldIn notes an object that was written or checked in an epoch, unless its shelf has been left since.
func (v *Inventory) setHeldIn(epoch uint64, name Name) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.usesShelfOf(epoch) {
		v.setStock(sound, name)
	}
}

func (v *Inventory) usesShelfOf(epoch uint64) bool { return !v.shelfPerEpoch || epoch == v.epoch }

// beginListing returns what takes a listing of the shelf. An object that is written meanwhile may not be in that.
func (v *Inventory) beginListing() (epoch uint64, finish func(listed []Name)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	epoch, before := v.epoch, v.where(func(s state) bool { return s.stock != absent })
	return epoch, func(listed []Name) {
		gone := slices.DeleteFunc(before, setOf(listed).has)
		v.mu.Lock()
		defer v.mu.Unlock()
		if !v.usesShelfOf(epoch) {
			return
		}
		for _, name := range listed {
			if v.states[name].stock == absent {
				v.setStock(sound, name)
			}
		}
		v.setStock(absent, gone...)
	}
}

func (v *Inventory) useShelfPerEpoch() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.shelfPerEpoch = true
}

// SetLost notes that a missing object cannot be had from anywhere.
func (v *Inventory) SetLost(name Name) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.edit(name, func(s *state) { s.lost = true })
}

// IsLost reports whether [Inventory.SetLost] still holds for an object.
func (v *Inventory) IsLost(name Name) bool { return v.stateOf(name).lost }

// IsMissing reports whether the shelf should have a sound copy of an object, and has none.
func (v *Inventory) IsMissing(name Name) bool { return v.stateOf(name).missing() }

// Held returns what the shelf has sound copies of, oldest first.
func (v *Inventory) Held() []Name {
	names := v.all(state.held)
	slices.SortFunc(names, compareNames)
	return names
}

// Missing returns up to limit objects that the shelf should get. Lost ones are left out unless asked for.
func (v *Inventory) Missing(limit int, lostToo bool) []Name {
	v.mu.Lock()
	defer v.mu.Unlock()
	var names []Name
	for name := range v.missing {
		if len(names) == limit {
			break
		} else if lostToo || !v.states[name].lost {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, compareNames)
	return names
}

// unclaimedBytes is the size of what the shelf has and the ledger does not want, or not yet.
func (v *Inventory) unclaimedBytes() uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.surplusBytes
}

func (v *Inventory) currentEpoch() uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.epoch
}

func (v *Inventory) currentFloor() uint64 {
	_, floor, _ := v.claimedFloor()
	return floor
}

func (v *Inventory) claimedFloor() (epoch, floor uint64, claimed bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.epoch, v.floor, v.claimed || !v.shelfPerEpoch
}

// Claimed reports whether the floor may rise. Until the shelf is claimed, it is the evidence of how old this ledger is.
func (v *Inventory) Claimed() bool {
	_, _, claimed := v.claimedFloor()
	return claimed
}

func (v *Inventory) setClaimed(epoch uint64, found marks) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if epoch == v.epoch {
		v.claimed, v.forked, v.kept = true, found.forked, setOf(found.kept)
	}
}

// HasDroppedFrom reports that a bucket has a dropped object with at least that stamp. It dies only once the floor has passed it.
func (v *Inventory) HasDroppedFrom(stamp uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	for name := range v.dropped {
		if name.Stamp >= max(stamp, v.floor) {
			return true
		}
	}
	return false
}

// unknownAmong returns the listed objects that the ledger neither wants nor has dropped. It may yet take those that are recent.
func (v *Inventory) unknownAmong(listed []Name) (recent, passed []Name) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, name := range listed {
		switch {
		case v.states[name].wanted() || v.dropped.has(name):
		case name.Stamp < v.floor:
			passed = append(passed, name)
		case !v.states[name].held(): // or this coordinator has stored it
			recent = append(recent, name)
		}
	}
	return recent, passed
}

func (v *Inventory) allWanted() []Name        { return v.all(state.wanted) }
func (v *Inventory) isHeld(name Name) bool    { return v.stateOf(name).held() }
func (v *Inventory) isWanted(name Name) bool  { return v.stateOf(name).wanted() }
func (v *Inventory) isMissing(name Name) bool { return v.stateOf(name).missing() }

// Dead returns the objects on the shelf that no ledger will ever want again.
func (v *Inventory) Dead() []Name {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case !v.shelfPerEpoch:
		return slices.DeleteFunc(v.surplus.sorted(), v.mayBeNeeded)
	case v.claimed && !v.forked:
		return slices.DeleteFunc(v.dropped.sorted(), v.mayBeNeeded)
	}
	return nil
}

// mayBeNeeded is for an object that is not wanted now.
func (v *Inventory) mayBeNeeded(name Name) bool {
	if v.isPinned(name) || v.kept.has(name) {
		return true
	}
	return name.Stamp >= v.floor
}

// deadAmong is [Inventory.Dead] for the objects on another's shelf.
func (v *Inventory) deadAmong(names []Name) []Name {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.DeleteFunc(names, func(name Name) bool { return v.states[name].wanted() || v.mayBeNeeded(name) })
}

// BucketFilled reports whether the bucket is known to have had all that the ledger wanted, at some time since that was loaded.
// Only a learner looks.
func (v *Inventory) BucketFilled() bool {
	_, filled := v.filling()
	return filled
}

func (v *Inventory) filling() (load uint64, filled bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.loads, v.filledAt == v.loads
}

func (v *Inventory) setFilled(load uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.filledAt = load
}

// Counts sums up an inventory.
type Counts struct {
	HeldBytes uint64 `json:"held_bytes"`
	// Missing objects are still to be fetched. Lost ones were not found anywhere.
	Missing int `json:"missing"`
	Lost    int `json:"lost"`
	// Forked says that another state of the pool has used the shelf, so that nothing is deleted from it.
	Forked bool `json:"forked,omitempty"`
}

// Counts returns how things stand now.
func (v *Inventory) Counts() Counts {
	v.mu.Lock()
	defer v.mu.Unlock()
	return Counts{HeldBytes: v.heldBytes, Missing: len(v.missing) - v.lost, Lost: v.lost, Forked: v.forked}
}
