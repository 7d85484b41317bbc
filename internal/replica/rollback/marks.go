// Package rollback finds out that a coordinator's disk has gone back in time.
//
// Raft is safe only while every member remembers what it has promised, and an earlier copy of a disk reads as well as
// the disk itself. So the evidence has to come from elsewhere, and there are three kinds:
//
//   - [Marks]: each peer remembers how far the disk had come. That needs such a peer to be up.
//   - [Counters]: the member's host remembers the same outside the data folder. That needs no peer, but fails if the whole host goes back.
//   - [History]: if most disks went back unseen, the group has since committed other entries, and a disk with the lost ones can tell.
//
// This package only keeps and compares the evidence. Its caller decides what becomes of the disk.
package rollback

import (
	"slices"
)

// A Mark is how far a member's disk was last seen to have come.
type Mark struct {
	ID     uint64 `json:"id"`
	Boot   uint64 `json:"boot"`
	Nonce  uint64 `json:"nonce"` // drawn at that boot
	Writes uint64 `json:"writes"`
}

// A Stamp is the sender's own Mark, on every message.
type Stamp struct {
	Mark
	WritesAtBoot uint64
}

// Behind reports that the stamp's boot did not start from all that was seen earlier.
func (s Stamp) Behind(seen Mark) bool {
	return s.ID != 0 && s.ID == seen.ID && s.Nonce != seen.Nonce && (s.Boot <= seen.Boot || s.WritesAtBoot < seen.Writes)
}

// Marks are those that a member keeps of its peers. It stores them in its log, and tells each peer its own.
type Marks struct {
	seen    []Mark
	unsaved bool
}

// LoadMarks starts from those that were stored.
func LoadMarks(stored []Mark) Marks { return Marks{seen: stored} }

// Of returns a disk's mark, or the zero Mark.
func (m *Marks) Of(id uint64) Mark {
	if i := m.find(id); i >= 0 {
		return m.seen[i]
	}
	return Mark{}
}

func (m *Marks) find(id uint64) int {
	return slices.IndexFunc(m.seen, func(mark Mark) bool { return mark.ID == id })
}

// Note remembers how far a sender has come, if its disk is a member's. It reports false for
// a message from an old disk, or from a boot that is over.
func (m *Marks) Note(s Stamp, isMember bool) bool {
	switch i := m.find(s.ID); {
	case i < 0:
		if isMember {
			m.seen, m.unsaved = append(m.seen, s.Mark), true
		}
	case s.Behind(m.seen[i]):
		return false
	case s.Nonce != m.seen[i].Nonce || s.Writes > m.seen[i].Writes:
		m.seen[i], m.unsaved = s.Mark, true
	}
	return true
}

// KeepOnly forgets the disks that have left the group.
func (m *Marks) KeepOnly(isMember func(id uint64) bool) {
	m.seen = slices.DeleteFunc(m.seen, func(mark Mark) bool { return !isMember(mark.ID) })
}

// All returns the marks, for storing. It is valid until they next change.
func (m *Marks) All() []Mark { return m.seen }

// Unsaved reports that some mark has advanced since the last call of [Marks.SetSaved].
func (m *Marks) Unsaved() bool { return m.unsaved }

// SetSaved says that all of them are in a write that will be synced.
func (m *Marks) SetSaved() { m.unsaved = false }
