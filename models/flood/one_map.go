package flood

import "encoding/json"

// OneMap is the loss from a flood that has no return period, such as one that has happened.
// A study prices it as a flood that comes every year, so each of its years is one draw of the floors, values and curves.
type OneMap struct {
	File              string  `json:"file"`
	MeanLoss          float64 `json:"mean_loss"`
	StandardError     float64 `json:"standard_error"`
	StandardDeviation float64 `json:"standard_deviation"`
}

// asOneMap gives the figures of such a study their true names.
func (s *Scenario) asOneMap() {
	s.OneMap = &OneMap{s.Maps[0].File, s.AverageAnnualLoss, s.StandardError, s.StandardDeviation}
	for i := range s.Categories {
		s.Categories[i].AverageAnnualLoss = nil
	}
}

// MarshalJSON gives a study of one map no yearly figure, so that no script takes its loss for one.
func (s Scenario) MarshalJSON() ([]byte, error) {
	if s.OneMap != nil {
		return json.Marshal(struct {
			Name       string      `json:"name"`
			OneMap     *OneMap     `json:"one_map"`
			Categories []Category  `json:"categories"`
			Jobs       []JobRecord `json:"jobs"`
		}{s.Name, s.OneMap, s.Categories, s.Jobs})
	}
	type plain Scenario
	return json.Marshal(plain(s))
}
