package fleetsim

import (
	"fmt"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/dispatch"
)

// watchAbsence panics if a block goes on waiting for a machine that has gone. Such a machine gets no new
// leases, so to look at its own until they have ended checks every step of a fleet of any size.
func (s *Sim) watchAbsence(m *machine) {
	session := m.session
	var look func()
	look = func() {
		if m.session != session || s.Dispatcher() == nil {
			return
		}
		hasLeases, _, err := s.Dispatcher().CheckAbsence(m.id)
		if err != nil {
			panic(fmt.Sprintf("seed %d, at %v: %v", s.config.Fleet.Seed, s.now, err))
		}
		if hasLeases {
			s.After(time.Second, look)
		}
	}
	s.After(dispatch.ReconnectSeconds*time.Second, look)
}
