package api

import (
	"net/http"
	"time"

	"github.com/tidepool-compute/tidepool/client"
)

// lifeInterval is well within the silence after which a client tries another gateway.
const lifeInterval = 400 * time.Millisecond

// showLife sends interim answers until stop is called, if the client has asked for them.
// So it can tell long work, or a slow link, from a frozen gateway. Nothing else may use the response meanwhile.
func (c *call) showLife() (stop func()) {
	if c.Header.Get(client.LifeHeader) == "" {
		return func() {}
	}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stopping:
				return
			case <-time.After(lifeInterval):
				c.response.WriteHeader(http.StatusProcessing)
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}
