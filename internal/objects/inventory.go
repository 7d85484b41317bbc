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

// An Inventory compares the objects that a ledger wants with those on a shelf.
// It does no I/O, and is safe for concurrent use.
type Inventory struct {
	mu           sync.Mutex
	wanted, held set
	// spared are wanted, but need not be on this shelf.
	spared set
	// The two differences, kept up to date so that a large idle store costs nothing.
	missing, unwanted set
	// lost are those of the missing that no other holder has either.
	lost                     set
	heldBytes, unwantedBytes uint64
	floor                    uint64
	epoch                    uint64
	pins                     map[*Pin]bool
	// shelfPerEpoch says that a new epoch starts with an empty shelf, as in a bucket.
	shelfPerEpoch bool
	// Such a shelf must be claimed before anything on it can die, and nothing does once it is forked: see claim.go.
	claimed, forked bool
	// loads counts the ledgers that were loaded, and filledAt is the last whose objects were all found in a bucket, or put there.
	loads, filledAt uint64
}

// NewInventory returns one that wants and holds nothing.
func NewInventory() *Inventory {
	return &Inventory{wanted: set{}, held: set{}, spared: set{}, missing: set{}, unwanted: set{}, lost: set{}, pins: map[*Pin]bool{}}
}

// A Change is what one command did to the ledger's objects.
type Change struct {
	Added, Dropped []Name
	// Spared are those of the added that this shelf need not have.
	Spared []Name
	// Floor and Epoch are the ledger's afterwards.
	Floor, Epoch uint64
}

// Follow takes in a change. All of it shows at once, so that no floor is seen without the objects that came before it.
func (v *Inventory) Follow(change Change) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.follow(change)
}

// Replace takes in a ledger that was loaded afresh.
func (v *Inventory) Replace(all Change) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.follow(Change{Dropped: slices.Collect(maps.Keys(v.wanted)), Epoch: all.Epoch})
	v.follow(all)
	v.claimed = false
	v.loads++
}

func (v *Inventory) follow(change Change) {
	if v.shelfPerEpoch && change.Epoch != v.epoch {
		v.setHeld(false, slices.Collect(maps.Keys(v.held)))
		v.claimed, v.forked = false, false
	}
	v.floor, v.epoch = change.Floor, change.Epoch
	for _, name := range change.Added {
		v.wanted.add(name)
		delete(v.spared, name)
		v.compare(name)
		for pin := range v.pins {
			if pin.open {
				pin.names.add(name)
			}
		}
	}
	for _, name := range change.Spared {
		v.spared.add(name)
		v.compare(name)
	}
	for _, name := range change.Dropped {
		delete(v.wanted, name)
		delete(v.spared, name)
		v.compare(name)
	}
}

func (v *Inventory) compare(name Name) {
	if v.unwanted.has(name) {
		v.unwantedBytes -= name.Size
	}
	delete(v.missing, name)
	delete(v.unwanted, name)
	delete(v.lost, name)
	switch wanted, held := v.wanted.has(name), v.held.has(name); {
	case wanted && !held && !v.spared.has(name):
		v.missing.add(name)
	case held && !wanted:
		v.unwanted.add(name)
		v.unwantedBytes += name.Size
	}
}

// SetHeld notes that the shelf has the objects, or that it has no sound copy of them.
func (v *Inventory) SetHeld(held bool, names ...Name) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.setHeld(held, names)
}

// setHeldIn notes objects that were written or listed in an epoch, unless its shelf has been left since.
func (v *Inventory) setHeldIn(epoch uint64, names ...Name) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.shelfPerEpoch || epoch == v.epoch {
		v.setHeld(true, names)
	}
}

func (v *Inventory) useShelfPerEpoch() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.shelfPerEpoch = true
}

func (v *Inventory) setHeld(held bool, names []Name) {
	for _, name := range names {
		switch {
		case held == v.held.has(name):
			continue
		case held:
			v.held.add(name)
			v.heldBytes += name.Size
		default:
			delete(v.held, name)
			v.heldBytes -= name.Size
		}
		v.compare(name)
	}
}

// SetLost notes that a missing object cannot be had from anywhere.
func (v *Inventory) SetLost(name Name) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.missing.has(name) {
		v.lost.add(name)
	}
}

// IsLost reports whether [Inventory.SetLost] still holds for an object.
func (v *Inventory) IsLost(name Name) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.lost.has(name)
}

// Held returns what the shelf has, oldest first.
func (v *Inventory) Held() []Name {
	v.mu.Lock()
	names := slices.Collect(maps.Keys(v.held))
	v.mu.Unlock()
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
		} else if lostToo || !v.lost.has(name) {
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
	return v.unwantedBytes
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

func (v *Inventory) setClaimed(epoch uint64, forked bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if epoch == v.epoch {
		v.claimed, v.forked = true, forked
	}
}

func (v *Inventory) allWanted() []Name {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Collect(maps.Keys(v.wanted))
}

func (v *Inventory) isHeld(name Name) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.held.has(name)
}

func (v *Inventory) isWanted(name Name) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.wanted.has(name)
}

func (v *Inventory) isMissing(name Name) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.missing.has(name)
}

// Dead returns the objects on the shelf that no ledger will ever want again.
func (v *Inventory) Dead() []Name {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.shelfPerEpoch && (!v.claimed || v.forked) {
		return nil
	}
	return slices.DeleteFunc(v.unwanted.sorted(), v.mayBeNeeded)
}

// mayBeNeeded is for an object that is not wanted now.
func (v *Inventory) mayBeNeeded(name Name) bool {
	if v.isPinned(name) {
		return true
	}
	return name.Stamp >= v.floor
}

// deadAmong is [Inventory.Dead] for the objects on another's shelf.
func (v *Inventory) deadAmong(names []Name) []Name {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.DeleteFunc(names, func(name Name) bool { return v.wanted.has(name) || v.mayBeNeeded(name) })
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
	return Counts{HeldBytes: v.heldBytes, Missing: len(v.missing) - len(v.lost), Lost: len(v.lost), Forked: v.forked}
}
