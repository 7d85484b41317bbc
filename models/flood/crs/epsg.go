package crs

import (
	"bufio"
	"bytes"
	"compress/gzip"
	_ "embed" // for the dataset
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// epsg is from version 13.102 of the EPSG Geodetic Parameter Dataset, which IOGP owns
// and lets anyone use: see https://epsg.org/terms-of-use.html. make-epsg writes it.
//
//go:embed epsg.txt.gz
var epsg []byte

// movedCodes are the withdrawn ones whose own definitions put a point over 2 m from their successors'. TestMovedCodes writes them.
//
//go:embed moved.txt
var movedCodes string

// Lookup returns the system with an EPSG code. A withdrawn code stands for its successor,
// as in GDAL: many were withdrawn for a wrong parameter, and files still carry them.
// A geographic system with heights stands for the one without.
func Lookup(code int) (*System, error) {
	const webMercator, webMercatorOfESRI = 3857, 102100 // which ArcGIS's services give as if it were EPSG's
	if code == webMercatorOfESRI {
		code = webMercator
	}
	text, err := gzip.NewReader(bytes.NewReader(epsg))
	if err != nil {
		return nil, err
	}
	for lines := bufio.NewScanner(text); lines.Scan(); {
		if wkt, ok := bytes.CutPrefix(lines.Bytes(), fmt.Appendf(nil, "%d\t", code)); ok {
			if successor, err := strconv.Atoi(string(wkt)); err == nil {
				s, err := Lookup(successor)
				if err == nil && slices.Contains(strings.Fields(movedCodes), strconv.Itoa(code)) {
					s.Withdrawn = code
				}
				return s, err
			}
			s, err := Parse(string(wkt))
			if err == nil && !bytes.HasPrefix(wkt, []byte("COMPD_CS")) {
				s.Code = code
			}
			return s, err
		}
	}
	return nil, fmt.Errorf("EPSG:%d is not a coordinate system that Tidepool knows", code)
}

// epsgName matches EPSG:2965, EPSG:2965+5703 with a system for heights, and OGC's URNs.
var epsgName = regexp.MustCompile(`(?i)^(?:urn:ogc:def:(?:crs,)?crs:)?EPSG:(?:[\d.]*:)?\s*(\d{1,6})(?:(?:\+|,crs:EPSG:[\d.]*:)(\d{1,6}))?$`)

// Named returns the system with a name such as EPSG:2965, or nil if the name has another form.
func Named(name string) (*System, error) {
	if strings.HasSuffix(name, ":CRS84") {
		return new(*WGS84), nil
	}
	match := epsgName.FindStringSubmatch(strings.TrimSpace(name))
	if match == nil {
		return nil, nil
	}
	code, _ := strconv.Atoi(match[1])
	s, err := Lookup(code)
	if err == nil && !s.Geographic && s.Unit == (Unit{}) {
		return nil, fmt.Errorf("EPSG:%d is a system for heights alone", code)
	}
	if err != nil || match[2] == "" {
		return s, err
	}
	code, _ = strconv.Atoi(match[2])
	heights, err := Lookup(code)
	if err != nil {
		return nil, err
	}
	s.Heights = heights.Heights
	return s, nil
}
