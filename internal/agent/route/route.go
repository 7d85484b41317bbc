// Package route finds a way to a server from whatever network a machine is on now.
//
// It does not try to tell which network that is. For each connection it tries the way
// that last worked, the volunteer's proxy, the system's proxies, and no proxy. Each has a
// short head start on the next, and the first to finish a TLS handshake wins. So a hotel's
// portal or a wrong proxy cannot win, and none of them needs to be trusted.
package route

import (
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
)

const (
	// headStart is what a way that goes silent costs.
	headStart = time.Second
	// patience ends just before an agent's own, so that its status can say what each way did.
	patience = 14 * time.Second
	// remembered is how long the way that worked goes first. Then the preferred ones have another chance.
	remembered = 10 * time.Minute
)

// errNoWay is a source of proxies that named none, or none that is new.
var errNoWay = errors.New("there is no such way")

// NewTransport returns a transport for HTTPS. The volunteer's proxy may be
// nil, or a PAC file's address with "pac+" before it. Plain HTTP goes direct.
func NewTransport(config *tls.Config, chosen *url.URL) *http.Transport {
	f := &finder{config: config, chosen: chosen, system: systemProxies}
	return &http.Transport{DialTLSContext: f.dial}
}

type finder struct {
	config *tls.Config
	chosen *url.URL
	system func(ctx context.Context, address string) []*url.URL
	last   atomic.Pointer[success]
}

type success struct {
	proxy *url.URL // nil is direct
	at    time.Time
}

type attempt func(context.Context) (net.Conn, error)

func (f *finder) dial(ctx context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s := &search{finder: f, address: address}
	var attempts []attempt
	last := f.last.Load()
	fresh := last != nil && time.Since(last.at) < remembered
	if fresh {
		attempts = append(attempts, s.through(last.proxy))
	}
	if f.chosen != nil {
		attempts = append(attempts, s.through(f.chosen))
	}
	conn, err := race(ctx, append(attempts, s.throughAny(f.system), s.through(nil)))
	if err != nil {
		return nil, err
	}
	won := conn.(routedConn)
	if !fresh || won.proxy != last.proxy {
		f.last.Store(&success{won.proxy, time.Now()})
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
	proxy *url.URL
}

func (s *search) throughAny(find func(context.Context, string) []*url.URL) attempt {
	return func(ctx context.Context) (net.Conn, error) {
		var attempts []attempt
		for _, proxy := range find(ctx, s.address) {
			attempts = append(attempts, s.through(proxy))
		}
		return race(ctx, attempts)
	}
}

func (s *search) through(proxy *url.URL) attempt {
	return func(ctx context.Context) (net.Conn, error) {
		if _, again := s.tried.LoadOrStore(fmt.Sprint(proxy), true); again {
			return nil, errNoWay
		}
		if file, ok := pacAddress(proxy); ok {
			return s.throughAny(func(ctx context.Context, address string) []*url.URL { return pacProxies(ctx, file, address) })(ctx)
		}
		conn, err := tunnel(ctx, proxy, s.address)
		if err == nil {
			conn, err = secure(ctx, conn, s.config, s.address)
		}
		switch {
		case err == nil:
			return routedConn{conn, proxy}, nil
		case proxy != nil:
			return nil, fmt.Errorf("through the proxy %s: %w", proxy.Host, err)
		}
		return nil, err
	}
}

func secure(ctx context.Context, conn net.Conn, config *tls.Config, address string) (net.Conn, error) {
	config = config.Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return secured, nil
}

// race starts each attempt once one before it has failed or had its head start. It returns
// the first connection, or else all the errors, in the attempts' order.
func race(ctx context.Context, attempts []attempt) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	over := make(chan struct{})
	defer close(over)
	ends, failures := make(chan net.Conn), make([]error, len(attempts))
	for started, ended := 0, 0; ended < len(attempts); {
		var next <-chan time.Time
		if i := started; i < len(attempts) {
			started, next = started+1, time.After(headStart)
			go func() {
				var conn net.Conn
				conn, failures[i] = attempts[i](ctx)
				select {
				case ends <- conn:
				case <-over:
					if conn != nil {
						conn.Close()
					}
				}
			}()
		}
		select {
		case conn := <-ends:
			if ended++; conn != nil {
				return conn, nil
			}
		case <-next:
		}
	}
	return nil, inOneLine(failures)
}

func inOneLine(failures []error) (all error) {
	for _, err := range failures {
		switch {
		case errors.Is(err, errNoWay):
		case all == nil:
			all = err
		default:
			all = fmt.Errorf("%w; %w", all, err)
		}
	}
	if all == nil {
		return errNoWay
	}
	return all
}
