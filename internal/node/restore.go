package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/coordinator/backup"
	"github.com/tidepool-compute/tidepool/internal/objects"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// RestoreOptions are what only the operator knows.
type RestoreOptions struct {
	// ReplacePool gives up the coordinators that the settings leave out, so that [Recover] goes on if they are silent.
	ReplacePool bool
	// AcceptLoss lets the restore go on without some objects or changes that the pool had.
	AcceptLoss bool
	// OperatorToken is as in [backup.Options].
	OperatorToken string
}

// Restore fills a stopped coordinator's empty data folder from backup files and surviving data folders.
// The other coordinators that its settings list must start empty, and the pool then waits for [Recover].
func Restore(config *Config, from []string, options RestoreOptions) (restored backup.Restored, err error) {
	if config.Coordinator == nil {
		return restored, fmt.Errorf("%s is not set up as a coordinator", config.Name)
	}
	member := config.replica(nil)
	member.RestFolder, member.Replaces = objects.FolderName, options.ReplacePool
	if err := replica.BeginRestore(member); err != nil {
		return restored, err
	}
	restored, err = backup.Restore(context.Background(), coordinator.Config{Replica: member, Bucket: config.Coordinator.Bucket}, from,
		backup.Options{OperatorToken: options.OperatorToken, AcceptLoss: options.AcceptLoss})
	if errors.Is(err, backup.ErrNotWhole) {
		return restored, fmt.Errorf("%w Name the other coordinators' data folders and your backups too, or add --accept-loss to go on without that", err)
	}
	return restored, err
}

// Dir returns the folder of the node's settings.
func (c *Config) Dir() string { return c.dir }
