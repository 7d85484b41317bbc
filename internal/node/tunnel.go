package node

import (
	"net/http"

	"github.com/tidepool-compute/tidepool/internal/pki"
)

// withTunnels lets clients reach the API either as a gateway's requests, or through a tunnel that it cannot read.
func (s *server) withTunnels(identity *pki.Identity, api http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, tunnel *http.Request) {
		if tunnel.URL.Path != pki.TunnelPath {
			api.ServeHTTP(w, tunnel)
			return
		}
		inside := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// The API still needs to know which gateway a request came through, and from what address.
			r.TLS, r.Header["X-Forwarded-For"] = tunnel.TLS, tunnel.Header["X-Forwarded-For"]
			api.ServeHTTP(w, r)
		})}
		s.limit(inside)
		identity.ServeTunnel(w, tunnel, inside)
	})
}
