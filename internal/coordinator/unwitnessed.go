package coordinator

import (
	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/keeper"
	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// Before [ledger.WitnessVersion] the ledger keeps no hash of a sum, so nothing shows that a stored one is right.
// While such rules are in force, a job's pages are added up once more from the voted values before it is sealed.
// Once they have risen, the sums that they left are dropped.

// vetting is how far a job's sums are known to be sound.
type vetting struct {
	// pages has the hashes that its first pages must have, at a version of the job.
	pages   []contract.Hash
	version uint64
	// noneLeft says that all its sums have their hashes in the ledger.
	noneLeft bool
}

// awaitsUpgrade reports whether a job lacks only its seal, and has sums that cannot be checked, since their values are gone.
func (r *sealing) awaitsUpgrade(j *ledger.Job) bool {
	return !r.witnessed() && j.Bulky() && !j.Screening() && j.Unsettled() == 0
}

// vettingChore returns nil once a complete job may be sealed.
func (r *sealing) vettingChore(s *sealer, version uint64) *Chore {
	v := &s.vetting
	if r.witnessed() || s.job.Screening() {
		return nil
	}
	if v.version != version {
		v.pages, v.version = nil, version
	}
	plans := r.ledger.RefoldPlans(s.job, len(v.pages), taskBlocks)
	if len(plans) == 0 {
		return nil
	}
	return r.step(s, keeper.Page, plans, func(agreed []keeper.Agreed) {
		for i := 0; i < len(agreed) && agreed[i].Err() == nil; i++ {
			v.pages = append(v.pages, agreed[i].Hash)
		}
	})
}

// vettedPieces returns the job's pages, with the hashes that keepers must find.
func (s *sealer) vettedPieces() []ledger.Piece {
	pieces := s.job.KeptPieces()
	for i, hash := range s.vetting.pages {
		pieces[i].Hash = hash
	}
	return pieces
}

// dropUnwitnessed has sums without a hash made again, before any other is built on them. It reports whether there were any.
func (r *sealing) dropUnwitnessed(s *sealer) (dropped bool) {
	if s.vetting.noneLeft || !r.witnessed() {
		return false
	}
	lose, pieces := &schema.Lose{Job: s.job.ID()}, s.job.UnwitnessedPieces()
	for _, piece := range pieces[:min(len(pieces), lostPerEntry)] {
		lose.Pieces = append(lose.Pieces, nameOfLost(piece))
	}
	s.vetting.noneLeft = len(pieces) == 0
	if len(pieces) > 0 {
		r.proposeStep(s, &schema.Command{Op: &schema.Command_Lose{Lose: lose}})
	}
	return len(pieces) > 0
}
