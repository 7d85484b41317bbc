package node

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

const (
	// renewPath, on a coordinator, answers a gateway with a new certificate in DER.
	renewPath = "/renew"
	// renewedFile saves a restart from starting with the certificate of `tidepool init`.
	renewedFile = "renewed.pem"
	// renewPoll is short, since it is also how soon a node recovers from a wrong clock or a long sleep.
	renewPoll    = 2 * time.Second
	renewTimeout = 5 * time.Second
	// complainEvery keeps a lasting failure from filling the log.
	complainEvery = time.Hour
	// maxCertificateBytes is many times a certificate with a few names.
	maxCertificateBytes = 16 << 10
)

// keepRenewed calls renew whenever the identity's certificate is due.
func (s *server) keepRenewed(identity *pki.Identity, renew func(context.Context) error) {
	role := identity.Peer().Role
	s.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name:        "tidepool_certificate_expiry_timestamp_seconds",
		Help:        "When the node's certificate ends, unless it is renewed.",
		ConstLabels: prometheus.Labels{"role": string(role)},
	}, func() float64 { return float64(identity.Peer().Expires.Unix()) }))
	s.checks = append(s.checks, func() error { return identity.Peer().Check(role, time.Now()) })

	s.parts.Go(func() error {
		var complained time.Time
		for {
			if identity.NeedsRenewal(time.Now()) {
				err := renew(s.ctx)
				expires := identity.Peer().Expires
				switch {
				case err == nil:
					s.log.Info("renewed the certificate", "role", role, "expires", expires)
				case time.Until(expires) < pki.WarnBefore && time.Since(complained) > complainEvery:
					s.log.Error("cannot renew the certificate", "role", role, "expires", expires, "error", err)
					complained = time.Now()
				}
			}
			if !wait.For(s.ctx, renewPoll) {
				return nil
			}
		}
	})
}

// renewalHandler gives a gateway or a keeper a new certificate, even for an expired one: a
// gateway that was switched off for long comes back by itself. A stolen key is
// stopped by revoking it, so only a leader that is sure of its ledger renews.
// So does a founder before there is any ledger, since the permit must come through a gateway.
func renewalHandler(c *coordinator.Coordinator, authority *pki.Authority, awaitsFounding func() bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		notLeading := c.Read(r.Context(), func(*ledger.Ledger, *dispatch.Dispatcher) error { return nil })
		if peer := pki.PeerOf(r); peer.Role != pki.Gateway && peer.Role != pki.Keeper || c.GatewayRevoked(peer.Name) {
			http.Error(w, peer.Name+" is revoked, or is not a gateway or a keeper", http.StatusForbidden)
			return
		}
		// Or a thief of the old key could trade it for the new one's word, while both count.
		if !authority.Issued(r.TLS.PeerCertificates[0]) {
			http.Error(w, "the pool's keys have been replaced: copy this host's folder again", http.StatusForbidden)
			return
		}
		// The asker may not know the leader, and cannot learn of it otherwise while its certificate has expired.
		if status := c.Replica().Status(); notLeading != nil && status.Leader != "" && status.Leader != status.Name {
			http.Redirect(w, r, "https://"+status.LeaderAddress+renewPath, http.StatusTemporaryRedirect)
			return
		}
		if notLeading != nil && !awaitsFounding() {
			http.Error(w, notLeading.Error(), http.StatusServiceUnavailable)
			return
		}
		leaf, err := authority.Renew(r.TLS.PeerCertificates[0], c.Date())
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "application/pkix-cert")
		_, _ = w.Write(leaf.Raw)
	})
}

type renewer struct {
	identity     *pki.Identity
	coordinators func() []string
	path         string
}

// keepRenewedBy is for a node that asks the coordinators, and keeps its last certificate in dir. Without that it just renews again.
func (s *server) keepRenewedBy(coordinators func() []string, identity *pki.Identity, dir string) {
	r := renewer{identity, coordinators, filepath.Join(dir, renewedFile)}
	if leaf, err := pki.ReadCertificate(r.path); err == nil {
		_ = r.adopt(leaf)
	}
	s.keepRenewed(identity, r.renew)
}

func (r renewer) adopt(leaf *x509.Certificate) error {
	if !r.identity.GainsBy(leaf, time.Now()) {
		return errors.New("the new certificate lasts no longer than the old: compare this clock with the coordinators'")
	}
	return r.identity.Adopt(leaf)
}

func (r renewer) renew(ctx context.Context) error {
	var failures []error
	for _, address := range r.coordinators() {
		leaf, err := r.ask(ctx, address)
		if err == nil {
			err = r.adopt(leaf)
		}
		if err == nil {
			return pki.WriteCertificate(r.path, leaf)
		}
		failures = append(failures, fmt.Errorf("%s: %w", address, err))
	}
	return errors.Join(failures...)
}

func (r renewer) ask(ctx context.Context, address string) (*x509.Certificate, error) {
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+renewPath, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: r.identity.DialTLS(), DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxCertificateBytes))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %.200q", response.Status, body)
	}
	return x509.ParseCertificate(body)
}
