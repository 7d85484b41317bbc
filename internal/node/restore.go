package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/coordinator/backup"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// Restore fills a stopped coordinator's empty data folder from a backup file, or from a surviving data folder.
// The other coordinators that its settings list must start empty. Those must include all that the pool had, unless this is a drill.
func Restore(config *Config, from string) error { return restore(config, from, config.Drill) }

// ReplacePool is [Restore] onto any coordinators, which take the pool's place.
func ReplacePool(config *Config, from string) error {
	if config.Drill {
		return fmt.Errorf("a drill replaces no pool, and %s has `drill = true`", ConfigFile)
	}
	return restore(config, from, true)
}

func restore(config *Config, from string, anyHosts bool) error {
	if config.Coordinator == nil {
		return fmt.Errorf("%s is not set up as a coordinator", config.Name)
	}
	member := config.replica(nil)
	if err := replica.BeginRestore(member); err != nil {
		return err
	}
	authority, err := pki.LoadAuthority(config.dir)
	if err != nil {
		return err
	}
	identity, err := config.coordinatorIdentity(authority)
	if err = cmp.Or(err, config.markDrill()); err != nil {
		return err
	}
	config.remember(&member, identity.PoolName(), slog.Default())
	member.Replaces = anyHosts
	err = backup.Restore(context.Background(), coordinator.Config{Replica: member, Bucket: config.Coordinator.Bucket}, from)
	if errors.Is(err, replica.ErrLeavesOut) {
		return fmt.Errorf("%w: to put it in the pool's place, add --replace-pool. To try the backup beside the pool, set `drill = true` at the top of %s on each of the drill's nodes", err, ConfigFile)
	}
	return err
}
