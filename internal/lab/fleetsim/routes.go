package fleetsim

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// This file is what a gateway does about cells. It links to every coordinator once for each
// cell, follows whichever holds that cell now, and attaches each machine where it was last told to.

// A cellLink is any link but the one for the first cell to the leader.
type cellLink struct {
	*coordinator.Link
	cell int
	// follower is nil for the leader.
	follower *follower
	said     *wire.Leadership
	// reportedTo is the since and the term of the reign that has had a report on it.
	reportedTo [2]uint64
}

// routing has those links, and for each cell the one that is followed, if any.
type routing struct {
	links  []*cellLink
	routes [ledger.MostCells]*cellLink
	// latest has each cell's highest since. An earlier holder would cancel leases and drop answers that it knows nothing of.
	latest [ledger.MostCells]uint64
}

func (l *leader) coreOf(f *follower) *coordinator.Core {
	if f == nil {
		return l.core
	}
	return f.core
}

// dial opens the links that are missing.
func (l *leader) dial() {
	for _, f := range append([]*follower{nil}, l.followers...) {
		for cell := range l.core.Ledger().Cells() {
			isOpen := func(k *cellLink) bool { return k.cell == cell && k.follower == f }
			if f == nil && cell == ledger.FirstCell || l.coreOf(f) == nil || slices.ContainsFunc(l.links, isOpen) {
				continue
			}
			k := &cellLink{cell: cell, follower: f}
			k.Link = l.coreOf(f).OpenCellLink(cell, func() { l.sim.After(0, func() { l.read(k) }) })
			l.links = append(l.links, k)
		}
	}
}

func (l *leader) read(k *cellLink) {
	if k.Closed() || !slices.Contains(l.links, k) {
		l.hangUp(k)
		return
	}
	frame := k.Take()
	if frame.GetLeadership() != nil {
		k.said = frame.Leadership
		l.route(k.cell)
	}
	if l.routes[k.cell] == k {
		l.deliver(l.coreOf(k.follower), k.cell, frame)
	}
}

func (l *leader) hangUp(k *cellLink) {
	l.links = slices.DeleteFunc(l.links, func(other *cellLink) bool { return other == k })
	l.route(k.cell)
	l.dial()
}

// route reports a cell's machines to its holder, if that has changed.
func (l *leader) route(cell int) {
	var best *cellLink
	for _, k := range l.links {
		if k.cell == cell && k.said.GetLeading() && k.said.Since >= l.latest[cell] {
			best, l.latest[cell] = k, k.said.Since
		}
	}
	if best == l.routes[cell] && (best == nil || best.reportedTo == [2]uint64{best.said.Since, best.said.Term}) {
		return
	}
	if old := l.routes[cell]; old != nil && old != best && old.said.Leading { // or it would keep its sessions
		l.at(old.follower, func(core *coordinator.Core) { core.CloseLink(old.Link) })
	}
	if l.routes[cell] = best; best != nil {
		best.reportedTo = [2]uint64{best.said.Since, best.said.Term}
	}
	l.reattach(cell)
	if best != nil {
		l.send(best, &wire.FromGateway{Reported: true})
	}
}

// reattach also takes in the machines of cells that are no more.
func (l *leader) reattach(cell int) {
	l.watchDraws()
	for _, m := range l.sim.machines {
		if m.cell >= l.core.Ledger().Cells() && cell == ledger.FirstCell {
			m.cell = cell
		}
		if m.cell == cell {
			m.attached, m.inbox = false, nil
			if !m.silent && l.core.Ledger().Worker(m.id) != nil {
				m.connect()
			}
		}
	}
}

func (l *leader) reaches(cell int) bool {
	return l.routes[cell] != nil || cell == ledger.FirstCell && l.link != nil
}

func (l *leader) send(k *cellLink, frame *wire.FromGateway) {
	frame.Term, frame.Since = k.said.Term, k.said.Since
	l.at(k.follower, func(core *coordinator.Core) { core.Receive(k.Link, frame) })
}

func (l *leader) at(f *follower, step func(*coordinator.Core)) {
	if f == nil {
		step(l.core)
	} else {
		f.do(func() { step(f.core) })
	}
}

// relink is for when the leader has closed the first cell's link, as it does for a new layout.
func (l *leader) relink() {
	l.link, l.gathered = l.core.OpenLink(func() {}), nil
	l.dial()
	l.reattach(ledger.FirstCell)
	l.report()
}

func (m *machine) redirect(session uint32, cell int) {
	m.sim.After(2*peerDelay, func() {
		if m.attached && m.session == session {
			m.attached, m.cell = false, cell
			m.connect()
		}
	})
}
