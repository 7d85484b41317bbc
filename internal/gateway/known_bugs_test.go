//go:build knownbugs

package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// The pieces are of one file, whose upload is still moving.
func TestKnownBug_slow_upload_of_a_kept_file_never_ends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces, pieceBytes = 660, 100_000
		g := &Gateway{leader: &leader{depot: depot{parcels: map[uint64]parcel{}}}}
		data := make([]byte, pieceBytes)
		for i := range uint64(pieces) {
			g.leader.depot.keep([]*wire.Piece{{Size: pieces * pieceBytes, Offset: i * pieceBytes, Data: data}})
			time.Sleep(time.Second)
			g.dropOldParcels()
		}
		if kept := len(g.leader.depot.parcels); kept < pieces {
			t.Errorf("when the last of %d pieces has come, the gateway has only %d", pieces, kept)
		}
	})
}
