package files

import (
	"errors"
	"net"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidepool-compute/tidepool/contract"
)

type pipedResponse struct {
	*httptest.ResponseRecorder
	net.Conn
}

func (r pipedResponse) Write(p []byte) (int, error) { return r.Conn.Write(p) }

func TestSendingToAFrozenGatewayEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _ := net.Pipe()
		w := timedResponse{pipedResponse{httptest.NewRecorder(), near}, t.Context()}
		if _, err := w.Write([]byte("a file")); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error(err)
		}
	})
}

func TestAFrozenGatewaysFetchesHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rooms sendingRooms
		for _, gateway := range []string{"frozen", "sound"} {
			var held atomic.Uint64
			for range 16 {
				go func() {
					if _, err := rooms.enter(t.Context(), gateway, contract.MaxFileBytes); err == nil {
						held.Add(contract.MaxFileBytes)
					}
				}()
			}
			if synctest.Wait(); held.Load() != sendingBytes {
				t.Errorf("the %s gateway is sent %d bytes", gateway, held.Load())
			}
		}
	})
}
