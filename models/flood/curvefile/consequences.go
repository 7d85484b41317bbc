package curvefile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/table"
)

type consequencesFile struct {
	OccupancyTypes map[string]struct {
		ComponentDamageFunctions map[string]struct {
			DamageFunctions map[string]consequencesCurve // by the hazards that a flood brings
		}
	}
}

type consequencesCurve struct {
	Source, DamageDriver string
	DamageFunction       struct {
		XValues        []json.Number
		YDistributions []distribution
	}
}

type distribution struct {
	Type       string
	Parameters struct{ Value, Mean, StandardDeviation, Min, MostLikely, Max json.Number }
}

// ReadConsequences takes the curves that go-consequences uses for a flood of which only the depth is known. Its depths are in feet.
func ReadConsequences(name string, text []byte, wanted func(kind string) bool) (Tables, error) {
	var file consequencesFile
	if err := json.Unmarshal(text, &file); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			name += fmt.Sprint(" line ", 1+bytes.Count(text[:min(int(syntax.Offset), len(text))], []byte("\n")))
		}
		return Tables{}, fmt.Errorf("%s: %w", name, err)
	}
	t := Tables{Curves: newCurves(name, "ft"), IsForeign: true}
	for _, kind := range slices.Sorted(maps.Keys(file.OccupancyTypes)) {
		for _, part := range []string{"structure", "contents"} {
			byHazard := file.OccupancyTypes[kind].ComponentDamageFunctions[part].DamageFunctions
			curve, found := byHazard["depth"]
			if !found {
				curve, found = byHazard["default"]
			}
			if !found || !wanted(kind) {
				continue
			}
			percentOf := part
			if part == "contents" && strings.Contains(curve.Source, "EGM") { // the Economic Guidance Memoranda, or "Based on 2story EGM"
				percentOf, t.Houses = "", append(t.Houses, strings.ToUpper(kind))
			}
			if err := curve.addTo(t.Curves, kind, part, percentOf); err != nil {
				return Tables{}, fmt.Errorf("%s: the %s curve for %q %w", name, part, kind, err)
			}
		}
	}
	return t, nil
}

// addTo returns an error that completes a sentence about the curve.
func (c consequencesCurve) addTo(curves *table.Table, kind, part, percentOf string) error {
	depths, damages := c.DamageFunction.XValues, c.DamageFunction.YDistributions
	if c.DamageDriver != "depth" {
		return fmt.Errorf("has the damagedriver %q, and a study knows only the depth", c.DamageDriver)
	}
	if len(depths) != len(damages) {
		return fmt.Errorf("has %d xvalues and %d ydistributions", len(depths), len(damages))
	}
	for i, damage := range damages {
		p, given, complete := point{depth: depths[i].String(), percentOf: percentOf}, damage.Parameters, true
		switch damage.Type {
		case "DeterministicDistribution":
			p.damage = given.Value.String()
		case "NormalDistribution":
			p.damage, p.sd = given.Mean.String(), given.StandardDeviation.String()
			complete = p.sd != ""
		case "TriangularDistribution":
			p.damage, p.least, p.most = given.MostLikely.String(), given.Min.String(), given.Max.String()
			complete = p.least != "" && p.most != ""
		default:
			return fmt.Errorf("has the type %q at point %d, but each must be deterministic, normal or triangular", damage.Type, i+1)
		}
		if !complete || p.damage == "" {
			return fmt.Errorf("lacks a parameter of its %s at point %d", damage.Type, i+1)
		}
		p.addTo(curves, fmt.Sprintf("%q, %s, point %d", kind, part, i+1), kind, part)
	}
	return nil
}
