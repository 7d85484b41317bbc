package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/coordinator/backup"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// RestoreOptions are what only the operator knows.
type RestoreOptions struct {
	// ReplacePool lets the settings leave out coordinators that the pool had.
	ReplacePool bool
	// OperatorToken, if set, is for an operator's account that is added, since the backup's tokens may all be lost.
	OperatorToken string
}

// Restore fills a stopped coordinator's empty data folder from a backup file, or from a surviving data folder.
// The other coordinators that its settings list must start empty.
func Restore(config *Config, from string, options RestoreOptions) error {
	if config.Drill && options.ReplacePool {
		return fmt.Errorf("a drill replaces no pool, and %s has `drill = true`", ConfigFile)
	}
	if config.Coordinator == nil {
		return fmt.Errorf("%s is not set up as a coordinator", config.Name)
	}
	member := config.replica(nil)
	member.RestFolder = objects.FolderName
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
	member.Replaces = options.ReplacePool || config.Drill
	err = backup.Restore(context.Background(), coordinator.Config{Replica: member, Bucket: config.Coordinator.Bucket}, from, options.account())
	if errors.Is(err, replica.ErrLeavesOut) {
		return fmt.Errorf("%w: to put it in the pool's place, add --replace-pool. To try the backup beside the pool, set `drill = true` at the top of %s on each of the drill's nodes", err, ConfigFile)
	}
	return err
}

func (o RestoreOptions) account() *schema.Account {
	if o.OperatorToken == "" {
		return nil
	}
	now, hash := time.Now().UTC(), contract.HashOf([]byte(o.OperatorToken))
	return &schema.Account{Name: now.Format("restore-20060102-150405"), Role: schema.Role_ROLE_OPERATOR, TokenHash: hash[:], Created: now.Unix()}
}
