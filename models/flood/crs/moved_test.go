package crs

import (
	"bytes"
	"compress/gzip"
	"errors"
	"flag"
	"io"
	"math"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "write moved.txt, with GDAL's gdalsrsinfo")

func TestMovedCodes(t *testing.T) {
	if *update {
		movedCodes = strings.Join(findMoved(t), "\n") + "\n"
		if err := os.WriteFile("moved.txt", []byte(movedCodes), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	// The dataset's own 2244 lies 635 m from Indiana's grid. 26820 had the wrong unit, and 31465 only an old name.
	for code, moved := range map[string]bool{"2244": true, "26820": true, "31465": false, "2965": false, "4979": false} {
		s := named(t, "EPSG:"+code)
		if _, err := s.To(WGS84); errors.As(err, new(*WithdrawnError)) != moved {
			t.Errorf("from %s: %v", code, err)
		}
		if _, err := s.To(named(t, "EPSG:"+code)); err != nil {
			t.Errorf("%s to itself: %v", code, err)
		}
	}
}

func findMoved(t *testing.T) (moved []string) {
	packed, _ := gzip.NewReader(bytes.NewReader(epsg))
	text, _ := io.ReadAll(packed)
	for _, line := range regexp.MustCompile(`(?m)^(\d+)\t\d+$`).FindAllStringSubmatch(string(text), -1) {
		successor, err := Named("EPSG:" + line[1])
		if err != nil || successor.Geographic {
			continue
		}
		wkt, err := exec.Command("gdalsrsinfo", "--config", "OSR_USE_NON_DEPRECATED", "NO", "--single-line", "-o", "wkt1", "EPSG:"+line[1]).Output()
		if literal, parseErr := Parse(string(wkt)); err != nil || parseErr != nil || liesElsewhere(literal, successor) {
			t.Log(line[1], successor.Name, err, parseErr)
			moved = append(moved, line[1])
		}
	}
	return moved
}

// liesElsewhere compares a point 100 km from the origin or, for a projection that we do not compute, the parameters.
func liesElsewhere(a, b *System) bool {
	if a.projection == nil || b.projection == nil {
		parameters := regexp.MustCompile(`(?:PROJECTION|PARAMETER)\[[^]]*]`)
		return a.Contradicts(b, 0, 0) || !slices.Equal(parameters.FindAllString(a.WKT, -1), parameters.FindAllString(b.WKT, -1))
	}
	root, _ := parseWKT(b.WKT)
	origin, _, _ := b.parametersOf(root.find("PROJCS"))
	x, y := (origin.easting+1e5)/b.Unit.Metres, (origin.northing+1e5)/b.Unit.Metres
	x2, y2 := a.fromDegrees(b.toDegrees(x, y))
	return !(math.Hypot(x2-x, y2-y)*b.Unit.Metres <= 2)
}
