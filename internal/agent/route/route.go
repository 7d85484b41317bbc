// Package route finds a way to a server from whatever network a machine is on now.
//
// It does not try to tell which network that is. For each connection it tries the way
// that last worked, the volunteer's proxy, the system's proxies, any that the network offers,
// and no proxy. Each has a short head start on the next, and the first to finish a TLS handshake
// wins. So a hotel's portal or a wrong proxy cannot win, and none of them needs to be trusted.
package route

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidepool-compute/tidepool/internal/race"
)

const (
	// headStart is what a way that goes silent costs.
	headStart = time.Second
	// patience ends just before an agent's own, so that its status can say what each way did.
	patience = 14 * time.Second
	// remembered is how long the way that worked goes first. Then the preferred ones have another chance.
	remembered = 10 * time.Minute
	// officePatience is short, since a laptop that has left its office never gets an answer.
	officePatience = 3 * time.Second
)

// A Network is a machine's ways out. It counts the bytes that its transports move, and can cap their rate.
type Network struct {
	// Proxy returns the volunteer's choice: nil, a proxy, or a PAC file's address with "pac+" before it.
	Proxy func() *url.URL
	meter
}

// Transport returns a transport for HTTPS. Plain HTTP goes direct.
func (n *Network) Transport(config *tls.Config) *http.Transport {
	f := &finder{Network: n, config: config, configured: configured, discovered: discovered, account: accountLogin}
	return &http.Transport{DialTLSContext: f.dial, DialContext: n.countedDialer(patience)}
}

// OfficeTransport returns a transport for a server that is nearby. It uses no proxy but the environment's.
func (n *Network) OfficeTransport() *http.Transport {
	return &http.Transport{
		Proxy: func(request *http.Request) (*url.URL, error) {
			proxy, err := http.ProxyFromEnvironment(request)
			return proxy, cmp.Or(err, checkExposure(proxy))
		},
		DialContext: n.countedDialer(officePatience),
	}
}

func (n *Network) countedDialer(timeout time.Duration) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return meteredConn{conn, &n.meter}, nil
	}
}

// A source names proxies for an address.
type source func(ctx context.Context, address string) []*url.URL

type finder struct {
	*Network
	config                 *tls.Config
	configured, discovered source
	account                account
	last                   atomic.Pointer[success]
}

type way struct {
	proxy *url.URL // nil is direct
	// discovered says that the network named the proxy, and nobody on this machine did. Anyone in
	// a café can answer that search, and could crack or relay the account's login if it were offered.
	discovered bool
}

type success struct {
	way
	chosen string // the volunteer's proxy at the time
	at     time.Time
}

func (f *finder) dial(ctx context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s := &search{finder: f, address: address}
	var attempts []race.Attempt
	last, chosen := f.last.Load(), f.Proxy()
	fresh := last != nil && time.Since(last.at) < remembered && last.chosen == fmt.Sprint(chosen)
	if fresh {
		attempts = append(attempts, s.through(last.way))
	}
	if chosen != nil {
		attempts = append(attempts, s.through(way{proxy: chosen}))
	}
	conn, err := race.First(ctx, headStart, append(attempts, s.throughAny(f.configured, false), s.throughAny(f.discovered, true), s.through(way{})))
	if err != nil {
		return nil, err
	}
	won := conn.(routedConn)
	if !fresh || won.way != last.way {
		f.last.Store(&success{won.way, fmt.Sprint(chosen), time.Now()})
	}
	return won.Conn, nil
}

// A search is for one connection. It tries no way twice.
type search struct {
	*finder
	address string
	tried   sync.Map
}

type routedConn struct {
	net.Conn
	way way
}

func (s *search) throughAny(find source, discovered bool) race.Attempt {
	return func(ctx context.Context) (net.Conn, error) {
		var attempts []race.Attempt
		for _, proxy := range find(ctx, s.address) {
			attempts = append(attempts, s.through(way{proxy, discovered}))
		}
		return race.First(ctx, headStart, attempts)
	}
}

func (s *search) through(w way) race.Attempt {
	return func(ctx context.Context) (net.Conn, error) {
		if _, again := s.tried.LoadOrStore(fmt.Sprint(w.proxy, w.discovered), true); again {
			return nil, race.ErrNoWay
		}
		if file, ok := pacAddress(w.proxy); ok {
			return s.throughPAC(ctx, w, file)
		}
		account := s.account
		if w.discovered {
			account = noAccount
		}
		conn, err := s.connect(ctx, w.proxy, account)
		switch {
		case err == nil:
			return routedConn{conn, w}, nil
		case w.discovered:
			return nil, fmt.Errorf("through the proxy %s, which gets no login until you name it with tidepool agent set --proxy: %w", w.proxy.Host, err)
		case w.proxy != nil:
			return nil, fmt.Errorf("through the proxy %s: %w", w.proxy.Host, err)
		}
		return nil, err
	}
}

func (s *search) throughPAC(ctx context.Context, w way, file string) (net.Conn, error) {
	var proxies []*url.URL
	err := checkExposure(w.proxy)
	if err == nil {
		proxies, err = pacProxies(ctx, file, s.address)
	}
	if err == nil && len(proxies) == 0 {
		err = errors.New("it names no proxy that the agent can use")
	}
	if err != nil {
		return nil, fmt.Errorf("fetching the PAC file from %s: %w", cmp.Or(w.proxy.Host, w.proxy.Path), err)
	}
	return s.throughAny(func(context.Context, string) []*url.URL { return proxies }, w.discovered)(ctx)
}

func (s *search) connect(ctx context.Context, proxy *url.URL, own account) (net.Conn, error) {
	if proxy == nil {
		return race.DialTLS(ctx, s.countedDialer(patience), s.config, s.address)
	}
	conn, err := tunnel(ctx, proxy, s.address, own)
	if err != nil {
		return nil, err
	}
	return race.Secure(ctx, meteredConn{conn, &s.meter}, s.config, s.address)
}
