package route

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// An office has a server outside it, a proxy that leads there, and a wall.
type office struct {
	*testing.T
	server, proxy *httptest.Server
	// wall takes connections and says nothing. It has the server's address, as those inside see it.
	wall    net.Listener
	tunnels atomic.Int32
	// password, if set, is the header that the proxy wants.
	password string
}

func newOffice(t *testing.T) *office {
	t.Parallel()
	o := &office{T: t, server: httptest.NewTLSServer(http.NotFoundHandler()), wall: must(net.Listen("tcp", "127.0.0.1:0"))}
	o.proxy = httptest.NewServer(o)
	t.Cleanup(func() { o.wall.Close(); o.proxy.Close(); o.server.Close() })
	return o
}

func (o *office) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Proxy-Authorization") != o.password {
		w.Header().Set("Proxy-Authenticate", `Basic realm="office"`)
		http.Error(w, "who is it?", http.StatusProxyAuthRequired)
		return
	}
	o.tunnels.Add(1)
	outside := must(net.Dial("tcp", o.server.Listener.Addr().String()))
	inside, _, _ := http.NewResponseController(w).Hijack()
	defer inside.Close()
	_, _ = io.WriteString(inside, "HTTP/1.1 200 OK\r\n\r\n")
	go func() { _, _ = io.Copy(outside, inside); outside.Close() }()
	_, _ = io.Copy(inside, outside)
}

func (o *office) finder(chosen string, system ...string) *finder {
	return &finder{
		config: o.server.Client().Transport.(*http.Transport).TLSClientConfig,
		chosen: append(parseAll(chosen), nil)[0],
		system: func(context.Context, string) []*url.URL { return parseAll(system...) },
	}
}

func (o *office) reach(f *finder, address net.Listener) error {
	conn, err := f.dial(o.Context(), "tcp", address.Addr().String())
	if err == nil {
		defer conn.Close()
		_ = conn.(*tls.Conn) // or the transport would not know that it is secure
	}
	return err
}

func TestTheSystemsProxyIsFoundPastWaysThatHangOrLie(t *testing.T) {
	o := newOffice(t)
	portal := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "Welcome to the hotel") }))
	defer portal.Close()
	f := o.finder("http://"+o.wall.Addr().String(), portal.URL, o.proxy.URL)
	if err := o.reach(f, o.wall); err != nil || f.last.Load().proxy.String() != o.proxy.URL {
		t.Fatalf("got %v, by way of %+v", err, f.last.Load())
	}
	f.system = func(context.Context, string) []*url.URL { return nil }
	if err := o.reach(f, o.wall); err != nil {
		t.Errorf("it forgot the way: %v", err)
	}
}

func TestASilentProxyGivesWayToNone(t *testing.T) {
	o := newOffice(t)
	if err := o.reach(o.finder("http://"+o.wall.Addr().String()), o.server.Listener); err != nil {
		t.Error(err)
	}
}

func TestAPasswordIsAskedForTriedAndNeverShown(t *testing.T) {
	o := newOffice(t)
	o.password = "Basic YW5uOnNlc2FtZQ=="
	plain := httptest.NewServer(http.NotFoundHandler()) // so that going direct fails at once
	defer plain.Close()
	for login, want := range map[string]string{"": "wants a name and password (Basic)", "ann:guess@": "refused our Basic login", "ann:sesame@": "<nil>"} {
		got := fmt.Sprint(o.reach(o.finder("http://"+login+o.proxy.Listener.Addr().String()), plain.Listener))
		if !strings.Contains(got, want) || strings.Contains(got, "guess") {
			t.Errorf("%q gave %s", login, got)
		}
	}
}

func TestADomainPasswordIsNeverSentInTheClear(t *testing.T) {
	o := newOffice(t)
	o.password = "Basic " + base64.StdEncoding.EncodeToString([]byte(`OFFICE\ann:sesame`))
	_, err := tunnel(t.Context(), must(url.Parse("http://OFFICE%5Cann:sesame@"+o.proxy.Listener.Addr().String())), o.server.Listener.Addr().String())
	if !errors.Is(err, errDomainPasswordExposed) || o.tunnels.Load() > 0 {
		t.Errorf("the proxy saw the password %d times, and the error is %v", o.tunnels.Load(), err)
	}
}

func TestAPACFileLeadsToItsProxy(t *testing.T) {
	o := newOffice(t)
	pac := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/x-ns-proxy-autoconfig")
		fmt.Fprintf(w, `function FindProxyForURL(url, host) { if (host == "intranet") return "DIRECT"; return "PROXY %s"; }`, o.proxy.Listener.Addr())
	}))
	defer pac.Close()
	if err := o.reach(o.finder(pacPrefix+pac.URL+"/proxy.pac"), o.wall); err != nil || o.tunnels.Load() != 1 {
		t.Errorf("got %v, and %d tunnels", err, o.tunnels.Load())
	}
}
