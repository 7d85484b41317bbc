package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidepool-compute/tidepool/client"
)

func TestNodeKeysWaitsForAPoolThatReadsManySeals(t *testing.T) {
	t.Parallel()
	pool := must(client.New(gateways(t, func(w http.ResponseWriter, r *http.Request) {
		for range 50 {
			time.Sleep(200 * time.Millisecond)
			if r.Header.Get(client.LifeHeader) != "" {
				w.WriteHeader(http.StatusProcessing)
			}
		}
		answer(http.StatusOK, client.NodeKeysList{Nodes: make([]client.NodeKeys, 1)})(w, r)
	})))
	if list, err := pool.NodeKeys(t.Context()); err != nil || len(list.Nodes) != 1 {
		t.Errorf("got %+v, %v", list, err)
	}
}
