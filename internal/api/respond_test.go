package api

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

func TestALeadersDamagedDiskIsAReasonToRetryAndShowsNoPath(t *testing.T) {
	s := &server{Options: Options{Logger: slog.New(slog.DiscardHandler)}}
	for _, cause := range []error{replica.ErrDamaged, replica.ErrNoStore} {
		refusal := s.refusalFor(fmt.Errorf("/var/lib/tidepool/000021.sst: %w", cause))
		if refusal.Status != http.StatusBadGateway || strings.Contains(refusal.Message, "/var/lib") {
			t.Errorf("%v gave %d: %s", cause, refusal.Status, refusal.Message)
		}
	}
}

func TestFilesThatAreBeingMadeAgainAreNoFaultOfTheServer(t *testing.T) {
	s := &server{Options: Options{Logger: slog.New(slog.DiscardHandler)}}
	if refusal := s.refusalFor(fmt.Errorf("exporting: %w", coordinator.ErrFileLost)); refusal.Status != http.StatusConflict {
		t.Errorf("it gave %d: %s", refusal.Status, refusal.Message)
	}
}
