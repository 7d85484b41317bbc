package poolsim

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// divide gives the pool cells of only a few agents each, so that much of their work must be referred.
func (f *fullPool) divide() {
	w := &f.s.world
	f.cells = coordinator.CellPolicy{PerCoordinator: pick(w, 1, 1, 1, 2), LeastMachines: pick(w, 1, 2, 4)}
	for len(f.agents) < f.cells.LeastMachines*f.s.size+2 {
		f.agents = append(f.agents, newAgent(f, len(f.agents)))
	}
	f.analysts = append(f.analysts, newAnalyst(f, len(f.analysts)))
}

// awaitCells holds the analysts back until each coordinator has one.
func (f *fullPool) awaitCells() {
	for _, a := range f.analysts {
		a.notBefore = math.MaxInt64
	}
	f.s.await("cells", func() string {
		if p := f.s.leader(); p != nil && p.core().Ledger().Worker(1) == nil {
			p.core().Propose(inviteAll(), nil)
		}
		return f.lacksCells()
	})
	for number, a := range f.analysts {
		a.notBefore = f.s.now + f.s.upTo(time.Duration(number)*3*time.Second)
	}
}

// lacksCells says what is wrong unless the pool has several, on as many coordinators as there can be.
func (f *fullPool) lacksCells() string {
	p := f.s.leader()
	if p == nil {
		return "nobody leads"
	}
	holders, cells := map[string]bool{}, p.core().Ledger().Pool().Cells.GetCells()
	for number, cell := range cells {
		holder, holds := f.s.byAddress[addressOf(cmp.Or(cell.Holder, p.name))].process, false
		if holder != nil {
			for held := range holder.core().Dispatchers() {
				holds = holds || held == number
			}
		}
		if !holds {
			return fmt.Sprintf("cell %d is not at work on %q", number, cell.Holder)
		}
		holders[holder.name] = true
	}
	if len(cells) < 2 || len(holders) < min(len(cells), len(f.s.members)) {
		return fmt.Sprintf("%d cells are on %d coordinators", len(cells), len(holders))
	}
	return ""
}

// relay is as unreliable as the rest of the network. It offers the message to all, since only the leader takes it.
func (s *sim) relay(from *process, message *schema.Relay) {
	for _, to := range s.members {
		p, stormy := to.process, s.net.storms > 0
		if p == nil || s.net.losesRelay != nil && s.net.losesRelay(message) || !p.watch.leading || !from.running() || !s.open(from.name, to.name) || stormy && s.chance(0.15) {
			continue
		}
		deliver := func() { p.core().HearRelay(message) }
		if p.after(s.delay()+from.lag+to.lag, deliver); stormy && s.chance(0.05) {
			p.after(s.delay()+from.lag+to.lag, deliver)
		}
	}
}

// countCells tallies what an entry shows of the cells, once the first coordinator has applied it.
func (s *sim) countCells(l *ledger.Ledger, entry []byte, result any) {
	outcome, _ := result.(ledger.Outcome)
	command := new(schema.Command)
	if command.UnmarshalVT(entry) != nil || command.Sender == nil {
		return
	}
	switch byFollower := command.Sender.Number > 0; {
	case outcome.Err != nil && l.Cell(int(command.Sender.Cell)).GetSince() != command.Sender.Since:
		s.count("stale cell fenced")
	case outcome.Err != nil:
	case command.GetSetCells() != nil && l.Pool().Cells.Since == l.Pool().Applied:
		s.count("cells laid out anew")
	case command.GetSetCells() != nil:
		s.count("cell moved")
	case command.GetRefer() != nil:
		s.count("work referred to another cell")
	case command.GetSearched() != nil:
		s.count("seal held for a cell")
	case byFollower && command.GetAddBatch() != nil:
		s.count("batch put by a follower's cell")
	case byFollower && len(command.GetVotes().GetVotes()) > 0 && command.GetVotes().Votes[0].Object != nil:
		s.count("large value stored by a follower's cell")
	case byFollower && command.GetVotes() != nil:
		s.count("votes relayed")
	}
}
