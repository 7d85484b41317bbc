package study

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tidepool-compute/tidepool/models/flood/table"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

// Dependence is the Gaussian copula of a region's towns.
type Dependence struct {
	// Least and Most are the extremes of the pairs' correlations.
	Least, Most float64
	// Weights make each town's normal score of independent ones. The first of those is common to all, and then each town has one.
	Weights [][]float64
}

// roundingOfCorrelations is what arithmetic may leave of two equal ones, or of a variance of nothing.
const roundingOfCorrelations = 1e-9

func (r *Region) readDependence(correlation any) (Dependence, error) {
	pairs := pairs{r, map[[2]int]float64{}}
	var err error
	switch given := correlation.(type) {
	case nil:
		return Dependence{}, errors.New("correlation is missing: say how far the towns flood in the same years, from 0 to 1. It has no default, since it can double the rare losses")
	case string:
		err = pairs.readFile(given)
	case map[string]any:
		err = pairs.readKeys(given)
	default:
		return evenDependence(given, len(r.Towns))
	}
	if err != nil {
		return Dependence{}, err
	}
	return pairs.factor()
}

func correlationOf(key string, value any) (float64, error) {
	number, ok := value.(float64)
	if whole, isWhole := value.(int64); isWhole {
		number, ok = float64(whole), true
	}
	if !ok {
		return 0, fmt.Errorf("%s must be a number from 0 to 1", key)
	}
	return number, units.Within(key, number, 0, 1)
}

// evenDependence gives a town the same weights whatever others there are.
func evenDependence(value any, towns int) (Dependence, error) {
	correlation, err := correlationOf("correlation", value)
	d := Dependence{Least: correlation, Most: correlation}
	for town := range towns {
		weights := make([]float64, town+2)
		weights[0], weights[town+1] = math.Sqrt(correlation), math.Sqrt(1-correlation)
		d.Weights = append(d.Weights, weights)
	}
	return d, err
}

// pairs has the correlation of each two towns, by their indexes, the later one first.
type pairs struct {
	*Region
	given map[[2]int]float64
}

func (p pairs) add(a, b int, correlation float64) error {
	pair := [2]int{max(a, b), min(a, b)}
	if a == b && correlation < 1-roundingOfCorrelations {
		return fmt.Errorf("%s has a correlation of %v with itself, which must be 1", p.Towns[a].Name, correlation)
	}
	if before, twice := p.given[pair]; twice && math.Abs(before-correlation) > roundingOfCorrelations {
		return fmt.Errorf("%s and %s have two correlations, %v and %v", p.Towns[a].Name, p.Towns[b].Name, before, correlation)
	}
	p.given[pair] = correlation
	return nil
}

// readKeys takes keys such as correlation.muncie.anderson.
func (p pairs) readKeys(keys map[string]any) error {
	for _, first := range slices.Sorted(maps.Keys(keys)) {
		others, ok := keys[first].(map[string]any)
		if !ok {
			return fmt.Errorf("correlation.%s names no pair; write one as correlation.TOWN.OTHER", first)
		}
		for _, second := range slices.Sorted(maps.Keys(others)) {
			key := "correlation." + first + "." + second
			for _, name := range []string{first, second} {
				if p.find(name) < 0 {
					return fmt.Errorf("%s: there is no town %q", key, name)
				}
			}
			correlation, err := correlationOf(key, others[second])
			if err == nil {
				err = p.add(p.find(first), p.find(second), correlation)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// readFile takes a square table, or either half of one, with the towns' names above it and in its first column. It may have other towns too.
func (p pairs) readFile(name string) error {
	var names, rowNames []string
	for _, town := range p.Towns {
		names = append(names, town.Name)
	}
	t, err := p.folder.Table("correlation", name, names...)
	if err != nil {
		return err
	}
	t.AddColumn("", func(row []string) string { // since the first column often has no name
		rowNames = append(rowNames, row[0])
		return ""
	})
	c := &table.Reader{Table: t}
	for town, name := range names {
		for row, correlation := range c.OptionalFloats(name, 0, 1+roundingOfCorrelations) {
			if other := p.find(rowNames[row]); other >= 0 && !math.IsNaN(correlation) {
				if err := p.add(other, town, min(correlation, 1)); err != nil {
					c.Fail(t.Errorf(row, "%w", err))
				}
			}
		}
	}
	return c.Err
}

// factor is Cholesky's method. A town that earlier ones fix, as a correlation of 1 does, gets no part of its own.
func (p pairs) factor() (Dependence, error) {
	d := Dependence{Least: 1}
	for i, town := range p.Towns {
		weights, own, possible := make([]float64, i+2), 1.0, true
		for j, earlier := range d.Weights {
			left, found := p.given[[2]int{i, j}]
			if !found {
				return d, fmt.Errorf("correlation has none for %s and %s; every pair needs one", p.Towns[j].Name, town.Name)
			}
			d.Least, d.Most = min(d.Least, left), max(d.Most, left)
			for k := range j + 1 {
				left -= float64(weights[k] * earlier[k])
			}
			if earlier[j+1] > 0 {
				weights[j+1] = left / earlier[j+1]
			} else if left*left > roundingOfCorrelations {
				possible = false
			}
			own -= float64(weights[j+1] * weights[j+1])
		}
		if !possible || own < -roundingOfCorrelations {
			return d, fmt.Errorf("the correlations of %s with the towns before it cannot all be true: two towns that both follow a third closely must follow each other too", town.Name)
		}
		if own > roundingOfCorrelations {
			weights[i+1] = math.Sqrt(own)
		}
		d.Weights = append(d.Weights, weights)
	}
	d.Most = max(d.Most, d.Least) // one town has no pair
	return d, nil
}
