package trust

import (
	"math/rand/v2"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/panel"
)

// A Referee holds what one leader knows of the fleet.
type Referee struct {
	ledger *ledger.Ledger
	random *rand.Rand
	clock  func() float64
	// speedUp shortens the waits for volunteers, in a benchmark.
	speedUp float64
	// startedAt is when the leader began to give out work.
	startedAt float64

	machines []*Machine         // by worker id, and nil for those that this leader has not met
	rosters  map[string]*Roster // of the connected, by group; "" has them all
	arbiters []*Machine         // those that are vouched for
	batches  map[string]uint32  // numbered from 1
	owned    []int32            // how many machines each owner has had connected, by its number
	// forgotten says when each machine that was let go of last offered a slot. lastForgotten is the latest of those times.
	forgotten     map[ledger.WorkerID]float64
	lastForgotten float64
	// awayBefore has what earlier leaders had noted of the workers whose absence this one has noted since.
	awayBefore map[ledger.WorkerID]uint32
	// offerChanges counts the times that a machine has come, gone or changed its offer.
	offerChanges   int
	surveys        map[surveyKey]survey
	pruneSurveysAt float64

	// The tickets of the secret that the pool had at an epoch.
	tickets *draw.Tickets
	epoch   uint64
	faults  draw.Faults
	docket  panel.Docket
	// raised is the screening job or the set whose assurance the last command raised, if any.
	raised  uint64
	watcher Watcher // nil, but in trials
	samples uint64
}

// New returns the referee of a new leader. random must be secret. clock gives seconds on any monotonic clock.
func New(l *ledger.Ledger, random *rand.Rand, clock func() float64) *Referee {
	return &Referee{
		ledger: l, random: random, clock: clock, speedUp: 1, rosters: map[string]*Roster{"": {}}, batches: map[string]uint32{},
		surveys: map[surveyKey]survey{}, forgotten: map[ledger.WorkerID]float64{}, awayBefore: map[ledger.WorkerID]uint32{},
	}
}

// SpeedUp makes its waits for volunteers so many times as short. It takes no factor below 1.
func (r *Referee) SpeedUp(factor float64) { r.speedUp = max(factor, 1) }

// Start says that most machines have had time to connect.
func (r *Referee) Start() { r.startedAt = r.clock() }

// Observe tells the referee of a command that the ledger has just applied, before anything else follows from it.
func (r *Referee) Observe(outcome ledger.Outcome) {
	r.raised = outcome.Raised
	r.keepDocket(outcome.Changed)
	if m := r.machine(outcome.Worker); m != nil {
		r.noteVouched(m)
		r.listInGroup(m)
	}
}

// NoteFault says that a machine which had been right has turned out wrong. While that is frequent, stakes are small.
func (r *Referee) NoteFault() { r.faults.Caught() }

// Samples returns how many machines its draws have sampled.
func (r *Referee) Samples() uint64 { return r.samples }

func (r *Referee) machine(id ledger.WorkerID) *Machine {
	if int(id) >= len(r.machines) {
		return nil
	}
	return r.machines[id]
}

func (r *Referee) batchOf(w *ledger.Worker) uint32 {
	if m := r.machine(w.ID()); m != nil {
		return m.batch
	}
	name := r.ledger.Batch(w)
	if name != "" && r.batches[name] == 0 {
		r.batches[name] = uint32(len(r.batches) + 1)
	}
	return r.batches[name]
}

func (r *Referee) noteVouched(m *Machine) {
	if m.Vouched() == m.isArbiter {
		return
	}
	m.isArbiter = m.Vouched()
	if m.isArbiter {
		r.arbiters = append(r.arbiters, m)
	} else {
		r.arbiters = slices.DeleteFunc(r.arbiters, func(other *Machine) bool { return other == m })
	}
}

// grown returns a list that has an item at a place.
func grown[T any](list []T, place int) []T {
	return append(list, make([]T, max(place+1-len(list), 0))...)
}
