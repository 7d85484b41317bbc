package coordinator

import "github.com/tidepool-compute/tidepool/internal/pool/schema"

// dropUnwitnessed is for a job that release 0.3.0 or earlier began. Those kept no hash of a sum, so nothing shows that
// a stored one is right. It has such sums made again, before any other is built on them, and reports whether there were any.
func (r *sealing) dropUnwitnessed(s *sealer) (dropped bool) {
	if s.witnessed {
		return false
	}
	lose, pieces := &schema.Lose{Job: s.job.ID()}, s.job.UnwitnessedPieces()
	for _, piece := range pieces[:min(len(pieces), lostPerEntry)] {
		lose.Pieces = append(lose.Pieces, nameOfLost(piece))
	}
	s.witnessed = len(pieces) == 0
	if len(pieces) > 0 {
		r.proposeStep(s, &schema.Command{Op: &schema.Command_Lose{Lose: lose}})
	}
	return len(pieces) > 0
}
