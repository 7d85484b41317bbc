package gateway_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func TestTheLeaderHearsALargeValuesSizeAndAKeeperGetsItsBytes(t *testing.T) {
	r, _, l := withLeader(t)
	l.send(&wire.ToGateway{Leadership: &wire.Leadership{Leading: true, Term: 1, TakesParcels: true}})
	a, j := r.join(l), newJob(1, 10_000)
	l.grant(a, j, 0)
	answer := stripped(j.answer(0))
	answer.ValueBytes = uint64(len(j.value))
	a.answer(answer)
	wantProto(t, l.event().Answers[0], answer)

	a.send(&wire.FromAgent{Pieces: []*wire.Piece{{Block: answer.Lease.Block, Size: answer.ValueBytes, Data: j.value}}})
	piece := l.event().Pieces[0]
	if piece.Data != nil || int(piece.ParcelBytes) != len(j.value) {
		t.Fatalf("the leader got %d bytes, and heard of %d", len(piece.Data), piece.ParcelBytes)
	}
	if piece.AskedAgoUs == 0 {
		t.Error("the leader cannot tell how long the agent took")
	}

	shipped := make(chan []byte)
	keeper := serveTLS(t, listen(), must(r.authority.NewIdentity(pki.Keeper, "k1")).MutualTLS(), http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		shipped <- must(io.ReadAll(request.Body))
	}))
	for _, want := range [][]byte{j.value, nil} {
		l.send(&wire.ToGateway{Shipments: []*wire.Shipment{{Keeper: "k1", Address: keeper, Parcels: []uint64{piece.Parcel}}}, DroppedParcels: []uint64{piece.Parcel}})
		if got := receive(t, shipped); !bytes.Equal(got, want) {
			t.Errorf("%d bytes were shipped, and not %d", len(got), len(want))
		}
	}
}
