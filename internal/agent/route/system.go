package route

import (
	"cmp"
	"context"
	"net"
	"net/url"
	"strings"

	"golang.org/x/net/http/httpproxy"
)

const pacPrefix = "pac+"

// Configured returns the proxy or PAC file that this user has set for address, if any. A service sees none of a user's settings.
func Configured(ctx context.Context, address string) *url.URL {
	return cmp.Or(configured(ctx, address)...)
}

func configured(ctx context.Context, address string) []*url.URL {
	proxies := desktopProxies(ctx, address)
	if proxy, _ := httpproxy.FromEnvironment().ProxyFunc()(&url.URL{Scheme: "https", Host: address}); proxy != nil {
		return append([]*url.URL{proxy}, proxies...)
	}
	return proxies
}

func systemProxies(ctx context.Context, address string) []*url.URL {
	host, _, _ := net.SplitHostPort(address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return nil
	}
	if proxies := configured(ctx, address); len(proxies) > 0 {
		return proxies
	}
	return discoveredProxies(ctx, address)
}

func pacAddress(proxy *url.URL) (string, bool) {
	if proxy == nil {
		return "", false
	}
	return strings.CutPrefix(proxy.String(), pacPrefix)
}

// parseAll drops the texts that are no addresses.
func parseAll(texts ...string) (proxies []*url.URL) {
	for _, text := range texts {
		if proxy, err := url.Parse(text); err == nil && (proxy.Hostname() != "" || proxy.Scheme == pacPrefix+"file") {
			proxies = append(proxies, proxy)
		}
	}
	return proxies
}
