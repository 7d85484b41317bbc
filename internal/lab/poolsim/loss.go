package poolsim

import (
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/internal/replica"
)

// These are the faults that lose data.

func (s *sim) takeCopy(m *member) bool {
	m.earlier = m.disk.copied()
	return true
}

// mayForget keeps the members that have lost data, and not caught up, a minority.
func (s *sim) mayForget(m *member) bool {
	forgetful := 1
	for _, other := range s.members {
		if other.forgetful = other.forgetful && (other.rotten > 0 || !other.whole()); other.forgetful && other != m {
			forgetful++
		}
	}
	return !s.replacing && 2*forgetful < s.size
}

// forget puts another disk in a member.
func (s *sim) forget(m *member, d *disk) bool {
	if d == nil || !s.mayForget(m) {
		return false
	}
	s.crash(m, s.chance(0.5))
	m.disk, m.forgetful = d, true
	for _, name := range m.everRotted {
		if d.live[objectPath(name)] != nil && !d.has(name) {
			s.awaitScrub(m, name)
		}
	}
	s.dropImages()
	return true
}

// dropImages is due when a witness may be lost. Only its peers can find out an
// image, and the pool does not promise to survive one that none of them can.
func (s *sim) dropImages() {
	for _, m := range s.members {
		if m.earlier != nil {
			m.earlier = m.earlier.copied()
		}
	}
}

// damage flips one bit. The member was running, so its log has proof of every sync.
func (s *sim) damage(m *member) bool {
	// A damaged disk is not an empty one, so it would rightly keep the pool from being founded.
	if m.process == nil || s.history.acknowledged == 0 || !s.mayForget(m) {
		return false
	}
	damaged := m.disk.image()
	damaged.flipBit()
	return s.forget(m, damaged)
}

func (d *disk) flipBit() {
	names := slices.DeleteFunc(d.names(), func(name string) bool {
		return !strings.HasSuffix(name, ".log") && !strings.HasSuffix(name, tableName)
	})
	node := d.live[pick(d.w, names...)]
	node.data[d.w.rand.IntN(max(1, node.synced))] ^= 1 << d.w.rand.IntN(8)
}

// rot damages a running member, which may find out in mid-work, or else at its next start.
func (s *sim) rot(m *member) bool {
	p := m.process
	if p == nil || !p.awake() || s.history.acknowledged == 0 || !s.mayForget(m) {
		return false
	}
	m.forgetful = true
	s.dropImages()
	if s.chance(0.5) {
		for _, name := range m.disk.names() {
			p.node.StoreFailed(name, replica.ErrDamaged)
		}
		return true
	}
	m.disk.settle()
	m.disk.flipBit()
	m.rotten++
	s.after(s.outage(), func() {
		m.rotten--
		s.crash(m, false)
	})
	return true
}

// hardOrder lets only a bare majority hold some writes. Then one of them forgets,
// while the others are down. Those that are left must wait.
func (s *sim) hardOrder(m *member) bool {
	leader := s.leader()
	if leader == nil || leader.member == m || !s.mayForget(m) {
		return false
	}
	const writing, waiting = 300 * time.Millisecond, 2500 * time.Millisecond
	others := slices.DeleteFunc(slices.Clone(s.members), func(other *member) bool { return other == m || other == leader.member })
	behind, holders := others[:s.size/2], slices.Concat(others[s.size/2:], []*member{leader.member})
	for _, from := range s.members {
		for _, to := range behind {
			s.cut(from.name, to.name, writing)
		}
	}
	replacement := pick(&s.world, newDisk(&s.world), m.disk.copied(), nil)
	s.after(writing-time.Millisecond, func() {
		if replacement == nil {
			replacement = m.earlier
		}
		if !s.healed && s.forget(m, replacement) {
			for _, holder := range holders {
				holder.stop(true)
				holder.keepDown(waiting)
			}
		}
	})
	return true
}

// settle syncs everything, as the kernel does in time. Until then, damage to the
// last batch and a power cut together would pass for a torn write.
func (d *disk) settle() {
	for _, node := range d.live {
		node.synced = len(node.data)
	}
}
