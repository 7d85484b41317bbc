package operator

import (
	"github.com/tidepool-compute/tidepool/internal/api/gate"
	"github.com/tidepool-compute/tidepool/internal/coordinator"
)

// shownOwners is as many of the largest as fit a page.
const shownOwners = 20

// activity is what an operator's page shows beyond the fleet's totals.
type activity struct {
	Owners  []coordinator.OwnerSurvey `json:"owners"`
	Samples []coordinator.Sample      `json:"samples"`
}

// GetActivity answers GET /pool/activity.
func (s *Server) GetActivity(*gate.Call) (any, error) {
	owners, err := s.owners.get(s, "", s.largestOwners)
	return activity{owners, s.node.LastDay()}, err
}

func (s *Server) largestOwners() ([]coordinator.OwnerSurvey, error) {
	survey, err := s.node.Survey(coordinator.Question{Owners: true})
	return append([]coordinator.OwnerSurvey{}, survey.LargestOwners[:min(len(survey.LargestOwners), shownOwners)]...), err
}
