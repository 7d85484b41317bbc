package fleetsim

import (
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A seat is a place in the fleet, which one machine after another fills.
type seat struct {
	fleet.Seat
	rhythm   *fleet.Rhythm
	occupant *machine // nil after an exodus
	// emptyFrom is when its exodus came.
	emptyFrom time.Duration
}

func (s *seat) plots() bool { return s.Kind() == fleet.Plotter }

// everRight is false for a machine that has no way to earn trust.
func (s *seat) everRight() bool {
	return s.Kind() != fleet.Always || s.Liars.After.Duration > 0 || !s.LiesOn("")
}

func (s *Sim) seatFleet() {
	profile := &s.config.Fleet
	s.seats = make([]seat, profile.Agents)
	for i, planned := range profile.Seats() {
		seat := &s.seats[i]
		if seat.Seat, seat.emptyFrom = planned, never; seat.plots() {
			seat.Speed, seat.Slots = seat.Speed*s.config.Tactics.Speed, s.config.Tactics.Slots
		}
		if s.config.Reseat != nil {
			s.config.Reseat(&seat.Seat)
		}
		seat.rhythm = profile.Rhythm(seat.Seat)
		join := func() {
			s.fillSeat(seat)
			s.followPauses(seat)
		}
		if seat.JoinsAt > 0 {
			s.After(seat.JoinsAt, join)
		} else {
			join()
		}
		if seat.Exodus != nil {
			s.After(seat.Exodus.After.Duration, func() { s.joinExodus(seat) })
		}
	}
	s.atRandom(profile.LeavePerHour, func(m *machine) {
		if m.Liars == nil || !s.config.LiarsStay {
			m.freeze(never)
			s.fillSeat(m.seat)
		}
	})
	s.atRandom(profile.StallPerHour, func(m *machine) { m.freeze(profile.StallFor.Duration) })
}

// followPauses has whoever is in the seat pause and resume, as its rhythm says.
func (s *Sim) followPauses(seat *seat) {
	if s.config.Fleet.PausePerHour == 0 {
		return
	}
	var turn func()
	turn = func() {
		if paused, until := seat.rhythm.Paused(s.now); seat.occupant != nil {
			seat.occupant.setPaused(paused)
			s.After(until-s.now, turn)
		}
	}
	turn()
}

func (s *Sim) fillSeat(seat *seat) {
	m := &machine{sim: s, seat: seat, id: ledger.WorkerID(len(s.machines) + 1)}
	m.paused, _ = seat.rhythm.Paused(s.now)
	m.pausedAt = s.now
	s.machines, seat.occupant = append(s.machines, m), m
	s.server.enrol(m)
}

func (s *Sim) machine(id ledger.WorkerID) *machine { return s.machines[id-1] }

// atRandom has something befall each machine at a rate.
func (s *Sim) atRandom(perHour float64, befall func(*machine)) {
	if perHour == 0 {
		return
	}
	interval := scale(time.Hour, 1/perHour/float64(len(s.seats)))
	var next func()
	next = func() {
		if m := s.seats[s.random.IntN(len(s.seats))].occupant; m != nil && !m.frozen() {
			befall(m)
		}
		s.After(s.exponential(interval), next)
	}
	s.After(s.exponential(interval), next)
}

// freeze stops a machine without closing its connection.
func (m *machine) freeze(duration time.Duration) {
	s := m.sim
	m.frozenUntil = s.now + duration
	for _, r := range m.runs {
		for _, running := range r.slots {
			running.due = min(running.due+duration, never)
		}
	}
	if duration > s.config.Delays.Silence {
		s.After(s.config.Delays.Silence, func() {
			m.silent = true
			m.disconnect()
		})
	}
	if session := m.session; duration < never {
		s.After(duration, func() { m.wake(session) })
	}
}

func (m *machine) wake(session uint32) {
	if m.frozen() {
		return
	}
	if m.session != session {
		m.repeatAnswers()
	}
	m.silent = false
	m.connect()
	m.setPaused(m.paused)
	for _, msg := range m.inbox {
		m.receive(msg)
	}
	m.inbox = nil
}

// A Mishap is something that a volunteer's machine does now and then, which a fleet file has no key for.
type Mishap int

// The mishaps.
const (
	// Reconnect loses the connection, and whatever was on it.
	Reconnect Mishap = iota
	// Restart also loses all leases.
	Restart
	// GiveBack releases a lease.
	GiveBack
	// Pause takes no work for a while.
	Pause
	Mishaps
)

// Suffer has a mishap befall the machine in a seat, for about a time.
func (s *Sim) Suffer(seat int, mishap Mishap, duration time.Duration) {
	m := s.seats[seat].occupant
	if m == nil || m.frozen() {
		return
	}
	switch mishap {
	case Restart:
		for len(m.runs) > 0 {
			m.forget(m.runs[0])
		}
		fallthrough
	case Reconnect:
		m.disconnect()
		s.After(duration, func() {
			if !m.silent {
				m.connect()
			}
		})
	case GiveBack:
		if len(m.runs) > 0 {
			m.release(m.runs[0])
			m.fillSlots()
		}
	default:
		m.setPaused(true)
		s.After(duration, func() { m.setPaused(false) })
	}
}

// setPaused keeps the machine's leases. Its running shards' times have allowed for its seat's pauses already.
func (m *machine) setPaused(paused bool) {
	switch {
	case paused && !m.paused:
		m.pausedAt = m.sim.now
	case m.paused && !paused:
		m.pausedFor += m.sim.now - m.pausedAt
	}
	if m.paused = paused; m.frozen() {
		return
	}
	if m.attached {
		m.sim.server.setCapacity(m)
	}
	m.fillSlots()
}

// offered returns the seconds of work that the volunteers offered between two times.
func (s *Sim) offered(from, to time.Duration) (seconds float64) {
	for _, seat := range s.seats {
		seconds += float64(seat.Slots) * s.config.Fleet.Rhythm(seat.Seat).Work(min(max(from, seat.JoinsAt), to), min(to, seat.emptyFrom))
	}
	return seconds
}

// Census counts the machines that have given a wrong answer, those of them
// that have a verdict, and those that have one without having given any.
func (s *Sim) Census() (lied, caught, framed int) {
	for _, m := range s.machines {
		w := s.Ledger().Worker(m.id) // nil for a newcomer whose enrolment is on its way
		convicted := w != nil && len(w.Verdicts()) > 0
		switch {
		case m.lied && convicted:
			lied, caught = lied+1, caught+1
		case m.lied:
			lied++
		case convicted:
			framed++
		}
	}
	return lied, caught, framed
}

func (s *Sim) joinExodus(seat *seat) {
	if away := seat.Exodus.AwayFor.Duration; away > 0 && seat.occupant != nil {
		seat.occupant.freeze(away)
	} else {
		s.vacate(seat)
	}
}

func (s *Sim) vacate(seat *seat) {
	if seat.occupant != nil {
		seat.occupant.freeze(never)
		seat.occupant, seat.emptyFrom = nil, s.now
	}
}
