package coordinator

import (
	"slices"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// The bytes of a large value stay with the gateway that they came through, in parcels. The leader
// only notes which gateway has which, and has them shipped to the keepers that it gives the task.

// parcelOf returns where a piece's bytes are.
func (l *Link) parcelOf(piece *wire.Piece) keeper.Parcel {
	if piece.Parcel == 0 {
		return keeper.Parcel{Offset: int(piece.Offset), Length: len(piece.Data), Data: piece.Data}
	}
	return keeper.Parcel{Offset: int(piece.Offset), Length: int(piece.ParcelBytes), Gateway: l.number, ID: piece.Parcel}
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

// lostParcels reports whether some of an upload's bytes were with a gateway whose link has closed.
func (c *Core) lostParcels(u *upload) bool {
	return slices.ContainsFunc(u.parcels, func(p keeper.Parcel) bool { return p.Data == nil && c.linkNumbered(p.Gateway) == nil })
}
