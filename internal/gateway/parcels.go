package gateway

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// The leader decides when a large value is fetched, and who adds it up, but its bytes need not pass through
// the leader. So the gateway keeps each piece in a parcel, and ships it to the keepers that the leader names.
// Those check it against the vote, and the agent keeps it until then. So losing a parcel costs only time.

const (
	// Pieces go to the leader if they are under leastParcelBytes, or once the gateway keeps maxParcelBytes.
	leastParcelBytes, maxParcelBytes = 1 << 10, 512 << 20
	// parcelLife outlasts any upload. It is for parcels that the leader has never heard of.
	parcelLife = 10 * time.Minute
	// shipmentPatience outlasts the keeper's.
	shipmentPatience = time.Minute
)

type parcel struct {
	data  []byte
	since time.Duration // uptime
}

// A depot has the parcels of one leadership. It is guarded by Gateway.mu.
type depot struct {
	parcels map[uint64]parcel
	bytes   int
	last    uint64
}

// keep takes the bytes out of pieces, as far as there is room.
func (d *depot) keep(pieces []*wire.Piece) {
	for _, piece := range pieces {
		if d.bytes < maxParcelBytes && len(piece.Data) >= leastParcelBytes {
			d.last++
			d.parcels[d.last], d.bytes = parcel{piece.Data, uptime()}, d.bytes+len(piece.Data)
			piece.Parcel, piece.ParcelBytes, piece.Data = d.last, uint32(len(piece.Data)), nil
		}
	}
}

func (d *depot) drop(ids ...uint64) {
	for _, id := range ids {
		d.bytes -= len(d.parcels[id].data)
		delete(d.parcels, id)
	}
}

func (g *Gateway) dropOldParcels() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.leader == nil {
		return
	}
	for id, p := range g.leader.depot.parcels {
		if uptime()-p.since > parcelLife {
			g.leader.depot.drop(id)
		}
	}
}

// ship starts a shipment. One that lacks a parcel comes out short, which tells the keeper. The caller holds g.mu.
func (g *Gateway) ship(shipment *wire.Shipment) {
	address, contents := shipment.Address, make([][]byte, len(shipment.Parcels))
	if named := slices.DeleteFunc(slices.Collect(maps.Values(g.links)), func(l *link) bool { return l.name != shipment.Keeper }); len(named) == 1 {
		address = named[0].address
	}
	for i, id := range shipment.Parcels {
		contents[i] = g.leader.depot.parcels[id].data
	}
	ctx, stop := context.WithTimeout(g.leader.ctx, shipmentPatience)
	go func() {
		defer stop()
		if err := g.toKeepers.Send(ctx, http.MethodPut, address+wire.ShipmentPath+strconv.FormatUint(shipment.Ticket, 10), bytes.Join(contents, nil), nil); err != nil {
			g.log.Debug("cannot ship values", "keeper", shipment.Keeper, "error", err) // the leader tries another
		}
	}()
}
