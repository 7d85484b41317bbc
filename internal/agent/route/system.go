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
	if isLoopback(address) {
		return nil
	}
	proxies := desktopProxies(ctx)
	if proxy, _ := httpproxy.FromEnvironment().ProxyFunc()(&url.URL{Scheme: "https", Host: address}); proxy != nil {
		return append([]*url.URL{proxy}, proxies...)
	}
	return proxies
}

func discovered(ctx context.Context, address string) []*url.URL {
	if isLoopback(address) {
		return nil
	}
	return searchNetwork(ctx, address)
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// windowsProxies reads a list as Windows writes it, such as "a:80; b:80" or "ftp=a:80;https=b:80;socks=c:1080".
func windowsProxies(list string) []*url.URL {
	var texts []string
	for entry := range strings.FieldsSeq(strings.ReplaceAll(list, ";", " ")) {
		protocol, server, named := strings.Cut(entry, "=")
		if !named {
			protocol, server = "https", entry
		}
		scheme, usable := map[string]string{"https": "http://", "socks": "socks5://"}[strings.ToLower(protocol)]
		if strings.Contains(server, "://") {
			scheme = ""
		}
		if usable {
			texts = append(texts, scheme+server)
		}
	}
	return parseAll(texts...)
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
