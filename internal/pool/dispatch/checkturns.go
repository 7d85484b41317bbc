package dispatch

import (
	"cmp"
	"math"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// checkTurns says which sealed job is checked next, and how long each has waited. It goes by the dates of the
// seals, which the ledger keeps, so a change of leader restarts no wait. It keeps no job in memory.
type checkTurns struct {
	// all has the turns that are due, those that rest, and those that have been taken and not given back.
	all map[turnKey]*turn
	// due has a line for each kind and asker, so that none can crowd out another.
	due []*turnLine
	// resting are in the order that their rests end.
	resting []*turn
	// backlog is the work of all the turns that do not rest.
	backlog float64
	// now is the leader's time, and origin the date when that was zero, in Unix seconds. It is zero until a command has shown it.
	now, origin float64
	// setBack is how far the dates have been set back since, as when wrong clocks were put right.
	setBack float64
}

type turnKey struct {
	id   uint64
	kind schema.CheckKind
}

// A turn is a job's claim to a round of one kind of check.
type turn struct {
	turnKey
	sealedOn float64
	// asker is the analyst who has asked for its checks, if any has.
	asker string
	// work is the seconds that its checks still take on one slot.
	work  float64
	rests int
	// restUntil is zero unless it rests.
	restUntil float64
}

type turnLine struct {
	kind  schema.CheckKind
	asker string
	turns *btreemap.BTreeMap[*turn, struct{}]
}

func bySeal(a, b *turn) int {
	return cmp.Or(cmp.Compare(a.sealedOn, b.sealedOn), cmp.Compare(a.id, b.id))
}

// noteDate takes a command's. A clock that is set back prolongs no wait, and shortens none that begins later.
func (s *checkTurns) noteDate(now float64, date int64) {
	if date != 0 && (s.origin == 0 || float64(date)-now > s.origin) {
		s.origin = float64(date) - now
	}
	if date != 0 {
		s.setBack = math.Trunc((s.origin+now-float64(date))/60) * 60 // in minutes, since each date is a little old
	}
	s.now = now
}

// waited returns the seconds since a turn's job was sealed.
func (s *checkTurns) waited(t *turn) float64 { return s.origin + s.now - t.sealedOn }

// want gives a job a turn, unless it has one, and notes who has asked for it.
func (s *checkTurns) want(key turnKey, sealedOn int64, asker string) *turn {
	t := s.all[key]
	switch {
	case t == nil:
		t = &turn{turnKey: key, sealedOn: float64(sealedOn), asker: asker}
		if s.origin != 0 { // an earlier leader's clock may have been ahead
			t.sealedOn = min(t.sealedOn+s.setBack, math.Floor(s.origin+s.now))
		}
		s.all[key] = t
		s.enqueue(t)
	case t.asker != asker:
		_, _, wasDue := s.line(t.kind, t.asker).turns.Delete(t)
		if t.asker = asker; wasDue {
			s.enqueue(t)
		}
	}
	return t
}

// weigh notes how much work a turn has left.
func (s *checkTurns) weigh(t *turn, work float64) {
	if t.restUntil == 0 {
		s.backlog += work - t.work
	}
	t.work = work
}

func (s *checkTurns) enqueue(t *turn) { s.line(t.kind, t.asker).turns.ReplaceOrInsert(t, struct{}{}) }

func (s *checkTurns) line(kind schema.CheckKind, asker string) *turnLine {
	const degree = 8
	for _, l := range s.due {
		if l.kind == kind && l.asker == asker {
			return l
		}
	}
	s.due = append(s.due, &turnLine{kind, asker, btreemap.New[*turn, struct{}](degree, bySeal)})
	return s.due[len(s.due)-1]
}

// takeNewest returns nil if the line is empty. The newest seal is the one that an analyst is likeliest to rely on next.
func (l *turnLine) takeNewest() *turn {
	t, _, _ := l.turns.DeleteMax()
	return t
}

// takeOldest returns nil unless some turn in the line has waited for so many seconds.
func (s *checkTurns) takeOldest(l *turnLine, seconds float64) *turn {
	t, _, found := l.turns.Min()
	if !found || s.waited(t) < seconds {
		return nil
	}
	l.turns.Delete(t)
	return t
}

// drop ends a turn that has been taken.
func (s *checkTurns) drop(t *turn) {
	s.weigh(t, 0)
	delete(s.all, t.turnKey)
}

// rest gives back a turn that has been taken. It is due again after some seconds.
func (s *checkTurns) rest(t *turn, seconds float64) {
	t.rests, t.restUntil, s.backlog = t.rests+1, s.now+seconds, s.backlog-t.work
	at, _ := slices.BinarySearchFunc(s.resting, t, func(a, b *turn) int { return cmp.Compare(a.restUntil, b.restUntil) })
	s.resting = slices.Insert(s.resting, at, t)
}

// advance lets time pass, and returns the lines in which some turn is due.
func (s *checkTurns) advance(now float64) []*turnLine {
	for s.now = now; len(s.resting) > 0 && now >= s.resting[0].restUntil; s.resting = s.resting[1:] {
		t := s.resting[0]
		t.restUntil, s.backlog = 0, s.backlog+t.work
		s.enqueue(t)
	}
	s.due = slices.DeleteFunc(s.due, func(l *turnLine) bool { return l.turns.Len() == 0 })
	return s.due
}
