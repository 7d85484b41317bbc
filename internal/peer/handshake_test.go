package peer

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWitnessWaitsForALeaderWhoseHandshakesAreSlowOrCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := OpenDirectory("keys", nil, slog.New(slog.DiscardHandler))
		d.receipts = []string{"receipt"}
		var dials atomic.Int64
		client := NewClient(&tls.Config{})
		client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			unanswered, far := net.Pipe()
			if dials.Add(1)%2 == 0 {
				far.Close()
			}
			return unanswered, nil
		}
		link, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		if d.Show(link, client, "leader"); link.Err() == nil {
			t.Error("it would follow a leader that has not looked")
		}
		time.Sleep(time.Minute) // for the last handshake to end
	})
}
