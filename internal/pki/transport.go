package pki

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
)

// NewTransport returns a transport to gateways, whose certificates config checks. It goes through
// proxy, or if that is nil through the one in HTTPS_PROXY. A proxy gets the gateway's name, so this machine needs no DNS.
func NewTransport(config *tls.Config, proxy *url.URL) *http.Transport {
	transport := &http.Transport{TLSClientConfig: config, Proxy: http.ProxyURL(proxy)}
	if proxy == nil {
		transport.Proxy = http.ProxyFromEnvironment
		proxy, _ = transport.Proxy(&http.Request{URL: &url.URL{Scheme: "https", Host: "gateway.invalid"}})
	}
	if proxy == nil || proxy.Scheme != "https" {
		return transport
	}
	// The transport would hold the proxy's own certificate to the pool's pin.
	transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialer := tls.Dialer{Config: config} // a gateway that NO_PROXY names
		if address == net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "443")) {
			dialer.Config = ClientTLS(WebPKI)
		}
		return dialer.DialContext(ctx, network, address)
	}
	return transport
}
