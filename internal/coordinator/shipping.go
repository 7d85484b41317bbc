package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// shippingAtOnce bounds the chores that one gateway ships parcels for. Each has at most two keepers, so that over
// a link of 50 KB/s a shipment still moves at 3 KB/s, and can be told from one that stands.
// A turn also lasts for as long as the leader takes to hear that it is over. So a gateway gets one for each
// bytesPerTurn that it has lately shipped, up to mostShipping, or a busy leader would leave a fast link idle.
const shippingAtOnce, mostShipping, bytesPerTurn = 8, 48, 256 << 10

// Only a chore that ends within briskChore shows that its gateways' links are fast.
const briskChore = 5 * time.Second

// shippingTurns returns how many a gateway may have.
func (k *keepers) shippingTurns(gateway uint64) int {
	return int(min(max(k.shippedBytes[gateway]/bytesPerTurn, shippingAtOnce), mostShipping))
}

// fadeShipped halves what gateways have lately shipped, in each second.
func (k *keepers) fadeShipped(now time.Duration) {
	if now < k.fadedAt+time.Second {
		return
	}
	k.fadedAt = now
	for gateway := range k.shippedBytes {
		k.shippedBytes[gateway] /= 2
	}
	maps.DeleteFunc(k.shippedBytes, func(_, bytes uint64) bool { return bytes == 0 })
}

// mayShip reports whether each gateway that has parcels of some gatherings has a turn free.
func (r *keeperPool) mayShip(gatherings ...*gathering) bool {
	isBusy := func(p keeper.Parcel) bool {
		return p.Data == nil && r.keepers.shipping[p.Gateway] >= r.keepers.shippingTurns(p.Gateway)
	}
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
	chore.turns, chore.began = map[uint64]int{}, r.config.Uptime()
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
	if r.config.Uptime() > chore.began+briskChore || len(chore.verdict.Plans) == 0 || chore.verdict.Plans[0].Err() != nil {
		return
	}
	for parcel := range chore.task.Shipped() {
		r.keepers.shippedBytes[parcel.Gateway] += uint64(parcel.Length)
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
