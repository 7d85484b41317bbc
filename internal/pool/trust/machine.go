package trust

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/quorum"
)

// Capacity is what an agent says that it can take. It bounds what the agent is
// sent, so a false claim costs only the agent. With no slots it is paused.
type Capacity struct {
	Slots       int
	MemoryBytes uint64
	DiskBytes   uint64
	// ContractVersion is the newest that it can read, or zero if it has not said.
	ContractVersion int
	// TermsDigest and Resting are only for its office to see.
	TermsDigest uint64
	Resting     string
}

// Claims are what an agent says of itself when it connects. A colluder can claim anything.
type Claims struct {
	Capacity Capacity
	// Platform names its class, and Maker the maker of its processor, if it knows.
	Platform, Maker string
	Version         string
	// Cached says that it downloads through its office's cache.
	Cached bool
	// Engine is what it runs unless it is assigned one of Engines.
	Engine  quorum.Engine
	Engines quorum.EngineSet
}

// A Machine is a worker that has connected to this leader.
type Machine struct {
	*ledger.Worker
	// These are its worker's, which draws would otherwise fetch from far away in memory.
	id    ledger.WorkerID
	owner uint32
	batch uint32

	speed    float64
	model    draw.Model
	capacity Capacity
	engine   quorum.Engine
	engines  quorum.EngineSet
	// slots is the last number above zero that it offered. It has had none since closedAt, unless it is open.
	slots    int
	closedAt float64
	labels   *labels
	places   [2]int32 // in the roster of all machines, and in its group's

	connected, open, cached, isArbiter, listedInGroup bool
}

// labels are the claims that only reports read. They lie apart, so that a machine takes few cache lines.
type labels struct{ platform, maker, version string }

// ID returns its worker's id.
func (m *Machine) ID() ledger.WorkerID { return m.id }

// Owner returns the number of whoever answers for the machine.
func (m *Machine) Owner() uint32 { return m.owner }

// Connected reports whether it has a connection now.
func (m *Machine) Connected() bool { return m.connected }

// Offer returns what it last said that it can take.
func (m *Machine) Offer() Capacity { return m.capacity }

// Slots returns how many it has when it works.
func (m *Machine) Slots() int { return max(m.slots, 1) }

// Claims returns all that it last said of itself.
func (m *Machine) Claims() Claims {
	return Claims{
		Capacity: m.capacity, Platform: m.labels.platform, Maker: m.labels.maker, Version: m.labels.version,
		Cached: m.cached, Engine: m.engine, Engines: m.engines,
	}
}

// SpeedNow returns what it was last weighed at. The worker's own speed is that of its whole record.
func (m *Machine) SpeedNow() float64 { return m.speed }

// Weigh says how fast the scheduler expects the machine to be. A small machine is drawn less, and every other candidate costs more for that.
func (m *Machine) Weigh(speed float64) { m.speed = speed }

func (m *Machine) asMember() draw.Member {
	return draw.Member{Capacity: m.speed * float64(m.slots), Owner: m.owner, Batch: m.batch, Model: m.model, Paused: !m.open}
}

// Connect says that a worker has connected. m is empty the first time, and the same from then on.
func (r *Referee) Connect(m *Machine, w *ledger.Worker, claims Claims) {
	if m.Worker == nil {
		m.Worker, m.id, m.owner, m.batch, m.speed = w, w.ID(), w.Owner(), r.batchOf(w), w.Speed()
		r.machines, r.owned = grown(r.machines, int(m.id)), grown(r.owned, int(m.owner))
		r.machines[m.id] = m
		if _, wasMet := r.forgotten[m.id]; !wasMet {
			r.owned[m.owner]++
		}
	}
	if !m.connected {
		m.connected = true
		r.Roster("").add(m)
	}
	r.listInGroup(m)
	m.cached, m.model = claims.Cached, draw.Model{Class: numberOf(claims.Platform)}
	if claims.Maker != "" {
		m.model.Maker = 1 + numberOf(claims.Maker)%makerNumbers
	}
	m.engine, m.engines, m.labels = claims.Engine, claims.Engines, &labels{claims.Platform, claims.Maker, claims.Version}
	r.noteVouched(m)
	r.Offer(m, claims.Capacity)
}

// makerNumbers keeps a maker to two bytes in each vote. Two makers with one number would only pass for one.
const makerNumbers = 1<<14 - 1

func numberOf(name string) uint32 {
	hash := sha256.Sum256([]byte(name))
	return max(binary.BigEndian.Uint32(hash[:]), 1)
}

// Disconnect says that a connected machine's connection has ended.
func (r *Referee) Disconnect(m *Machine) {
	m.connected = false
	r.Roster("").remove(m)
	if m.listedInGroup {
		m.listedInGroup = false
		r.Roster(m.Group()).remove(m)
	}
	r.Offer(m, m.capacity)
}

// Forget lets go of a machine that has long been away. If its worker comes back, it does so as another [Machine].
// Its owner still counts as one of the pool's, for as long as it would have.
func (r *Referee) Forget(m *Machine) {
	r.machines[m.id], r.forgotten[m.id] = nil, max(r.forgotten[m.id], m.closedAt)
	r.lastForgotten = max(r.lastForgotten, m.closedAt)
}

// Offer says that a machine can now take more, or less.
func (r *Referee) Offer(m *Machine, capacity Capacity) {
	r.offerChanges++
	m.capacity = capacity
	switch {
	case m.connected && capacity.Slots > 0:
		m.open, m.slots = true, capacity.Slots
	case m.open:
		m.open, m.closedAt = false, r.clock()
	}
}

// offeredWithin reports whether the machine has offered any slot in the last seconds.
func (r *Referee) offeredWithin(m *Machine, seconds float64) bool {
	return m.open || m.slots > 0 && r.clock() < m.closedAt+seconds
}

// A Roster lists machines so that one can be picked at random.
type Roster struct {
	machines []*Machine
	place    int // which of a machine's places is in this roster
	changes  int
}

// Roster returns the connected machines of a group, or all of them if group is empty.
func (r *Referee) Roster(group string) *Roster {
	if r.rosters[group] == nil {
		r.rosters[group] = &Roster{place: 1}
	}
	return r.rosters[group]
}

// Connected is like [Referee.Roster], but adds none, so that questions about unknown groups leave nothing behind.
func (r *Referee) Connected(group string) []*Machine {
	if roster := r.rosters[group]; roster != nil {
		return roster.machines
	}
	return nil
}

// listInGroup is also for a machine that joins a group while it is connected. None ever leaves its group.
func (r *Referee) listInGroup(m *Machine) {
	if m.connected && !m.listedInGroup && m.Group() != "" {
		m.listedInGroup = true
		r.Roster(m.Group()).add(m)
	}
}

// Machines returns the list, for reading.
func (r *Roster) Machines() []*Machine { return r.machines }

// Size returns how many machines it has.
func (r *Roster) Size() int { return len(r.machines) }

// Changes returns how many have come or gone since it was made.
func (r *Roster) Changes() int { return r.changes }

func (r *Roster) add(m *Machine) {
	m.places[r.place] = int32(len(r.machines))
	r.machines, r.changes = append(r.machines, m), r.changes+1
}

func (r *Roster) remove(m *Machine) {
	last := r.machines[len(r.machines)-1]
	last.places[r.place] = m.places[r.place]
	r.machines[m.places[r.place]] = last
	r.machines, r.changes = r.machines[:len(r.machines)-1], r.changes+1
}
