package coordinator

import (
	"fmt"

	"golang.org/x/mod/semver"

	"github.com/tidepool-compute/tidepool/internal/wire"
)

// refuseIfTooOld takes an agent's word for its version. The rule protects volunteers
// from a flawed release, and the pool from its bugs, but a liar is stopped only by votes.
func (r *reign) refuseIfTooOld(s *session) (refused bool) {
	oldest := r.ledger.Pool().OldestAgent
	if semver.Compare(s.version, oldest) >= 0 { // what is no version comes before all that are
		return false
	}
	r.refuse(s, wire.Refusal_REASON_TOO_OLD, fmt.Sprintf("the pool's operator asks for version %s or later", oldest))
	return true
}
