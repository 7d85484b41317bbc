package node

import (
	"cmp"
	"errors"
	"net/http"
	"path/filepath"
	"time"

	"github.com/tidepool-compute/tidepool/internal/gateway"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/web"
)

const (
	// agentsShareOfFiles leaves the rest for links, downloads and analysts.
	agentsShareOfFiles = 0.9
	// strangerTimeout ends a request whose body never comes, or whose answer is never read.
	// The gateway extends it for transfers that keep moving.
	strangerTimeout = time.Minute
)

func (s *server) startGateway() error {
	identity, err := pki.LoadIdentity(s.config.dir)
	if err != nil {
		return err
	}
	dir := filepath.Join(s.config.Data, "gateway")
	g, err := gateway.New(gateway.Config{
		Identity:     identity,
		Coordinators: s.config.addresses(),
		Dir:          dir,
		SettingsDir:  s.config.dir,
		CacheBytes:   s.config.Gateway.CacheMiB << 20,
		MaxAgents:    cmp.Or(s.config.Gateway.MaxAgents, int(min(gateway.DefaultMaxAgents, agentsShareOfFiles*float64(maxOpenFiles())))),
		Logger:       s.log,
	})
	if err != nil {
		return err
	}
	s.registry.MustRegister(g.Collector())
	s.isLed = func() bool { _, ok := g.Leader(); return ok }
	s.checks = append(s.checks, func() error {
		if !s.isLed() {
			return errors.New("the gateway has no link to a leading coordinator")
		}
		return nil
	})

	s.keepRenewedBy(g.Coordinators, identity, dir)

	mux := s.healthMux()
	mux.Handle("/", web.Handler(g.Handler()))
	public := &http.Server{Handler: mux, ReadTimeout: strangerTimeout, WriteTimeout: strangerTimeout}
	s.parts.Go(func() error { g.Run(s.ctx); return nil })
	return s.serve("gateway", s.config.Gateway.Listen, identity.PublicTLS(), public)
}
