package poolsim

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/replica/wal"
)

// These faults damage files, but no promise. So they may strike most members at once, and the pool must still mend itself.

// findFlaws has checks find damage that no reader meets, in any number of stores.
func (s *sim) findFlaws(*member) (struck bool) {
	for _, m := range s.members {
		if p := m.process; p != nil && p.awake() && s.chance(0.7) {
			struck = true
			for _, name := range m.disk.names() {
				p.node.StoreFlawed(name, replica.ErrDamaged)
			}
		}
	}
	return struck
}

// damageMost lets one member fall behind, and then damages each of the others in its own way.
func (s *sim) damageMost(sound *member) bool {
	if s.history.acknowledged == 0 {
		return false
	}
	behindFor := s.upTo(pick(&s.world, time.Millisecond, 300*time.Millisecond))
	for _, m := range s.members {
		s.cut(m.name, sound.name, behindFor)
	}
	s.after(behindFor, func() {
		hasLost := func(m *member) bool { return m.rotten > 0 || m.forgetful && !m.whole() }
		if s.healed || s.replacing || sound.retired || slices.ContainsFunc(s.members, hasLost) {
			return
		}
		kept, ok := sound.disk.inspect()
		if !ok {
			return
		}
		damaged := 0
		for _, m := range s.members {
			if m != sound && m.process != nil && m.process.awake() && pick(&s.world, s.breakStore, s.holeLog)(m, kept) {
				damaged++
			}
		}
		if 2*damaged > s.size {
			s.count("most members damaged")
		}
	})
	return true
}

// breakStore leaves a store alone unless the sound member could catch up from its member's log. Otherwise the pool rightly waits.
func (s *sim) breakStore(m *member, sound folder) bool {
	own, ok := m.disk.inspect()
	running := s.chance(0.5)
	from := own.start
	if running {
		from = own.flushed // up to which it may be about to compact
	}
	if !ok || !sound.log.Holds(from) && sound.start.Index < from.Index {
		return false
	}
	s.note("%s's store breaks", m.name)
	m.forgetful = true
	if running {
		for _, name := range m.disk.names() {
			m.process.node.StoreFailed(name, replica.ErrDamaged)
		}
		return true
	}
	s.crash(m, false)
	for _, name := range m.disk.names() {
		if strings.HasSuffix(name, tableName) {
			s.flip(m.disk.live[name].data)
		}
	}
	return true
}

// holeLog flips a bit among the entries that the member's store has made needless.
func (s *sim) holeLog(m *member, _ folder) bool {
	if _, ok := m.disk.inspect(); !ok {
		return false
	}
	name := pick(&s.world, slices.DeleteFunc(m.disk.names(), func(name string) bool { return !strings.HasSuffix(name, ".log") })...)
	at := s.rand.IntN(len(m.disk.live[name].data))
	m.disk.live[name].data[at] ^= 1
	if after, _ := m.disk.inspect(); after.log == nil || !after.log.Holds(after.flushed) {
		m.disk.live[name].data[at] ^= 1
		return false
	}
	s.note("%s has a hole in %s, at byte %d", m.name, name, at)
	if p := m.process; s.chance(0.5) {
		p.after(s.outage(), func() { _ = p.node.CheckLog(func(int) error { return nil }) })
	}
	return true
}

// A folder is what a start would find on a disk.
type folder struct {
	log *wal.Log
	// The log goes on after start, and the store has all up to flushed.
	start, flushed wal.Position
}

// inspect settles the disk, and reports whether it has a sound log and just one store.
func (d *disk) inspect() (f folder, sound bool) {
	d.settle()
	d.durable = maps.Clone(d.live)
	image := d.image()
	tables := image.tables()
	log, found, err := wal.Open(image, dataDir+"/log", wal.Limits{})
	if err != nil || found.State == nil || len(tables) != 1 {
		return f, false
	}
	flushed, ok := image.flushedIn(tables[0])
	if !ok {
		return f, false
	}
	first, _ := log.FirstIndex()
	term, _ := log.Term(first - 1)
	return folder{log, wal.Position{Index: first - 1, Term: term}, flushed}, found.Shortened == nil && !found.Copied && log.Holds(flushed)
}

func (d *disk) tables() []string {
	return slices.DeleteFunc(d.names(), func(name string) bool { return !strings.HasSuffix(name, tableName) })
}

// flushedIn returns the last entry that a store holds, if it can be read.
func (d *disk) flushedIn(table string) (last wal.Position, ok bool) {
	store, err := d.openStore(strings.TrimSuffix(table, tableName), false)
	if err != nil {
		return last, false
	}
	var checkpoint struct{ Applied wal.Position }
	stored, err := store.Get([]byte{0})
	ok = err == nil && json.Unmarshal(stored, &checkpoint) == nil
	return checkpoint.Applied, ok
}
