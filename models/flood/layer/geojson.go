package layer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/table"
)

// maxColumns is SQLite's usual limit, and so a GeoPackage's.
const maxColumns = 2000

var (
	errNoCollection = errors.New("it is not a GeoJSON FeatureCollection")
	errPartial      = errors.New("it is one page of a longer reply; download it again with a higher limit, or with ogr2ogr, which gets every page")
)

// ErrESRI is mended by any GIS that saves the layer again.
var ErrESRI = errors.New("it is in ESRI's own JSON, not GeoJSON")

// ReadGeoJSON reads a FeatureCollection, one feature at a time. Errors start with name.
func ReadGeoJSON(name string, r io.Reader, want Want) (*Layer, error) {
	c := collection{Layer: Layer{System: crs.WGS84}, want: want, decoder: json.NewDecoder(r), columns: map[string]int{}, header: []string{""}, hasText: map[int]bool{}}
	if err := c.read(); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if !table.OfFeatures(name, c.header, nil, nil).Has(IDColumn) { // ArcGIS writes a property FID as well as an id
		c.header[0] = IDColumn
	}
	c.Table = table.OfFeatures(name, c.header, c.rows, c.hasText)
	return &c.Layer, nil
}

type collection struct {
	Layer
	want    Want
	decoder *json.Decoder
	columns map[string]int
	header  []string // the features' ids first
	rows    [][]string
	hasText map[int]bool
	paging  paging
}

// paging is the members by which a web service says that it has sent only some of the features.
type paging struct {
	Links                        []struct{ Rel string } // OGC's APIs
	Next, Previous               string                 // WFS
	NumberMatched, TotalFeatures cell                   // WFS, and GeoServer
	ExceededTransferLimit        bool                   // ArcGIS, in either place
	Properties                   struct{ ExceededTransferLimit bool }
}

// note reads one member. Others may use the same names for other things, so a wrong type is no error.
func (p *paging) note(name json.Token, value json.RawMessage) {
	member, _ := json.Marshal(map[string]json.RawMessage{fmt.Sprint(name): value})
	_ = json.Unmarshal(member, p)
}

func (p *paging) hasMoreThan(features int) bool {
	isOtherPage := func(link struct{ Rel string }) bool {
		return slices.Contains([]string{"next", "prev", "previous"}, link.Rel)
	}
	isMore := func(count cell) bool {
		number, _ := strconv.ParseFloat(count.text, 64) // or "unknown"
		return number > float64(features)
	}
	return slices.ContainsFunc(p.Links, isOtherPage) || p.Next != "" || p.Previous != "" || isMore(p.NumberMatched) || isMore(p.TotalFeatures) ||
		p.ExceededTransferLimit || p.Properties.ExceededTransferLimit
}

func (c *collection) expect(delimiter json.Delim) error {
	if token, err := c.decoder.Token(); err != nil || token != delimiter {
		return errNoCollection
	}
	return nil
}

func (c *collection) read() error {
	err, hasFeatures := c.expect('{'), false
	for err == nil && c.decoder.More() {
		var member json.Token
		switch member, err = c.decoder.Token(); member {
		case nil:
		case "features":
			hasFeatures, err = true, c.readFeatures()
		case "crs":
			err = c.readSystem()
		default:
			var value json.RawMessage
			err = c.decoder.Decode(&value)
			c.paging.note(member, value)
		}
	}
	if err == nil && (!hasFeatures || c.expect('}') != nil || c.decoder.More()) {
		return errNoCollection
	}
	if err == nil && c.paging.hasMoreThan(len(c.rows)) {
		return errPartial
	}
	return err
}

// readSystem reads the member of GeoJSON's 2008 edition that GIS programs still write.
func (c *collection) readSystem() (err error) {
	var member *struct{ Properties struct{ Name string } }
	if err := c.decoder.Decode(&member); err != nil || member == nil {
		c.System = nil
		return err
	}
	if c.System, err = crs.Named(member.Properties.Name); err == nil && c.System == nil {
		return fmt.Errorf("its coordinate system %.80q has no EPSG code", member.Properties.Name)
	}
	return err
}

func (c *collection) readFeatures() error {
	if err := c.expect('['); err != nil {
		return err
	}
	for c.decoder.More() {
		if err := c.readFeature(); err != nil {
			return fmt.Errorf("feature %d: %w", len(c.rows)+1, err)
		}
	}
	return c.expect(']')
}

func (c *collection) readFeature() error {
	var feature struct {
		ID         cell
		Geometry   *geometry
		Properties map[string]cell
		Attributes json.RawMessage
	}
	if err := c.decoder.Decode(&feature); err != nil {
		return err
	}
	if feature.Attributes != nil && feature.Properties == nil {
		return ErrESRI
	}
	if s, ok := feature.Geometry.shape(); !ok || !c.add(s, c.want) {
		return c.want.refusal()
	}
	for key := range feature.Properties {
		if _, known := c.columns[key]; !known {
			c.addColumns(slices.Sorted(maps.Keys(feature.Properties)))
		}
	}
	if len(c.header) > maxColumns {
		return fmt.Errorf("the features have more than %d properties", maxColumns)
	}
	row := make([]string, len(c.header))
	row[0] = feature.ID.text
	for key, value := range feature.Properties {
		column := c.columns[key]
		if row[column] = value.text; value.quoted && value.text != "" {
			c.hasText[column] = true
		}
	}
	c.rows = append(c.rows, row)
	return nil
}

func (c *collection) addColumns(names []string) {
	for _, name := range names {
		if _, known := c.columns[name]; !known {
			c.columns[name], c.header = len(c.header), append(c.header, name)
		}
	}
}

// A cell is any JSON value as text. A number keeps its spelling, and null is empty.
type cell struct {
	text   string
	quoted bool
}

func (c *cell) UnmarshalJSON(data []byte) error {
	switch c.quoted = data[0] == '"'; {
	case c.quoted && bytes.ContainsRune(data, '\\'):
		return json.Unmarshal(data, &c.text)
	case c.quoted:
		c.text = string(data[1 : len(data)-1])
	case string(data) != "null":
		c.text = string(data)
	}
	return nil
}

type geometry struct {
	Type        string
	Coordinates json.RawMessage
}

var geometryKinds = map[string]struct {
	holds Want
	lacks int
}{
	"Point": {Places, 3}, "MultiPoint": {Places, 2}, "LineString": {Lines, 2}, "MultiLineString": {Lines, 1}, "Polygon": {Areas, 1}, "MultiPolygon": {Areas, 0},
}

func (g *geometry) shape() (_ shape, ok bool) {
	if g == nil {
		return shape{}, true
	}
	// Every kind is read as a MultiPolygon, by wrapping it in the lists that it lacks.
	kind, ok := geometryKinds[g.Type]
	lacks := kind.lacks
	var lists [][][][]float64
	wrapped := slices.Concat([]byte("[[[")[:lacks], g.Coordinates, []byte("]]]")[:lacks])
	if !ok || len(g.Coordinates) == 0 || json.Unmarshal(wrapped, &lists) != nil || kind.holds == Places && (len(lists) != 1 || len(lists[0]) != 1 || len(lists[0][0]) != 1) {
		return shape{}, false
	}
	polygons := make([]polygon, len(lists))
	for i, rings := range lists {
		polygons[i] = make(polygon, len(rings))
		for j, ring := range rings {
			for _, position := range ring {
				if len(position) < 2 {
					return shape{}, false
				}
				polygons[i][j] = append(polygons[i][j], point{x: position[0], y: position[1]})
			}
		}
	}
	return shape{kind.holds, polygons}, true
}
