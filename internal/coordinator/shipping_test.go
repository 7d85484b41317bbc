package coordinator

import (
	"slices"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestAGatewayShipsForOnlyAFewChoresAtOnce(t *testing.T) {
	t.Parallel()
	m := newMapsRig(t, 64, 1, 2, 3)
	var shipping []*Chore
	var parcels uint64
	work := func() {
		for range 500 {
			for _, session := range m.sessions {
				frame := m.inbox(session)
				for _, ack := range frame.Acks {
					if parcels++; ack.Outcome == wire.Ack_OUTCOME_SEND_VALUE {
						m.send(&wire.Event{Session: session, Pieces: []*wire.Piece{{Block: ack.Block, Size: 2000, Parcel: parcels, ParcelBytes: 2000}}})
					}
				}
				for _, lease := range frame.Leases {
					m.run(session, lease)
				}
			}
			m.now += TickInterval
			m.core.Tick()
			shipping = append(shipping, m.core.Chores()...)
			m.commit()
		}
	}
	if work(); len(shipping) != shippingAtOnce {
		t.Fatalf("%d chores are under way", len(shipping))
	}
	for range 3 {
		shipping[0].hear(keeper.Shipped(m.link.number))
		shipping[1].hear(keeper.Shipped(m.link.number + 1))
	}
	if work(); len(shipping) != shippingAtOnce+1 {
		t.Errorf("%d chores began once one had its parcels", len(shipping)-shippingAtOnce)
	}
}

func TestTheParcelOfASessionThatHasEndedIsDropped(t *testing.T) {
	m := newMapsRig(t, 1)
	m.send(&wire.Event{Session: 9, Pieces: []*wire.Piece{{Parcel: 7, ParcelBytes: 2000}}})
	if dropped := m.link.Take().GetDroppedParcels(); !slices.Equal(dropped, []uint64{7}) {
		t.Errorf("the gateway is told to drop %v", dropped)
	}
}
