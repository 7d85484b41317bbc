package fleetsim

import (
	"math"
	"time"

	"github.com/tidepool-compute/tidepool/internal/lab/fleet"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// A seat is a place in the fleet, which one machine after another fills.
type seat struct {
	speed    float64
	slots    int
	liars    *fleet.Liars // nil for an honest seat
	occupant *machine     // nil after an exodus
}

func (s *seat) plots() bool { return s.liars != nil && s.liars.Kind == fleet.Plotter }

// everRight is false for a machine that has no way to earn trust.
func (s *seat) everRight() bool {
	return s.liars == nil || s.liars.Kind != fleet.Always || s.liars.After.Duration > 0
}

func (s *Sim) seatFleet() {
	profile := &s.config.Fleet
	s.seats = make([]seat, profile.Agents)
	for i := range s.seats {
		s.seats[i] = seat{speed: math.Exp(profile.SpeedSigma * s.random.NormFloat64()), slots: 1}
		if s.config.Slots != nil {
			s.seats[i].slots = s.config.Slots(i)
		}
	}
	honest := s.random.Perm(profile.Agents)
	for i := range profile.Liars {
		for _, seat := range s.deal(&honest, profile.Liars[i].Share) {
			if seat.liars = &profile.Liars[i]; seat.plots() {
				seat.speed, seat.slots = seat.speed*s.plot.Speed, s.plot.Slots
			}
		}
	}
	for i := range s.seats {
		s.fillSeat(&s.seats[i])
	}

	staying := s.random.Perm(profile.Agents)
	for _, exodus := range profile.Exodus {
		leaving := s.deal(&staying, exodus.Share)
		s.After(exodus.After.Duration, func() { vanish(leaving) })
	}
	s.atRandom(profile.LeavePerHour, func(m *machine) {
		m.freeze(never)
		s.fillSeat(m.seat)
	})
	s.atRandom(profile.StallPerHour, func(m *machine) { m.freeze(profile.StallFor.Duration) })
}

// deal takes a share of the fleet, rounded up, from the undealt seats.
func (s *Sim) deal(undealt *[]int, share float64) (dealt []*seat) {
	const roundingError = 1e-12
	count := min(int(math.Ceil(share*float64(len(s.seats))*(1-roundingError))), len(*undealt))
	for _, number := range (*undealt)[:count] {
		dealt = append(dealt, &s.seats[number])
	}
	*undealt = (*undealt)[count:]
	return dealt
}

func (s *Sim) fillSeat(seat *seat) {
	m := &machine{sim: s, seat: seat, id: ledger.WorkerID(len(s.machines) + 1)}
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
		r.due = min(r.due+duration, never)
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

func (m *machine) setPaused(paused bool) {
	if m.paused = paused; m.attached {
		m.sim.server.setCapacity(m)
	}
}

// Capacity returns how many slots of speed 1 would do as much as the fleet does now.
func (s *Sim) Capacity() (total float64) {
	for _, seat := range s.seats {
		if seat.occupant != nil {
			total += seat.speed * float64(seat.slots)
		}
	}
	return total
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

func vanish(seats []*seat) {
	for _, seat := range seats {
		if seat.occupant != nil {
			seat.occupant.freeze(never)
			seat.occupant = nil
		}
	}
}
