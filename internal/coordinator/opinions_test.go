package coordinator

import (
	"context"
	"errors"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

func TestAFollowerStopsReadingForAnOpinionThatNobodyAwaits(t *testing.T) {
	r := newRig(t, 4, 1)
	c, gists := &Coordinator{core: r.core}, r.core.ledger.Gists(testJob)
	c.mu.held = prometheus.ObserverFunc(func(float64) {})
	gists[0].Sum++
	ctx, giveUp := context.WithCancel(t.Context())
	if opinion, err := c.opinionInSteps(ctx, gists); opinion.Differs != testJob || err != nil {
		t.Errorf("while it is awaited: %+v, %v", opinion, err)
	}
	giveUp()
	if opinion, err := c.opinionInSteps(ctx, append(make([]ledger.Gist, 1000), gists...)); opinion.Differs != 0 || !errors.Is(err, context.Canceled) {
		t.Errorf("afterwards: %+v, %v", opinion, err)
	}
}
