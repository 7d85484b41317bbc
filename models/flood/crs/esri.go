package crs

import (
	"bufio"
	"bytes"
	"compress/gzip"
	_ "embed" // for the names
	"fmt"
	"strings"
)

// esriNames are from PROJ 9.1.1, which has them from Esri's Projection Engine data, under the Apache License 2.0. make-epsg writes them.
//
//go:embed esri.txt.gz
var esriNames []byte

// isESRIsFormOf reports whether a system with no code is another as ESRI writes it, with its own names for the datum and the method.
func (s *System) isESRIsFormOf(other *System) bool {
	const inland = 1e5 // from the origin, where another scale would show
	if s.Code != 0 || other.Code == 0 || !s.datum.hasShapeOf(other.datum) {
		return false
	}
	if !s.Geographic && s.Contradicts(other, (s.origin["easting"]+inland)/s.Unit.Metres, (s.origin["northing"]+inland)/s.Unit.Metres) {
		return false
	}
	text, _ := gzip.NewReader(bytes.NewReader(esriNames)) // our own file
	for lines, wanted := bufio.NewScanner(text), fmt.Sprintf("%d\t%s", other.Code, s.Name); lines.Scan(); {
		if strings.EqualFold(lines.Text(), wanted) {
			return true
		}
	}
	return false
}
