package report

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/chance"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// Fact is one thing that a study's results rest on.
type Fact struct {
	Topic string `json:"topic"`
	Text  string `json:"text"`
}

// Describe puts a study into words.
func Describe(s *study.Study) []Fact {
	var value float64
	for row, b := range s.Buildings {
		value += float64(b.Value * s.Scenarios[0].ValueFactor(row))
	}
	uncertainty := "None: central curves, floors and values."
	if s.UncertaintyIncluded {
		uncertainty = "Drawn afresh for each building and year, as the curves and occupancy types state it."
	}
	years := count(s.Years)
	if s.Precision != 0 {
		years = fmt.Sprintf("As many as a precision of %.3g%% takes", 100*s.Precision)
	}
	drawn := "stratified"
	if s.Mode == sim.Full {
		drawn = "with rare ones drawn more often and weighted less"
	}
	facts := []Fact{
		{"Years", fmt.Sprintf("%s, %s, in shards of %s, from the seed %s.", years, drawn, count(s.YearsPerShard), s.Seed)},
	}
	if s.OneMap {
		facts = []Fact{{"Draws", fmt.Sprintf("%s, from the seed %s.", years, s.Seed)}}
	}
	if s.Scenarios[0].Maps != nil {
		facts = append(facts, describeMaps(s)...)
	} else {
		facts = append(facts, Fact{"Peak " + s.SizeName(), describePeaks(s)}, Fact{"Terrain", describeTerrain(s)}, Fact{"Water", describeWater(s)})
		facts = append(facts, describeDraws(s)...)
		if drowned := s.InTheSea(0); drowned > 0 {
			facts = append(facts, Fact{"In the sea", "An ordinary tide reaches the ground of " + count(drowned) + " " + english.PluralWord(drowned, "building", "") + ". Any that would be damaged every year are left out of the losses. If only their cells are low, give them a ground height."})
		}
	}
	facts = append(facts,
		Fact{"Exposure", fmt.Sprintf("%s buildings, worth %s with their contents.", count(len(s.Buildings)), Money(s.Currency).Exact(value))},
		Fact{"Uncertainty", uncertainty})
	for _, note := range s.CurveNotes {
		facts = append(facts, Fact{"Contents", note})
	}
	facts = append(facts, slices.Concat(describeEvidence(s), describeUnread(s.Unread))...)
	for _, scenario := range s.Scenarios {
		if len(scenario.Changes) > 0 {
			facts = append(facts, Fact{"Scenario", scenario.Name + ": " + strings.Join(scenario.Changes, "; ") + "."})
		}
	}
	return append(facts, describeCosts(s)...)
}

func describeMaps(s *study.Study) (facts []Fact) {
	floods := s.Scenarios[0].Maps.Floods
	for _, m := range s.Scenarios[0].Maps.Given() {
		text := fmt.Sprintf("%s, with water at %s buildings.", m.File, count(m.Wet()))
		if !s.OneMap {
			text = fmt.Sprintf("%v years: %s", m.Period, text)
		}
		facts = append(facts, Fact{"Flood map", text})
	}
	if s.OffMaps > 0 {
		facts = append(facts, Fact{"Off the maps", count(s.OffMaps) + " buildings lie beyond the maps, and count as dry."})
	}
	if s.OneMap {
		return facts
	}
	return append(facts, Fact{"Between maps", fmt.Sprintf("A year's loss is linear in the logarithm of its return period. It is zero below %v years, and level beyond %v.",
		floods[0].Period, floods[len(floods)-1].Period)})
}

// describeFloods sums up each scenario's water balances, and names the floods that were still rising.
func describeFloods(results *flood.Results) (facts []Fact) {
	facts = describeRarest(results)
	worst, solved := 0.0, false
	var told []float64
	for _, s := range results.Scenarios {
		var unsettled []float64
		filling, rising := 0.0, 0.0
		for _, f := range s.Floods {
			if worst, solved = max(worst, math.Abs(f.BalanceError)), true; !f.Settled {
				unsettled, filling, rising = append(unsettled, f.Size), max(filling, math.Abs(f.Filling)), max(rising, f.Rising)
			}
		}
		if len(unsettled) > 0 && !slices.Equal(unsettled, told) { // scenarios on one terrain share their floods
			facts = append(facts, Fact{"Not settled", fmt.Sprintf("In %s, %d floods between %s and %s %s were still filling, by up to %s and %.1f cm an hour, when they were read.",
				s.Name, len(unsettled), peak(unsettled[0]), peak(unsettled[len(unsettled)-1]), results.Study.Flow.Name, percent(filling), 100*rising)})
			if told == nil {
				told = unsettled
			}
		}
		if plain := s.Simulated; plain != nil {
			money := Money(results.Currency)
			facts = append(facts, Fact{"Breaches", fmt.Sprintf("In %s, %s floods were solved, and each failure counts by its chance. If in each year a reach either fails or holds, the average is %s, with a standard error of %s.",
				s.Name, count(s.FloodsSolved), money.Exact(plain.AverageAnnualLoss), money.Exact(plain.StandardError))})
		}
		facts = append(facts, describeMapErrors(results, &s)...)
		if s.YearsExtrapolated > 0 {
			facts = append(facts, Fact{"Extrapolated", fmt.Sprintf("In %s, years above the largest solved flood: %s.", s.Name, count(s.YearsExtrapolated))})
		}
	}
	if solved {
		facts = slices.Insert(facts, 0, Fact{"Water balance", fmt.Sprintf("No flood gained or lost more than %.2g parts in a million of its water.", 1e6*worst)})
	}
	return facts
}

func describeTerrain(s *study.Study) string {
	text := fmt.Sprintf("%d × %d cells of %.6g %s", s.Frame.Columns, s.Frame.Rows, s.Frame.CellSize, s.Length.Name)
	if s.MapScale != 1 {
		text += fmt.Sprintf(" on the map, which its projection makes %.4g %s on the ground", s.Frame.CellSize/s.MapScale, s.Length.Name)
	}
	return strings.TrimSpace(text + ". " + s.CRS)
}

func flowText(s *study.Study, si float64) string { return peak(si/s.Flow.SI) + " " + s.Flow.Name }

func describePeaks(s *study.Study) string {
	gauge := &s.Ladder.Gauge
	fit := gauge.Fitted()
	text := fmt.Sprintf("Log-Pearson III (log mean %.4f, deviation %.4f, skew %.4f)", fit.Location, fit.Scale, fit.Shape)
	if fit.Family == chance.GEV {
		text = fmt.Sprintf("GEV (location %.6g, scale %.6g, shape %.4f)", fit.Location, fit.Scale, fit.Shape)
	}
	if len(gauge.Record) > 0 {
		unit := s.PeakUnit.Name
		if gauge.Levels {
			unit = s.Flow.Name
		}
		text += fmt.Sprintf(", fitted to %d annual peaks in %s", len(gauge.Record), unit)
	}
	if len(s.PeakNotes) > 0 {
		text += ". Flagged by the USGS: " + strings.Join(s.PeakNotes, "; ")
	}
	if gauge.Levels {
		return fmt.Sprintf("%s. The 10-, 100- and 1,000-year levels are %.3f, %.3f and %.3f %s.", text, fit.Flow(10), fit.Flow(100), fit.Flow(1000), s.Flow.Name)
	}
	return fmt.Sprintf("%s. The 100-year %s is %s.", text, s.SizeName(), flowText(s, gauge.Unit*fit.Flow(100)))
}

func describeWater(s *study.Study) string {
	baseline := &s.Scenarios[0]
	river := &baseline.Site.River
	roughness, inlets, also, read := fmt.Sprint("Manning's n of ", river.Settings.Manning), 0, "", "read after"
	if len(river.Settings.Roughness) > 0 {
		roughness = "a grid of roughness"
	}
	for _, inflow := range river.Inflows {
		inlets += len(inflow.Cells)
	}
	if cells := len(river.Sea.Cells); cells > 0 {
		also += fmt.Sprintf(", %d that follow the sea", cells)
	}
	if len(river.Rain) > 0 && !slices.Contains(s.Origins, study.Rain) {
		also += ", the same rain in every flood"
	}
	if culverts := len(river.Culverts); culverts > 0 {
		also += fmt.Sprintf(", %s", english.Plural(culverts, "culvert", ""))
	}
	if !river.Steady {
		read = "read at its highest in"
	}
	text := fmt.Sprintf("Local-inertial solver, %s, %d inflow and %d outflow cells%s, %s %.4g hours", roughness, inlets, len(river.Outlets), also, read, river.Seconds/3600)
	if river.MostSeconds > river.Seconds {
		text += fmt.Sprintf(", or once the flood has settled (at most %v)", river.MostSeconds/3600)
	}
	text += ". "
	if s.Mode == sim.Fast {
		return text + fmt.Sprintf("%d floods from %s to %s are solved, and each year's depths interpolated between them.",
			s.Ladder.Rungs+s.ExtraSizes, flowText(s, s.Ladder.Size(0)), flowText(s, s.Ladder.Size(s.Ladder.Rungs-1)))
	}
	return text + "Every year is solved."
}
