package dispatch

import "testing"

const someDate = 1_800_000_000

func turnsAt(now float64, date int64) *checkTurns {
	s := &checkTurns{all: map[turnKey]*turn{}}
	s.noteDate(now, date)
	return s
}

func TestAWaitIsCountedFromTheSealUnderAnyLeader(t *testing.T) {
	s := turnsAt(5, someDate)
	s.want(turnKey{id: 1}, someDate-100, "")
	s.want(turnKey{id: 2}, someDate-90, "")
	s.want(turnKey{id: 3}, someDate+1e6, "") // by a clock that was ahead
	s.noteDate(6, someDate-1e6)              // and now one is set back
	for _, want := range []struct {
		at float64
		id uint64
	}{{25, 1}, {35, 2}, {125, 3}} {
		if early := s.takeOldest(s.advance(want.at - 1)[0], 120); early != nil {
			t.Fatalf("job %d is overdue after %g s", early.id, s.waited(early))
		}
		if got := s.takeOldest(s.advance(want.at)[0], 120); got == nil || got.id != want.id {
			t.Fatalf("at %g s the overdue turn is %+v", want.at, got)
		}
	}
}

func TestATurnMovesToItsAskersLineWhereverItIs(t *testing.T) {
	s := turnsAt(0, someDate)
	for id := range uint64(3) {
		s.weigh(s.want(turnKey{id: id}, someDate-10+int64(id), ""), 100)
	}
	resting, running := s.line(0, "").takeNewest(), s.line(0, "").takeNewest()
	s.rest(resting, 10)
	for id := range uint64(3) {
		s.want(turnKey{id: id}, someDate, "ann")
	}
	if lines := s.advance(9); len(lines) != 1 || lines[0].asker != "ann" || lines[0].turns.Len() != 1 || s.backlog != 200 {
		t.Fatalf("the lines are %+v", lines)
	}
	if lines := s.advance(10); lines[0].turns.Len() != 2 || resting.id != 2 || running.asker != "ann" || s.backlog != 300 {
		t.Fatalf("after its rest the lines are %+v, and the turn under way is %+v", lines, running)
	}
}

func TestASealIsNotOverdueBecauseTheClocksWereOnceAhead(t *testing.T) {
	s := turnsAt(5, someDate+3e7)
	s.noteDate(6, someDate)
	if waited := s.waited(s.want(turnKey{id: 1}, someDate, "")); waited > 60 {
		t.Errorf("a new seal has waited for %g s", waited)
	}
}
