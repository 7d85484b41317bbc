package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"time"

	"github.com/tidepool-compute/tidepool/internal/api"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/gateway"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/wait"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

// revocationPoll is how long a revoked gateway may keep its link.
const revocationPoll = time.Second

func (s *server) startCoordinator() error {
	authority, err := pki.LoadAuthority(s.config.dir)
	if err != nil {
		return err
	}
	// A coordinator holds the authority's key, so it needs no certificate on disk.
	identity, err := authority.NewIdentity(pki.Coordinator, s.config.Name)
	if err != nil {
		return err
	}
	member := s.config.replica(s.log)
	member.TLS = identity.DialTLS()
	if mib := s.config.Coordinator.LogMiB; mib > 0 {
		member.Sizes = replica.SizesKeeping(mib << 20)
	}
	if !s.config.Coordinator.Founder {
		delete(member.Peers, member.Name)
	}
	c, err := coordinator.Open(coordinator.Config{
		Replica: member, OperatorTokenHash: s.config.Coordinator.OperatorTokenHash, SigningKey: authority.SigningKey, Logger: s.log,
		Bucket: s.config.Coordinator.Bucket, KeeperTLS: identity.DialKeeperTLS(),
	})
	if err != nil {
		return err
	}
	s.registry.MustRegister(c.Collector())
	s.checks = append(s.checks, func() error { return isReady(c.Replica().Status()) })
	s.keepRenewed(identity, func(context.Context) error {
		leaf, err := authority.Renew(identity.Certificate(), time.Now())
		if err != nil {
			return err
		}
		return identity.Adopt(leaf)
	})

	public := api.New(s.ctx, c, api.Options{SigningKey: authority.SigningKey, Keys: authority.History, Logger: s.log})
	err = s.serve("coordinator", s.config.Coordinator.Listen, identity.MutualTLS(), &http.Server{Handler: coordinatorRoutes(c, authority, s.withTunnels(identity, public))})
	s.parts.Go(func() error { return c.Run(s.ctx) }) // even after an error, as it closes the disk
	return err
}

func (c *Config) replica(logger *slog.Logger) replica.Config {
	return replica.Config{Name: c.Name, Address: c.Coordinators[c.Name], Peers: maps.Clone(c.Coordinators), Dir: c.Data, Logger: logger}
}

func isReady(status replica.Status) error {
	if (status.Role == replica.Leader || status.Role == replica.Follower) && !status.Behind {
		return nil
	}
	return fmt.Errorf("the coordinator is not ready: %s", cmp.Or(status.Why, string(status.Role)))
}

// coordinatorRoutes gives each path to the one role that needs it.
func coordinatorRoutes(c *coordinator.Coordinator, authority *pki.Authority, public http.Handler) http.Handler {
	link := pki.Only(pki.Gateway, untilRevoked(c, c.LinkHandler()))
	nodes := http.NewServeMux()
	nodes.Handle(replica.PathPrefix, pki.Only(pki.Coordinator, c.Replica()))
	nodes.Handle(objects.PathPrefix, forKeepers(c, c.Objects()))
	nodes.Handle("PUT "+wire.ShipmentPath+"{ticket}", pki.Only(pki.Gateway, c.Dock()))
	nodes.Handle("POST "+keeper.GreetingPath, pki.Only(pki.Keeper, forKeepers(c, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c.ServeGreeting(w, r, pki.PeerOf(r).Name)
	}))))
	nodes.Handle("POST "+keeper.Path, pki.Only(pki.Coordinator, keeper.Handler(c.DoTask)))
	nodes.Handle(wire.LinkPath, link)
	nodes.Handle(wire.LinkBlobPath, link)
	nodes.Handle("POST "+renewPath, renewalHandler(c, authority))
	public = pki.Only(pki.Gateway, untilRevoked(c, public))

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(gateway.PublicHeader) != "" {
			public.ServeHTTP(w, r)
		} else {
			nodes.ServeHTTP(w, r)
		}
	})
}

// forKeepers lets in coordinators, and added keepers that are not revoked.
func forKeepers(c *coordinator.Coordinator, next http.Handler) http.Handler {
	coordinators, added := pki.Only(pki.Coordinator, next), pki.Only(pki.Keeper, next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch peer := pki.PeerOf(r); {
		case peer.Role != pki.Keeper:
			coordinators.ServeHTTP(w, r)
		case c.GatewayRevoked(peer.Name):
			http.Error(w, "keeper "+peer.Name+" is revoked", http.StatusForbidden)
		default:
			added.ServeHTTP(w, r)
		}
	})
}

// untilRevoked refuses a revoked gateway, and ends what it has under way, such as its link.
func untilRevoked(c *coordinator.Coordinator, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := pki.PeerOf(r).Name
		if c.GatewayRevoked(name) {
			// To an analyst this is one more gateway that cannot help, and so a reason to try the next.
			http.Error(w, "gateway "+name+" is revoked", http.StatusServiceUnavailable)
			return
		}
		ctx, end := context.WithCancel(r.Context())
		defer end()
		go func() {
			defer end()
			for wait.For(ctx, revocationPoll) {
				if c.GatewayRevoked(name) {
					return
				}
			}
		}()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}
