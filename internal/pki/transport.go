package pki

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/tidepool-compute/tidepool/internal/race"
)

// dialPatience bounds the opening of a connection or a tunnel, which goes on after its request has given up.
const dialPatience = 15 * time.Second

// NewTransport returns a transport to gateways, whose certificates config checks. It goes through
// proxy, or if that is nil through the one in HTTPS_PROXY. A proxy gets the gateway's name, so this machine needs no DNS.
func NewTransport(config *tls.Config, proxy *url.URL) *http.Transport {
	transport := &http.Transport{TLSClientConfig: config, TLSHandshakeTimeout: dialPatience, Proxy: http.ProxyURL(proxy)}
	if proxy == nil {
		transport.Proxy = http.ProxyFromEnvironment
		proxy, _ = transport.Proxy(&http.Request{URL: &url.URL{Scheme: "https", Host: "gateway.invalid"}})
	}
	transport.DialContext = new(net.Dialer).DialContext
	transport.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialPatience)
		defer cancel()
		// The transport would hold the proxy's own certificate to the pool's pin.
		if proxy != nil && proxy.Scheme == "https" && address == net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "443")) {
			return race.DialTLS(ctx, transport.DialContext, ClientTLS(WebPKI), address)
		}
		return race.DialTLS(ctx, transport.DialContext, config, address)
	}
	return transport
}
