package files

import (
	"errors"
	"net"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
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
