package node

import (
	"fmt"
	"os"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// Restore fills a stopped coordinator's empty data folder from a backup file,
// or from a surviving data folder. The pool's other coordinators, as its
// settings list them, must start empty.
func Restore(config *Config, from string) error {
	if config.Coordinator == nil {
		return fmt.Errorf("%s is not set up as a coordinator", config.Name)
	}
	if info, err := os.Stat(from); err == nil && info.IsDir() {
		return replica.Salvage(config.replica(nil), from, coordinator.RestoreEntry())
	}
	backup, err := os.Open(from)
	if err != nil {
		return err
	}
	defer backup.Close()
	return replica.Restore(config.replica(nil), backup, coordinator.RestoreEntry())
}
