package replica_test

import (
	"github.com/tidepool-compute/tidepool/internal/replica"
	"github.com/tidepool-compute/tidepool/internal/replica/host"
)

func init() {
	replica.OpenRealHost = func(cfg replica.Config, machine replica.Machine) (replica.RealHost, error) {
		return host.Open(cfg, machine)
	}
}
