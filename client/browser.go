package client

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pki"
)

// Authority returns the certificate of the pinned authority, for programs that
// cannot check a pin themselves, such as a browser or Python.
func (c *Client) Authority(ctx context.Context) (*x509.Certificate, error) {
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
	return pki.Root(response.TLS), nil
}

// Proxy passes requests to a gateway over the pinned connection, so that a
// browser need not know the pool's authority. It adds no credentials.
func (c *Client) Proxy() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		gateway := c.gateway.Load()
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: c.config.Gateways[gateway]})
		proxy.Transport = c.http.Transport
		proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) {
			c.passOver(gateway)
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusBadGateway)
			_ = json.NewEncoder(w).Encode(Error{Message: ErrUnavailable.Error()})
		}
		// Some browsers refuse a secure cookie over plain HTTP, even from this machine.
		proxy.ModifyResponse = func(response *http.Response) error {
			for i, cookie := range response.Cookies() {
				cookie.Secure = r.TLS != nil
				response.Header["Set-Cookie"][i] = cookie.String()
			}
			return nil
		}
		r.Host = c.config.Gateways[gateway]
		proxy.ServeHTTP(w, r)
	})
}
