package objects

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/peer"
)

func TestAFetchGoesOnForAsLongAsItMoves(t *testing.T) {
	t.Parallel()
	const patience, pieces = time.Second, 30
	data := make([]byte, pieces*pieceBytes)
	name := NameOf(1, data)
	for _, stalls := range []bool{false, true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for piece := range slices.Chunk(data, pieceBytes) {
				_, _ = w.Write(piece)
				if time.Sleep(2 * patience / pieces); stalls {
					<-r.Context().Done()
					return
				}
			}
		}))
		from := remote{Member: Member{Address: server.Listener.Addr().String()}, client: peer.NewClient(nil)}
		if _, err := unhurried(patience)(t.Context(), from, name, name.Whole()); (err != nil) != stalls {
			t.Errorf("stalls %v: %v", stalls, err)
		}
		server.Close()
	}
}
