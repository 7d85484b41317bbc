package launch

import (
	"cmp"
	"path/filepath"

	"github.com/tidepool-compute/tidepool/internal/loopback"
	"github.com/tidepool-compute/tidepool/internal/node"
)

// LoopbackHosts gives each name free ports, and a data folder beside its plan's folder.
func LoopbackHosts(names ...string) ([]node.Host, error) {
	hosts := make([]node.Host, len(names))
	for i, name := range names {
		address, noAddress := loopback.FreeAddress()
		monitor, noMonitor := loopback.FreeAddress()
		if err := cmp.Or(noAddress, noMonitor); err != nil {
			return nil, err
		}
		// From config/NAME, so that the pool's folder can be moved.
		hosts[i] = node.Host{Name: name, Address: address, Monitor: monitor, Data: filepath.Join("..", "..", name)}
	}
	return hosts, nil
}
