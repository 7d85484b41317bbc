package dispatch

import (
	"github.com/tidepool-compute/tidepool/internal/pool/draw"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// currentTickets follows the pool's secret, which changes with its epoch.
func (d *Dispatcher) currentTickets() *draw.Tickets {
	if pool := d.ledger.Pool(); d.tickets == nil || d.epoch != pool.Epoch {
		d.tickets, d.epoch = draw.NewTickets(pool.Secret), pool.Epoch
	}
	return d.tickets
}

func (d *Dispatcher) openTicket(worker ledger.WorkerID, lease Lease) (draw.Purpose, bool) {
	return d.currentTickets().Open(lease.Ticket, uint32(worker), lease.Job, lease.Span)
}
