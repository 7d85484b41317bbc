package api

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/wait"
)

func (s *server) heardGateways() (names []string) {
	for _, node := range s.nodeKeys() {
		if node.Role == string(pki.Gateway) {
			names = append(names, node.Name)
		}
	}
	return names
}

// keepNotingGateways has the ledger list them, so that any later leader misses one that is down.
func (s *server) keepNotingGateways(ctx context.Context) {
	for wait.For(ctx, time.Second) {
		if s.noteKeys(ctx) != nil {
			continue
		}
		heard := s.heardGateways()
		unknown, _ := read(s, func(l *ledger.Ledger) ([]string, error) {
			return slices.DeleteFunc(heard, func(name string) bool { return slices.Contains(l.Pool().Gateways, name) }), nil
		})
		for _, name := range unknown {
			_, _ = s.node.Do(ctx, &schema.Command{Op: &schema.Command_NoteGateway{NoteGateway: name}}) // or in the next round
		}
	}
}

// noteKeys lets a restore under other keys find out that the ledger's gateways are not its own.
func (s *server) noteKeys(ctx context.Context) error {
	due, err := read(s, func(l *ledger.Ledger) (bool, error) {
		return l.Pool().Keys != string(s.FirstPin), nil
	})
	if due {
		_, err = s.node.Do(ctx, &schema.Command{Op: &schema.Command_NoteKeys{NoteKeys: string(s.FirstPin)}})
	}
	return err
}

func checkGateways(l *ledger.Ledger, heard, thin []string, troubles map[string]string) client.Finding {
	known := slices.DeleteFunc(slices.Clone(l.Pool().Gateways), func(name string) bool { return slices.Contains(l.Pool().RevokedGateways, name) })
	silent := slices.DeleteFunc(slices.Clone(known), func(name string) bool { return slices.Contains(heard, name) })
	if len(silent) > 0 {
		return finding(client.Warning, "gateways", "the leader does not hear from gateway %s: start it, or if it is retired, run `tidepool pool revoke-gateway %s`",
			strings.Join(silent, ", "), silent[0])
	}
	if len(thin) > 0 {
		return finding(client.Warning, "gateways", "the leader's link to gateway %s is too thin for its agents' leases and votes", strings.Join(thin, ", "))
	}
	if names := slices.Sorted(maps.Keys(troubles)); len(names) > 0 {
		return finding(client.Warning, "gateways", "gateway %s %s: mend or stop it", strings.Join(names, ", "), troubles[names[0]])
	}
	return finding(client.Fine, "gateways", "the leader hears from every gateway that the pool knows, %d in all", len(known))
}
