package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// A set is read from the store with all its members, and holds them until nobody has asked for it for a while.
// One that is dropped stays in memory until the store no longer has it.

// Set returns the set with an id, or nil. It is good until the next checkpoint.
func (book *jobBook) Set(id uint64) *Set {
	s := book.setsByID[id]
	if s == nil && id != 0 && book.jobsByID[id] == nil { // most ids are a job's, which no set shares
		s = book.readSet(id)
	}
	if s == nil || s.dropped {
		return nil
	}
	s.usedAt = book.checkpoints
	return s
}

func (book *jobBook) readSet(id uint64) *Set {
	key, r := numberKey(setKind, id), &schema.Set{}
	value, found := book.find(key)
	if !found {
		return nil
	}
	mustHaveRead(key, r.UnmarshalVT(value))
	// The members come first, so that a read which fails leaves no set that lacks some.
	members := slices.Collect(book.inList(jobList{prefix: withNumbers(listKey(memberList), id), has: func(j *Job) bool { return j.isMemberOf(id) }}, 0))
	s := book.holdSet(r)
	for _, j := range members {
		s.add(j)
	}
	s.listed = s.listing()
	book.absent.add(s.listed.shares, -1)
	return s
}

// SetsByKey returns the sets of a kind that have a key, at most one of each analyst.
func (book *jobBook) SetsByKey(kind schema.SetKind, key string) []*Set {
	for rest := range book.scan(setKeyOf(kind, key), setKeyOf(kind, key)) {
		book.Set(binary.BigEndian.Uint64(rest[len(rest)-8:]))
	}
	return book.setsByKey[setKey{kind, key}]
}

func (book *jobBook) setByKey(analyst string, kind schema.SetKind, key string) *Set {
	for id := range book.scan(setKeyOf(kind, key, analyst), setKeyOf(kind, key, analyst)) {
		book.Set(binary.BigEndian.Uint64(id))
	}
	for _, s := range book.setsByKey[setKey{kind, key}] {
		if s.record.Analyst == analyst {
			return book.Set(s.ID())
		}
	}
	return nil
}

func setKeyOf(kind schema.SetKind, keyAndAnalyst ...string) []byte {
	return listKey(setKeyList, append([]string{string(rune(kind))}, keyAndAnalyst...)...)
}

func (s *Set) listing() (l listing) {
	if r := s.record; !s.dropped {
		l.list(setKeyOf(r.Kind, r.Key, r.Analyst), r.Id)
		l.addBlobs(r.Analyst, reportsIn(r.Settings))
	}
	return l
}

// indexSet adds a set that the census does not have.
func (book *jobBook) indexSet(r *schema.Set) {
	book.census.Sets++
	book.holdSet(r)
}

func (book *jobBook) holdSet(r *schema.Set) *Set {
	s, key := &Set{record: r, places: map[string][]*Job{}, usedAt: book.checkpoints}, setKey{r.Kind, r.Key}
	book.setsByID[r.Id], book.setsByKey[key] = s, append(book.setsByKey[key], s)
	return s
}

// noteSetChange is for a set whose record, or whose current jobs, the command being applied changes.
func (book *jobBook) noteSetChange(s *Set) {
	if !s.changed {
		s.changed, book.gists.changedSets = true, append(book.gists.changedSets, s)
		book.outcome.changedSets = append(book.outcome.changedSets, s.ID())
	}
}

func (book *jobBook) saveSet(s *Set) {
	book.noteSetChange(s)
	book.directory.note(s)
	if s.usedAt = book.checkpoints; !s.unsaved {
		s.unsaved, book.unsaved.sets = true, append(book.unsaved.sets, s)
	}
}

func (s *Set) checkpoint(store Writer) {
	if s.unsaved = false; s.dropped {
		store.Delete(numberKey(setKind, s.ID()))
	} else {
		store.Set(numberKey(setKind, s.ID()), marshal(s.record))
	}
}

func (book *jobBook) dropSet(s *Set) {
	s.dropped = true
	book.census.Sets--
	book.forgetKeyOf(s)
	book.saveSet(s)
	book.unused.blobs = append(book.unused.blobs, reportsIn(s.record.Settings)...)
}

func (book *jobBook) forgetKeyOf(s *Set) {
	key := setKey{s.record.Kind, s.record.Key}
	if book.setsByKey[key] = slices.DeleteFunc(book.setsByKey[key], func(other *Set) bool { return other == s }); len(book.setsByKey[key]) == 0 {
		delete(book.setsByKey, key)
	}
}

// trimSets follows a checkpoint.
func (book *jobBook) trimSets() {
	for id, s := range book.setsByID {
		if book.isStored(s.usedAt + book.rules.Cache.SetCheckpoints) {
			delete(book.setsByID, id)
			book.forgetKeyOf(s)
			book.absent.add(s.listed.shares, +1)
		}
	}
}
