package coordinator

import (
	"slices"
	"testing"
	"time"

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

	// A large shipment earns more turns only if it was quick, and only for a while.
	keepers, gateway := &m.core.reign.keepers, m.link.number
	for i, test := range []struct {
		took  time.Duration
		plans []keeper.Agreed
		turns int
	}{{time.Minute, []keeper.Agreed{{}}, shippingAtOnce}, {0, keeper.Failed(keeper.ErrNotShipped), shippingAtOnce}, {0, []keeper.Agreed{{}}, mostShipping}} {
		chore := shipping[2+i]
		chore.began, chore.verdict.Plans, chore.task.Plans[0].Sent[0].Parcels[0].Length = m.now-test.took, test.plans, 64<<20
		if m.core.reign.endTurns(chore); keepers.shippingTurns(gateway) != test.turns {
			t.Errorf("after shipment %d the gateway has %d turns, not %d", i, keepers.shippingTurns(gateway), test.turns)
		}
	}
	if work(); len(shipping) < 2*shippingAtOnce+1 {
		t.Errorf("only %d chores have begun on a fast link", len(shipping))
	}
	if work(); keepers.shippingTurns(gateway) != shippingAtOnce {
		t.Errorf("ten seconds later it still has %d turns", keepers.shippingTurns(gateway))
	}
}

func TestTheParcelOfASessionThatHasEndedIsDropped(t *testing.T) {
	m := newMapsRig(t, 1)
	m.send(&wire.Event{Session: 9, Pieces: []*wire.Piece{{Parcel: 7, ParcelBytes: 2000}}})
	if dropped := m.link.Take().GetDroppedParcels(); !slices.Equal(dropped, []uint64{7}) {
		t.Errorf("the gateway is told to drop %v", dropped)
	}
}
