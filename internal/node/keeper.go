package node

import (
	"net/http"
	"os"

	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func (s *server) startKeeper() error {
	identity, err := pki.LoadIdentity(s.config.dir)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.config.Data, 0o700); err != nil {
		return err
	}
	k := keeper.NewAdded(keeper.AddedConfig{
		Address: s.config.Keeper.Address, Coordinators: s.config.addresses(), Dirs: []string{s.config.Data, s.config.dir},
		Keys: string(identity.FirstPin()), TLS: identity.DialTLS(), Logger: s.log,
	})
	s.checks = append(s.checks, k.Ready)

	s.keepRenewedBy(k.Coordinators, identity, s.config.Data)

	mux := http.NewServeMux()
	mux.Handle("POST "+keeper.Path, pki.Only(pki.Coordinator, peer.Handler(k.DoTask)))
	mux.Handle("PUT "+wire.ShipmentPath+"{ticket}", pki.Only(pki.Gateway, &k.Dock))
	s.parts.Go(func() error { k.Run(s.ctx); return nil })
	return s.serve("keeper", s.config.Keeper.Listen, identity.MutualTLS(), &http.Server{Handler: mux})
}
