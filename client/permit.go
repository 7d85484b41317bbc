package client

import (
	"cmp"
	"context"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/timeline"
)

// A permit lets an operator's first request found the pool. Coordinators with empty disks cannot tell a new pool from one whose
// other disks are away, and their settings are the same for both. The permit is the difference: it is on none of their hosts, and is used once.
type permit struct {
	unspent atomic.Bool
	path    string
}

// load takes no permit that it could not spend.
func (p *permit) load(path string) {
	p.path = path
	if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
		defer file.Close()
		info, err := file.Stat()
		p.unspent.Store(err == nil && info.Size() > 0)
	}
}

func (p *permit) spend() {
	if p.unspent.Load() && p.unspent.Swap(false) {
		// In a read-only folder it stays, but is empty.
		_, _ = os.Truncate(p.path, 0), os.Remove(p.path)
	}
}

// offerPermit has a final outcome unless the pool has yet to be founded.
func (c *Client) offerPermit(ctx context.Context, gateway string, silence time.Duration) outcome {
	ctx, cancel := context.WithTimeoutCause(ctx, silence, errSilent)
	defer cancel()
	word := timeline.Permit(contract.HashOf([]byte(c.config.Token)))
	message, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+gateway+timeline.FoundPath, strings.NewReader(word))
	if err != nil {
		return outcome{final: true} // the request itself fails in the same way
	}
	transport := pki.NewTransport(c.gatewayPin.GatewayTLS(), nil) // a tunnel would need a leader
	transport.DisableKeepAlives = true
	response, err := transport.RoundTrip(message)
	if err != nil {
		return outcome{err: cmp.Or(context.Cause(ctx), err)}
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		c.permit.spend()
	case http.StatusServiceUnavailable:
		return refusal(response.StatusCode, response.Body)
	}
	return outcome{final: true}
}

// Found is for a new pool whose permit is missing. It founds the pool if all coordinators are up and
// empty, and no server knows of a pool with these keys. It needs the token that `tidepool init` made.
func (c *Client) Found(ctx context.Context) (Pool, error) {
	had := c.permit.unspent.Swap(true)
	defer c.permit.unspent.CompareAndSwap(true, had) // a call that fails leaves no permit behind
	return c.Pool(ctx)
}
