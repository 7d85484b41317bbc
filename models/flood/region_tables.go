package flood

import "slices"

// joinTables gives a region's scenario its tables, if all its towns have the same.
func (s *Scenario) joinTables(years *joinedYears, towns []*townYears, longest float64) {
	var groups []townGroups
	for _, town := range towns {
		if groups = append(groups, town.groups); town.groups.Tables == nil || !slices.EqualFunc(town.groups.Sets, groups[0].Sets, slices.Equal) {
			return
		}
	}
	var scenarios []*Scenario
	for _, town := range towns {
		scenarios = append(scenarios, town.Scenario)
		s.BuildingContents, s.BuildingInsured = append(s.BuildingContents, town.BuildingContents...), append(s.BuildingInsured, town.BuildingInsured...)
	}
	if s.occurrences != nil {
		s.addSummaries(s.tabledStorms(scenarios...), groups, longest)
	} else {
		s.addSummaries(years.tabled(towns), groups, longest)
	}
}

// tabled makes each joined year a period with one event, which is its floods in all the towns.
func (j *joinedYears) tabled(towns []*townYears) tabledYears {
	return tabledYears{years: j.count(), floods: func(yield func(tabledFlood) bool) {
		dealt, rows := make([][]int32, len(towns)), make([]partsRow, len(towns))
		for town, own := range towns {
			dealt[town] = make([]int32, j.count())
			deal(own.bySeverity, dealt[town], 0, func(flood townFlood) int32 { return flood.row })
		}
		for year := range j.count() {
			for town, own := range towns {
				rows[town] = partsRow{own.parts[dealt[town][j.place(town, year)]].file, town}
			}
			if !yield(tabledFlood{year + 1, year + 1, 1 / float64(j.count()), rows}) {
				return
			}
		}
	}}
}
