package api

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

func (s *server) getAuthority(*call) (any, error) { return client.Certificate{DER: s.Authority}, nil }

func (s *server) getNodeKeys(c *call) (any, error) {
	var seals [][]byte
	var after uint64
	var deleted []*schema.SealDates
	err := s.node.Walk(func(l *ledger.Ledger, _ *dispatch.Dispatcher) bool {
		return coordinator.VisitSome(l.JobsAfter(after), func(j *ledger.Job) bool {
			after, seals = j.Serial(), append(seals, bytes.Clone(j.Result().GetSeal()))
			return true
		})
	})
	if err == nil {
		deleted, err = read(s, func(l *ledger.Ledger) ([]*schema.SealDates, error) { return l.Pool().CloneVT().DeletedSeals, nil })
	}
	if err != nil {
		return nil, err
	}
	newKey := s.SigningKey.Public().(ed25519.PublicKey)
	list, err := dateKeys(c, slices.Values(seals), newKey)
	for _, dates := range deleted {
		for _, text := range []string{dates.First, dates.Last} {
			date, _ := time.Parse(time.RFC3339, text) // the pool wrote it
			cover(&list, date, dates.Key == hex.EncodeToString(newKey))
		}
	}
	list.Nodes = s.nodeKeys()
	return list, err
}

// dateKeys finds when the new key first signed, and any other last did.
func dateKeys(c *call, seals iter.Seq[[]byte], newKey ed25519.PublicKey) (client.NodeKeysList, error) {
	defer c.showLife()() // 10,000 seals take a second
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
		cover(&list, seal.SealedAt, bytes.Equal(seal.PoolKey, newKey))
	}
	return list, nil
}

func cover(list *client.NodeKeysList, sealed time.Time, byNewKey bool) {
	if byNewKey && sealed.Before(list.NewFrom) {
		list.NewFrom = sealed
	} else if !byNewKey && sealed.After(list.OldUntil) {
		list.OldUntil = sealed
	}
}

// nodeKeys has the pool's coordinators, heard or not, and no node that has been removed or revoked.
func (s *server) nodeKeys() (nodes []client.NodeKeys) {
	var heard []client.NodeKeys
	if s.NodeKeys != nil {
		heard = s.NodeKeys()
	}
	const role = string(pki.Coordinator)
	for _, c := range viewCoordinators(s.node.Replica().Status()) {
		node := client.NodeKeys{Name: c.Name, Role: role}
		if i := slices.IndexFunc(heard, func(n client.NodeKeys) bool { return n.Name == c.Name && n.Role == role }); i >= 0 {
			node = heard[i]
		}
		nodes = append(nodes, node)
	}
	return append(nodes, slices.DeleteFunc(heard, func(n client.NodeKeys) bool { return n.Role == role || s.node.GatewayRevoked(n.Name) })...)
}

// checkKeys finds a replacement of keys that has stopped half-way. own is the leader's name.
func checkKeys(nodes []client.NodeKeys, own string, keys pki.History) client.Finding {
	var ownKeys string
	var others []string
	if i := slices.IndexFunc(nodes, func(n client.NodeKeys) bool { return n.Name == own }); i >= 0 {
		ownKeys = nodes[i].Keys
	}
	for _, node := range nodes {
		if node.Keys != "" && node.Keys != ownKeys && !slices.Contains(others, node.Name) {
			others = append(others, node.Name)
		}
	}
	switch {
	case len(others) > 0:
		return finding(client.Warning, "keys", "the keys of %s are from another step of `tidepool replace-keys` than %s's: copy each host's keys again, and restart its node",
			strings.Join(others, ", "), own)
	case len(keys) > 1 && keys[len(keys)-2].Until.IsZero():
		return finding(client.Warning, "keys", "the old keys still count: run `tidepool replace-keys --finish`, copy each host's keys again, and restart its node")
	}
	return finding(client.Fine, "keys", "every node that the leader hears has the same keys, and no older ones count")
}
