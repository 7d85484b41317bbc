package node

import (
	"context"
	"fmt"

	"github.com/tidepool-compute/tidepool/internal/coordinator"
)

// Restore fills a stopped coordinator's empty data folder from a backup file,
// or from a surviving data folder. The pool's other coordinators, as its
// settings list them, must start empty.
func Restore(config *Config, from string) error {
	if config.Coordinator == nil {
		return fmt.Errorf("%s is not set up as a coordinator", config.Name)
	}
	return coordinator.Restore(context.Background(), coordinator.Config{Replica: config.replica(nil), Bucket: config.Coordinator.Bucket}, from)
}
