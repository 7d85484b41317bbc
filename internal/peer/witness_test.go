package peer

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A refusingLeader answers with that status, or refuses the connection if it is zero.
type refusingLeader int

func (status refusingLeader) RoundTrip(*http.Request) (*http.Response, error) {
	if status == 0 {
		return nil, syscall.ECONNREFUSED
	}
	return &http.Response{StatusCode: int(status), Body: io.NopCloser(strings.NewReader("not now"))}, nil
}

func TestAWitnessFollowsNoLeaderThatRefusesToLookUnlessThatPredatesWitnesses(t *testing.T) {
	for _, status := range []refusingLeader{0, http.StatusServiceUnavailable, http.StatusNotFound} {
		synctest.Test(t, func(t *testing.T) {
			d := OpenDirectory("keys", nil, slog.New(slog.DiscardHandler))
			d.receipts = []string{"receipt"}
			client := NewClient(nil)
			client.Transport = status
			link, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			d.Show(link, client, "leader")
			if follows := link.Err() == nil; follows != (status == http.StatusNotFound) {
				t.Errorf("after status %d, following is %t", status, follows)
			}
		})
	}
}
