package node

import (
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidepool-compute/tidepool/internal/keeper"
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
		Address: s.config.Keeper.Address, Coordinators: slices.Collect(maps.Values(s.config.Coordinators)),
		TLS: identity.DialTLS(), Logger: s.log,
	})
	s.checks = append(s.checks, k.Ready)

	renewer := renewer{identity: identity, coordinators: k.Coordinators, path: filepath.Join(s.config.Data, renewedFile)}
	renewer.resume()
	s.keepRenewed(identity, renewer.renew)

	mux := http.NewServeMux()
	mux.Handle("POST "+keeper.Path, pki.Only(pki.Coordinator, keeper.Handler(k.DoTask)))
	mux.Handle("PUT "+wire.ShipmentPath+"{ticket}", pki.Only(pki.Gateway, &k.Dock))
	if err := s.serve("keeper", s.config.Keeper.Listen, identity.MutualTLS(), &http.Server{Handler: mux}); err != nil {
		return err
	}
	s.parts.Go(func() error { k.Run(s.ctx); return nil })
	return nil
}
