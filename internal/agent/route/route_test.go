package route

import (
	"cmp"
	"context"
	"crypto/tls"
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
	wall            net.Listener
	tunnels, logins atomic.Int32
	// password, if set, is the header that the proxy wants.
	password string
	// success, if set, is its status in place of 200.
	success int
}

func newOffice(t *testing.T) *office {
	t.Parallel()
	o := &office{T: t, server: httptest.NewTLSServer(http.NotFoundHandler()), wall: must(net.Listen("tcp", "127.0.0.1:0"))}
	o.proxy = httptest.NewServer(o)
	t.Cleanup(func() { o.wall.Close(); o.proxy.Close(); o.server.Close() })
	return o
}

func (o *office) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Proxy-Authorization")+r.Header.Get("Authorization") != "" {
		o.logins.Add(1)
	}
	if r.Header.Get("Proxy-Authorization") != o.password {
		w.Header().Set("Proxy-Authenticate", `Basic realm="office"`)
		http.Error(w, "who is it?", http.StatusProxyAuthRequired)
		return
	}
	o.tunnels.Add(1)
	outside := must(net.Dial("tcp", o.server.Listener.Addr().String()))
	inside, _, _ := http.NewResponseController(w).Hijack()
	defer inside.Close()
	_, _ = fmt.Fprintf(inside, "HTTP/1.1 %d OK\r\n\r\n", cmp.Or(o.success, http.StatusOK))
	go func() { _, _ = io.Copy(outside, inside); outside.Close() }()
	_, _ = io.Copy(inside, outside)
}

func naming(proxies ...string) source {
	return func(context.Context, string) []*url.URL { return parseAll(proxies...) }
}

func (o *office) finder(chosen string, system ...string) *finder {
	return &finder{
		Network:    &Network{Proxy: func() *url.URL { return append(parseAll(chosen), nil)[0] }},
		config:     o.server.Client().Transport.(*http.Transport).TLSClientConfig,
		configured: naming(system...), discovered: naming(), account: noAccount,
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
	f.configured = naming()
	if err := o.reach(f, o.wall); err != nil {
		t.Errorf("it forgot the way: %v", err)
	}
}

func TestAnySuccessOpensATunnel(t *testing.T) {
	o := newOffice(t)
	o.success = http.StatusNoContent
	conn, err := tunnel(t.Context(), parseAll(o.proxy.URL)[0], o.wall.Addr().String(), noAccount)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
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
	o.password = "never right"
	plain := httptest.NewServer(http.NotFoundHandler())
	defer plain.Close()
	for _, name := range []string{"OFFICE%5Cann", "ann%40office.example", "ann@office.example"} {
		for _, scheme := range []string{"http", "socks5", "pac+http"} {
			err := o.reach(o.finder(scheme+"://"+name+":sesame@"+o.proxy.Listener.Addr().String()), plain.Listener)
			if !errors.Is(err, errDomainPasswordExposed) || o.logins.Load() > 0 {
				t.Errorf("%s, %s: the proxy saw %d logins, and the error is %v", scheme, name, o.logins.Load(), err)
			}
		}
	}
}

func TestOnlyAProxyThatThisMachineNamesIsOfferedTheAccount(t *testing.T) {
	o := newOffice(t)
	plain := httptest.NewServer(http.NotFoundHandler())
	defer plain.Close()
	f := o.finder("")
	f.discovered = naming(o.proxy.URL)
	f.account = func(string, wantsLogin) *login {
		return &login{"Basic", func([]byte) ([]byte, error) { return []byte("own"), nil }, func() {}}
	}
	if err := o.reach(f, plain.Listener); err != nil { // so that the way is remembered
		t.Fatal(err)
	}
	o.password = "Basic b3du"
	if err := o.reach(f, plain.Listener); !strings.Contains(fmt.Sprint(err), "until you name it") || o.logins.Load() > 0 {
		t.Errorf("a discovered proxy saw %d logins, and the error is %v", o.logins.Load(), err)
	}
	f.configured = naming(o.proxy.URL)
	if err := o.reach(f, plain.Listener); err != nil {
		t.Errorf("once it is named: %v", err)
	}
}

func TestANewChoiceOfProxyGoesFirstAndAllTrafficIsCounted(t *testing.T) {
	o := newOffice(t)
	f := o.finder("")
	if err := o.reach(f, o.server.Listener); err != nil || f.Bytes() < 1000 {
		t.Fatalf("a handshake gave %v, and counted %d bytes", err, f.Bytes())
	}
	f.Proxy = o.finder(o.proxy.URL).Proxy
	if err := o.reach(f, o.server.Listener); err != nil || o.tunnels.Load() != 1 {
		t.Errorf("got %v, and %d tunnels", err, o.tunnels.Load())
	}
	before := f.Bytes()
	if response, err := (&http.Client{Transport: f.OfficeTransport()}).Head(strings.Replace(o.server.URL, "https", "http", 1)); err == nil {
		response.Body.Close()
	}
	if f.Bytes() == before {
		t.Error("a request to an office's cache was not counted")
	}
}

func TestEveryProxyInAWindowsListIsKept(t *testing.T) {
	for list, want := range map[string]string{
		"":                                      "[]",
		"a:80; b:80 c":                          "[http://a:80 http://b:80 http://c]",
		"ftp=a:80;https=b:80;socks=c:1080":      "[http://b:80 socks5://c:1080]",
		"http=http://a:80;HTTPS=https://b:8443": "[https://b:8443]",
	} {
		if got := fmt.Sprint(windowsProxies(list)); got != want {
			t.Errorf("%q gave %s, want %s", list, got, want)
		}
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

func TestAPACFileThatFailsIsNamed(t *testing.T) {
	o := newOffice(t)
	pac := httptest.NewServer(http.NotFoundHandler())
	defer pac.Close()
	o.wall.Close()
	if err := o.reach(o.finder(pacPrefix+pac.URL+"/proxy.pac"), o.wall); err == nil || !strings.Contains(err.Error(), "PAC file") {
		t.Errorf("got %v", err)
	}
}

func TestPlainHTTPCountsAsTraffic(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	network := new(Network)
	must((&http.Client{Transport: network.Transport(nil)}).Get(server.URL)).Body.Close() //nolint:bodyclose // here
	if network.Bytes() == 0 {
		t.Error("nothing was counted")
	}
}
