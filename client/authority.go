package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
)

// Certificate is the self-signed certificate of the newest authority that the leader has.
type Certificate struct {
	DER []byte `json:"der"`
}

// Authority returns the certificate of the pinned authority, for programs that
// cannot check a pin themselves, such as a browser or Python. They also need [Client.NextAuthority], if there is one.
func (c *Client) Authority(ctx context.Context) (*x509.Certificate, error) {
	state, err := c.handshake(ctx)
	if err != nil {
		return nil, err
	}
	return pki.Root(state), nil
}

// NextAuthority returns the certificate of the new authority while the pool's keys are being replaced, and otherwise nil.
func (c *Client) NextAuthority(ctx context.Context) (*x509.Certificate, error) {
	state, err := c.handshake(ctx)
	if err != nil || !pki.ShowsNextAuthority(state) {
		return nil, err
	}
	answer, err := call[Certificate](ctx, c, request{method: http.MethodGet, path: "/authority"})
	if err != nil {
		return nil, fmt.Errorf("the pool's keys are being replaced, and it does not show the new authority: %w", err)
	}
	next, err := x509.ParseCertificate(answer.DER)
	if err != nil || state.PeerCertificates[0].CheckSignatureFrom(next) != nil {
		return nil, errors.New("the pool's nodes are being restarted with new keys: try again once all have them")
	}
	return next, nil
}

// handshake returns the state of a verified connection to the pool.
func (c *Client) handshake(ctx context.Context) (*tls.ConnectionState, error) {
	ctx, cancel := context.WithTimeout(ctx, patience+time.Second)
	defer cancel()
	if _, err := c.Me(ctx); err != nil {
		return nil, err
	}
	message, err := c.encode(ctx, c.config.Gateways[c.gateway.Load()], request{method: http.MethodGet, path: "/me"}, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.http.Do(message)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	defer response.Body.Close()
	return response.TLS, nil
}
