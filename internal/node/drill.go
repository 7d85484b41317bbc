package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/replica"
)

// drillFile marks the data folder of a drill's coordinator, whose settings may be overwritten by the pool's own.
const drillFile = "DRILL"

// coordinatorIdentity is made afresh: a coordinator holds the authority's key, so it needs no certificate on disk.
func (c *Config) coordinatorIdentity(authority *pki.Authority) (*pki.Identity, error) {
	if c.Drill {
		return authority.NewDrillCoordinator(c.Name)
	}
	return authority.NewIdentity(pki.Coordinator, c.Name)
}

// loadIdentity is for a gateway or a keeper.
func (c *Config) loadIdentity() (*pki.Identity, error) {
	identity, err := pki.LoadIdentity(c.dir)
	if err == nil && c.Drill {
		identity.JoinDrill()
	}
	return identity, err
}

// markDrill keeps a drill's data from ever passing for the pool's, and the pool's from being used up in a drill.
func (c *Config) markDrill() error {
	mark := filepath.Join(c.Data, drillFile)
	switch _, err := os.Stat(mark); {
	case (err == nil) == c.Drill:
		return nil
	case err == nil:
		return fmt.Errorf("%s holds a drill's data: move it away, or set `drill = true` in %s", c.Data, ConfigFile)
	case replica.HasStore(c.Data):
		return fmt.Errorf("%s holds the pool's data, and %s has `drill = true`: give the drill an empty folder", c.Data, ConfigFile)
	}
	return errors.Join(os.MkdirAll(c.Data, 0o700), atomicfile.Write(mark, nil, 0o600))
}
