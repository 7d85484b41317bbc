package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/tidepool-compute/tidepool/internal/api"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/coordinator/files"
	"github.com/tidepool-compute/tidepool/internal/gateway"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/monitor"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/peer"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/timeline"
	"github.com/tidepool-compute/tidepool/internal/wire"
)

func (s *server) startCoordinator() error {
	authority, err := pki.LoadAuthority(s.config.dir)
	if err != nil {
		return err
	}
	// A coordinator holds the authority's key, so it needs no certificate on disk.
	identity, err := authority.NewIdentity(pki.Coordinator, s.config.Name)
	if err = cmp.Or(err, s.config.checkNoDrill()); err != nil {
		return err
	}
	speedUp, err := speedUpOfRules()
	if err != nil {
		return err
	}
	member := s.config.replica(s.log)
	member.TLS = identity.DialTLS()
	if mib := s.config.Coordinator.LogMiB; mib > 0 {
		member.Sizes = replica.SizesKeeping(mib << 20)
	}
	s.config.remember(&member, string(identity.FirstPin()), s.log)
	if !s.config.Coordinator.Founder {
		delete(member.Peers, member.Name)
	}
	tally, err := s.config.openTally()
	if err != nil {
		return err
	}
	member.Tally = tally
	c, err := coordinator.Open(coordinator.Config{
		Replica: member, OperatorTokenHash: s.config.Coordinator.OperatorTokenHash, SigningKey: authority.SigningKey, Logger: s.log,
		Bucket: s.config.Coordinator.Bucket, KeeperTLS: identity.DialKeeperTLS(), SpeedUp: speedUp,
	})
	if err != nil {
		tally.Close()
		return err
	}
	s.registry.MustRegister(append(c.Collectors(), monitor.Collector{Coordinator: c})...)
	s.checks = append(s.checks, func() error { return isReady(c.Replica().Status()) }, func() error {
		if c.Halted() {
			return ErrHalted
		}
		return nil
	})
	s.keepRenewed(identity, func(context.Context) error {
		leaf, err := authority.Renew(identity.Certificate(), time.Now())
		if err != nil {
			return err
		}
		return identity.Adopt(leaf)
	})

	callers := newCallers(s.config.Name, authority)
	public, witnesses := api.New(s.ctx, c, api.Options{
		SigningKey: authority.SigningKey, Keys: authority.History, Authority: authority.Certificate().Raw,
		FirstPin: identity.FirstPin(), FirstTokenHash: s.config.Coordinator.OperatorTokenHash, NodeKeys: callers.list, Clocks: callers.clocks(identity), SpoolFolder: s.config.Data, Logger: s.log,
	})
	starter := &starter{host: c.Replica(), callers: callers, keys: authority.History, permit: timeline.Permit(s.config.Coordinator.OperatorTokenHash), began: time.Now()}
	routes := callers.watch(coordinatorRoutes(c, authority, starter, s.withTunnels(identity, public), witnesses))
	err = s.serve("coordinator", s.config.Coordinator.Listen, identity.MutualTLS(), &http.Server{Handler: routes})
	s.parts.Go(func() error { defer tally.Close(); return c.Run(s.ctx) }) // even after an error, as it closes the disk
	return err
}

// checkNoDrill keeps the data of a drill of release 0.5.0 from passing for the pool's.
func (c *Config) checkNoDrill() error {
	if _, err := os.Stat(filepath.Join(c.Data, "DRILL")); err == nil {
		return fmt.Errorf("%s holds a drill's data: move it away", c.Data)
	}
	return nil
}

func (c *Config) replica(logger *slog.Logger) replica.Config {
	return replica.Config{Name: c.Name, Address: c.Coordinators[c.Name], Peers: maps.Clone(c.Coordinators), Dir: c.Data, Logger: logger}
}

func isReady(status replica.Status) error {
	if (status.Role == replica.Leader || status.Role == replica.Follower) && !status.Behind && !status.Idle {
		return nil
	}
	return fmt.Errorf("the coordinator is not ready: %s", cmp.Or(status.Why, "it leads, and has yet to apply its log"))
}

// coordinatorRoutes gives each path to the one role that needs it.
func coordinatorRoutes(c *coordinator.Coordinator, authority *pki.Authority, starter *starter, public, witnesses http.Handler) http.Handler {
	nodes := http.NewServeMux()
	nodes.Handle(replica.PathPrefix, pki.Only(pki.Coordinator, c.Replica()))
	nodes.Handle(objects.PathPrefix, forKeepers(c, c.Objects()))
	nodes.Handle("PUT "+wire.ShipmentPath+"{ticket}", forGateways(c, c.Dock()))
	nodes.Handle("POST "+keeper.GreetingPath, pki.Only(pki.Keeper, forKeepers(c, peer.Handler(func(r *http.Request, greeting keeper.Greeting) (keeper.Roster, error) {
		return c.Greet(pki.PeerOf(r).Name, greeting), nil
	}))))
	nodes.Handle("POST "+keeper.Path, pki.Only(pki.Coordinator, peer.Handler(c.DoTask)))
	nodes.Handle("POST "+coordinator.RevokedPath, pki.Only(pki.Coordinator, peer.Handler(c.AnswerRevoked)))
	nodes.Handle("POST "+coordinator.OpinionPath, pki.Only(pki.Coordinator, peer.Handler(c.GiveOpinion)))
	nodes.Handle("GET "+wire.LinkPath, forGateways(c, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c.ServeLink(w, r, pki.PeerOf(r).Name)
	})))
	nodes.Handle("GET "+wire.LinkBlobPath+"{hash}", forGateways(c, files.Store{Node: c}))
	nodes.Handle("GET "+wire.LinkKeptPath+"{job}/{input}/{part}", forGateways(c, files.NewParts(c)))
	nodes.Handle("POST "+wire.LinkDeletedPath, forGateways(c, peer.Handler(c.AnswerDeleted)))
	nodes.Handle("POST "+renewPath, renewalHandler(c, authority, starter.awaitsFounding))
	nodes.Handle("POST "+timeline.FoundPath, forGateways(c, http.HandlerFunc(starter.found)))
	nodes.Handle("POST "+holdingPath, pki.Only(pki.Coordinator, peer.Handler(starter.holding)))
	nodes.Handle("POST "+confirmPath, pki.Only(pki.Coordinator, peer.Handler(starter.confirm)))
	nodes.Handle("POST "+copiesPath, pki.Only(pki.Coordinator, peer.Handler(starter.goOnFromCopies)))
	forWitnesses := func(w http.ResponseWriter, r *http.Request) {
		if pki.PeerOf(r).Role == pki.Keeper {
			forKeepers(c, witnesses).ServeHTTP(w, r)
		} else {
			forGateways(c, witnesses).ServeHTTP(w, r)
		}
	}
	nodes.HandleFunc("POST "+peer.WitnessPath, forWitnesses)
	nodes.HandleFunc("POST "+peer.RevocationsPath, forWitnesses)
	public = forGateways(c, public)

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(gateway.PublicHeader) != "" {
			public.ServeHTTP(w, r)
		} else {
			nodes.ServeHTTP(w, r)
		}
	})
}

// withTunnels lets clients reach the API either as a gateway's requests, or through a tunnel that it cannot read.
func (s *server) withTunnels(identity *pki.Identity, api http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, tunnel *http.Request) {
		if tunnel.URL.Path != pki.TunnelPath {
			api.ServeHTTP(w, tunnel)
			return
		}
		open, hangUp := context.WithCancel(tunnel.Context())
		defer hangUp()
		inside := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// A change whose caller has gone still awaits its commit, and needs no socket for that.
			defer context.AfterFunc(r.Context(), hangUp)()
			// The API still needs to know which gateway a request came through, and from what address.
			r.TLS, r.Header["X-Forwarded-For"] = tunnel.TLS, tunnel.Header["X-Forwarded-For"]
			api.ServeHTTP(w, r)
		})}
		s.limit(inside)
		identity.ServeTunnel(w, tunnel.WithContext(open), inside)
	})
}
