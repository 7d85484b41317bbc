package poolsim

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
)

// A pool with panels has panelAgents, of whom a panel seats at most mostSeats. So two panels would nearly always seat more.
const panelAgents, mostSeats = 30, 16

type jobShard struct{ job, shard uint64 }

// growForPanels has all agents trusted from the start, and claim more slots than any job needs.
func (f *fullPool) growForPanels() {
	f.seated, f.slots, f.busy = map[jobShard][]*agent{}, 128, 0
	f.rules.TrustStreak, f.tuning.PanelMachines = 0, mostSeats
	for len(f.agents) < panelAgents {
		f.agents = append(f.agents, newAgent(f, len(f.agents)))
	}
}

// awaitsAgents holds jobs back until they could get panels.
func (f *fullPool) awaitsAgents(p *process) bool {
	return f.seated != nil && !f.s.healed && slices.ContainsFunc(f.agents, func(a *agent) bool { return p.core().Ledger().WorkerByKey(a.publicKey()) == nil })
}

// checkSeat requires that no shard gets a second panel, whatever befalls its leader.
func (f *fullPool) checkSeat(a *agent, lease *wire.Lease) {
	p := f.s.leader()
	if f.seated == nil || p == nil {
		return
	}
	l, b := p.core().Ledger(), lease.Block
	w, at := l.WorkerByKey(a.publicKey()), jobShard{b.Job, b.Start}
	if w == nil || slices.Contains(f.seated[at], a) {
		return
	}
	purpose, _ := draw.NewTickets(l.Pool().Secret).Open(lease.Ticket, uint32(w.ID()), b.Job, reduce.Block{Start: b.Start, Level: uint8(b.Level)})
	if purpose.Panel() == 0 {
		return
	}
	f.s.count("seat on a panel")
	if f.seated[at] = append(f.seated[at], a); len(f.seated[at]) > mostSeats {
		f.s.violate("shard %d of %s's job has had a second panel", b.Start, f.analystOf(b.Job).name)
	}
}
