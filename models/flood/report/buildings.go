package report

import (
	"encoding/csv"
	"encoding/json"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// buildingLoss is one building's results.
type buildingLoss struct {
	ID        string  `json:"id"`
	Occupancy string  `json:"occtype"`
	Value     float64 `json:"value"`
	Loss      float64 `json:"average_annual_loss"`
	Chance    float64 `json:"annual_chance_of_loss"`
	// Change is nil if it rests on a levee whose benefit the study cannot tell.
	Change  *float64 `json:"change_from_baseline"`
	LeftOut bool     `json:"left_out"`
	// WorseOff is nil unless the scenario has a [flood.Harm].
	WorseOff *bool `json:"worse_off"`
}

func lossOf(results *flood.Results, scenario *flood.Scenario, i int) buildingLoss {
	toCents := func(amount float64) float64 { return math.Round(100*amount)/100 + 0 } // never -0
	b, loss := results.Study.Buildings[i], scenario.BuildingLoss[i]
	leftOut := false
	if results.LeftOut != nil {
		_, leftOut = slices.BinarySearch(results.LeftOut.Rows, i)
	}
	var change *float64
	if holdsAgainstBaseline(results, scenario) {
		change = new(toCents(loss - results.Scenarios[0].BuildingLoss[i]))
	}
	var worseOff *bool
	if scenario.Harm != nil {
		worseOff = new(scenario.Harm.Changes[i] > 0)
	}
	return buildingLoss{b.ID, b.Occupancy, toCents(b.Value * scenario.Inputs.ValueFactor(i)), toCents(loss), scenario.BuildingChance[i], change, leftOut, worseOff}
}

// holdsAgainstBaseline reports whether every comparison from a scenario back to the baseline has given a difference.
func holdsAgainstBaseline(results *flood.Results, scenario *flood.Scenario) bool {
	for scenario.Difference != nil {
		against := scenario.Difference.Against
		scenario = &results.Scenarios[slices.IndexFunc(results.Scenarios, func(other flood.Scenario) bool { return other.Name == against })]
	}
	return scenario.Name == results.Scenarios[0].Name
}

func writeBuildingsCSV(w io.Writer, results *flood.Results, scenario *flood.Scenario) error {
	unit := results.Study.Length.Name
	rows := [][]string{{"id", "occtype", "x_" + unit, "y_" + unit, "value", "average_annual_loss", "annual_chance_of_loss", "change_from_baseline", "left_out", "worse_off"}}
	for i, b := range results.Study.Buildings {
		loss := lossOf(results, scenario, i)
		row := []string{client.TextCell(loss.ID), client.TextCell(loss.Occupancy)}
		for _, number := range []float64{b.X, b.Y, loss.Value, loss.Loss, loss.Chance} {
			row = append(row, strconv.FormatFloat(number, 'f', -1, 64))
		}
		change, worseOff := "", ""
		if loss.WorseOff != nil {
			worseOff = strconv.FormatBool(*loss.WorseOff)
		}
		if loss.Change != nil {
			change = strconv.FormatFloat(*loss.Change, 'f', -1, 64)
		}
		rows = append(rows, append(row, change, strconv.FormatBool(loss.LeftOut), worseOff))
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// writeBuildingsGeoJSON uses WGS 84 if every building's place in it is known.
// Otherwise it uses the terrain's coordinates, and names their system in the way
// of GeoJSON's 2008 edition, which GIS programs still read.
func writeBuildingsGeoJSON(w io.Writer, results *flood.Results, scenario *flood.Scenario) error {
	type point struct {
		Type        string     `json:"type"`
		Coordinates [2]float64 `json:"coordinates"`
	}
	type feature struct {
		Type       string       `json:"type"`
		Geometry   point        `json:"geometry"`
		Properties buildingLoss `json:"properties"`
	}
	s := results.Study
	projected := slices.ContainsFunc(s.Buildings, func(b study.Building) bool { return math.IsNaN(b.Longitude + b.Latitude) })
	features := make([]feature, len(s.Buildings))
	for i, b := range s.Buildings {
		at := [2]float64{b.Longitude, b.Latitude}
		if projected {
			at = [2]float64{b.X, b.Y}
		}
		features[i] = feature{"Feature", point{"Point", at}, lossOf(results, scenario, i)}
	}
	collection := struct {
		Type     string    `json:"type"`
		CRS      any       `json:"crs,omitempty"`
		Features []feature `json:"features"`
	}{Type: "FeatureCollection", Features: features}
	if projected {
		collection.CRS = json.RawMessage("null") // which says that no system may be assumed
		if name := nameOf(s.BuildingsSystem); name != "" {
			collection.CRS = map[string]any{"type": "name", "properties": map[string]string{"name": name}}
		}
	}
	return json.NewEncoder(w).Encode(collection)
}

// nameOf returns a system's code, or else its definition, which GDAL takes as a name too.
func nameOf(system *crs.System) string {
	switch {
	case system == nil:
		return ""
	case system.Code != 0:
		return "urn:ogc:def:crs:EPSG::" + strconv.Itoa(system.Code)
	}
	return system.WKT
}
