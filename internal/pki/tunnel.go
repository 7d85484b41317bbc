package pki

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// A tunnel is a TLS connection from a client to the leading coordinator, inside one to a gateway.
// The gateway passes on its bytes, and can neither read nor change them: not a token, not a new
// invitation, and not a result. It starts as an HTTP/1.1 upgrade, which reverse proxies pass too.
const (
	TunnelPath     = "/tunnel"
	TunnelProtocol = "tidepool-tls"
)

// maxRefusalBytes holds a gateway's reason.
const maxRefusalBytes = 1 << 10

// NewTunnelTransport returns a transport whose requests reach a coordinator
// of the pool with a pin, through the gateway that their URL names.
func NewTunnelTransport(toGateways http.RoundTripper, pin *Follower, tag string) *http.Transport {
	return &http.Transport{DialTLSContext: func(_ context.Context, _, gateway string) (net.Conn, error) {
		// The request's own context would have it take the gateway's connection for the coordinator's.
		ctx, cancel := context.WithTimeout(context.Background(), dialPatience)
		defer cancel()
		stream, err := openTunnel(ctx, toGateways, gateway, tag)
		if err != nil {
			return nil, err
		}
		conn := tls.Client(streamConn{stream}, pin.dialTLS(Coordinator))
		if err := conn.HandshakeContext(ctx); err != nil {
			stream.Close()
			return nil, err
		}
		return conn, nil
	}}
}

func openTunnel(ctx context.Context, toGateways http.RoundTripper, gateway, tag string) (io.ReadWriteCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+gateway+TunnelPath, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {TunnelProtocol}, TagHeader: {tag}}
	response, err := toGateways.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if stream, switched := response.Body.(io.ReadWriteCloser); switched {
		return stream, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalBytes))
	refusal := &TunnelRefusal{status: response.StatusCode, Reason: string(bytes.TrimSpace(text))}
	_ = json.Unmarshal(text, refusal) // a reverse proxy's is not JSON
	return nil, refusal
}

// A TunnelRefusal is a gateway's answer in place of a tunnel.
type TunnelRefusal struct {
	status int
	Reason string `json:"error"`
	// RetryAfter, in seconds, is set if the pool works, but the gateway has more than it can take.
	RetryAfter float64 `json:"retry_after"`
}

func (r *TunnelRefusal) Error() string { return fmt.Sprintf("%.1000q (HTTP %d)", r.Reason, r.status) }

// A streamConn has no addresses or deadlines. A transport ends its requests by closing it.
type streamConn struct{ io.ReadWriteCloser }

func (streamConn) LocalAddr() net.Addr              { return new(net.TCPAddr) }
func (streamConn) RemoteAddr() net.Addr             { return new(net.TCPAddr) }
func (streamConn) SetDeadline(time.Time) error      { return nil }
func (streamConn) SetReadDeadline(time.Time) error  { return nil }
func (streamConn) SetWriteDeadline(time.Time) error { return nil }

// ServeTunnel answers a request for a tunnel, and has server serve what comes through it.
// It returns when the tunnel or the request's context ends.
func (id *Identity) ServeTunnel(w http.ResponseWriter, r *http.Request, server *http.Server) {
	if r.Header.Get("Upgrade") != TunnelProtocol {
		http.Error(w, "a proxy on the way does not pass the header Upgrade", http.StatusUpgradeRequired)
		return
	}
	// A client says nothing more until it has the answer, so nothing is left in the buffer.
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	defer conn.Close()
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+TunnelProtocol+"\r\n\r\n"); err != nil {
		return
	}
	ctx, end := context.WithCancel(r.Context())
	defer end()
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			end()
		}
	}
	_ = server.Serve(&oneConn{tls.Server(conn, id.PublicTLS())}) // it returns at once, and goes on serving
	<-ctx.Done()
}

// oneConn is a listener that has one connection to give.
type oneConn struct{ conn net.Conn }

func (l *oneConn) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (*oneConn) Close() error   { return nil }
func (*oneConn) Addr() net.Addr { return new(net.TCPAddr) }
