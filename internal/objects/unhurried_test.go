package objects

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

func TestAFetchGoesOnForAsLongAsItMoves(t *testing.T) {
	tier.Long(t)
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
		from := remote{Member: Member{Address: server.Listener.Addr().String()}, client: peer.NewClient(nil), standstills: &standstills{}}
		if _, err := unhurried(patience)(t.Context(), from, name, name.Whole()); (err != nil) != stalls {
			t.Errorf("stalls %v: %v", stalls, err)
		}
		server.Close()
	}
}

func TestAMoveToABucketEndsThoughEachCopyTakesLongerThanAPutMay(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	bucket, data := startMockBucket(t), []byte("depths")
	name := NameOf(1, data)
	bucket.SetFault(func(_ http.ResponseWriter, r *http.Request) (gaveUp bool) {
		slow := r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, name.String())
		if slow {
			body, _ := io.ReadAll(r.Body) // only then does the server notice a client that has gone
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		return slow && !wait.For(r.Context(), patienceFor(name.Size)+time.Second)
	})
	holders := startHolders(t, 1, bucket.config("pool"))
	if err := holders[0].Folder.Write(t.Context(), name, data); err != nil {
		t.Fatal(err)
	}
	follow(holders, Change{Added: []Name{name}})
	eventually(t, "it is in the bucket", func() bool { return holders[0].has(name) })
}
