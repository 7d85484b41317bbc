package operator

import (
	"bytes"
	"crypto/ed25519"
	"iter"
	"slices"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/api/exchange"
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
)

// GetAuthority answers GET /authority.
func (s *Server) GetAuthority(*gate.Call) (any, error) {
	return client.Certificate{DER: s.keys.Authority}, nil
}

// GetNodeKeys answers GET /pool/keys.
func (s *Server) GetNodeKeys(c *gate.Call) (any, error) {
	var seals [][]byte
	var after uint64
	err := s.node.Walk(func(l *ledger.Ledger, _ *dispatch.Dispatcher) bool {
		return coordinator.VisitSome(l.JobsAfter(after), func(j *ledger.Job) bool {
			after, seals = j.Serial(), append(seals, bytes.Clone(j.Result().GetSeal()))
			return true
		})
	})
	if err != nil {
		return nil, err
	}
	list, err := dateKeys(c.Exchange, slices.Values(seals), s.keys.Signing)
	list.Nodes = s.NodeKeys()
	return list, err
}

// dateKeys finds when the new key first signed, and any other last did.
func dateKeys(c *exchange.Exchange, seals iter.Seq[[]byte], newKey ed25519.PublicKey) (client.NodeKeysList, error) {
	defer c.ShowLife()() // 10,000 seals take a second
	now := time.Now().UTC()
	list := client.NodeKeysList{Now: now, NewFrom: now, OldUntil: now}
	for signed := range seals {
		if err := c.Context().Err(); err != nil {
			return list, err
		}
		seal, unsealed := bundle.Verify(signed)
		if unsealed != nil {
			continue
		}
		isNew := bytes.Equal(seal.PoolKey, newKey)
		if isNew && seal.SealedAt.Before(list.NewFrom) {
			list.NewFrom = seal.SealedAt
		} else if !isNew && seal.SealedAt.After(list.OldUntil) {
			list.OldUntil = seal.SealedAt
		}
	}
	return list, nil
}

// NodeKeys has the pool's coordinators, heard or not, and no node that has been removed or revoked.
func (s *Server) NodeKeys() (nodes []client.NodeKeys) {
	var heard []client.NodeKeys
	if s.keys.OfNodes != nil {
		heard = s.keys.OfNodes()
	}
	const role = string(pki.Coordinator)
	for _, c := range ViewCoordinators(s.node.Replica().Status()) {
		node := client.NodeKeys{Name: c.Name, Role: role}
		if i := slices.IndexFunc(heard, func(n client.NodeKeys) bool { return n.Name == c.Name && n.Role == role }); i >= 0 {
			node = heard[i]
		}
		nodes = append(nodes, node)
	}
	return append(nodes, slices.DeleteFunc(heard, func(n client.NodeKeys) bool { return n.Role == role || s.node.GatewayRevoked(n.Name) })...)
}
