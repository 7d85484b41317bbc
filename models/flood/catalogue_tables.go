package flood

import (
	"cmp"
	"slices"
	"strconv"
)

// EventIDs returns the number that each of a scenario's Storms has in its tables. That is its own id, if all are whole numbers, or else its place from 1.
func (s *Scenario) EventIDs() []int {
	own, places := []int{}, []int{}
	for i, storm := range s.Storms {
		if id, err := strconv.ParseInt(storm.ID, 10, 32); err == nil && id > 0 && strconv.FormatInt(id, 10) == storm.ID {
			own = append(own, int(id))
		}
		places = append(places, i+1)
	}
	if len(own) == len(places) {
		return own
	}
	return places
}

// tabledStorms is tabledYears for a catalogue. It takes the scenario in each town that it is made of, which may be itself alone.
func (s *Scenario) tabledStorms(towns ...*Scenario) tabledYears {
	type occurrence struct{ year, storm, repeat int32 } // a storm may come twice in a year
	type inTown struct {
		occurrence
		partsRow
	}
	t, places := tabledYears{years: s.occurrences.years, storms: []tabledStorm{}}, map[string]int{}
	for place, id := range s.EventIDs() {
		places[s.Storms[place].ID], t.storms = place, append(t.storms, tabledStorm{id, s.Storms[place].Rate, make([][]partsRow, trialPricings)})
	}
	var all []inTown
	for town, own := range towns {
		for _, storm := range own.occurrences.storms {
			place, repeats := places[storm.id], map[int32]int32{}
			for i, year := range storm.years {
				all = append(all, inTown{occurrence{year, int32(place), repeats[year]}, partsRow{storm.parts[i].file, town}})
				repeats[year]++
			}
			for i, row := range storm.trialParts {
				t.storms[place].samples[i] = append(t.storms[place].samples[i], partsRow{row.file, town})
			}
		}
	}
	slices.SortFunc(all, func(a, b inTown) int {
		return cmp.Or(int(a.year-b.year), int(a.storm-b.storm), int(a.repeat-b.repeat), a.town-b.town)
	})
	var floods []tabledFlood
	for i, one := range all {
		storm := &t.storms[one.storm]
		if i == 0 || one.occurrence != all[i-1].occurrence {
			floods, storm.samples = append(floods, tabledFlood{period: int(one.year) + 1, event: storm.id, weight: 1 / float64(t.years)}), append(storm.samples, nil)
		}
		flood := &floods[len(floods)-1]
		flood.rows = append(flood.rows, one.partsRow)
		storm.samples[len(storm.samples)-1] = flood.rows
	}
	for i, storm := range t.storms {
		if len(storm.samples) >= 2*trialPricings { // as for its moments, which need the trials only if it seldom comes
			t.storms[i].samples = storm.samples[trialPricings:]
		}
	}
	t.floods = slices.Values(floods)
	return t
}
