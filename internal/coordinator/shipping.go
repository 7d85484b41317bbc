package coordinator

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// shippingAtOnce bounds the chores that one gateway ships parcels for. Each has at most two keepers, so that over
// a link of 50 KB/s a shipment still moves at 3 KB/s, and can be told from one that stands.
const shippingAtOnce = 8

// mayShip reports whether each gateway that has parcels of some gatherings has a turn free.
func (r *keeperPool) mayShip(gatherings ...*gathering) bool {
	isBusy := func(p keeper.Parcel) bool { return p.Data == nil && r.keepers.shipping[p.Gateway] >= shippingAtOnce }
	for _, g := range gatherings {
		for _, v := range g.values {
			if slices.ContainsFunc(v.parcels, isBusy) {
				return false
			}
		}
	}
	return true
}

func (r *keeperPool) takeTurns(chore *Chore) {
	chore.turns = map[uint64]int{}
	for gateway := range chore.task.Shipments() {
		r.keepers.shipping[gateway]++
		chore.turns[gateway] = len(chore.panel.Pick(chore.task.Product, 0))
	}
}

// hear ends each gateway's turn by itself, so that one behind a slow link keeps no other waiting.
func (c *Chore) hear(news peer.News) {
	for gateway := range c.turns {
		if news != keeper.Shipped(gateway) {
			continue
		}
		if c.turns[gateway]--; c.turns[gateway] == 0 {
			c.keepers.endTurn(c, gateway)
		}
	}
}

func (r *keeperPool) endTurns(chore *Chore) {
	for gateway := range chore.turns {
		r.endTurn(chore, gateway)
	}
}

func (r *keeperPool) endTurn(chore *Chore, gateway uint64) {
	delete(chore.turns, gateway)
	if r.keepers.shipping[gateway]--; r.keepers.shipping[gateway] == 0 {
		delete(r.keepers.shipping, gateway)
	}
}

// linkNumbered returns nil if the link has closed.
func (c *Core) linkNumbered(number uint64) *Link {
	if at := slices.IndexFunc(c.links, func(l *Link) bool { return l.number == number }); at >= 0 {
		return c.links[at]
	}
	return nil
}

// Ship has gateways send a keeper the [keeper.Task.Shipments] of a task with a ticket.
func (c *Core) Ship(shipments map[uint64][]uint64, ticket uint64, name, address string) {
	for _, l := range c.links {
		if parcels := shipments[l.number]; parcels != nil {
			frame := l.frame()
			frame.Shipments = append(frame.Shipments, &wire.Shipment{Keeper: name, Address: address, Ticket: ticket + l.number, Parcels: parcels})
		}
	}
}

func (c *Core) dropParcels(parcels ...keeper.Parcel) {
	for _, parcel := range parcels {
		if l := c.linkNumbered(parcel.Gateway); l != nil {
			frame := l.frame()
			frame.DroppedParcels = append(frame.DroppedParcels, parcel.ID)
		}
	}
}

// lostParcels reports whether some of a value's bytes were with a gateway whose link has closed.
func (c *Core) lostParcels(v *heldValue) bool {
	return slices.ContainsFunc(v.parcels, func(p keeper.Parcel) bool { return p.Data == nil && c.linkNumbered(p.Gateway) == nil })
}

// dropPieces is for those of a session that has ended. A gateway keeps each parcel until it is told otherwise.
func (c *Core) dropPieces(l *Link, pieces []*wire.Piece) {
	for _, piece := range pieces {
		c.dropParcels(keeper.Parcel{Gateway: l.number, ID: piece.Parcel})
	}
}
