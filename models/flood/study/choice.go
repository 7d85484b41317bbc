package study

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/layer"
	"github.com/tidepool-compute/tidepool/models/flood/table"
)

// A choice is a table of the study file, such as raise_where. A row is chosen if it passes every key.
// A key is a column with a value or a list of them, or for buildings one of these, unless a column has that name.
type choice = map[string]any

const withinKey, listedKey = "within", "listed_in"

// choose reports which buildings a choice takes. It refuses one that takes none.
func (l *loader) choose(key string, where choice) (chosen []bool, err error) {
	tests, columns := map[string]func(any) ([]bool, error){withinKey: l.within, listedKey: l.listedIn}, maps.Clone(where)
	maps.DeleteFunc(columns, func(name string, _ any) bool { return tests[name] != nil && !l.inventory.Has(name) })
	if chosen, err = matching(l.inventory.Table, columns); err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	for _, name := range slices.Sorted(maps.Keys(where)) {
		if _, isColumn := columns[name]; isColumn {
			continue
		}
		passed, err := tests[name](where[name])
		if err != nil {
			return nil, fmt.Errorf("%s.%s: %w", key, name, err)
		}
		if !narrow(chosen, passed) {
			return nil, fmt.Errorf("%s chooses no building, since none that passes its other keys is %s that", key, strings.ReplaceAll(name, "_", " "))
		}
	}
	return chosen, nil
}

// narrow keeps the rows that have passed another test, and reports whether any is left.
func narrow(chosen, passed []bool) bool {
	for row := range chosen {
		chosen[row] = chosen[row] && passed[row]
	}
	return slices.Contains(chosen, true)
}

// matching is a choice among the rows of any table. Each value of a list must be some row's, so that a slip leaves out none.
func matching(t *table.Table, where choice) ([]bool, error) {
	single := map[string]string{}
	for column, value := range where {
		if _, isList := value.([]any); !isList {
			single[column] = fmt.Sprint(value) // so basement = 1 is basement = "1"
		}
	}
	chosen, err := t.Matches(single)
	for _, column := range slices.Sorted(maps.Keys(where)) {
		values, isList := where[column].([]any)
		if !isList || err != nil {
			continue
		}
		passed := make([]bool, t.Len())
		for _, value := range values {
			matches, err := t.Matches(map[string]string{column: fmt.Sprint(value)})
			if err != nil {
				return nil, err
			}
			for row := range passed {
				passed[row] = passed[row] || matches[row]
			}
		}
		if !narrow(chosen, passed) {
			err = fmt.Errorf("%s: no row has one of the values of %s, and passes the other keys", t.Name(), column)
		}
	}
	return chosen, err
}

// listedIn takes a list of ids, or the name of a file of them.
func (l *loader) listedIn(value any) ([]bool, error) {
	name, _ := value.(string)
	var ids []string
	if list, isList := value.([]any); isList {
		for _, id := range list {
			ids = append(ids, fmt.Sprint(id))
		}
		name = "the list"
	} else if name == "" {
		return nil, errors.New("it must be a list of ids, or the name of a file of them")
	} else if err := l.readIDs(name, &ids); err != nil {
		return nil, err
	}
	rows, chosen := make(map[string]int, len(l.Buildings)), make([]bool, len(l.Buildings))
	for row, b := range l.Buildings {
		rows[b.ID] = row
	}
	for _, id := range ids {
		row, found := rows[id]
		for _, spelt := range []string{id + ".0", strings.TrimSuffix(id, ".0")} { // as programs write it that hold all numbers as floats
			if !found {
				row, found = rows[spelt]
			}
		}
		if !found {
			return nil, fmt.Errorf("%s has the id %q, and no building of %s has", name, id, l.inventory.Name())
		}
		chosen[row] = true
	}
	return chosen, nil
}

// readIDs takes a table or a layer with the column of the buildings' ids, or a text with one on each line and no header.
func (l *loader) readIDs(name string, ids *[]string) error {
	columns := []string{"id", "fd_id"}
	if own := l.file.Buildings.Columns["id"]; own != "" {
		columns = []string{own, "id"}
	} else if !l.inventory.Has("id") && l.inventory.Has("fd_id") {
		columns = []string{"fd_id", "id"}
	} else if !l.inventory.Has("id") {
		columns = []string{"id", layer.IDColumn}
	}
	t, err := l.folder.layer(listedKey, name, "", columns...)
	if err != nil {
		text, unread := l.folder.text(listedKey, name)
		if unread != nil || strings.ContainsAny(string(text), ",;\t|{") {
			return err
		}
		for line := range strings.Lines(string(text)) {
			if id := strings.Trim(strings.TrimSpace(line), `"`); id != "" {
				*ids = append(*ids, id)
			}
		}
		return nil
	}
	if t.X != nil { // a GIS may number the features of a copy afresh
		t.Hide(layer.IDColumn)
	}
	*ids, err = t.Texts(columns[max(slices.IndexFunc(columns, t.Has), 0)])
	return err
}

// within takes the corners of a polygon, the name of a layer of polygons, or a table with that file, and perhaps its layer and a choice.
func (l *loader) within(value any) ([]bool, error) {
	areas, err := l.areasOf(value)
	if err != nil {
		return nil, err
	}
	chosen := make([]bool, len(l.Buildings))
	for _, rings := range areas {
		area := layer.NewArea(rings)
		for row, b := range l.Buildings {
			chosen[row] = chosen[row] || area.Covers(b.X, b.Y)
		}
	}
	if !slices.Contains(chosen, true) {
		return nil, fmt.Errorf("no building stands in it; check its coordinates, since the study covers %s", l.Frame.Extent())
	}
	return chosen, nil
}

var errNoArea = errors.New(`it must be three or more corners as [[x, y], …], the name of a layer of polygons, or { file = "…", layer = "…", where = { … } }`)

func (l *loader) areasOf(value any) ([][]layer.Path, error) {
	switch value := value.(type) {
	case string:
		return l.readPaths(withinKey, value, "", nil, layer.Areas)
	case choice:
		name, _ := value["file"].(string)
		layerName, hasLayer := value["layer"].(string)
		where, hasWhere := value["where"].(choice)
		if name == "" || len(value) != 1+countOf([]bool{hasLayer, hasWhere}) {
			return nil, errNoArea
		}
		return l.readPaths(withinKey, name, layerName, where, layer.Areas)
	case []any:
		var ring layer.Path
		for _, written := range value {
			if corner, _ := written.([]any); len(corner) == 2 {
				x, hasX := number(corner[0])
				if y, hasY := number(corner[1]); hasX && hasY {
					ring.X, ring.Y = append(ring.X, x), append(ring.Y, y)
				}
			}
		}
		if len(ring.X) == len(value) && len(value) >= 3 {
			return [][]layer.Path{{ring}}, nil
		}
	}
	return nil, errNoArea
}

func countOf(chosen []bool) (count int) {
	for _, isChosen := range chosen {
		if isChosen {
			count++
		}
	}
	return count
}

// readPaths returns those of each chosen feature of a layer, on the study's map.
func (l *loader) readPaths(key, name, layerName string, where choice, want layer.Want) (all [][]layer.Path, err error) {
	features, err := l.folder.features(key, name, layerName, want)
	if err != nil {
		return nil, err
	}
	if features.Len() == 0 {
		return nil, fmt.Errorf("%s has no features", name)
	}
	chosen, err := matching(features.Table, where)
	if err != nil {
		return nil, err
	}
	for row, paths := range features.Paths {
		if !chosen[row] {
			continue
		}
		if paths == nil {
			return nil, features.Errorf(row, "it has no geometry")
		}
		for i, path := range paths {
			mapped, err := l.project(geometryOf(&layer.Layer{X: path.X, Y: path.Y, System: features.System}, nil))
			if err != nil {
				return nil, fmt.Errorf("%s: %w; save it in the terrain's system", name, err)
			}
			for corner := 0; l.inDegrees() && corner < len(mapped.xs); corner++ {
				mapped.xs[corner] += l.Frame.Bounds().TurnsToward(mapped.xs[corner])
			}
			paths[i] = layer.Path{X: mapped.xs, Y: mapped.ys}
		}
		all = append(all, paths)
	}
	return all, nil
}
