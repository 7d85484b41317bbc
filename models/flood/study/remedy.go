package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/layer"
)

// A refusal of a file ends with the GDAL command that mends it.

func gridCommand(command, path string) string {
	return fmt.Sprint(command, " ", ShellQuote(path), " ", ShellQuote(withExtension(path, "-converted.tif")))
}

func layerCommand(options, path string) string {
	return fmt.Sprint("ogr2ogr -f GPKG ", options, ShellQuote(withExtension(path, "-converted.gpkg")), " ", ShellQuote(path))
}

// ShellQuote returns a path as one word of a command that a user can paste.
func ShellQuote(path string) string {
	if strings.HasPrefix(path, "-") {
		path = "./" + path
	}
	if !strings.ContainsAny(path, " \t\n'\"`$&|;<>()[]{}*?!#~\\") {
		return path
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}

// projectionHint returns the key or the command that puts the buildings in the grid's system.
func (l *loader) projectionHint(features *layer.Layer, why error) string {
	if l.System == nil {
		return ""
	}
	if withdrawn, ok := errors.AsType[*crs.WithdrawnError](why); ok {
		key := "buildings"
		if withdrawn.System == l.System {
			key = l.gridKey()
		}
		return fmt.Sprintf(`; if it means the second, set %s.crs = "EPSG:%d", and otherwise project the file to that with --config OSR_USE_NON_DEPRECATED NO in GDAL`, key, withdrawn.System.Code)
	}
	target := cmp.Or(l.System.WKT, l.CRS)
	if l.System.Code != 0 {
		target = fmt.Sprint("EPSG:", l.System.Code)
	}
	if target == "" {
		return fmt.Sprintf("; name the grid's system with the key %s.crs", l.gridKey())
	}
	options := "-t_srs " + ShellQuote(target) + " "
	if features.X == nil {
		options += "-s_srs " + cmp.Or(l.file.Buildings.CRS, "EPSG:4326") + " -oo X_POSSIBLE_NAMES=longitude,lon,x -oo Y_POSSIBLE_NAMES=latitude,lat,y "
	}
	return "; project the buildings with: " + layerCommand(options, l.folder.locate(l.file.Buildings.File))
}

// warpToUTM returns the command that projects a grid in degrees onto its zone.
func warpToUTM(b grid.Bounds) string {
	code := 32601 + int(math.Mod(b.West+180, 360)/6)
	if b.North < 0 {
		code += 100
	}
	return fmt.Sprintf("gdalwarp -r bilinear -dstnodata -9999 -t_srs EPSG:%d", code)
}
