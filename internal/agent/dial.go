package agent

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/socket"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// maxFrameToAgentBytes holds the contracts of many jobs of the largest size.
const maxFrameToAgentBytes = 64 * contract.MaxEncodedBytes

const (
	// idleConnection carries a connection from one chunk to the next. Kept longer, it would only take a gateway's memory.
	idleConnection = 3 * time.Second
	// maxIdleConnections allows for the downloads of ten jobs.
	maxIdleConnections = 10 * requestsPerJob
)

// ErrNoBlob means that the pool will not supply a blob, as after its job has ended.
var ErrNoBlob = errors.New("the pool does not offer it")

var (
	errLost         = errors.New("the connection was lost")
	errNoResume     = errors.New("the download cannot be resumed")
	errUnknownToken = errors.New("the gateway that answered does not know this agent")
)

// Dialer reaches gateways, which are named as host:port. [Network] is the real one.
type Dialer interface {
	Dial(ctx context.Context, gateway string) (Conn, error)
	// Ready reports whether a gateway answers, and has a leader.
	Ready(ctx context.Context, gateway string) bool
	// Fetch is [BlobSource.FetchBlob] from one gateway.
	Fetch(ctx context.Context, gateway string, pass Pass, hash contract.Hash, offset int64) (io.ReadCloser, int64, error)
}

// A Pass lets an agent download a job's files. Only its session's gateway knows the token.
type Pass struct {
	Token  string
	Secret wire.CacheSecret
	// Kept is nil unless the file is a part of a kept input.
	Kept *KeptAddress
}

// Conn is a connection to a gateway. Close makes the other methods return.
type Conn interface {
	Send(*wire.FromAgent) error
	// Receive calls moved while a long frame is coming.
	Receive(moved func()) (*wire.ToAgent, error)
	Close()
}

// Network dials gateways over HTTPS. Many agents may share one.
type Network struct{ client *http.Client }

// NewTransport is [pki.NewTransport] with the proxy in HTTPS_PROXY.
func NewTransport(tlsConfig *tls.Config) *http.Transport { return pki.NewTransport(tlsConfig, nil) }

// NewNetwork returns a dialer that takes over transport.
func NewNetwork(transport *http.Transport) *Network { return &Network{newClient(transport)} }

func newClient(transport *http.Transport) *http.Client {
	transport.IdleConnTimeout, transport.MaxIdleConnsPerHost, transport.MaxIdleConns = idleConnection, maxIdleConnections, 0
	// A reverse proxy's redirect could take the invitation and the token out of TLS.
	noRedirects := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &http.Client{Transport: transport, CheckRedirect: noRedirects}
}

// Dial implements [Dialer].
func (n *Network) Dial(ctx context.Context, gateway string) (Conn, error) {
	conn, response, err := socket.Dial(ctx, *n.client, "wss://"+gateway+wire.AgentPath, nil) //nolint:bodyclose // Dial owns it
	if err != nil && response != nil && response.StatusCode != http.StatusSwitchingProtocols {
		return nil, refusedUpgrade(gateway, response)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot reach gateway %s: %w", gateway, withoutRequest(err))
	}
	conn.SetReadLimit(maxFrameToAgentBytes)
	return socketConn{conn}, nil
}

// refusedUpgrade gives the gateway's own words, which the library's error leaves out.
func refusedUpgrade(gateway string, response *http.Response) error {
	if response.StatusCode == http.StatusUpgradeRequired {
		return fmt.Errorf("a proxy on the way to gateway %s does not pass WebSockets", gateway)
	}
	if !strings.HasPrefix(response.Header.Get("Content-Type"), "text/plain") {
		return fmt.Errorf("gateway %s answered %s", gateway, response.Status)
	}
	why, _ := io.ReadAll(response.Body) // the library has kept its first kilobyte
	return fmt.Errorf("gateway %s answered %s: %.200q", gateway, response.Status, bytes.TrimSpace(why))
}

// withoutRequest drops the layers that only repeat which request failed.
func withoutRequest(err error) error {
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err
	}
	return err
}

// Ready implements [Dialer].
func (n *Network) Ready(ctx context.Context, gateway string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+gateway+wire.ReadyPath, nil)
	if err != nil {
		return false
	}
	response, err := n.client.Do(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// Fetch implements [Dialer].
func (n *Network) Fetch(ctx context.Context, gateway string, pass Pass, hash contract.Hash, offset int64) (io.ReadCloser, int64, error) {
	known, suffix, _ := pass.Kept.locate(hash)
	plain, size, err := get(ctx, n.client, "https://"+gateway+wire.AgentBlobPath+known.String()+suffix, pass.Token, offset)
	if err == nil {
		return plain, size, nil
	} else if !errors.Is(err, errUnknownToken) || len(pass.Secret) == 0 {
		return nil, 0, err
	}
	// A load balancer or DNS has led to another gateway than the session's. Any of them serves a cache.
	body, size, err := getEncrypted(ctx, n.client, "https://"+gateway, pass, hash, offset)
	if errors.Is(err, ErrNoBlob) {
		err = errUnknownToken // that one may be cut off, and the next request may reach another
	}
	return body, size, err
}

// get returns a file's bytes from offset on, and the size of all of it.
func get(ctx context.Context, client *http.Client, address, token string, offset int64) (*fileBody, int64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, 0, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	request.Header.Set("Accept-Encoding", "identity") // sizes and offsets count the blob's own bytes
	wanted := http.StatusOK
	if offset > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
		wanted = http.StatusPartialContent
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, 0, withoutRequest(err)
	}
	if response.StatusCode == wanted && response.ContentLength >= 0 {
		fetchedIn, _ := time.ParseDuration(response.Header.Get(wire.FetchedHeader))
		return &fileBody{response.Body, response.Body, max(fetchedIn, 0)}, offset + response.ContentLength, nil
	}
	response.Body.Close()
	if response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusForbidden {
		return nil, 0, ErrNoBlob
	}
	if response.StatusCode == http.StatusUnauthorized && token != "" {
		return nil, 0, errUnknownToken
	}
	// A proxy may ignore Range, and a partial file may be longer than its blob.
	if offset > 0 && (response.StatusCode == http.StatusOK || response.StatusCode == http.StatusRequestedRangeNotSatisfiable) {
		return nil, 0, errNoResume
	}
	return nil, 0, fmt.Errorf("%s answered %s", request.Host, response.Status)
}

// A fileBody is the body of an answer that has a file.
type fileBody struct {
	io.Reader
	io.Closer
	// fetchedIn is the answer's [wire.FetchedHeader], or zero.
	fetchedIn time.Duration
}

type socketConn struct{ socket *socket.Conn }

func (c socketConn) Send(frame *wire.FromAgent) error {
	encoded, err := frame.MarshalVT()
	if err != nil {
		return err
	}
	return c.socket.Write(context.Background(), websocket.MessageBinary, encoded)
}

func (c socketConn) Receive(moved func()) (*wire.ToAgent, error) {
	var encoded bytes.Buffer
	if err := c.socket.Receive(&encoded, moved); err != nil {
		return nil, fmt.Errorf("%w: %w", errLost, err)
	}
	frame := new(wire.ToAgent)
	return frame, frame.UnmarshalVT(encoded.Bytes())
}

func (c socketConn) Close() { c.socket.HangUp() }
