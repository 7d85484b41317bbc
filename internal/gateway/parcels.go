package gateway

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// The leader decides when a large value is fetched, and who adds it up, but its bytes need not pass through
// the leader. So the gateway keeps each piece in a parcel, and ships it to the keepers that the leader names.
// Those check it against the vote, and the agent keeps it until then. So losing a parcel costs only time.

const (
	// Pieces go to the leader if they are under leastParcelBytes, or once the gateway keeps maxParcelBytes.
	leastParcelBytes, maxParcelBytes = 1 << 10, 512 << 20
	// shipmentPatience is how long a keeper may give no news of a shipment. It outlasts the keeper's own.
	shipmentPatience = time.Minute
)

// A depot has the parcels of one leadership, each until the leader drops it. It is guarded by Gateway.mu.
type depot struct {
	parcels map[uint64][]byte
	bytes   int
	last    uint64
}

// keep takes the bytes out of pieces, as far as there is room.
func (d *depot) keep(pieces []*wire.Piece) {
	for _, piece := range pieces {
		if d.bytes < maxParcelBytes && len(piece.Data) >= leastParcelBytes {
			d.last++
			d.parcels[d.last], d.bytes = piece.Data, d.bytes+len(piece.Data)
			piece.Parcel, piece.ParcelBytes, piece.Data = d.last, uint32(len(piece.Data)), nil
		}
	}
}

func (d *depot) drop(ids ...uint64) {
	for _, id := range ids {
		d.bytes -= len(d.parcels[id])
		delete(d.parcels, id)
	}
}

// ship starts a shipment. One that lacks a parcel comes out short, which tells the keeper. The caller holds g.mu.
func (g *Gateway) ship(shipment *wire.Shipment) {
	address, contents := shipment.Address, make([][]byte, len(shipment.Parcels))
	if named := slices.DeleteFunc(slices.Collect(maps.Values(g.links)), func(l *link) bool { return l.name != shipment.Keeper }); len(named) == 1 {
		address = named[0].address
	}
	for i, id := range shipment.Parcels {
		contents[i] = g.leader.depot.parcels[id]
	}
	ctx, moved, stop := wait.WhileItMoves(g.leader.ctx, shipmentPatience)
	ctx = peer.Listening(ctx, func(peer.News) { moved() })
	go func() {
		defer stop()
		if err := g.toKeepers.Send(ctx, http.MethodPut, address+wire.ShipmentPath+strconv.FormatUint(shipment.Ticket, 10), bytes.Join(contents, nil), nil); err != nil {
			g.log.Debug("cannot ship values", "keeper", shipment.Keeper, "error", err) // the leader tries another
		}
	}()
}
