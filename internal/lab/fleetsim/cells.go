package fleetsim

import (
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/pool/trust"
)

// A Layout says how many cells a pool has, and among how many coordinators. The zero value is one cell.
type Layout struct {
	Cells int
	// Followers hold cells beside the leader.
	Followers int
}

// Validate says what is wrong with a layout, for a leader that takes some time over each vote.
func (l Layout) Validate(voteTime time.Duration) error {
	switch {
	case l.Cells < 0 || l.Cells > ledger.MostCells || l.Followers < 0 || l.Followers >= max(l.Cells, 1):
		return fmt.Errorf("a pool has 1 to %d cells, and fewer followers than cells", ledger.MostCells)
	case l.Cells > 1 && voteTime > 0:
		return errors.New("the time of several cells is always free")
	}
	return nil
}

// Lay has the pool get a layout once it has been up for a few seconds.
func (c *Config) Lay(layout Layout) {
	const longestTick = 50 * time.Millisecond // a follower must be heard several times a second
	if layout.Cells > 1 {
		c.Followers, c.Delays.Tick = layout.Followers, min(c.Delays.Tick, longestTick)
		c.Cells = coordinator.CellPolicy{PerCoordinator: layout.Cells, LeastMachines: max(c.Fleet.Agents*3/4/layout.Cells, 1)}
	}
}

// AwaitCells lets time pass until the leader has made them, and they have started.
func (s *Sim) AwaitCells() {
	if s.leader != nil && s.config.Cells.PerCoordinator > 1 {
		s.RunUntil(time.Minute, func() bool { return s.Ledger().Cells() == s.config.Cells.PerCoordinator })
		s.Run(time.Second)
	}
}

// Dispatchers yields those of all coordinators, each with its cell. That includes one which has yet to learn that its cell has moved.
func (s *Sim) Dispatchers() iter.Seq2[int, *dispatch.Dispatcher] {
	return func(yield func(int, *dispatch.Dispatcher) bool) {
		for core := range s.leader.cores() {
			for cell, dispatcher := range core.Dispatchers() {
				if !yield(cell, dispatcher) {
					return
				}
			}
		}
	}
}

func (l *leader) cores() iter.Seq[*coordinator.Core] {
	return func(yield func(*coordinator.Core) bool) {
		goOn := yield(l.core)
		for _, f := range l.followers {
			goOn = goOn && (f.core == nil || yield(f.core))
		}
	}
}

// Watch has a watcher told of the draws of all dispatchers from now on.
func (s *Sim) Watch(watcher trust.Watcher) {
	s.leader.watcher = watcher
	s.leader.watchDraws()
}

func (l *leader) watchDraws() {
	for _, dispatcher := range l.sim.Dispatchers() {
		dispatcher.Watch(l.watcher)
	}
}

// A CellFault befalls a follower.
type CellFault int

// The faults.
const (
	// Crash closes its links.
	Crash CellFault = iota
	// Hang leaves them open.
	Hang
	// Lag has it apply each entry late.
	Lag
	// CutOff parts it from the leader, but not from the gateway.
	CutOff
	// Unseat takes its cells though nothing is wrong with it.
	Unseat
	CellFaults
)

const lag = 3 * time.Second

// Strike has a fault befall a follower for some time. They are numbered from 0.
func (s *Sim) Strike(number int, fault CellFault, duration time.Duration) {
	switch f, until := s.leader.followers[number], s.now+duration; fault {
	case Crash:
		f.crash(duration)
	case Hang:
		f.hangsUntil = until
	case Lag:
		f.lagsUntil = until
	case CutOff:
		f.cutOffUntil = until
	default:
		table := s.Ledger().Pool().Cells.CloneVT()
		for _, cell := range table.GetCells() {
			if cell.Holder == f.name {
				cell.Holder, cell.Run = "", 0
			}
		}
		s.Do(&schema.Command{Op: &schema.Command_SetCells{SetCells: table}})
	}
}

func (s *Sim) formGroup(name string, machines []*machine) {
	hash := contract.HashOf([]byte(name))
	s.Do(&schema.Command{Op: &schema.Command_PutInvitation{PutInvitation: &schema.Invitation{Hash: hash[:], Owner: name, Group: name, MaxUses: uint64(len(machines))}}})
	for _, m := range machines {
		s.Do(&schema.Command{Op: &schema.Command_Enrol{Enrol: &schema.Enrol{PublicKey: m.publicKey(), InvitationHash: hash[:]}}})
	}
}
